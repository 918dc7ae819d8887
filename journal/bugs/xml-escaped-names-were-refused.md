# XML-escaped names were refused as two forms of one ID

**Found by** a model that tested the fixes.

**How it showed.** Both columns had names written as character references, and one name extended another by `&#1072;`. The job failed with "different forms".

**Cause.** Since eca9a71, a final `;` in a whole column stood for `&#13;`, and always started the comparison of the IDs with and without a suffix.

**Fix.** References to control characters are endings of their own, so `&#13;` after such names is still refused. Any other final `;` starts the comparison only
if a column lacks it, or only one endpoint has it in a whole column.

**Cost.** Such names in a whole column of only one endpoint still need `--ids distinct`.

**Test.** `test_xml_escaped_names_are_read_unless_a_control_escape_follows`.
