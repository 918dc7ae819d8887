# A file whose attributes keep changing stalled the job

**Found by** a model that tested the fixes of the input checks. 888d8f9 has it too.

**How it showed.** With `chmod` every 50 ms on a file of three million rows, the job was `stalled` after 200 s. The manual says that
ingest starts over, and fails with exit code 2 the third time. No answer was wrong.

**Cause.** A change during one read made `FileVersionCheck::check_file` throw `kUnavailable`, which the scheduler retries as a fault of
the node. Only a change between a read and its verification counted. Nothing counted the listings that disagreed, nor the runs that
ended because a node-local file had a new change token.

**Fix.** A task reports the change of a shared file in its result, and the planner discards the run before it looks at any bad row. Three new tokens
of one node-local file fail the job. So does a file of which only the token changes in each of a listing's three attempts. An upload changes the
size or the time, and a recursive `chmod` each file once, so the listing still waits for those.

The test later failed once under load: if only the listing for the new frozen input saw the changes, its refusal was taken for an unfinished delivery, and the job
stalled for a second. It now fails there too, as `InputChecksTest.ChangingAttributesFailTheListingOfANewFrozenInput` shows.

**Not done.** The job could go on if the contents were shown to be the same. `chmod` and a write whose modification time is restored
leave the same `stat`, and equal hashes before and after a read do not show what was read between them. A proof needs a hash of the very bytes
that each split has parsed, and a full read of all shared input beforehand to compare it with.

**Cost.** A job fails that would have completed once the changes stopped; `resume` continues it.

**Not a bug.** A failed read of a node-local file excludes its node for 0.25 s, or for 10 s if it repeats. On two nodes the job then shows `stalled`
with that cause. It does wait for that time, and it continues by itself, so no promise is broken.

**Test.** `test_changing_attributes.py`, and `FileWhoseAttributesKeepChangingIsRefused` in `listing_snapshot_test.cc`.
