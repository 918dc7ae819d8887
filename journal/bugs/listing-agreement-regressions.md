# The rules of agreement about shared input had two gaps and stalled healthy jobs

**Found by** a model that tested the fix in `one-listing-overrides-the-others.md`. Four of the five finds were regressions of that fix.

| How it showed | Cause | Fix | Test in `InputChecksTest` |
|---|---|---|---|
| One node's outdated file in a directory after `--until` gave 20 cycles instead of 25 | Excluded directories were excused before ingest had shown that the files have their own time column | They are excused only if `--time-column` names the key, or, for a repeated `submit`, if ingest found no time column | `ExcludedDirectoryMayDifferOnlyIfItsKeyIsTheTimeColumn` |
| Two nodes without a mount outvoted one with errors and two that hung | Listings that were pending at the end of a round did not count as faults | They count | `HungListingsCountAsFaults` |
| A job on a directory that received ten files a second did not start | Nodes list at different moments, and each difference was a conflict. Nodes that saw a change between their two passes outvoted the others | The longest listing is a candidate, which a one-pass round confirms, ignoring later files. Nodes that saw a change list again, one at a time, up to 64 times a round | `GrowingDirectoryIsFrozenWithAllFilesOfTheFirstListings`, `NodeThatLagsBehindAGrowingDirectoryOnlyDelaysTheJob`, `NodesThatSawAChangeListTheInputAgain`, `FileThatKeepsChangingInAnExcludedDirectoryDoesNotStallTheJob` |
| A job with a manifest failed after 60 s while one node's copy grew | The timer ignored the listings that were refused as partial | It covers every listing and refusal. A job that states its files waits for lagging nodes without a timeout | `ProgressOfALaggingNodeRestartsTheTimeout`, `JobThatStatesItsFilesWaitsForALaggingNode` |
| A file that reached some copies during ingest stalled the job | The listing node was refused for lacking that file, so nothing proved the stored files unchanged | Listings during ingest keep only the stored files, also those after a failed task | `FileThatTheListingNodeLacksDoesNotAffectTheFrozenOnes` |

**Rejected.**
- Accepting any listing that a later round confirms: every node has all files of a lagging node's listing. So the candidate must contain all other listings of its round, and that round must have no refusal and no majority of faults, which could hide files. `ListingIsNotConfirmedIfOtherNodesMayHaveHadFurtherFiles` and `ListingIsNotConfirmedAfterOneOfItsFilesHasChanged` guard this.
- Not counting "the input files keep changing" as a fault: the only stable listing may be that of a node without the changing mount.
- Repeating those listings all at once. With ten nodes on two cores, one of two jobs still stalled for 90 s. One at a time, four of four took 1.6 to 1.8 s; the program before the rules of agreement took 1.4 s (one run).
- Leaving out a lagging node if the job has a manifest. If it catches up between a failed read and the next listing, nothing explains the failure, and the job fails.
- Letting each node report whether an excluded directory is certainly skipped. That is exact, but needs a field in the listing.

**Cost.** Copies that differ for good in an excluded date directory now fail the job after 60 s even if the files have no time column; `--time-column` with the directory's key avoids that. A job that states its files stalls for as long as one node lacks some. A disagreement costs a further listing on each node. If the input never stops changing, a lasting disagreement stalls the job and never fails it.

**Starvation.** A round still drops a minority that is idle for 2 s, because a starved node looks like a hung mount. `test_one_node_does_not_override_the_others` therefore has two nodes instead of three, and `test_nodes_without_the_mount_do_not_affect_the_job` waits for all four nodes before its second job, so that no droppable minority holds the only differing view.

## A second tester's finds

| How it showed | Cause | Outcome |
|---|---|---|
| Two outdated copies beside a current one that kept receiving files gave 10 cycles instead of 15 | A minority that saw changes was tolerated, and then confirmed the outdated listing, because its further files counted as later ones | Only nodes that listed or refused the input in the first round confirm. `NodeWithoutAFirstListingDoesNotConfirmAnOutdatedOne` fails without that. **Open:** equal outdated copies still outvote a minority that gives no listing |
| Appends to 50 files of an excluded directory stalled a job for over 75 s, instead of 4 s | A file whose first change falls within the confirmation has the candidate's version on some nodes only | **Open.** The confirmation could ignore excluded files about which the first round agreed, but that round records only its first difference. The fix stays, because without it one outdated file gives a wrong answer |

The first attempt at the former let every node that saw a change list again. A third tester showed that it missed a node that was paused for 2.6 s,
that one slow node delayed a job by 140 s instead of 2, and that equal outdated copies only prevailed later. It was replaced.

A fourth tester showed that the wait for a lagging node then kept the outdated candidate, and never asked the resumed node. That wait now requires
an answer of every node that is up, and otherwise a new round starts. A round with an unfinished listing has no candidate.
`OutdatedListingIsNotKeptWhileANodeHasNoFirstListing` shows it. Only the
testers' scripts have checked this last change.
