# The nightly recipe hid a failed `submit`

**Found by** a model that read the manual.

**How it showed.** A script with any command after the recipe went on after a failed `submit`, and exited with 0.

**Cause.** The recipe was `submit && export`, and `set -e` ignores a failure on the left of `&&`.

**Fix.** The recipe ends with `|| exit`.

**Cost.** A failure also ends an interactive shell into which the recipe is pasted.

**Test.** `test_recipe_exports_only_after_a_successful_submit` now runs a command after the recipe.
