# A shard or a piece could be committed with both copies on one machine

**Found by** a model that tested the core, by reading. The simulated cluster shows it; it was not seen on real nodes.

**Symptom.** A slow holder got a replacement on its own machine. The first holder then went down, both finished, and they counted as two copies.

**Cause.** `BlobSync` compared a replacement only with the first holder, and then counted nodes.

**Fix.** It counts copies that may be stored together.

**Test.** `BlobSyncTest.ASlowHolderAndItsReplacementOnOneMachineAreOneCopy`.
