# An idle repair is not discarded

**Suspected by** a model that read the code: a node discards an upload that has been idle for 10 s if its attempt has ended, and a repaired blob has the ID of such an attempt.

**Finding.** That rule covers only the parts that a writer sends to `BlobService`. For a repair, the target reads the blob, or writes a piece from its memory, directly into `LocalStore`. Nothing was changed.
A repair's read still fails after 60 s without progress, and is then repeated.

**Test.** `BlobStoreTest.StalledRepairIsNoIdleUpload`.
