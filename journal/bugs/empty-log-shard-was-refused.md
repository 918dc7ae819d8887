# An empty shard of a log was refused

**Found by** a model that tested input.

**How it showed.** An empty `errors.log-00000-of-00001` failed the job.

**Cause.** Every part without an extension after its number counted as data.

**Fix.** The extension before the number exempts logs and markers that have one part.

**Failed try.** With any part count, an empty node-local `tx.month_end-00001-of-00002` passed (`OneOfSeveralPartsIsDataWithoutTheOthers`). A model that tested the fix found this.

**Test.** `DeliveryCheckTest.AcceptsEmptyLogsAndMarkersWithANumber`.
