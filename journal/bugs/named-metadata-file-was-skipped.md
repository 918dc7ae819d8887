# A named `.csv.metadata` file was skipped

**Found by** a model, and reproduced by the one that fixed it.

**How it showed.** `submit a.csv a.csv.metadata` completed without the rows of the second file.

**Cause.** The rule for [Athena's metadata](ordinary-input-was-refused.md) applied to the union of all paths.

**Fix.** The file is skipped only if each path that selects it also selects `a.csv`, and the manifest does not name it.

**Test.** `DeliveryCheckTest.QueryMetadataIsSkippedOnlyIfTheJobDoesNotNameIt`.

**Cost.** A glob that the shell expands names the file, so Athena's binary metadata then fails the job. Quote the glob, or pass the directory.
