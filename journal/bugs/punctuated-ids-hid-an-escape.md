# Punctuation in the IDs hid an escape on every target

**Found by** a model that tested input.

**How it showed.** With IDs such as `corp\u10` or `AC10|EUR`, and `\x0d` after every target, the job completed without a cycle.

**Cause.** Whether a column mixes an ending is recorded in 64 classes, by the punctuation and its distance from the end. `\u10`, `|EUR` and `\x0d` share a class.

**Fix.** The usual escapes of line ends, spaces and NUL (`kControlEndings`) are recorded apart from the classes. A whole column with one always starts the
comparison of the accounts with and without it. The fixed list bounds the coordinator's memory.

**Open** for another suffix, such as `\eol`. Treating every ending so was rejected without a measurement: a file of one account such as `Assets\Bank\EUR` has an ending
on a whole column too, and its parent accounts would be the two pairs that fail the job. `test_arbitrary_suffix_after_punctuated_ids_is_refused` is expected to fail.

**Cost.** Two more stages if a whole column has such an escape or ends with `;`, also if all columns do.

**Test.** `test_control_escape_after_punctuated_ids_is_refused`.

**Later.** [The plain rules](../input-plain-rules.md) closed it; see `test_suffix_after_punctuated_ids_is_refused`.
