/*
 * One phase of the task pipeline: lost chunks, recomputation, adoption by a new coordinator and garbage collection.
 *
 * One producer reads the input, and each of two consumers turns the producer's chunks into a blob. The input may
 * change once, so two executions of the producer may differ. The nodes may lose the chunks, an outcome or all
 * copies of an uncommitted blob. Two coordinators run in successive epochs; the first never learns of the second,
 * and nodes obey both until they have reported chunks to the second. Consumer 0 reads in two steps, between which the
 * chunks may be lost and computed again. Its node may also have prefetched them for either coordinator.
 * The committed blobs must come from one version of the input, and never be deleted.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define RUN_COUNT 3 /* run IDs start at 1 */
#define BLOB(run_id, consumer) (2 * (run_id) + (consumer))

/* A version of the input stands for everything computed from it, and for the checksum; 0 means absent. */
byte input_version = 1;

/* The metadata store. */
byte stored_epoch = 1;
byte stored_run;    /* the open run */
byte committed_run; /* the run whose blobs the checkpoint names */
byte run_count;

/* The nodes. */
byte chunks[RUN_COUNT];
byte node_epoch = 1;
/* The epoch for which the node of consumer 0 holds the chunks of run 1 and version 1. Only those can become stale. */
byte prefetch_scope;
byte outcomes[2 * RUN_COUNT];     /* of the consumers; the version is part of the stage ID */
bool is_mixed[2 * RUN_COUNT];     /* the blob has chunks of another version than its stage ID */
bool has_copy[2 * RUN_COUNT];
bool is_condemned[2 * RUN_COUNT]; /* a deletion is in flight, and may arrive at any time */

#define IS_CURRENT (stored_epoch == epoch)

inline forget_results() {
  checksum = 0;
  is_reading = false;
  results[0] = 0;
  results[1] = 0
}

/* The outcome of the producer, from a reply or a listing. */
inline record_chunks() {
  node_epoch = (epoch > node_epoch -> epoch : node_epoch);
  if
#ifndef BUG_UNCOMPARED_CHECKSUM
  :: checksum != 0 && checksum != chunks[run_id] -> run_id = 0; forget_results()
#endif
  :: else -> checksum = chunks[run_id]
  fi
}

inline run_producer() {
  if
#if !defined(BUG_PUBLISHED_DIFFERENT_CHUNKS) && !defined(BUG_UNCOMPARED_CHECKSUM)
  :: checksum != 0 && checksum != input_version -> run_id = 0; forget_results()
#endif
  :: else -> chunks[run_id] = input_version
  fi
}

#define CAN_START(consumer) (run_id != 0 && checksum != 0 && chunks[run_id] == checksum && \
                             (results[consumer] == 0 || !has_copy[BLOB(run_id, consumer)]))

inline finish_consumer(consumer, read_chunks) {
  outcomes[BLOB(run_id, consumer)] = checksum;
  /* Every execution has its own blobs, so a deposed coordinator's cannot replace those of its successor. */
  is_mixed[BLOB(run_id, consumer)] = (IS_CURRENT -> read_chunks != checksum : is_mixed[BLOB(run_id, consumer)]);
  has_copy[BLOB(run_id, consumer)] = true;
  if
  :: results[consumer] = checksum
  :: skip /* the reply is lost */
  fi
}

#ifdef BUG_PREFETCH_OF_OTHER_COORDINATOR
#define HAS_PREFETCHED_CHUNKS (prefetch_scope != 0)
#else
#define HAS_PREFETCHED_CHUNKS (prefetch_scope == epoch)
#endif

#ifdef BUG_ADOPTION_WITHOUT_LINEAGE
#define HAS_PLANNED_STAGE(outcome) (outcome != 0)
#else
#define HAS_PLANNED_STAGE(outcome) (outcome == checksum)
#endif

