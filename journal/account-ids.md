# Two spellings of one ID fail the job, and the account hash stays as it is

## Problem

[Warnings](input-variants.md) were the wrong choice. Sample files with `\N` endpoints, with `4101` beside `4101.0`, with
one hexadecimal address in two letter cases, or with a no-break space after an ID all completed with a wrong graph, the
last two without any message. Only the user knows whether two spellings are one account, so the job has to find such a
pair among billions of accounts and ask. Integer and IBAN input should not pay for that.

## Finding a pair

| Option | Outcome |
|---|---|
| Always normalize | Rejected: base58 and base64 IDs are case-sensitive, and results would no longer join with the input |
| Refuse every ID that is not in normalized form | Rejected: a file with `7.0` throughout has one reading |
| Shard by the normalized form, and check locally | Not built. It normalizes per row instead of per account. The account hash also selects the shard and bucket of a stored component table, so two hashes would have to live side by side |
| Send each ID that is not normalized to the owner of its normalized form | Not built: two spellings may both differ from that form, so the owner needs a second dictionary as large as the first |
| Shuffle the 64-bit hash of each distinct account's normalized form, sort, and compare the IDs behind a repeated hash | Chosen |

The last needs 8 bytes per account, which the dictionary's budget already holds for its own sort, and changes no stored
format. The shuffle is skipped if one reduction shows that all IDs are printable ASCII in one letter case without a point
or comma, which covers integers, IBANs and UUIDs. A hash collision costs one more scan and never a refusal.

Since ingest runs as tasks, the packed ID travels with its hash. That spares a third stage, which would fetch the IDs
behind a repeated hash; the receiver still keeps only the hashes in memory.

## Cost

Ingest seconds for 6 million CSV rows among 500,000 accounts, on one node with one thread: the median and range of five
alternating runs. The machine was shared (load average 39 on 32 cores), so differences below about 15% are noise.

| IDs | Release | Default | `--ids normalized` |
|---|--:|--:|--:|
| integer | 1.06 (1.01 to 1.23) | 1.02 (0.88 to 1.10) | 1.13 (0.98 to 1.16) |
| IBAN | 1.87 (1.55 to 2.09) | 1.97 (1.69 to 2.16) | 3.14 (2.88 to 3.65) |
| IBAN in mixed case, which takes the shuffle | 2.04 (1.69 to 2.27) | 1.89 (1.61 to 2.35) | 3.25 (2.97 to 3.55) |
| `K123456` | 1.67 (1.47 to 1.95) | 1.77 (1.57 to 1.91) | 2.80 (2.70 to 2.87) |

Profiles resolve more. On IBANs, in three alternating runs, the row filter went from 297 to 377 samples to 419 to 443,
and the spelling check took 34 to 56. At 4,000 samples a second that is about 2% of ingest.

The first version cost more, in three places:

| Cause | Samples | Change | Samples after it |
|---|--:|---|--:|
| The scan visited the sorted dictionary by index, with a cache miss per text ID | 135 | visit the text in storage order | 51 |
| Short IDs reached the comparison with the markers, despite a table of signatures | 364 | no marker ends with a digit, so test that first | 0 |
| The test for a plain ID was a call per endpoint | 102 to 204 | inline it | part of the row filter |

`--ids normalized` builds a string per text endpoint, and has not been tuned.

## Smaller decisions

- **Rounded IDs** are bad rows even with `--ids normalized`, because the digits are gone. `12e4` stays an account: it may be
  hexadecimal.
- **Binary Parquet IDs.** Hexadecimal throughout would break the strings that Hive and Impala write without an annotation.
  A choice per file would give one account two IDs. So the choice is per value, and text that starts like the hexadecimal
  form is itself encoded, which keeps the mapping injective.
- **Parquet by content** needs five bytes and not four, because `PAR1` may start an ID. It costs one small read per split.
- **Composite IDs** escape their separator; otherwise (`1:2`, `3`) and (`1`, `2:3`) would be one account.
