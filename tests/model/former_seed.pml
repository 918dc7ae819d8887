/*
 * The rules for a node that has left --seeds (is_seed and record_heartbeat in state/membership.cc, decommission_node
 * in client_request_handler.cc, maintenance/restore_guard.cc, net/handshake.cc).
 *
 * The seeds change from the nodes 0, 1 and 2 to 1, 2 and 3, and the metadata keeps its records. A set of nodes is a
 * bit mask. The former seed returns as a worker, connects with its old --seeds, or never returns. Later, all nodes
 * may stop again, and two seeds' files be restored. Either start may use the override, and the coordinator may change
 * at any time. restore_wait.pml shows why jobs must await a worker.
 *
 * The assertions: the former seed can be decommissioned, and stays so; a seed that has reported is not decommissioned;
 * and jobs await the former seed until the timeout, or without a timeout after the override or a detected restore.
 *
 * Planted bugs:
 *   BUG_REFUSES_DECOMMISSIONING  the command trusts the stored is_metadata_member
 *   BUG_IGNORES_FORMER_SEED      so does the wait for a single node
 *   BUG_COUNTS_FORMER_SEED       so does the majority of new directory IDs
 *   BUG_ENDS_DECOMMISSIONING     so does the heartbeat that ends a seed's decommissioning
 *   BUG_NO_SEED_DIGEST           the handshake accepts a node with the old --seeds
 *   BUG_NEW_SEED_ENDS_WAIT       after a failover, a seed without a stored end of the wait counts as not restarted
 */
#define HAS_FEW_STATES /* for check.sh */
#define BIT(node) (1 << (node))
#define COUNT(nodes) (((nodes) & 1) + (((nodes) >> 1) & 1) + (((nodes) >> 2) & 1) + (((nodes) >> 3) & 1))
#define FORMER_SEED BIT(0)
#define KEPT_SEEDS (BIT(1) | BIT(2))
#define NEW_SEED BIT(3)
#define SEED_LIST (KEPT_SEEDS | NEW_SEED)
#define ALL_NODES (FORMER_SEED | SEED_LIST)

/* The metadata. */
byte stored_seeds = FORMER_SEED | KEPT_SEEDS; /* is_metadata_member */
byte decommissioned_nodes;
byte registered_nodes;      /* their record has the present incarnation and directory ID */
byte changed_seeds;         /* their directory ID differs from the known one */
byte required_nodes;        /* is_report_required */
byte nodes_before_override; /* their report_epoch precedes it */
byte nodes_with_wait_end;   /* restart_wait_end_unix_ms */

/* The coordinator's memory. */
byte reported_nodes;
byte loaded_seeds;      /* the keys of stored_incarnation_by_seed_ */
byte unrestarted_seeds; /* those whose value is the present incarnation */
bool has_restart_wait_ended;

/* History of the last start of all nodes. */
bool is_second_start, has_override, has_file_restore, has_timed_out;

#define SEEDS (stored_seeds & SEED_LIST)
#ifdef BUG_REFUSES_DECOMMISSIONING
#define PROTECTED_SEEDS stored_seeds
#else
#define PROTECTED_SEEDS SEEDS
#endif
#ifdef BUG_IGNORES_FORMER_SEED
#define UNAWAITED_SEEDS stored_seeds
#else
#define UNAWAITED_SEEDS SEEDS
#endif
#ifdef BUG_COUNTS_FORMER_SEED
#define COUNTED_SEEDS stored_seeds
#else
#define COUNTED_SEEDS SEEDS
#endif

#define CHANGED (COUNTED_SEEDS & changed_seeds & registered_nodes)
#define UNCHANGED (COUNTED_SEEDS & reported_nodes & ~changed_seeds)
#define IS_RESTORED (2 * COUNT(CHANGED) > COUNT(COUNTED_SEEDS))
#define IS_MAJORITY_UNKNOWN (!IS_RESTORED && CHANGED != 0 && 2 * COUNT(UNCHANGED) < COUNT(COUNTED_SEEDS))

