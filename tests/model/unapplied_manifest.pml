/*
 * The waits for a confirmed run whose manifest was read but not applied (find_job_stall in
 * maintenance/restore_guard.cc, describe_unimported_result in maintenance/completion_registry.cc).
 *
 * Restored metadata has other commits of a job, and a node has logged the job's first run. One blob of that run was
 * written to nodes 0 and 1. After losses and repairs, any of four nodes have it, or none. A set of nodes is a bit
 * mask. The metadata lists any of the nodes. Nodes start and stop, and the coordinator changes.
 *
 * The assertions: no second run starts; a second run continues, or a decommissioning ends, only if the blob is
 * destroyed; and both do once all nodes are up without the blob.
 *
 * Planted bugs:
 *   BUG_READ_ENDS_WAIT           a manifest that was read counts as a damaged run
 *   BUG_IGNORES_UNLISTED_HOLDER  the membership need not list the holders that the manifest names
 *   BUG_IGNORES_DOWN_NODES       the waits end while a listed node is down
 *   BUG_DAMAGE_STARTS_RUN        a damaged first run also lets a second run start
 *   BUG_AWAITS_DESTROYED_RUN     no run counts as damaged
 *
 * Excluded unless defined:
 *   KNOWN_VIOLATION_MOVED_BLOB   repair has moved the blob from all of its named holders to unlisted nodes
 */
#define HAS_FEW_STATES /* for check.sh */
#define ALL_NODES 15
#define NAMED_HOLDERS 3
#define BIT(node) (1 << (node))

mtype = { queued, running_second_run, has_second_result, has_first_result };
mtype job_state;
byte holders, listed_nodes, up_nodes;
bool is_manifest_read;

#define IS_BLOB_AVAILABLE ((holders & up_nodes) != 0)
#if defined(BUG_READ_ENDS_WAIT)
#define IS_RUN_DAMAGED is_manifest_read
#elif defined(BUG_IGNORES_UNLISTED_HOLDER)
#define IS_RUN_DAMAGED (is_manifest_read && !IS_BLOB_AVAILABLE)
#elif defined(BUG_AWAITS_DESTROYED_RUN)
#define IS_RUN_DAMAGED false
#else
#define IS_RUN_DAMAGED (is_manifest_read && !IS_BLOB_AVAILABLE && (NAMED_HOLDERS & ~listed_nodes) == 0)
#endif
#ifdef BUG_IGNORES_DOWN_NODES
#define IS_RUN_ABANDONED IS_RUN_DAMAGED
#else
#define IS_RUN_ABANDONED (IS_RUN_DAMAGED && listed_nodes == up_nodes)
#endif
#ifdef BUG_DAMAGE_STARTS_RUN
#define MAY_RUN ((job_state == queued || job_state == running_second_run) && IS_RUN_ABANDONED)
#else
#define MAY_RUN (job_state == running_second_run && IS_RUN_ABANDONED)
#endif
/* copy_evidence.pml covers a decommissioning after the import. */
#define MAY_DECOMMISSION (job_state == has_second_result && IS_RUN_ABANDONED)

inline toggle_node(node) {
  up_nodes = up_nodes ^ BIT(node);
  listed_nodes = listed_nodes | BIT(node)
}

active proctype run_cluster() {
  atomic {
    select(holders : 0 .. ALL_NODES);
    select(listed_nodes : 0 .. ALL_NODES);
#ifndef KNOWN_VIOLATION_MOVED_BLOB
    holders = ((holders & (NAMED_HOLDERS | listed_nodes)) == 0 -> 0 : holders);
#endif
    if
    :: job_state = queued
    :: job_state = running_second_run
    :: job_state = has_second_result
    fi
  }
end:
  do
  :: atomic {
       if
       :: toggle_node(0)
       :: toggle_node(1)
       :: toggle_node(2)
       :: toggle_node(3)
       :: is_manifest_read = true
       :: is_manifest_read && IS_BLOB_AVAILABLE -> job_state = has_first_result
       :: MAY_RUN -> assert(job_state != queued); job_state = has_second_result
       /* A failover. */
       :: up_nodes = 0;
          is_manifest_read = false;
          job_state = (job_state == running_second_run -> queued : job_state)
       fi;
       if
       :: MAY_RUN || MAY_DECOMMISSION -> assert(holders == 0)
       :: else -> assert(holders != 0 || up_nodes != ALL_NODES || !is_manifest_read || job_state == queued)
       fi
     }
  od
}
