/*
 * A job's completion while the metadata can go backward. See "Lost or old metadata" in docs/internals/cluster.md.
 *
 * One job runs, records that its result is whole, stores the manifest and completes. A client may cancel and resume
 * it. A manifest's write takes effect at any later time, its holders go down and come back, and the metadata returns
 * to a snapshot, with the operator's override or unnoticed. A run is identified by its number. The nodes log a
 * completion at any time after its start, and a restore may leave no running node with that log until one returns.
 *
 * Planted bugs:
 *   BUG_COMPLETES_WITHOUT_MANIFEST  the wait for the manifest times out
 *   BUG_RUNS_BEFORE_REPORTS         after the override, the job runs while the manifest's holders are down
 *   BUG_IGNORES_LOGGED_RUN          the job runs although a running node has logged the completion of another run
 *   BUG_AWAITS_OWN_RUN              the job waits for the manifest of its own logged completion
 *   BUG_KEEPS_SECOND_RUN            a complete job ignores the manifest of an earlier run
 *   BUG_IMPORTS_CANCELLED_COMPLETION a manifest completes a job that was cancelled while it was written
 */
#define OPEN 0
#define CANCELLED 1
#define COMPLETE 2
#define SEQUENCE_MAX 6

typedef Record {
  byte state;
  byte run_id; /* 0 until the result is whole */
  byte state_sequence;
  byte completion_sequence
}
Record record;
Record snapshot;
bool has_snapshot;
bool is_restored;
bool was_override_used;
bool awaits_reports;

/* By completion sequence: the run of a manifest that is being written, or is stored. */
byte pending_run[SEQUENCE_MAX + 1];
byte stored_run[SEQUENCE_MAX + 1];
/* The manifests up to this sequence are on nodes that are down. */
byte hidden_sequence;
/* The runs in the nodes' completion logs, one bit each: in any log, and in those that the coordinator has read. */
byte logged_runs;
byte reported_runs;

/* History. The sequences follow the clock, so they rise across a restore. */
byte sequence;
byte run_count;
byte first_confirmed_sequence;

#define IS_COMPLETING (record.completion_sequence > record.state_sequence)
#define IS_VISIBLE(index) (stored_run[index] != 0 && index > hidden_sequence)

#ifdef BUG_IMPORTS_CANCELLED_COMPLETION
#define IS_CONTAINED(index) (stored_run[index] == record.run_id && record.state == COMPLETE)
#else
#define IS_CONTAINED(index) \
  (stored_run[index] == record.run_id && (record.state == COMPLETE || index <= record.completion_sequence))
#endif
#ifdef BUG_KEEPS_SECOND_RUN
#define IS_EARLIER(index) false
#else
#define IS_EARLIER(index) (index < record.state_sequence)
#endif
#define IS_NEWER(index) \
  (IS_VISIBLE(index) && !IS_CONTAINED(index) && (record.state != COMPLETE || IS_EARLIER(index)))
#define HAS_NEWER_MANIFEST \
  (IS_NEWER(1) || IS_NEWER(2) || IS_NEWER(3) || IS_NEWER(4) || IS_NEWER(5) || IS_NEWER(6))

#if defined(BUG_IGNORES_LOGGED_RUN)
#define HAS_OTHER_RUN false
#elif defined(BUG_AWAITS_OWN_RUN)
#define HAS_OTHER_RUN (reported_runs != 0)
#else
#define HAS_OTHER_RUN (record.completion_sequence == 0 && (reported_runs & ~(1 << record.run_id)) != 0)
#endif
#ifdef BUG_RUNS_BEFORE_REPORTS
#define MAY_RUN (record.state == OPEN && !HAS_NEWER_MANIFEST && !HAS_OTHER_RUN)
#else
#define MAY_RUN (record.state == OPEN && !HAS_NEWER_MANIFEST && !HAS_OTHER_RUN && !awaits_reports)
#endif
#ifdef BUG_COMPLETES_WITHOUT_MANIFEST
#define HAS_MANIFEST true
#else
#define HAS_MANIFEST (stored_run[record.completion_sequence] != 0)
#endif

inline copy_record(source, target) {
  target.state = source.state;
  target.run_id = source.run_id;
  target.state_sequence = source.state_sequence;
  target.completion_sequence = source.completion_sequence
}

inline advance_manifest(index) {
  if
  :: pending_run[index] != 0 ->
     stored_run[index] = pending_run[index];
     pending_run[index] = 0
  :: IS_NEWER(index) ->
     /* Only a restore lets a manifest change the job. */
     assert(is_restored || record.state != CANCELLED);
     record.state = COMPLETE;
     record.run_id = stored_run[index];
     record.state_sequence = index;
     record.completion_sequence = index
  fi
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: MAY_RUN && record.run_id == 0 ->
          /* After the override, a confirmed job does not run again. */
          assert(!was_override_used || first_confirmed_sequence == 0);
          /* Nor does it after any restore, if a running node has logged a completion. */
          assert(reported_runs == 0 || first_confirmed_sequence == 0);
          run_count++;
          record.run_id = run_count
       :: MAY_RUN && record.run_id != 0 && !IS_COMPLETING && sequence < SEQUENCE_MAX ->
          sequence++;
          record.completion_sequence = sequence
       :: MAY_RUN && IS_COMPLETING -> pending_run[record.completion_sequence] = record.run_id
       :: MAY_RUN && IS_COMPLETING && HAS_MANIFEST ->
          record.state = COMPLETE;
          record.state_sequence = record.completion_sequence;
          assert(stored_run[record.state_sequence] == record.run_id);
          first_confirmed_sequence =
            (first_confirmed_sequence == 0 && !is_restored -> record.state_sequence : first_confirmed_sequence)
       :: record.state != COMPLETE && sequence < SEQUENCE_MAX ->
          sequence++;
          record.state = (record.state == OPEN -> CANCELLED : OPEN);
          record.state_sequence = sequence
       :: advance_manifest(1)
       :: advance_manifest(2)
       :: advance_manifest(3)
       :: advance_manifest(4)
       :: advance_manifest(5)
       :: advance_manifest(6)
       :: record.completion_sequence != 0 ->
          logged_runs = logged_runs | (1 << record.run_id);
          reported_runs = reported_runs | (1 << record.run_id)
       :: reported_runs = logged_runs
       :: hidden_sequence = sequence
       :: hidden_sequence = 0
       :: hidden_sequence == 0 && !HAS_NEWER_MANIFEST -> awaits_reports = false
       :: !has_snapshot ->
          has_snapshot = true;
          copy_record(record, snapshot)
       :: has_snapshot && !is_restored ->
          is_restored = true;
          copy_record(snapshot, record);
          if
          :: reported_runs = 0
          :: skip
          fi;
          if
          :: was_override_used = true; awaits_reports = true
          :: skip
          fi
       fi;
       /* Only a restore makes a job wait for a logged run. */
       assert(is_restored || !HAS_OTHER_RUN);
       /* Once its manifest is visible and read, a complete job has the confirmed result. */
       assert(first_confirmed_sequence == 0 || hidden_sequence != 0 || HAS_NEWER_MANIFEST ||
              record.state != COMPLETE || record.run_id == stored_run[first_confirmed_sequence])
     }
  od
}
