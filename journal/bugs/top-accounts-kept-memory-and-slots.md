# `accounts --top` kept uncounted memory, and its slot after the client had ended

**Found by** two models that tested the core and the clients, with processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Eight `accounts --top 20000` took a node of 128 MiB to 133 MiB with IBANs, and to 249 MiB with IDs of 1,000 bytes | A pass was limited in rows, and keeps them outside the reader memory | A pass also ends at 1/128 of `--node-memory` | `TopAccountsTest.KeepsTheFirstAccountsThatFitItsBytes`, `QuestionTest.ListsTheTopAccountsInPassesOfFewBytes` |
| Eight interrupted commands blocked a node's streams for over 100 s | A pass writes nothing until its last scan, so it never noticed the closed connection | After 10 s, it checks the connection between the steps of a scan | `QuestionTest.OnlyALongScanForTheTopAccountsIsCancelled` |

**Cost.** A long list takes more passes on a small node: with IBANs and 128 MiB, one for about 4,000 rows instead of 20,000. With IDs of 1,000 bytes it was up to seven times slower.
A client that closes its sending direction after the request loses a scan of over 10 s. Without that delay, a tester's short listing failed with 503.

**Still open.** The same testers exceeded the memory with `cycles --accounts-file` and with long pages of `members`; see [the open finds](open-finds-in-0.2.md).
