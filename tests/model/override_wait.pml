/*
 * Which workers jobs await after the override (find_override_stall in maintenance/restore_guard.cc).
 *
 * Three workers, of which the metadata lists any. A set of them is a bit mask. All seeds have reported; see
 * restore_wait.pml for them. Imported manifests and loaded jobs name further workers, the coordinator changes, and the
 * override is repeated. The first override may be untracked: an earlier release applied it and stored no reports.
 *
 * The assertions: jobs wait exactly while a worker is unreported that the metadata, an imported manifest, or a job
 * loaded before the timeout has named; but after an untracked override, not for one worker once another has reported.
 *
 * Planted bugs:
 *   BUG_AWAITS_UNSTORED_HOLDER     reading an archived job starts the wait again
 *   BUG_IMPORT_STORES_NO_HOLDER    an import lists its holders in memory only
 *   BUG_LOAD_STORES_NO_HOLDER      so does a load before the timeout
 *   BUG_IGNORES_UNTRACKED_FLAG     one down worker stops the jobs after the upgrade
 *   BUG_UNTRACKED_FLAG_ENDS_WAIT   all workers count as reported after the upgrade
 *   BUG_KEEPS_UNTRACKED_FLAG       the next override does not clear is_override_untracked
 */
#define HAS_FEW_STATES /* for check.sh */
#define BIT(node) (1 << (node))
#define HAS_TWO(nodes) (((nodes) & ((nodes) - 1)) != 0)

/* The metadata. */
byte stored_nodes, reported_nodes;
bool is_override_untracked, has_timed_out;

/* The coordinator's memory. */
byte listed_nodes;

/* History. */
byte required_nodes;
bool is_earlier_release_override;

#define MISSING (required_nodes & ~reported_nodes)
#ifdef BUG_AWAITS_UNSTORED_HOLDER
#define UNREPORTED (listed_nodes & ~reported_nodes)
#else
#define UNREPORTED (stored_nodes & ~reported_nodes)
#endif
#if defined(BUG_IGNORES_UNTRACKED_FLAG)
#define IS_STALLED (UNREPORTED != 0)
#elif defined(BUG_UNTRACKED_FLAG_ENDS_WAIT)
#define IS_STALLED (!is_override_untracked && UNREPORTED != 0)
#else
#define IS_STALLED (is_override_untracked && reported_nodes != 0 -> HAS_TWO(UNREPORTED) : UNREPORTED != 0)
#endif

inline advance_node(node) {
  listed_nodes = listed_nodes | BIT(node);
  if
  :: reported_nodes = reported_nodes | BIT(node);
     required_nodes = required_nodes | BIT(node);
     stored_nodes = stored_nodes | BIT(node)
  /* An imported manifest names the node. */
  :: required_nodes = required_nodes | BIT(node);
#ifndef BUG_IMPORT_STORES_NO_HOLDER
     stored_nodes = stored_nodes | BIT(node)
#endif
  /* A loaded job names it. */
  :: skip
  fi
}

active proctype run_cluster() {
  atomic {
    select(stored_nodes : 0 .. 7);
    listed_nodes = stored_nodes;
    required_nodes = stored_nodes;
    if
    :: is_override_untracked = true; is_earlier_release_override = true
    :: skip
    fi
  }
end:
  do
  :: atomic {
       if
       :: advance_node(0)
       :: advance_node(1)
       :: advance_node(2)
       :: has_timed_out = true
       /* A failover. */
       :: listed_nodes = stored_nodes
       /* The next override. */
       :: listed_nodes = stored_nodes;
          reported_nodes = 0;
          has_timed_out = false;
          is_earlier_release_override = false;
#ifndef BUG_KEEPS_UNTRACKED_FLAG
          is_override_untracked = false
#endif
       fi;
#ifndef BUG_LOAD_STORES_NO_HOLDER
       stored_nodes = (has_timed_out || is_override_untracked -> stored_nodes : listed_nodes);
#endif
       required_nodes = required_nodes | (has_timed_out || is_earlier_release_override -> 0 : listed_nodes);
       assert(IS_STALLED == (is_earlier_release_override && reported_nodes != 0 -> HAS_TWO(MISSING) : MISSING != 0))
     }
  od
}
