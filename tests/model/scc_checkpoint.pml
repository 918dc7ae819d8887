/*
 * Checkpoints of the SCC phase: sections, manifests, their discovery in the inventories, restoring and deletion.
 *
 * Each attempt has two workers, which advance their labels together for STEP_COUNT steps and may save them after a
 * step. The labels depend on the order of arrival, so those of two attempts, or of two steps, do not fit together.
 * An attempt that was given up may keep running. Inventories lag, so two attempts may use one sequence number. Any
 * blob may vanish at any time, which covers lost nodes and the garbage collector. The shards may be computed again
 * once, with another numbering. A restored attempt must have the labels of one step of one attempt on its own shards,
 * or none at all.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define ATTEMPT_COUNT 3
#define STEP_COUNT 2
#define SEQUENCE_COUNT 2
#define NAME_COUNT (ATTEMPT_COUNT * SEQUENCE_COUNT)

#ifdef BUG_NAME_WITHOUT_ATTEMPT
#define NAME(attempt, sequence) (sequence)
#else
#define NAME(attempt, sequence) (SEQUENCE_COUNT * (attempt) + (sequence))
#endif
#define SECTION(name, worker) sections[2 * (name) + (worker)]

/* Labels are identified by their origin; 0 means none. */
#define LABELS(attempt, step) (STEP_COUNT * (attempt) + (step))
#define AUTHOR(labels) (((labels) - 1) / STEP_COUNT)

byte graph_version = 1;
byte graph_by_attempt[ATTEMPT_COUNT];

/* The blobs; 0 means absent. A manifest holds the fingerprint of the shards. */
byte sections[2 * NAME_COUNT];
byte manifests[NAME_COUNT];

#ifdef BUG_UNCHECKED_FINGERPRINT
#define IS_USABLE(name) (manifests[name] != 0)
#else
#define IS_USABLE(name) (manifests[name] == graph_version)
#endif

/* `source` is the name of the manifest that the coordinator has read, or NAME_COUNT. */
proctype Attempt(byte attempt; byte source; byte sequence) {
  byte labels[2], step;
  if
  :: source < NAME_COUNT ->
     labels[0] = SECTION(source, 0);
     atomic {
       labels[1] = SECTION(source, 1);
       if
#ifndef BUG_PARTIAL_RESTORE
       :: labels[0] == 0 || labels[1] == 0 -> labels[0] = 0; labels[1] = 0
#endif
       :: else
       fi;
       assert(labels[0] == labels[1]);
       assert(labels[0] == 0 || graph_by_attempt[AUTHOR(labels[0])] == graph_by_attempt[attempt]);
       labels[0] = 0;
       labels[1] = 0;
       source = NAME_COUNT
     }
  :: else
  fi;
  /* No attempt would read what the last one writes. */
end:
  do
  :: atomic {
       attempt + 1 < ATTEMPT_COUNT && step < STEP_COUNT && sequence < SEQUENCE_COUNT ->
       step++;
       SECTION(NAME(attempt, sequence), 0) = LABELS(attempt, step)
     }
     SECTION(NAME(attempt, sequence), 1) = LABELS(attempt, step);
     atomic {
       manifests[NAME(attempt, sequence)] = graph_by_attempt[attempt];
#ifndef BUG_REUSED_SEQUENCE
       sequence++
#endif
     }
  od
}

init {
  byte attempt_count, index, sequence;
end:
  do
  :: atomic {
       attempt_count < ATTEMPT_COUNT ->
       select(index : 0 .. NAME_COUNT);
       select(sequence : 0 .. SEQUENCE_COUNT - 1);
       graph_by_attempt[attempt_count] = graph_version;
       run Attempt(attempt_count, (index < NAME_COUNT && IS_USABLE(index) -> index : NAME_COUNT), sequence);
       attempt_count++;
       index = 0;
       sequence = 0
     }
  :: graph_version = 2
  :: atomic {
       select(index : 0 .. 2 * NAME_COUNT - 1);
       if
       :: sections[index] = 0
       :: manifests[index / 2] = 0
       fi;
       index = 0
     }
  od
}
