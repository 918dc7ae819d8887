# The copy of a failed manifest write stays for ever

**Found by** the fault scenario `look_up_during_failures`, which failed in 2 of 32 runs: the disks were not clean within 180 s (F7).

**Cause.** A paused node finished a manifest write that the coordinator had already repeated elsewhere. That coordinator would have deleted the copy, but
was cut off first. Its successor deleted an equal manifest only if it came from an earlier epoch than the committed one, and both had the same.

**Fix.** Equal manifests are ordered by epoch, then by attempt. The order is still strict, so no two coordinators delete each other's manifest.

**Test.** `OldMetadataTest.RemovesTheCopyOfAFailedManifestWriteAfterAFailover`.
