/*
 * The fallback from dfs to join during a search (runner/memory_policy.cc, search/partition_assigner.cc).
 *
 * One node serves up to two partitions. While the other nodes are down it needs both, which leaves room for a join
 * worker but not for those of dfs. The coordinator acts on its memory, and its queued transactions commit in order or
 * are lost in a failover. The successor adopts the node's partitions. A join attempt may commit strided child tasks,
 * which dfs cannot run.
 *
 * The assertions: dfs never runs a strided task; a strategy that the job specifies is kept; and a job with the
 * strategy `auto` completes, even if the other nodes stay down.
 *
 * Planted bugs:
 *   BUG_UNSTORED_CHOICE          the choice of join stays in the coordinator's memory
 *   BUG_TASK_COMMITS_FIRST       a task's commit overtakes that of the choice
 *   BUG_RETURNS_TO_DFS           the job returns to dfs with the other nodes
 *   BUG_KEEPS_ADOPTED_PARTITIONS the successor keeps partitions that leave no room for a dfs worker
 *   BUG_OVERRIDES_SPECIFICATION  `--strategy dfs` falls back too
 */
#define HAS_FEW_STATES /* for check.sh */
#define FAILOVER_COUNT_MAX 2
#define MEMBERSHIP_CHANGE_COUNT_MAX 3

mtype = { dfs, join, plain_task, strided_task, no_task };
bool is_auto;

/* The metadata, and the coordinator's memory. A difference is a queued transaction. */
mtype stored_strategy = dfs, strategy = dfs;
mtype stored_task = plain_task, open_task = plain_task;

bool are_other_nodes_up = true;
byte partition_count = 1;
byte failover_count, membership_change_count;

#define HAS_ALL_PARTITIONS (are_other_nodes_up || partition_count == 2)
#define HAS_WORKER (strategy == join || partition_count == 1)

#ifdef BUG_OVERRIDES_SPECIFICATION
#define MAY_FALL_BACK true
#else
#define MAY_FALL_BACK is_auto
#endif
#ifdef BUG_UNSTORED_CHOICE
#define IS_CHOICE_QUEUED false
#else
#define IS_CHOICE_QUEUED (stored_strategy != strategy)
#endif
#ifdef BUG_TASK_COMMITS_FIRST
#define IS_TASK_FIRST_IN_QUEUE true
#else
#define IS_TASK_FIRST_IN_QUEUE (!IS_CHOICE_QUEUED)
#endif

active proctype run_search() {
  select(is_auto : 0 .. 1);
  do
  :: d_step {
       open_task != no_task && HAS_ALL_PARTITIONS && HAS_WORKER ->
       assert(strategy == join || open_task == plain_task);
       assert(is_auto || strategy == dfs);
       open_task = no_task
     }
  :: d_step { open_task == plain_task && HAS_ALL_PARTITIONS && strategy == join -> open_task = strided_task }
  :: d_step { !HAS_ALL_PARTITIONS && strategy == join -> partition_count = 2 }
  /* Only a partition without a node stalls the search for memory. */
  :: d_step { !HAS_ALL_PARTITIONS && strategy == dfs && open_task != no_task && MAY_FALL_BACK -> strategy = join }
#ifdef BUG_RETURNS_TO_DFS
  :: d_step { are_other_nodes_up && strategy == join -> strategy = dfs }
#endif
#ifndef BUG_KEEPS_ADOPTED_PARTITIONS
  :: d_step { !HAS_WORKER -> partition_count-- }
#endif
  :: d_step { IS_CHOICE_QUEUED -> stored_strategy = strategy }
  :: d_step { stored_task != open_task && IS_TASK_FIRST_IN_QUEUE -> stored_task = open_task }
  :: d_step {
       failover_count < FAILOVER_COUNT_MAX ->
       failover_count++;
       strategy = stored_strategy;
       open_task = stored_task
     }
  :: d_step {
       membership_change_count < MEMBERSHIP_CHANGE_COUNT_MAX ->
       membership_change_count++;
       are_other_nodes_up = !are_other_nodes_up
     }
  :: timeout -> assert(stored_task == no_task || !is_auto); break
  od
}
