# An unknown suffix on every target lost all cycles

**Found by** a model that tested input.

**How it showed.** With `\x0d`, `\015` or `\t` after every target, the job completed without a cycle.

**Cause.** The spelling check knows a fixed list of escaped line ends.

**Fix.** `read` counts the endings of each endpoint column (`id_suffixes.h`). If one column has an ending as a whole, another lacks it and none mixes it, the spelling
stages count the accounts that occur with and without the suffix, as they do for a label. Two such pairs fail the job if the suffix starts like an escape sequence,
and otherwise a third of all accounts.

**Failed try.** Counting every column refused 4 of 404 generated valid inputs of many small files, where a column has only `hr\ann` or `AC1025|EUR` by chance.
A column of fewer than ten IDs now counts only if it has the ending twice and the other endpoint has it nowhere.

**A file of two rows**, the last without the suffix, disabled the check for the whole input, as a model that tested this fix found: its column counted as mixed. Such a column now
has one exception like the others, if the ending is that of an escape sequence. Another ending, such as `#2`, may mark a kind of account there.
The test is `AccountIdentityTest.RefusesAnEscapeSuffixBesideAFileOfTwoRows`.

**No fix is possible** for a suffix of letters and digits, or a qualifier. The rows `AC1000,AC1000-01` are also those of accounts that pay into their subaccounts.

[Punctuation in the IDs](punctuated-ids-hid-an-escape.md) could hide the suffix.

**Cost.** A look at the last ten bytes of each text ID, and two more stages if an ending conflicts. The tasks' messages have new fields, so the peer protocol has a new version.
A valid input in which all targets and no source end like `AC1000#2` needs `--ids distinct`.

**Tests.** `AccountIdentityTest.RefusesASuffixOnAWholeColumn` and `AcceptsASuffixThatMarksAKindOfAccount`; `test_unknown_escape_after_every_target_is_refused`.
