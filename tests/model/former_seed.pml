/*
 * The rules for a node that has left --seeds (is_seed and record_heartbeat in membership/membership.cc,
 * decommission_node in client_request_handler.cc, net/handshake.cc).
 *
 * The seeds change from the nodes 0, 1 and 2 to 1, 2 and 3, and the metadata keeps its records. A set of nodes is a
 * bit mask. The former seed returns as a worker, connects with its old --seeds, or never returns. The operator may use
 * the override, and the coordinator may change at any time.
 *
 * The assertions: the former seed can be decommissioned, and stays so; a seed that has reported is not decommissioned.
 *
 * Planted bugs:
 *   BUG_REFUSES_DECOMMISSIONING  the command trusts the stored is_metadata_member
 *   BUG_ENDS_DECOMMISSIONING     so does the heartbeat that ends a seed's decommissioning
 *   BUG_NO_SEED_DIGEST           the handshake accepts a node with the old --seeds
 */
#define HAS_FEW_STATES /* for check.sh */
#define BIT(node) (1 << (node))
#define COUNT(nodes) (((nodes) & 1) + (((nodes) >> 1) & 1) + (((nodes) >> 2) & 1) + (((nodes) >> 3) & 1))
#define FORMER_SEED BIT(0)
#define KEPT_SEEDS (BIT(1) | BIT(2))
#define SEED_LIST (KEPT_SEEDS | BIT(3))

/* The metadata. */
byte stored_seeds = FORMER_SEED | KEPT_SEEDS; /* is_metadata_member */
byte decommissioned_nodes;
bool has_override;

/* The coordinator's memory. */
byte reported_nodes;

#ifdef BUG_REFUSES_DECOMMISSIONING
#define PROTECTED_SEEDS stored_seeds
#else
#define PROTECTED_SEEDS (stored_seeds & SEED_LIST)
#endif

/* `seed_list` is the --seeds of the reporting process. */
inline report_node(node, seed_list) {
  (reported_nodes & BIT(node)) == 0 ->
#ifdef BUG_ENDS_DECOMMISSIONING
  decommissioned_nodes = decommissioned_nodes & ~(BIT(node) & stored_seeds);
#endif
  decommissioned_nodes = decommissioned_nodes & ~(BIT(node) & (seed_list));
  stored_seeds = (stored_seeds & ~BIT(node)) | (BIT(node) & (seed_list));
  reported_nodes = reported_nodes | BIT(node)
}

/* Two usable nodes must remain. */
inline decommission_node(node) {
  COUNT(reported_nodes & ~decommissioned_nodes & ~BIT(node)) >= 2 ->
  if
  :: (BIT(node) & PROTECTED_SEEDS) != 0 && (!has_override || (BIT(node) & reported_nodes) != 0)
  :: else -> decommissioned_nodes = decommissioned_nodes | BIT(node)
  fi
}

active proctype run_cluster() {
  bool is_decommissioning_requested; /* for the former seed */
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
       :: reported_nodes = 0
       :: reported_nodes = 0; has_override = true
       fi;
       assert(is_decommissioning_requested == ((decommissioned_nodes & FORMER_SEED) != 0));
       assert((decommissioned_nodes & reported_nodes & SEED_LIST) == 0)
     }
  od
}
