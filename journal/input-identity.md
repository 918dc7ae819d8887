# A job's files are identified once, and another node confirms bad input

## Problem

Fault schedules on version 0.1.0 gave two wrong answers and a needless failure:

- After three failed attempts, node-local input was listed again, to find moved copies. A machine that returned from
  yesterday's snapshot supplied the expected number of files, and the job completed with 878 cycles instead of 1,282.
- A file rewritten during ingest, with its size and modification time kept, gave the answer of neither version.
- The one node that listed the input was out of file descriptors, and the job failed as bad input.

## Recognizing a file

| Option | Outcome |
|---|---|
| Hash every file | Rejected without a trial: a second read of all input, including unread Parquet columns and S3 objects |
| Freeze the status change time, and fail if it differs | Rejected: `chmod` changes it, and it differs between machines that hold synchronized copies under one path |
| Each worker compares that time, or the ETag, before its read and after all workers' reads | Chosen. A difference repeats the attempt, so `chmod` only costs time. It needs no further S3 request |
| Node-local: size, 32 KiB sample and modification time | Not enough alone: a file restored with plain `cp` would stall the job |
| Node-local: also a content hash, for up to 256 MiB per node | Chosen. A later listing only finds copies of the frozen files. The [restore review](restore-review.md) removed the bound |

The locations of found copies stay in the coordinator's memory. Storing them by discarding and committing the list
would leave a moment in which a crash loses the list.

## Whose fault an error is

An error number cannot tell a missing mount from a removed file, or one node's missing credentials from a private
bucket. Eight nodes therefore list shared paths (one lists S3), at the start and after a failed attempt, and all nodes
do if one fails or they disagree. Nodes that lack files which others have are excluded. The first design asked other
nodes only after an error. It missed a mount below the input directory, whose absence gives no error but fewer files.
The second asked two nodes, and failed its test when both lacked the mount.
Listings of which neither contains the other fail the job: that is input submitted without `--node-local`.

## Directories

Reading a Delta or Iceberg log needs deletion vectors and column mapping to be exact, so tables are refused. The check
covers each file's ancestors, because a shell turns `table/*.parquet` into single files.

Skipping every `date=` directory outside the filter at listing time would be cheapest, but the directory may state the
day of delivery while the rows have their own times. Unless `--time-column` names the key, the file's header decides.

## Cost

Four nodes of two threads, warm page cache, three alternating runs on a 32-core machine with a load average of up to 84.
The new program also had other changes to the readers, which the ingest times include, and still listed shared input on
one node.

| Input | Listing, 0.1.0 (ms) | Listing, new (ms) | Ingest, 0.1.0 (s) | Ingest, new (s) |
|---|---|---|---|---|
| 30M rows in 4 shared files | 7, 27, 7 | 141, 8, 16 | 2.27, 4.20, 0.82 | 3.92, 0.85, 0.81 |
| The same, node-local, 112 MB per node | 18, 9, 13 | 31, 39, 43 | 0.76, 0.79, 0.84 | 0.67, 0.91, 0.82 |
| 5,000 files of one row | 128, 124, 118 | 163, 132, 134 | 0.30, 0.28, 0.28 | 0.41, 0.39, 0.45 |
