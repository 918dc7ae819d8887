/*
 * The waits for unreported nodes after all seeds have restarted (maintenance/restore_guard.cc).
 *
 * Three seeds and up to two workers. A job is open in a backup, and then completes: any two nodes or more have its
 * manifest or log entry, which is the evidence of the completion. All nodes stop, one fault occurs, and they report
 * in any order, or never. The coordinator may change at any time. completion.pml covers what follows a report.
 *
 * The assertions: the job does not run while an unreported node has evidence, unless the fault is invisible and the
 * timeout has passed; and within the failure model, the job runs after the timeout with a majority of the seeds.
 *
 * Planted bugs:
 *   BUG_IGNORES_ONLY_WORKER      the wait after a restart needs two unreported nodes
 *   BUG_ONE_WORKER_ENDS_WAIT     one worker's report ends the wait for a single other
 *   BUG_FAILOVER_ENDS_WAIT       the next coordinator does not continue the wait after a restart
 *   BUG_UNDETECTED_FILE_RESTORE  the directory IDs are not compared
 *   BUG_ACCEPTS_FIRST_NEW_ID     a new directory ID is stored before a majority has reported
 *   BUG_IGNORES_LAST_SEED        after a restore of two seeds' files, the third is not awaited
 *   BUG_ONE_NEW_ID_IS_A_RESTORE  one replaced disk starts the wait without a timeout
 *   BUG_NO_TIMEOUT               the wait after a power loss has no timeout
 */
#define HAS_FEW_STATES /* for check.sh */
#define SEEDS 7 /* a bit per node */
#define BIT(node) (1 << (node))
#define HAS_TWO(nodes) (((nodes) & ((nodes) - 1)) != 0)

mtype = { power_loss, replaced_disk, metadata_restore, file_restore, disk_snapshot_restore };
mtype fault;
byte workers;
byte evidence_nodes;
bool has_override;
bool has_timed_out;

/* The metadata. */
byte required_nodes;   /* by the override, or by a restore that was detected */
byte changed_seeds;    /* their directory ID differs from the known one */
byte registered_nodes; /* their record has the present incarnation and directory ID */
bool is_restart_wait_open = true;

/* The coordinator's memory. */
byte reported_nodes;

#define UNREPORTED ((SEEDS | workers) & ~reported_nodes)
#define CHANGED (changed_seeds & registered_nodes)
#define UNCHANGED (SEEDS & reported_nodes & ~changed_seeds)

#ifdef BUG_ONE_WORKER_ENDS_WAIT
#define AWAITED_WORKERS ((workers & reported_nodes) != 0 -> 0 : workers)
#else
#define AWAITED_WORKERS workers
#endif
#ifdef BUG_IGNORES_LAST_SEED
#define AWAITED_SEEDS 0
#else
#define AWAITED_SEEDS (has_override && fault != file_restore -> 0 : required_nodes)
#endif
#define MAY_HAVE_EVIDENCE(nodes) (HAS_TWO(nodes) || ((nodes) & (AWAITED_WORKERS | AWAITED_SEEDS)) != 0)

#if defined(BUG_IGNORES_ONLY_WORKER)
#define HAS_RESTART_STALL (is_restart_wait_open && !has_timed_out && HAS_TWO(UNREPORTED))
#elif defined(BUG_NO_TIMEOUT)
#define HAS_RESTART_STALL (is_restart_wait_open && MAY_HAVE_EVIDENCE(UNREPORTED))
#else
#define HAS_RESTART_STALL (is_restart_wait_open && !has_timed_out && MAY_HAVE_EVIDENCE(UNREPORTED))
#endif

#if defined(BUG_UNDETECTED_FILE_RESTORE)
#define IS_RESTORED false
#elif defined(BUG_ONE_NEW_ID_IS_A_RESTORE)
#define IS_RESTORED (CHANGED != 0)
#else
#define IS_RESTORED HAS_TWO(CHANGED)
#endif
#ifdef BUG_ACCEPTS_FIRST_NEW_ID
#define IS_RESTORE_EXCLUDED true
#else
#define IS_RESTORE_EXCLUDED HAS_TWO(UNCHANGED)
#endif

#define IS_STALLED \
  (MAY_HAVE_EVIDENCE(required_nodes) || HAS_RESTART_STALL || \
   (CHANGED != 0 && UNCHANGED == 0 && MAY_HAVE_EVIDENCE(UNREPORTED)))

inline report_node(node) {
  (UNREPORTED & BIT(node)) != 0 ->
  reported_nodes = reported_nodes | BIT(node);
  registered_nodes = registered_nodes | BIT(node);
  required_nodes = (IS_RESTORED -> UNREPORTED : required_nodes & UNREPORTED);
  changed_seeds = (IS_RESTORED || IS_RESTORE_EXCLUDED -> changed_seeds & ~registered_nodes : changed_seeds);
  evidence_nodes = ((evidence_nodes & BIT(node)) != 0 -> 0 : evidence_nodes);
  is_restart_wait_open = HAS_RESTART_STALL
}

active proctype run_cluster() {
  atomic {
    if
    :: workers = 0
    :: workers = BIT(3)
    :: workers = BIT(3) | BIT(4)
    fi;
    select(evidence_nodes : 3 .. 31);
    evidence_nodes = evidence_nodes & (SEEDS | workers);
    evidence_nodes = (HAS_TWO(evidence_nodes) -> evidence_nodes : 0);
    if
    :: fault = power_loss; evidence_nodes = 0
    :: fault = replaced_disk; evidence_nodes = 0; changed_seeds = BIT(0)
    :: fault = metadata_restore
    :: fault = file_restore; changed_seeds = SEEDS
    :: fault = file_restore; changed_seeds = BIT(0) | BIT(1)
    :: fault = disk_snapshot_restore; evidence_nodes = evidence_nodes & ~SEEDS
    fi;
    evidence_nodes = evidence_nodes & ~changed_seeds;
    if
    :: has_override = true; required_nodes = SEEDS | workers
    :: skip
    fi
  }
end:
  do
  :: atomic {
       if
       :: report_node(0)
       :: report_node(1)
       :: report_node(2)
       :: report_node(3)
       :: report_node(4)
       :: has_timed_out = true
       :: reported_nodes != 0 ->
          reported_nodes = 0;
#ifdef BUG_FAILOVER_ENDS_WAIT
          is_restart_wait_open = false
#endif
       fi;
       if
       :: HAS_TWO(reported_nodes & SEEDS) && !IS_STALLED && evidence_nodes != 0 ->
          assert(has_timed_out && !has_override);
          /* A restore of two seeds is visible only once both have reported. */
          assert(fault != file_restore || (registered_nodes & (BIT(0) | BIT(1))) != (BIT(0) | BIT(1)))
       :: HAS_TWO(reported_nodes & SEEDS) && IS_STALLED && has_timed_out ->
          assert(has_override || fault == file_restore)
       :: else
       fi
     }
  od
}
