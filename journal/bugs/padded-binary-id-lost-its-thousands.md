# A padded binary `1.000` was normalized to 1

**Found by** a model that tested the fixes.

**How it showed.** With `--ids normalized`, the padded binary values `1.000` and `1` became one account, which closed a cycle. Without padding, the job is refused.

**Cause.** Since e1c41f2, normalization decodes padded text, but the check for an ambiguous point saw only its hexadecimal form.

**Fix.** The check decodes the text after case folding. A first try decoded before it, and missed upper-case hexadecimal digits.

**Test.** `test_padded_text_with_an_ambiguous_point_is_not_normalized`.
