# The nightly recipe exported after a failed `submit`

**Found by** a model that ran the nightly job as a user (bug 86).

**How it showed.** After a corrected delivery `submit` exited with 2, the next line exported the earlier job with a new `_SUCCESS`, and the recipe exited with 0. If the job had been deleted and the correction had a bad row, an empty partial export replaced the only complete one.

**Cause.** The recipe did not test the exit code, and `--overwrite` did not compare what it removes with what it writes.

**Fix.** The recipe joins its commands with `&&`. `ExportDirectory`, through which nodes and the command write to both stores, refuses a partial result if it finds `_SUCCESS`. It checks before it revokes other claims, and again in the commit, because a component table can become unreachable in between. By then no other export has a claim, so no `_SUCCESS` can appear after the check.

**Cost.** No further request. To replace a complete export with a partial one, the user removes `_SUCCESS` first.

**Test.** `test_nightly_recipe.py`, which runs the manual's text; `test_export_faults.py::test_partial_result_replaces_no_complete_export`; `ExportDirectoryTest.AnExportThatTurnsOutPartialKeepsACompleteOne`.
