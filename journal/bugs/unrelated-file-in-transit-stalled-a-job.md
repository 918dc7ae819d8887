# An unrelated file in transit stalls a node-local job

**Found by** a model that tested [the wait for a file in transit](outdated-node-local-copy.md), of which it is a regression. **Still open: two fixes were undone.**

**How it shows.** With a node-local manifest without sizes, `.tomorrow.csv.Xk3b9Q` on any node stalls the job.

**Cause.** `check_files_in_transit` awaits every file in transit.

| Tried | What a tester then showed with processes |
|---|---|
| Send the manifest's names to the nodes, and await only a temporary name that shows one of them | A current `day.csv` in transit as `day.4711.tmp` was ignored, and the job read the outdated copy |
| Also await a name without the extension of an entry | The same with `day.4711.csv.part` and `tmpk3j2h1x_.csv.tmp` |

A temporary name does not determine the final one, so any such rule trades a visible stall for a wrong answer. Sizes in the manifest avoid both.

**Tests.** `DeliveryCheckTest.NodeLocalManifestWithoutSizesAwaitsATemporaryNameOfAnyForm`, and the expected failure `KnownIssueManifestWithoutSizesAwaitsAnyFileInTransit`.
