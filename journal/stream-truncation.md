# Making a truncated stream visible

## Problem

Streams use chunked encoding, and we assumed that every client reports a missing final chunk. Python's
`for line in urlopen(...)` does not: it ended normally after 10,240 of 1,968,319 rows when the node was killed. Our tests
used `read()`, which raises. `readline` first calls `peek`, which swallows the error for a missing chunk size and marks the
response closed.

A mock server cut a body of three chunks at each of its 79 offsets (Python 3.13):

| Close | Offsets at which the loop ends without an error |
|---|---|
| FIN | 4: after the header, and after the CRLF of each chunk |
| RST | none |

Each of the server's writes ended at exactly such an offset. Killed just after its first write, a node gave a silent
truncation in 8 of 10 runs.

## Options

| Option | Verdict |
|---|---|
| `Content-Length` | Unknown without formatting twice, and `readline` does not check it either (read in its source) |
| HTTP trailer | Python discards trailers |
| Send a chunk's CRLF with the next chunk's size | Taken. No write ends at one of the four offsets. A partial write or a lost segment still can |
| `SO_LINGER` 0 while a stream is open | Taken. The kernel resets the connection when the process dies, at any offset. A proxy may turn that into a FIN, so it does not suffice alone. It is switched off after the last write, because a reset discards unsent bytes |
| Row count in a header | Taken; the commits hold it. For `account` it would need the whole search before the first row |
| A last line in every stream | It would break every CSV reader. Taken as the parameter `end_line` |

After the change, 10 of 10 runs raised `ConnectionResetError`. Ten downloads of 30.6 MB, alternately on a loaded machine,
took 1.70, 1.46 and 1.44 s before, and 1.66, 1.52 and 1.52 s after (with the API compiled at `-O1`).

## A paused node

A search for one account may be silent for long, so the commands allowed a stream five minutes of silence, and waited that
long for a paused node. They now send the health probes of `verify` during any silence, and give up after 20 s.

We also suspected the replica reader's stall timeout of 60 s, wrongly. With the asked node healthy, on nine nodes:

| Paused | `components` | `ranks` | `cycles --account` | Exit code |
|---|--:|--:|--:|--:|
| One worker | 0.2 s | 0.2 s | 5.6 s | 0 |
| The coordinator | 2.0 s | 2.0 s | 2.0 s | 0 |
| All six workers | 16.4 s | 16.9 s | 22.0 s | 5 |
