# Bounding the API's memory

## Problem

Each of up to 1,024 connections had a thread that built its answer at once, as a JSON tree. An upload reserved its declared
length, or 4 MiB if chunked, from 16 MiB, so four chunked uploads of one byte each blocked every POST and PUT.

Peak RSS in MiB of one node with `--node-memory 128MiB`; one run each:

| Clients | Idle | Before | After |
|---|--:|--:|--:|
| 32, the list of 1,000 jobs | 75 | 289 | 81 |
| 32, metrics of 1,000 jobs | 75 | 163 | 82 |
| 800, pages of 10,000 IBANs | 75 | 744 | 80 |
| 800, GET lookups of 1,800 IBANs | 75 | 660 | 80 |
| 200, batches of 10,000 IBANs | 75 | 322, and 136 got 503 | 81, and none did |
| 800, job status | 75 | 100 | 81 |
| 32, pages of 10,000 IDs of 1,000 bytes | 53 | 738 | 104 |
| 800, job status with `wait_seconds` | 53 | 110 | 106 |

## Options

Only the chosen ones were built, and they were measured together.

| Option | Verdict |
|---|---|
| Answer 503 above a limit | Fails valid requests that a short wait would serve |
| A semaphore inside the handlers | Each waiter keeps its thread, 68 KiB by the last row, and nothing bounds the answers that clients have not read |
| One queue for all routes | A page of a small component scans the whole table, and would block the status |
| Take reader shares | Beside a job there is one, and an export part holds it to its end |
| A queue per route on the I/O thread | Chosen. It also replaces the stream semaphore, which was taken only after the snapshot had been fetched |
| Arrays formatted one element at a time | Chosen |
| Reserve an upload's length, with a short timeout | Each stalled upload still blocks its 4 MiB for the timeout |
| Count bytes as they arrive; disconnect stalled clients only while another waits | Chosen. The oldest request may exceed the budget, or partial uploads would deadlock |

The first version peaked at 120 MiB for the 200 batches, although it had read only 2 MiB of them at a time. Beast's
`string_body` allocates the declared length with the header, and freed bodies between the waiting ones stayed resident.
`dynamic_body` alone brought that to 81 MiB.

## Cost

5,000 lookups from one Python client, alternately on a loaded machine: 1.7, 1.5 and 1.7 s before; 1.8, 1.6 and 1.9 s after
(with the API compiled at `-O1`). The 800 long GET lookups took 16.6 s before and 22.7 s after, and the 1,600 pages 26.7 s
before and 7.1 to 11.7 s after.

Long polls stay unqueued. Behind a limit, a short poll would wait for those of 30 s and time out. Bounding them needs an
asynchronous call to the coordinator.
