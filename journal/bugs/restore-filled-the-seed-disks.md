# A restore filled the seeds' disks

**Found by** a model that tested the operator's tools.

**Symptom.** A backup of 100 MiB was restored on three seeds with 200 MiB free. etcd failed with `no space left on device`, and the command had not returned after 300 s.

**Cause.** The upload and the entries go to etcd past `MetadataSpace`, which belongs to the coordinator. None serves while the metadata is lost.

**Fix.** The first part of an upload names the file's size, and the node that receives it asks the seeds for their free space. It refuses the upload if a seed has less than four times that size plus 110 MiB,
unless a majority has enough. The same case now exits with 1 and writes nothing. Files of up to 512 KiB pass unchecked, as small jobs do.

| File | Values | Free before | Free after |
|---|---|---|---|
| 100 MiB | 100,000 bytes | 512 MiB | 211 MiB |
| 20 MiB | 60 bytes | 192 MiB | 144 MiB |

**Cost.** The parameter `file_bytes` and one method between nodes. The bound is an estimate, so a restore that would barely fit is refused. A silent seed delays a refusal by 5 s.

**Left.** A seed of the minority may fill its disk. Seeds that share a disk each count all of it, and nothing holds the space against a running job. An HTTP client that omits `file_bytes` has only its first part checked.
Imports after a loss of the metadata run in the coordinator, and remain unlimited.

**Test.** `tests/faults/recovery/test_restore_space.py`.
