# Plain rules for ambiguous input

## The problem

Each review of the input found another file that was misread, and each fix was a detector for that file. The known issues went from 21 rows to 18 and
then to 27. A detector that decides by the look of the values has a wrong answer just beside its threshold, and refuses a valid file on the other side.
The only way past most refusals was `--ids exact`, which turned off a dozen checks at once: a user who confirmed one row also made `NULL` an account.

## The decision

Where a form is ambiguous, a rule that fits one sentence refuses it, and the error names the option that declares the intent. One table
(`check_table.cc`) has every check. The option `--skip-check`, the end of each message and the manual's table come from it. One test compares the manual with the table.
Another gives each check an input, and shows that the input is refused with all other checks off and read with only that one off.

| Rule | What it replaced |
|---|---|
| Two columns need a usual name or an ordered pair of names | Positions, defended by comparing the values of directories with those of columns. `partition_endpoint.cc` went from 302 lines to 77 |
| An empty file must have a marker's name | Series keys made of currencies, regions and the suffixes of `split` |
| A last ID must not start an IBAN of its file | Tables of BIC countries and VAT number sizes, and check digits. Every evidence scan also hashed each ID's prefix for them |
| A gap in `N-of-M` is missing, unless M is a date | Lists of words and counts that "announce nothing" |
| A period reaches to the next directory, unless two are a business day apart | Nothing yet: the calendar fits still decide the last directory, and months that are named by their last day |

The detectors of control rows (`row_classifier.cc` and its evidence) and of renamed Hadoop parts remain. They only refuse, so deleting them would turn refusals into
wrong answers. Their false refusals now have a remedy that affects nothing else.

## What I got wrong, and the options

- **One bound and missing days.** I first treated any stated bound as an edge of the range that the table must fill. Eleven existing tests then failed, all of which pass a `--since` before
  the first directory to mean "everything". People write that too. Now the edges count only if both bounds are given.
- **Skipping one check enabled another.** `--skip-check directory-period` first declared the table daily, so `missing-date` refused the remedy. The test of all checks found it.
- **Zero padding.** A share of all accounts would be statistical, and would miss one damaged file among a billion accounts. The rule is ten pairs. A unit test's 3,000 random
  IDs, one in seven with a leading zero, reach ten by chance among the small numbers, and now skip the check. Only IDs of digits are compared: as
  hexadecimal counters, `a01` and `a1` are different numbers. The comparison costs two stages, and runs only if some number has a leading zero and the numbers differ in width.
- **Suffixes.** Comparing every suffix that only one endpoint has also refuses two inputs that used to pass, in which `#2` marks a kind of account and another file mixes it.
  Exempting exact endings needs an unbounded set or a hash mask that can hide a conflict. The refusal stays, with `--skip-check id-form`.
- **Names that start with a point** stay skipped without a check. Every tool hides them, and the list of their markers has no end.
- **Delete markers.** A full listing of versions would cost a request per 1,000 old versions, and shows prefixes whose objects are all deleted, such as a finished writer's
  `_temporary`. So the ordinary listing runs first, versions are listed only after its last key, and each further prefix must have a current object.
  On SeaweedFS 4.18 with 1,050 markers, 7a19867 read one file of four and completed. This reads all four.

## Directories outside the bounds

Tomorrow's partition changes while tonight's job runs. Its files matter only if they have a time column, which takes precedence over the directory.

| Option | Why not |
|---|---|
| Drop the files when listing | The periods and the missing days need their paths, and a manifest counts them. Finding their columns would open two files per directory on one thread |
| Trust the first file of each directory | A later file with a time column would be skipped in silence |
| Read, and repeat the stage if a time column appears | Doubles the read for every table that has both |

The stage `find_time_sources` opens each excluded file once, in parallel. `read` used to do that and now skips them, so only jobs with such directories pay, and only for one barrier.

## Resolving a file's layout once

Each split selects its file's layout again from the first MiB. That selection is a pure function of those bytes and the options, so splits cannot disagree.
A stage that stores the layout would add a barrier to every job with split files. It would not spare the read either, because each split's classifier needs the
first 256 rows. The planner values opening a split at 700 rows, against millions in the split. I did not build or measure that stage.

The real cost was elsewhere: one row that a split could not judge made the job read every text file unsplit. Now only that file is. A task stops at its first such
file, so the second read may find more, and then the third reads all unsplit.
