# A node silently took the wrong identity

**Found by** three models, which tested the metadata, the operator's procedures and earlier leads.

**Symptom.** On a dual-stack network, workers advertised an IPv6 address and listened on IPv4. With `ip_nonlocal_bind` a worker
became the first seed. A seed became a healthy worker with another `--advertise`, with an edited `--seeds`, or when it started
before its DNS record was updated.

**Cause.** The address was chosen from the resolver's first result and a trial `bind`, and whatever did not equal a seed's entry
was a worker.

**Fix.** Only addresses of the listener's family count, and only those of an interface are local. A node that is no seed exits
if it has a seed's metadata or host name, or if a seed resolves to it. A worker repeats that last check every 10 s. A node with
other seeds is refused in the handshake.

**Cost.** Each worker without `--advertise` resolves the seeds every 10 s.

**Tests.** `test_worker_advertises_an_address_on_which_it_listens`, `test_seed_does_not_become_a_worker` and
`test_replacement_that_starts_before_its_record_becomes_the_seed` in `tests/faults/test_node_identity.py`.
