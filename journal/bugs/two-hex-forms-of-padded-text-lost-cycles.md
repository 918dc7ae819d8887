# Two hexadecimal forms of the same padded text lost cycles

**Found by** a model that tested the fixes.

**How it showed.** With the same padded bytes in a fixed-length and a variable-length binary column, or in Parquet and as `\x4A...`, `0x4A...` or `4a...`
in CSV, a job completed with 0 of 20 cycles. Before e1c41f2 it was refused.

**Cause.** Normalization decoded only the lower-case `\x` form and some UUIDs, so the checks compared text with hexadecimal digits.

**Fix.** Normalization decodes after case folding and unquoting. The comparison of column forms also decodes what remains without the prefix or the hyphens,
integers included. Not decoding in that comparison was rejected: with `--ids normalized`, one form is already decoded when it starts.

**Cost.** Beside a column of `\x` IDs, an integer whose digits happen to encode another ID as padded text counts as its form, and may fail the job.
A first try also paired two such integers, and another model showed that it refused ordinary IDs of ten digits; such pairs are now ignored
(`test_integers_that_resemble_hex_forms_are_no_spellings_of_one_another`). A second try missed zero-padded and longer numbers.

**Tests.** The two `test_same_padded_bytes_*` tests and `test_upper_case_hex_form_of_padded_text_is_a_spelling` in `tests/cluster/test_binary_ids.py`.
