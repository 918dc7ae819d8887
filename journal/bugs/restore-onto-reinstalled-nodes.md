# A restore left reinstalled nodes outside the cluster

**Found by** a model that tested the operator's tools.

**Symptom.** All data directories were lost. The machines were reinstalled, which starts them, and then restored as the manual said. No node joined, every
command exited with 5, the override changed nothing, and the error named no remedy.

**Cause.** The reinstalled nodes had formed an empty cluster, and written its ID to `term`. A coordinator whose metadata has jobs keeps such nodes out.

**Fix.** The manual deletes `term` on each node that has lost its data directory, and the error names that step. The rule is unchanged, because it keeps
another cluster's node from joining. No other fix was tried.

**Tests.** `test_backup_is_restored_on_reinstalled_nodes_that_have_run`, which runs the manual's commands, and
`test_node_with_the_term_of_another_cluster_names_a_remedy_that_works` in `tests/faults/test_restore_procedure.py`.
