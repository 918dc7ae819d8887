# `cycles --account --reachable-only` failed although the cycles were readable

**Found by** a model that checked recorded histories, and one that tested the clients.

**Symptom.** With both holders of a shard of the component table down, the command exited with 5 for the accounts of that shard.

**Cause.** The account is looked up only to tell an unknown account from one without cycles, and that lookup ignored the option.

**Fix.** With the option, an unreachable table makes the result partial. The search for the account's blocks then also uses only
the nodes that answer a probe, since a part fails after four nodes that the coordinator still counts as up.

**Cost.** One more round of probes with the option.

**Test.** `tests/cluster/test_account_cycles_in_outage.py`.

The probe has a unit test, `ReachableOnlySearchesForAnAccountOnTheNodesThatAnswerAProbe`.
A try on real nodes cut the reading node off from eight workers that the coordinator still reached. 888d8f9 passed it, because the
seed relayed those links.
