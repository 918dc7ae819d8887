# A copy that was unreadable at the start served no read

**Found by** a model that tested the fix for hung files.

**How it showed.** Reads failed or hung while three nodes started. The status called the segments destroyed, and advised deleting the job. Once the disks had recovered,
healthy files stayed unreadable for minutes if others still hung.

**Cause.** Until a retry had read its trailer, such a copy answered that it did not exist. The retries run in sequence, and wait 32 s for each file that newly hangs.
The coordinator cannot tell an unreadable copy from a corrupt one.

**Fix.** A read of such a copy reads the trailer first, so repair can copy it too. The stall says that the copies may be only unreadable, and that the job then continues.

**Test.** `UnreadableCopyTest.CopyThatWasUnreadableAtTheStartServesReadsBeforeItsRetry`.