#define UNREPORTED (ALL_NODES & ~reported_nodes & ~decommissioned_nodes)
#define HAS_HOLDER_STALL(nodes) (COUNT(nodes) >= 2 || ((nodes) & (~UNAWAITED_SEEDS | required_nodes)) != 0)
#define HAS_RESTART_STALL (!has_timed_out && (unrestarted_seeds & reported_nodes) == 0 && HAS_HOLDER_STALL(UNREPORTED))
#define AWAITED_NODES (UNREPORTED & (required_nodes | nodes_before_override))
#define IS_STALLED \
  (HAS_RESTART_STALL || HAS_HOLDER_STALL(AWAITED_NODES) || \
   (CHANGED != 0 && UNCHANGED == 0 && HAS_HOLDER_STALL(UNREPORTED)))

inline load_state() {
  reported_nodes = 0;
  loaded_seeds = stored_seeds;
  unrestarted_seeds = stored_seeds & registered_nodes & ~nodes_with_wait_end;
  has_restart_wait_ended = false
}

inline start_all_nodes() {
  registered_nodes = 0;
  has_timed_out = false;
  if
  :: has_override = true; nodes_before_override = ALL_NODES
  :: has_override = false
  fi;
  load_state()
}

/* `seed_list` is the --seeds of the reporting process. */
inline report_node(node, seed_list) {
  (reported_nodes & BIT(node)) == 0 ->
#ifdef BUG_ENDS_DECOMMISSIONING
  decommissioned_nodes = decommissioned_nodes & ~(BIT(node) & stored_seeds);
#endif
  decommissioned_nodes = decommissioned_nodes & ~(BIT(node) & (seed_list));
  stored_seeds = (stored_seeds & ~BIT(node)) | (BIT(node) & (seed_list));
#ifndef BUG_NEW_SEED_ENDS_WAIT
  loaded_seeds = (HAS_RESTART_STALL -> loaded_seeds | (BIT(node) & (seed_list) & ~registered_nodes) : loaded_seeds);
#endif
  nodes_with_wait_end = nodes_with_wait_end | (BIT(node) & loaded_seeds & ~registered_nodes);
  reported_nodes = reported_nodes | BIT(node);
  registered_nodes = registered_nodes | BIT(node);
  required_nodes = (IS_RESTORED -> ALL_NODES : required_nodes) & ~reported_nodes;
  changed_seeds = (IS_MAJORITY_UNKNOWN -> changed_seeds : changed_seeds & ~registered_nodes);
  nodes_before_override = nodes_before_override & ~reported_nodes
}

/* Two usable nodes must remain. */
inline decommission_node(node) {
  COUNT(reported_nodes & ~decommissioned_nodes & ~BIT(node)) >= 2 ->
  if
  :: (BIT(node) & PROTECTED_SEEDS & ~AWAITED_NODES) != 0
  :: else -> decommissioned_nodes = decommissioned_nodes | BIT(node)
  fi
}

active proctype run_cluster() {
  bool is_decommissioning_requested; /* for the former seed */
  atomic { start_all_nodes() }
end:
  do
  :: atomic {
       if
       :: report_node(0, SEED_LIST)
       :: report_node(1, SEED_LIST)
       :: report_node(2, SEED_LIST)
       :: report_node(3, SEED_LIST)
#ifdef BUG_NO_SEED_DIGEST
       :: report_node(0, FORMER_SEED | KEPT_SEEDS)
#endif
       :: decommission_node(0); is_decommissioning_requested = true
       :: decommission_node(1)
       :: decommission_node(3)
       :: has_timed_out = true
       :: load_state()
       :: !is_second_start && has_timed_out && SEEDS == SEED_LIST ->
          is_second_start = true;
          if
          :: has_file_restore = true; changed_seeds = KEPT_SEEDS
          :: skip
          fi;
          start_all_nodes()
       fi;
       has_restart_wait_ended = has_restart_wait_ended || !HAS_RESTART_STALL;
       nodes_with_wait_end = (has_restart_wait_ended -> 0 : nodes_with_wait_end);
       assert(is_decommissioning_requested == ((decommissioned_nodes & FORMER_SEED) != 0));
       assert((decommissioned_nodes & reported_nodes & SEED_LIST) == 0);
       if
       :: (FORMER_SEED & ~registered_nodes & ~decommissioned_nodes) != 0 && !IS_STALLED ->
          assert(has_timed_out && !has_override);
          /* A restore of two seeds is visible only once both have reported. */
          assert(!has_file_restore || (registered_nodes & KEPT_SEEDS) != KEPT_SEEDS)
       :: else
       fi
     }
  od
}
