# A signal during the commit of a first export left its tables

**Found by** a model that tested the clients.

**How it showed.** After SIGINT or SIGTERM during the commit of an export to an empty directory, `components/` remained, sometimes with `cycles/` and
`manifest.json` (6 of 6 runs). There was no `_SUCCESS`, but the next export needed `--overwrite`.

**Cause.** The commit wrote its [undo log](interrupted-overwrite-leaves-neither-export.md) only if it replaced files. A node may not undo its renames once the
command has revoked the claim, and the command found no log.

**Fix.** Every commit on a file system writes the log, with an empty `earlier_files` for a first export.

**Test.** `InterruptedOverwriteTest.TheClientRemovesTheFilesOfAFirstExport` interrupts a complete and a partial export before each rename.

**Cost.** A first export syncs one more file and directory.
