# Planning millions of files blocks the coordinator (open)

**Found by** a model that submitted 1.5 million files. The coordinator did not answer for 27 s.

**Cause.** `make_ingest_planner` runs on the coordinator's only thread. Half of its time went to `get_file_format`, which compared extensions through `std::locale`.

**Partial fix.** It compares ASCII letters. In a unit test, 1.5 million files then took 2.4 instead of 5.0 s of CPU time. A real coordinator still used 2.9 s
for 400,000 files on an overloaded machine, a third of it in `malloc` and `free`: the planner copies every file's record twice, in a heap that the listing has fragmented.

**Not tried.** Planning on another thread, which must keep the list alive while the job is cancelled or its input is relocated.

**Test.** `FileFormatTest.IgnoresTheCaseOfAnExtensionWithoutTheLocale`. The expected failure `InputPlanningTest.KnownIssueAllFilesArePlannedInOneTick`
shows that 50,000 files take no more ticks of the event loop than two.
