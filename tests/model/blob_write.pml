/*
 * The choice of a blob's holders while some are slow (src/storage's blob writer, phases/blob_sync.cc).
 *
 * Four candidates, of which nodes 1 and 2 share a machine. A set of nodes is a bit mask. Any holder may be late and
 * get a replacement, and may still finish or be dropped. One node may fail at any time. The write must succeed, with
 * copies on two machines.
 *
 * Planted bugs:
 *   BUG_COUNTS_NODES          a late holder and its replacement on one machine count as two copies
 *   BUG_FORGETS_LATE_HOLDER   a holder that was dropped is no candidate again
 */
#define HAS_FEW_STATES /* for check.sh */
#define HEDGE_COUNT_MAX 3
#define BIT(node) (1 << (node))
#define HAS_TWO(nodes) (((nodes) & ((nodes) - 1)) != 0)
#define MACHINES(nodes) (((nodes) & ~BIT(2)) | (((nodes) & BIT(2)) >> 1))

byte candidates = 15;
byte writing_nodes, late_nodes, synced_nodes, failed_nodes;
byte hedge_count;

#define ACTIVE_MACHINES MACHINES((writing_nodes | synced_nodes) & ~failed_nodes)
#ifdef BUG_COUNTS_NODES
#define IS_STORED HAS_TWO(synced_nodes)
#else
#define IS_STORED HAS_TWO(MACHINES(synced_nodes))
#endif

inline move_node(node, source, target) {
  source = source & ~BIT(node);
  target = target | BIT(node)
}

inline advance_node(node) {
  if
  :: (candidates & ~failed_nodes & BIT(node)) != 0 && !HAS_TWO(ACTIVE_MACHINES) &&
     (ACTIVE_MACHINES & MACHINES(BIT(node))) == 0 ->
     move_node(node, candidates, writing_nodes)
  :: (writing_nodes & ~failed_nodes & BIT(node)) != 0 -> move_node(node, writing_nodes, synced_nodes)
  :: (writing_nodes & BIT(node)) != 0 && hedge_count < HEDGE_COUNT_MAX ->
     hedge_count++;
     move_node(node, writing_nodes, late_nodes)
  :: (late_nodes & ~failed_nodes & BIT(node)) != 0 -> move_node(node, late_nodes, synced_nodes)
  :: (late_nodes & BIT(node)) != 0 ->
#ifdef BUG_FORGETS_LATE_HOLDER
     late_nodes = late_nodes & ~BIT(node)
#else
     move_node(node, late_nodes, candidates)
#endif
  :: failed_nodes == 0 -> failed_nodes = BIT(node)
  fi
}

active proctype write_blob() {
  do
  :: atomic { advance_node(0) }
  :: atomic { advance_node(1) }
  :: atomic { advance_node(2) }
  :: atomic { advance_node(3) }
  :: IS_STORED || timeout -> break
  od;
  assert(HAS_TWO(synced_nodes) && synced_nodes != (BIT(1) | BIT(2)))
}
