# The disks of a rack counted as one

**Found by** a model that tested the core.

**Symptom.** With one `--machine` name per rack, a job that needed two thirds of the free space stalled with `disk_full` until it was resumed.

**Cause.** The disk projection counts each volume once, and a volume was named by `--machine` and its device number, which identical machines share.

**Fix.** The name also has the advertised host and the kernel's boot ID, and the device is that of the blobs.

**Test.** `VolumeTest.MachinesOfOneRackDoNotShareTheirFreeSpace`.
