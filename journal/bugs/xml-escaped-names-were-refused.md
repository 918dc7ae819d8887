# XML-escaped names were refused as two forms of one ID

**Found by** a model that tested the fixes.

**How it showed.** Both columns had names written as character references, and one name extended another by `&#1072;`. The job failed with "different forms".

**Cause.** Since eca9a71, a final `;` in a whole column stood for `&#13;`, and always started the comparison of the IDs with and without a suffix.

**Tried and undone.** Skipping the comparison if both endpoints end with `;` read these names, but another model showed that such names with
`;`, `&#013;` or `&#x000D;` after each target then lost all cycles. The refusal is the lesser harm, so the names need `--ids distinct`, as
docs/input.md says.

**Test.** `test_suffix_after_xml_escaped_names_is_refused`, and an expected failure in `test_known_refusal_issues.py`.

**Later.** Names that extend one another are now read by default, which `test_suffix_after_xml_escaped_names_is_refused` also checks.
