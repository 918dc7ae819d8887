# Deleting blobs on positive evidence

**Problem.** The collector deleted a blob of a known job if no commit named it and its epoch was over. With seeds restored
from a moment when a job was open, that described the job's whole result and its manifest. Separately, a worker that
missed a `delete` brought the job back after a loss of the metadata, because the first import took the name.

| Option | Verdict |
|---|---|
| Detect the rollback by epochs, and stop | Not enough: the next election can make up the lost epoch |
| Trust attempts of the coordinator's own epoch | The epoch recurs, and so would blob IDs; `BUG_EPOCH_PROVES_OWNERSHIP` in the model. Attempt IDs now hold a random coordinator ID |
| Never delete another coordinator's blobs | Safe, but every failover leaks until the job is deleted |
| Delete them once the job is complete | A second run after a restore would delete the first result; `BUG_IGNORES_DOWN_NODES` and `BUG_IGNORES_OTHER_MANIFEST` |
| The same, if every node is up and none has another run's manifest | Chosen |

For names, "the later submission wins" is not enough: a job that was deleted and not resubmitted would return and answer
the next `submit`. So a deletion also writes a tombstone blob, which stays until every node has dropped the job. A disk
snapshot that returns after that, together with lost metadata, still restores the job; a later job then keeps the name.

**Mistakes.** The first version deleted an imported manifest once it had written an equal one. An existing test objected,
and two coordinators could each have deleted the other's, so only a strictly older manifest goes. The tombstone write also
left the manifest writer's busy flag set, which stopped all later manifests; the simulated resubmission tests caught it.

**Since then.** The [restore review](restore-review.md) replaced the tombstone blob by a file on every node, and made a completion
wait for its manifest.
