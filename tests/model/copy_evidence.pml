/*
 * The evidence of copies behind two answers: `decommissioned` (client_request_handler.cc, replication/repair.cc) and a
 * job's completion (runner/completion_check.cc); and behind the deletion of a surplus copy (replication/surplus_remover.cc).
 *
 * One blob has copies on four nodes, of which node 0 is being decommissioned. A set of nodes is a bit mask. Nodes stop
 * unnoticed, the reads of a copy hang, the coordinator changes, and a restore removes the blob's job from the metadata
 * until node 3 reports its manifest. An answer must hold for the faults that preceded its request; for a completion,
 * those that preceded the end of the manifest's write. A deletion of the copy on node 1 or 2 may be delayed for any
 * time, and must leave three others, less those that were lost after they had been confirmed.
 *
 * Planted bugs:
 *   BUG_NO_PING                    a decommissioning is answered without pinging the nodes
 *   BUG_TRUSTS_COMMITTED_HOLDERS   a node that has not reported has only the copies that the commit names
 *   BUG_LISTS_HUNG_COPY            a copy whose reads hang stays in the inventory
 *   BUG_IGNORES_LOGGED_JOB         a job that the nodes have logged and the metadata lacks is ignored
 *   BUG_IGNORES_UNREPORTED_NODES   so is the wait for the nodes after a restore
 *   BUG_PINGS_ONLY_BEFORE_MANIFEST a job's holders are not pinged again after its manifest is stored
 *   BUG_DELETES_UNCONFIRMED        a surplus copy is deleted because the inventories list three others
 *   BUG_COUNTS_DELETED_COPY        a copy counts until its deletion is executed
 *   BUG_OBEYS_EARLIER_DELETION     a node executes a deletion of an earlier coordinator than it has answered
 */
#define ALL_NODES 15
#define BIT(node) (1 << (node))
#define HAS_TWO(nodes) (((nodes) & ((nodes) - 1)) != 0)
#define OTHERS(nodes) ((nodes) & ~BIT(0))

byte running_nodes = ALL_NODES;
byte readable_copies, listed_copies;

/* The metadata. */
byte committed_holders;
bool is_job_lost, is_job_logged, is_report_awaited;

/* The coordinator's memory. */
byte up_nodes = ALL_NODES, reported_nodes = ALL_NODES;
mtype = { idle, decommissioning, first_pings, writing_manifest, second_pings };
mtype step = idle;
byte answered_nodes;

/* To bound the states, a run has either deletions, or completions and restores. In the first, nodes 0 and 3 never stop. */
bool has_deletions;

/* The surplus copy whose keepers are being confirmed, and those of them that have answered. */
byte surplus_copy, confirmed_keepers;

/* The deletions in flight, of this coordinator and of earlier ones. */
byte current_deletions, earlier_deletions;

/* History: the keepers that have had a copy and run since the removal began, and the copies lost since then. */
byte recent_keepers, lost_copies;

/* History: the nodes that have run at some time since the present request. */
byte recent_nodes;

#define KNOWN_HOLDERS ((listed_copies & reported_nodes) | (committed_holders & ~reported_nodes))
#ifdef BUG_TRUSTS_COMMITTED_HOLDERS
#define MAY_HOLD_COPY ((KNOWN_HOLDERS & BIT(0)) != 0)
#else
#define MAY_HOLD_COPY (((KNOWN_HOLDERS | ~reported_nodes) & BIT(0)) != 0)
#endif
#ifdef BUG_NO_PING
#define HAVE_NODES_ANSWERED true
#else
#define HAVE_NODES_ANSWERED (OTHERS(up_nodes & ~answered_nodes) == 0)
#endif
#if defined(BUG_IGNORES_LOGGED_JOB)
#define HAS_UNKNOWN_RESULT is_report_awaited
#elif defined(BUG_IGNORES_UNREPORTED_NODES)
#define HAS_UNKNOWN_RESULT is_job_logged
#else
#define HAS_UNKNOWN_RESULT (is_job_logged || is_report_awaited)
#endif
#ifdef BUG_COUNTS_DELETED_COPY
#define COUNTED_HOLDERS KNOWN_HOLDERS
#else
#define COUNTED_HOLDERS (KNOWN_HOLDERS & ~current_deletions)
#endif
#ifdef BUG_DELETES_UNCONFIRMED
#define HAVE_KEEPERS_CONFIRMED true
#else
#define HAVE_KEEPERS_CONFIRMED ((confirmed_keepers | surplus_copy) == ALL_NODES)
#endif
#define DELETIONS (current_deletions | earlier_deletions)
#define IS_DRAINED (is_job_lost || !MAY_HOLD_COPY || HAS_TWO(OTHERS(COUNTED_HOLDERS & up_nodes)))
#define IS_BLOB_CONFIRMED ((KNOWN_HOLDERS & up_nodes & answered_nodes) != 0)

