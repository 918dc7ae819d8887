# The Python client and the Arrow stream

**Problem.** Analysts work in notebooks. With the CSV stream they had to keep IDs such as `007` from becoming numbers, check the end line, and fail over by themselves.

## Where the Arrow batches are made

| Option | Verdict |
|---|---|
| An Arrow builder beside each text formatter | The fastest by reasoning, but pages of cycles are formatted on other nodes and merged as text, and a preempted stream repeats its bytes. Five tables would each need a second writer. Not built |
| The client parses the CSV | No work on the server, but clients in other languages get nothing, and each must know the columns' types |
| **The server converts its own CSV, 256 KiB at a time, with Arrow's reader** | Chosen. One class serves every table, and the two forms cannot differ |

The 6.9 million cycles of `regional-13m` took 5.4 CPU seconds on the node, about half of them in the conversion, and 1.9 in the client (one run, at a load of 50). That suits answers and results
that fit a notebook. For billions of cycles, the Parquet export runs on all nodes.

Each chunk is parsed with the header line in front. The reader would otherwise drop a byte order mark that begins an ID in the chunk's first row.

## A stream that breaks off

Arrow's readers accept an end of file between two messages, so the format's own end marker proves nothing, and a proxy can hide a cut from HTTP. The last batch is therefore empty and carries the end
line as custom metadata. Any reader can ignore it, and the client requires it and compares its row count. The test cuts a stream at every multiple of eight bytes.

## The client

It uses `http.client`, because the standard library already verifies certificates and reports a truncated body. Each request first probes `/health` on the same socket with a short timeout: a paused
node still accepts connections, and a stream may be silent for long. A node that pauses in the middle of a request still costs the whole timeout.
