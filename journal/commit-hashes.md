# Commit hashes that no longer resolve

The work between the release 7a19867 and version 0.2 reached main as one commit, 089d525, and its own history was lost. These entries
cite commits of that history. Their figures stand as recorded, but the programs cannot be built again; 089d525 is the nearest one.

| Entry | Hashes |
|---|---|
| [account-index.md](account-index.md) | 1ce307a, 8bad455 |
| [bank-files.md](bank-files.md) | 1ce307a |
| [cost-of-three-copies.md](cost-of-three-copies.md) | 0d134ac, b381a31, b984902, cfd5d34, fb3c448 |
| [fault-testing.md](fault-testing.md) | 136fafe, 99cd48f, ec8b0e2 |
| [join-bytes.md](join-bytes.md) | 361628a, 4019de3c, 7f0b3527, b4ebc51c |
| [join-pipeline.md](join-pipeline.md) | 1ce307a, 81018a6, e2d1dd8, fa48e44 |
| [one-machine-results.md](one-machine-results.md) | 136fafe7, 99cd48f6, ec8b0e2b |
| [search-replicas.md](search-replicas.md) | 361628a |
| [search-scheduling.md](search-scheduling.md) | b984902, f9a4074 |
| [separate-machines.md](separate-machines.md) | 1b286fd, 1ce307a, f52043e4 |
| [stages-without-waits.md](stages-without-waits.md) | 1b286fd, 1ce307a, 81018a6 |
| [store-bypass.md](store-bypass.md) | b984902, fa48e44 |
| [time-ordered-search.md](time-ordered-search.md) | 0d134ac |
| [transfer-pruning.md](transfer-pruning.md) | 0d134ac |
| [two-phase-search.md](two-phase-search.md) | 1ce307a, 81018a6 |
