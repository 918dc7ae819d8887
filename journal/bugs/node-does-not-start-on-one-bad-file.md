# One bad blob file, or a lock that was still held, kept a node from running

**Found by** a model that tested storage, which flipped a bit in the inode of one segment, and by one that followed leads.
The node exited at every start with "Bad message". A node whose predecessor still held the data directory's lock exited with 2,
on which the systemd unit does not restart it.

**Cause.** `LocalStore::load_file` rethrew every error but corruption, also the failed removal of a temporary file. The lock
was reported as a conflict, which the command line maps to a wrong option.

**Fix.** Such a file is an unreadable copy whose size and checksum are unknown until a retry reads them. Repair replaces it, and
its failed deletion does not stop that of the job's other files. Only an unknown format version and a lack of descriptors still
stop the start. A held lock is `unavailable`, exit code 5.

**Limit.** A file whose inode is damaged cannot be replaced or removed before `fsck`. Repair uses another node if there is one.

**Tests.** `UnreadableCopyTest.StoreOpensWithAFileThatCannotBeOpened` and the two after it;
`PosixLocalStoreTest.PersistsCopiesAndLocksItsDirectory`; `test_locked_directory.py`.
