# An empty shard of a log was refused

**Found by** a model that tested input.

**How it showed.** An empty `errors.log-00000-of-00001` failed the job.

**Cause.** Every part without an extension after its number counted as data.

**Fix.** The extension before the number exempts logs and markers.

**Test.** `DeliveryCheckTest.AcceptsEmptyLogsAndMarkersWithANumber`.
