# The RPC transport

## Problem

The search of `powerlaw-300m` sends about 50 GB in replies of 20 KB to 2 MB, and on one-core VMs a byte on the
wire costs 9 ns, more in small writes. So the transport must add few copies and system calls to the kernel's own
cost. It must also tell a dead peer from a slow one, with few threads and little idle traffic at 1,000 nodes.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| I/O model | Asio reports readiness; the transport calls `recvmsg` and `sendmsg` itself | One read fills the rest of the current body and 32 KiB of read-ahead. One write gathers up to 64 frames |
| TLS | OpenSSL over a custom memory BIO, 256 KiB of ciphertext per system call | `asio::ssl::stream` writes one 16 KiB record per call. Not built or measured |
| Threads | Every send is posted to the connection's I/O thread | Connection state needs no lock. See the cost below |
| Connections | One per direction and traffic class; bulk has one per I/O thread | A server may stop reading while its replies are not drained, and a client always reads, so back pressure cannot deadlock |
| Liveness | Pings only while work is in flight, counted in ticks | A node that was paused does not time out its peers when it resumes. `TCP_USER_TIMEOUT` would not notice a paused process, whose kernel still acknowledges |
| Certificates | Every node has the CA key and issues its host certificate at start | etcd and HTTPS clients check host names, which are unknown when the credentials are created. The shared node key already gives full access, so the CA key on the same machines adds little risk |
| Fault injection | None in the product | Outgoing connections bind to the listen IP, so a firewall can tell local nodes apart |

Rejected on paper: suspending reads while a peer's requests are unanswered. With chain replication from A to B
to C to A, each suspended connection would wait for the next. Callers bound their requests in flight instead.

## Measurements

`network_benchmark rpc --nodes 8 --bytes N`, one blocking caller per node, on a 32-core AMD EPYC VM that was
busy with other work (load 10 to 27). CPU time covers both ends and the kernel. One run each.

| Reply | Plain, per call | Plain, per byte | TLS, per call | TLS, per byte | Plain with all nodes on one core, per call |
|---|---|---|---|---|---|
| 100 B | 114 us | | 125 us | | 43 us |
| 20 KB | 124 us | 6.2 ns | 131 us | 6.6 ns | 46 us |
| 200 KB | 184 us | 0.92 ns | 248 us | 1.24 ns | 122 us |
| 2 MB | 1,379 us | 0.69 ns | 2,348 us | 1.17 ns | 1,005 us |

Two nodes of 16 callers and 4 I/O threads, 1 MB replies, three runs at load 70 to 100: 7.3 to 10.2 GB/s at
0.60 to 0.64 ns per byte; with TLS 4.8 to 5.3 GB/s at 1.15 to 1.29 ns. TLS adds about 0.55 ns per byte.

The fixed cost was the surprise: the guess was 20 us per call. `strace -c` shows the minimum of one `sendmsg`
and one `recvmsg` per message, plus one `epoll_ctl` that Asio makes per wait. `perf` puts 79% of the time in the
kernel, led by `finish_task_switch`: a call wakes four threads, and waking an idle virtual CPU is expensive.
Writing from the caller's thread would remove one of the four. At 250,000 calls per job that is an estimated 3
to 6 core-seconds, for a lock around every connection, so it was not built. Callers should instead make replies
of 200 KB or more.

## Recovery after a silent cut

Two transports in a network namespace, a call every 100 ms with a timeout of 1 s, and nftables dropping every
packet. One run each:

| Length of the cut (s) | 0.5 | 1.8 | 3.5 | 4.5 | 6 | 9 | 14 | 30 |
|---|---|---|---|---|---|---|---|---|
| From the heal to the first reply (s) | 0.20 | 1.37 | 1.47 | 0.97 | 0.48 | 0.54 | 0.07 | 0.56 |

Short cuts wait for TCP's retransmission back-off. After 5 s of silence the connection is replaced, which stops
the back-off from growing. The connection has to count as busy until a ping is answered, not only while a call
is pending: otherwise a caller whose calls each time out sooner would keep a dead connection for minutes.

## The I/O threads beside computing threads

On Linux 6.12 or later the I/O threads ask for a time slice of 0.1 ms, so that they preempt a computing thread. A node with one I/O thread and a
compute thread per core does not wake it at all while every core computes. The computing threads then poll the sockets every 0.2 ms, and the I/O
thread takes over when a core becomes idle, or after 4 ms without a poll.

On a virtual network an acknowledgment can cost as much CPU time as a full packet. If a bulk connection has a round trip of 0.5 ms or more, the node
therefore turns off the kernel's quick acknowledgments, and reads the rest of a large message once per round trip, or every 4 ms if that is sooner.
