# Valid exports failed, also when repeated

**Found by** a model that tested the clients.

| Symptom | Cause | Fix |
|---|---|---|
| The command could not overwrite what nodes of another user had written, after it had removed `_SUCCESS` | Moving `cycles/` needs write access to it, and it had the writer's umask | A table's directory gets the destination's permissions. An export that cannot move an older table fails before any change, and a node leaves it to the command |
| One lost S3 response made an empty prefix hold "an unfinished export" | The repeated request created a second claim | After a repeated request, the node revokes the claims that appeared during it |
| `s3://bank/results//nightly` failed and left a claim | The SDK dropped the empty segment from keys, but not from a listing's prefix | Empty segments are dropped first |

The first try relied on the SDK's retry callback alone, and its test failed: curl itself repeats a request that dies on a
reused connection. Requests whose repetitions matter now use a new connection.

**Cost.** Two more connections per S3 export. If the lost response is that of consuming the claim, the export exits with 5, and
its repetition succeeds.

**Tests.** `ExportDirectoryTest.ATableHasThePermissionsOfTheDestination`, `test_lost_response_to_the_creation_of_an_s3_upload`,
`test_s3_prefix_with_empty_or_relative_segments`.

**A fault of the first fix.** A table's directory got the destination's mode even where its group could not be set, so the readers of a
0750 destination lost access. A model that tested the fix found that. The mode now only gains bits
(`ExportDirectoryTest.ATableKeepsTheAccessThatTheUmaskGives`).

**Two further cases**, from a later model that tested the clients. In a sticky directory, `_SUCCESS` belonged to the command and the rest to
the node, so neither could overwrite it. With a umask of 027, the node could not read the command's manifest, and found that out after it had
consumed the claim. In both the node now leaves the export to the command
(`ExportDirectoryTest.AnotherUserLeavesAClaimToItsClientIfTheExportCouldNotBeReplaced`).
