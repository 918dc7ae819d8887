# The lookup of a bytes literal changed after an upgrade

**Found by** a model that tested the fixes.

**How it showed.** Release 888d8f9 completed a job with `--ids normalized` on `b'ACC1'`, `b'ACC2'` and `ACC2`. After the upgrade, the lookup of `b'ACC1'`
exited with 4, and that of `b'ACC2'` gave the component of `ACC2`.

**Cause.** A lookup first tries the release's normalized form. a1b8531 changed `remove_quoting`, which that form uses too.

**Fix.** `remove_surroundings`, which that form does not use, removes the literal's quoting.

**Test.** `IdNormalizerTest.AlsoGivesTheUndecodedFormOfBytes`. It also covers hexadecimal padded text, whose lookups had not changed.