inline adopt_consumer(consumer) {
  run_id != 0 && checksum != 0 && results[consumer] == 0 && HAS_PLANNED_STAGE(outcomes[BLOB(run_id, consumer)]) ->
  results[consumer] = outcomes[BLOB(run_id, consumer)]
}

#ifdef BUG_COLLECTED_STORED_RUN
#define IS_OPEN(other) (other == run_id)
#else
#define IS_OPEN(other) (other == run_id || other == stored_run)
#endif

/* Deletions are sent only after a write has confirmed the epoch. */
inline collect_run(other) {
  IS_CURRENT && other <= run_count && !IS_OPEN(other) && other != committed_run ->
  is_condemned[BLOB(other, 0)] = is_condemned[BLOB(other, 0)] || has_copy[BLOB(other, 0)];
  is_condemned[BLOB(other, 1)] = is_condemned[BLOB(other, 1)] || has_copy[BLOB(other, 1)]
}

#ifdef BUG_COMMIT_OF_LOST_BLOB
#define HAS_BLOBS true
#else
#define HAS_BLOBS (has_copy[BLOB(run_id, 0)] && has_copy[BLOB(run_id, 1)])
#endif

#ifdef BUG_NO_FENCING
#define IS_COMMIT_ACCEPTED (committed_run == 0)
#else
#define IS_COMMIT_ACCEPTED IS_CURRENT
#endif

proctype Coordinator(byte epoch; byte loaded_run; bool is_committed) {
  byte run_id, checksum, results[2];
  bool is_reading;
end:
  do
  :: atomic { run_id == 0 && loaded_run != 0 -> run_id = loaded_run; loaded_run = 0 }
  /* Tasks start before the record of a new run is durable. */
  :: atomic { run_id == 0 && !is_committed && run_count + 1 < RUN_COUNT -> run_count++; run_id = run_count; loaded_run = 0 }
  :: atomic { run_id != 0 && IS_CURRENT -> stored_run = run_id }
  :: atomic { run_id != 0 && chunks[run_id] == 0 && epoch >= node_epoch -> run_producer() }
  :: atomic { run_id != 0 && chunks[run_id] != 0 -> record_chunks() }
  :: atomic { CAN_START(0) -> is_reading = true }
  :: atomic { is_reading && chunks[run_id] != 0 -> is_reading = false; finish_consumer(0, chunks[run_id]) }
  :: atomic { run_id == 1 && checksum != 0 && chunks[run_id] == 1 -> prefetch_scope = epoch }
  :: atomic { is_reading && run_id == 1 && HAS_PREFETCHED_CHUNKS -> is_reading = false; prefetch_scope = 0; finish_consumer(0, 1) }
  :: atomic { CAN_START(1) -> finish_consumer(1, chunks[run_id]) }
  :: atomic { adopt_consumer(0) }
  :: atomic { adopt_consumer(1) }
  :: atomic { collect_run(1) }
  :: atomic { collect_run(2) }
  :: atomic {
       results[0] != 0 && results[1] != 0 && HAS_BLOBS && IS_COMMIT_ACCEPTED ->
       assert(results[0] == results[1] && !is_mixed[BLOB(run_id, 0)]);
       assert(has_copy[BLOB(run_id, 0)] && has_copy[BLOB(run_id, 1)]);
       assert(!is_condemned[BLOB(run_id, 0)] && !is_condemned[BLOB(run_id, 1)]);
       committed_run = run_id;
       stored_run = 0;
       is_committed = true;
       run_id = 0;
       forget_results()
     }
  od
}

init {
  byte index;
  run Coordinator(1, 0, false);
end:
  do
  :: atomic { stored_epoch == 1 -> stored_epoch = 2; run Coordinator(2, stored_run, committed_run != 0) }
  :: input_version = 2
  :: atomic {
       select(index : 2 .. 5);
       if
       :: chunks[index / 2] = 0
       :: outcomes[index] = 0
       :: index / 2 != committed_run -> has_copy[index] = false
       :: index / 2 == committed_run -> assert(!is_condemned[index])
       fi;
       index = 0
     }
  od
}