inline start_step(next_step) {
  step = next_step;
  answered_nodes = 0;
  recent_nodes = running_nodes
}

inline advance_node(node) {
  if
  :: !has_deletions || node == 1 || node == 2 ->
     running_nodes = running_nodes ^ BIT(node);
     recent_nodes = recent_nodes | running_nodes
  :: (running_nodes & BIT(node)) == 0 -> up_nodes = up_nodes & ~BIT(node)
  :: (running_nodes & BIT(node)) != 0 ->
     up_nodes = up_nodes | BIT(node);
     reported_nodes = reported_nodes | BIT(node);
     answered_nodes = answered_nodes | BIT(node);
#ifndef BUG_OBEYS_EARLIER_DELETION
     earlier_deletions = earlier_deletions & ~BIT(node)
#endif
  :: surplus_copy != 0 && (running_nodes & up_nodes & readable_copies & BIT(node)) != 0 ->
     confirmed_keepers = confirmed_keepers | BIT(node)
  :: (running_nodes & DELETIONS & BIT(node)) != 0 ->
     assert((readable_copies | lost_copies | BIT(node)) == ALL_NODES);
     readable_copies = readable_copies & ~BIT(node);
     listed_copies = listed_copies & ~BIT(node);
     current_deletions = current_deletions & ~BIT(node);
     earlier_deletions = earlier_deletions & ~BIT(node)
  /* Repair. */
  :: (running_nodes & up_nodes & BIT(node)) != 0 && (readable_copies & running_nodes) != 0 && !is_job_lost ->
     readable_copies = readable_copies | BIT(node);
     listed_copies = listed_copies | BIT(node)
  fi
}

active proctype run_cluster() {
  if
  :: committed_holders = BIT(0) | BIT(1)
  :: committed_holders = BIT(1) | BIT(2)
  :: committed_holders = BIT(0) | BIT(1) | BIT(2); has_deletions = true
  fi;
  readable_copies = committed_holders;
  listed_copies = committed_holders;
end:
  do
  :: atomic {
       if
       :: advance_node(0)
       :: advance_node(1)
       :: advance_node(2)
       :: advance_node(3)
       :: has_deletions && surplus_copy == 0 && current_deletions == 0 && (listed_copies & up_nodes) == ALL_NODES ->
          if
          :: surplus_copy = BIT(1)
          :: surplus_copy = BIT(2)
          fi
       :: surplus_copy != 0 && HAVE_KEEPERS_CONFIRMED && (listed_copies & up_nodes) == ALL_NODES ->
          assert((recent_keepers | surplus_copy) == ALL_NODES);
          current_deletions = surplus_copy;
          surplus_copy = 0
       :: surplus_copy = 0
       :: lost_copies = lost_copies | (readable_copies & BIT(1));
          readable_copies = readable_copies & ~BIT(1);
#ifndef BUG_LISTS_HUNG_COPY
          listed_copies = readable_copies
#endif
       :: up_nodes = 0;
          reported_nodes = 0;
          surplus_copy = 0;
          earlier_deletions = DELETIONS;
          current_deletions = 0;
          step = idle;
          if
          :: !has_deletions && !is_job_lost -> is_job_lost = true; is_job_logged = true
          :: !has_deletions && !is_job_lost -> is_job_lost = true; is_report_awaited = true
          :: skip
          fi
       :: (up_nodes & BIT(3)) != 0 -> is_job_lost = false; is_job_logged = false; is_report_awaited = false
       :: step == idle -> start_step(decommissioning)
       :: step == decommissioning && HAVE_NODES_ANSWERED && !HAS_UNKNOWN_RESULT && IS_DRAINED ->
          assert((readable_copies & BIT(0)) == 0 || HAS_TWO(OTHERS(readable_copies & ~DELETIONS & recent_nodes)));
          step = idle
       :: step == idle && !has_deletions && !is_job_lost -> start_step(first_pings)
       :: step == first_pings && IS_BLOB_CONFIRMED -> step = writing_manifest
       :: step == writing_manifest ->
          start_step(second_pings);
#ifdef BUG_PINGS_ONLY_BEFORE_MANIFEST
          answered_nodes = ALL_NODES
#endif
       :: step == second_pings && IS_BLOB_CONFIRMED -> assert((readable_copies & recent_nodes) != 0); step = idle
       fi;
       if
       :: step == idle || step == writing_manifest -> answered_nodes = 0; recent_nodes = 0
       :: else
       fi;
       if
       :: surplus_copy == 0 -> confirmed_keepers = 0; recent_keepers = 0
       :: else -> recent_keepers = recent_keepers | (readable_copies & running_nodes)
       fi;
       if
       :: DELETIONS == 0 -> lost_copies = 0
       :: else
       fi
     }
  od
}
