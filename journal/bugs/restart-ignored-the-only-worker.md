# After a restore, a job did not wait for the only worker

**Found by** a model that checked the manual against the program.

**How it showed.** With three restored seeds and one worker that started 15 s late, a complete job ran again after 1.4 s and gave another answer (P9).

**Cause.** The wait after a restart of all seeds needed two unreported nodes. That after the override also waited if no worker had reported.

**Fix.** Both use the second rule.

**Cost.** After all seeds restart while the only worker is down, open jobs wait for 30 s.

**Test.** `test_open_job_waits_for_the_only_worker_after_all_seeds_restart`.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
