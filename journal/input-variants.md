# Valid but suspect input gets a warning; a changed file fails the job even after ingest

## Suspect IDs

[account-ids.md](account-ids.md) later replaced most of these warnings with refusals.

224 mechanical variants of three sample files, one of them also with filters, were submitted to a cluster. No change
of layout was misread. Rewritten ID columns (`1001.0`, `1.001E+03`, `1,001`, `NaN`, a row of units) gave another
digest with no message. JSON Lines, tried separately, was split at its commas into accounts such as `{"src":1`.

| Option | Outcome |
|---|---|
| Normalize numbers | Rejected: `007` and `7` are two accounts, and an exponent has already lost digits |
| Fail the job | Rejected: `NA` and `7.0` are valid IDs, and a scheduled job cannot answer a question |
| Warn, with a count and an example | Chosen. It looks at each distinct text ID once, and not at integers or rows |

JSON is refused, because no reading of it as delimited text is right. Two spellings of one name (composed and
decomposed accents, straight and curly apostrophes) remain two accounts without a warning.

## Files that change

Only ingest checked the files at first, and it may take less than a second. A file whose upload had paused for that
long would give a complete job on part of the rows. The coordinator now has the files checked again before it
completes the job, at the cost of one round trip. A file that is gone by then is no error, so that input can be
archived and a machine with node-local files can be lost.
