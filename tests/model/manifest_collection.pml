/*
 * The deletion of manifests (precedes_current_manifest in replication/garbage_collector.cc, state/manifest.cc).
 *
 * A job completes up to twice, with equal commits. Manifests are numbered in the order of their attempts, and a
 * set of them is a bit mask. A write may fail and leave a copy. The metadata returns to any earlier state, in which
 * the job is open or names any manifest, and a deletion takes effect at any later time.
 *
 * The assertions: every run keeps a manifest, since decommissioning waits for that of a logged run; and a copy of an
 * earlier write of the current run is garbage.
 *
 * Planted bugs:
 *   BUG_EQUAL_COMMITS_ARE_ONE_RUN  the result sequences are not compared
 *   BUG_UNORDERED_MANIFESTS        any equal manifest other than the current one is garbage
 *   BUG_ORDERED_BY_EPOCH           the attempts of one epoch are not ordered
 */
#define HAS_FEW_STATES /* for check.sh */
#define MANIFEST_COUNT 4
#define RUN_COUNT 2
#define NONE 7
#define BIT(index) (1 << (index))

byte stored_manifests, pending_deletions;
byte manifests_by_run[RUN_COUNT];
byte manifest_epoch[MANIFEST_COUNT];
byte write_count, epoch, run_count = 1;

/* The job's record. */
byte current_run;
byte current_manifest = NONE;

#define IS_STORED(index) ((stored_manifests & BIT(index)) != 0)
#define IS_OF_CURRENT_RUN(index) ((manifests_by_run[current_run] & BIT(index)) != 0)
#ifdef BUG_EQUAL_COMMITS_ARE_ONE_RUN
#define IS_REDUNDANT(index) true
#else
#define IS_REDUNDANT(index) IS_OF_CURRENT_RUN(index)
#endif
#if defined(BUG_UNORDERED_MANIFESTS)
#define PRECEDES_CURRENT(index) (index != current_manifest)
#elif defined(BUG_ORDERED_BY_EPOCH)
#define PRECEDES_CURRENT(index) (manifest_epoch[index] < manifest_epoch[current_manifest])
#else
#define PRECEDES_CURRENT(index) (index < current_manifest)
#endif
#define HAS_MANIFEST(run_index) \
  (manifests_by_run[run_index] == 0 || (manifests_by_run[run_index] & stored_manifests) != 0)

inline advance_manifest(index) {
  if
  :: IS_STORED(index) && IS_STORED(current_manifest) ->
     if
     :: IS_REDUNDANT(index) && PRECEDES_CURRENT(index) -> pending_deletions = pending_deletions | BIT(index)
     :: else -> assert(index >= current_manifest || !IS_OF_CURRENT_RUN(index))
     fi
  /* A restore or an import. */
  :: index < write_count ->
     current_manifest = index;
     current_run = ((manifests_by_run[0] & BIT(index)) != 0 -> 0 : 1)
  fi
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: write_count < MANIFEST_COUNT ->
          stored_manifests = stored_manifests | BIT(write_count);
          manifests_by_run[current_run] = manifests_by_run[current_run] | BIT(write_count);
          manifest_epoch[write_count] = epoch;
          if
          :: current_manifest = write_count
          :: skip
          fi;
          write_count++
       :: epoch == 0 -> epoch++
       :: run_count < RUN_COUNT -> current_run = run_count; run_count++; current_manifest = NONE
       :: advance_manifest(0)
       :: advance_manifest(1)
       :: advance_manifest(2)
       :: advance_manifest(3)
       :: stored_manifests = stored_manifests & ~pending_deletions; pending_deletions = 0
       fi;
       assert(HAS_MANIFEST(0) && HAS_MANIFEST(1))
     }
  od
}
