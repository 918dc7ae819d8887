# An unrelated file in transit stalled a node-local job

**Found by** a model that tested [the wait for a file in transit](outdated-node-local-copy.md), of which it was a regression.

**How it showed.** With a node-local manifest without sizes, `.tomorrow.csv.Xk3b9Q` on any node stalled the job.

**Cause.** `check_files_in_transit` awaited every file in transit. A node did not know the manifest's names, because `reduce_manifest` leaves only one
entry without a size in the request.

**Fix.** Such a manifest of up to 64 KiB now reaches the nodes whole, and they await only a file whose name shows an entry without a size. The match
allows text around the name and a shortened name. A node that has fewer entries than `expect_files` still awaits every file.

**What remains.** Longer manifests still stall, since the coordinator would hold a copy for each node. A node would have to report the names instead,
which changes the listing's format. A copy that arrives as `new.csv.part` and is then renamed to an entry's name looks like another file, and is not awaited.

**A regression,** found by a model that tested the fix. A current `day.csv` in transit as `day.4711.tmp` was ignored, and the job read the outdated copy (5 of 5 runs).
A file is now ignored only if its final name has the extension of an entry. A leftover `notes.txt.part` therefore still stalls such a job.

**Tests.** `DeliveryCheckTest.NodeLocalManifestWithoutSizesAwaitsOnlyItsOwnNames`, and `KnownIssueLongManifestWithoutSizesAwaitsAnyFileInTransit`.

**Cost.** Up to about 64 KiB more in each node's listing request, or 25 MiB per round on 400 nodes by calculation.
