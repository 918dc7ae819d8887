# What a time-ordered job keeps of a row, and how its results are stored

## The problem

A ring is useful only with its transfers, spelled as the bank's systems spell them: `13.00` is not `13`, and `007` is not `7`. The search needs none
of that text, but every kept row must carry it through ingest and pruning, where a byte on the wire is the main cost.

## Details

| Option | Bytes for a generated payment | Verdict |
|---|--:|---|
| The three texts with their sizes | about 25, by counting characters | Simple, but three times the traffic |
| The file and the offset of the row | about 8 | Needs the input again when the job ends, and breaks ties by position, which differs between clusters |
| Typed fields with a text fallback (chosen) | 6 to 8 | An integer ID and a plain amount are varints. The time's value travels anyway, so only its spelling is added: nothing for a number, two bytes for a usual ISO 8601 form |

Any other spelling is stored as text, so there is no input that comes back changed. The bytes depend only on the row's content, so they can break ties.

Times are decimals, not doubles or long doubles. With doubles, 0.1, 0.2 and 0.3 do not have a span of 0.2, and nanoseconds since 1970 lose eight bits.
A Parquet double is read as its shortest decimal text, which is what a CSV export of it has. The price is a refusal for doubles with 17 digits after the point
and a wide range, such as 0.30000000000000004 beside 200.5, because their ticks exceed 64 bits.

## Cost

`perf` on one node with one thread, 2.96 million generated payments, a hop gap of a day and both ratios, on a heavily loaded machine: the whole job took about 5,700 samples
from CSV. The row filter, the time parser and the encoding of details were about a tenth of those. From Parquet the job took about 7,100, because Arrow casts each
timestamp, integer and decimal to text, and the filter parses it again. Passing typed columns would remove most of that difference. It was left out so that CSV and Parquet
share one path while the feature is new.

## Refusals

- **Only dates.** Refusing every date-only value would refuse files whose writer omits `00:00:00` at midnight. Refusing only an input that has nothing but dates would miss one
  date-only file among timestamps. The rule is therefore by split. Data frames store dates as timestamps at midnight, so that case is refused too, but only from 10,000 rows on.
  The first rule, more rows than days if there are several days, was wrong in both directions. It refused an example of three rows whose times were whole days,
  and it accepted one day's export, in which every ring is missed.
- **Currencies.** Each read task reports its first two distinct values, and the coordinator unites them. A `currency=EUR` directory counts, because a writer that partitions by
  currency removes the column from the files, and each file then looks uniform.
- **A converted amount** is compared with `--min-amount` with the ratios' tolerance. Without it, 4.35 at a rate of 100 is below 435.
- **Seconds and milliseconds in one numeric column** are not refused. Nanoseconds since the start of a simulation have the same values.

## Results

Time-ordered cycles are no cross product of half paths, so a block of version 4 lists them one by one. On 3 million payments, 24,247 cycles within a day took 972 KB with their transfers.

`--closed-since` could have been a parameter of each reader: text, Parquet, archives and the search by account. Instead one filter turns a block into a smaller block, and reports the totals that
it left out. No reader knows of it, and each still checks that written plus skipped cycles equal the committed count. It costs one more encoding of the kept cycles.

## Wrong guesses

- With `--source-column 3 --target-column 5`, a header was recognized only after the other columns had been selected by position. A plain job rarely has other columns, but a time-ordered one always has,
  so it failed on a file that names its time column. A name that the job requires now shows that the first row is a header.
- `--closed-since` first checked only whether T is a number. Milliseconds on a column of seconds then reported no new ring, every night. The check of `--since` was then too wide:
  it refused 1000 for Unix seconds, and 10^9 for times from 1 to 100, although both are ordinary ways to select all or nothing. T is now refused only if, read in another unit, it is within a year of the job's times.

## Typed columns in the Parquet export

`time` and `amount` stay strings. Typed columns were considered, because an analyst will sort by time and sum amounts. But a report must quote the input, the export must equal
`cycles --transfers`, and no one type fits: a time may be a number in an unknown unit or have an offset, and without a ratio an amount is never parsed, so it may be `$5` or empty. Further columns
would make the two forms differ. The usual spellings cast in one expression, which the manual shows.

## Times in two units

A column with Unix seconds from one system and milliseconds from another sorts all of the latter last, and rings were silently missed. A limit on the quotient of the largest and the smallest time
would refuse counters that start at 1. Windows of plausible years in each unit would refuse microseconds since a start, which pass through two of them. The rule is instead that the digit counts,
from nine on, have no jump of three. It misses a mix in which both units span September 2001, when Unix times gained a digit. `--since` and `--until` already rejected such rows.
