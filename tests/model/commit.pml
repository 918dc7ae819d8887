/*
 * Task commits, splits, fencing and garbage collection.
 *
 * One root task covers two cycles. An attempt either finds all of its task's cycles, or finds one and returns the
 * other as a child task. Two coordinators run in successive epochs; the first never learns of the second except
 * from a failed comparison. Any attempt may be duplicated or abandoned, any request or reply lost, and any
 * request delayed without bound. A committed segment must survive the loss of either of two disks.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define ROOT 0
#define CHILD 1
#define ALL_CYCLES 3 /* a bit per cycle */
#define ATTEMPTS_PER_EPOCH 2
#define ATTEMPT_COUNT 4
#define NONE 7
#define EPOCH_OF(attempt) (1 + (attempt) / ATTEMPTS_PER_EPOCH)
#define SUBMISSIONS_MAX 3 /* per coordinator */

/* The metadata store. */
byte stored_epoch = 1;
byte stored_attempt[2] = NONE; /* by task: the attempt whose segment is committed */
byte stored_child_cycles;      /* the cycles of the child task; 0 without a child */
byte stored_writer;            /* the writer key: 2 * submission if committed, plus 1 if cancelled */

/* By attempt. An attempt's segment is one blob. */
byte task_of[ATTEMPT_COUNT];
byte found_cycles[ATTEMPT_COUNT];
byte remaining_cycles[ATTEMPT_COUNT];
byte copies[ATTEMPT_COUNT]; /* a bit per disk */

bool is_finish_reported; /* a client has seen the range finished */

#define SURVIVES_LOSS(task, disk) (stored_attempt[task] == NONE || (copies[stored_attempt[task]] & ~(disk)) != 0)
#define IS_FINISHED(attempts, child_cycles) \
  (attempts[ROOT] != NONE && (child_cycles == 0 || attempts[CHILD] != NONE))
#define CYCLES_OF(task) (stored_attempt[task] == NONE -> 0 : found_cycles[stored_attempt[task]])

inline check_store() {
  assert(SURVIVES_LOSS(ROOT, 1) && SURVIVES_LOSS(ROOT, 2) && SURVIVES_LOSS(CHILD, 1) && SURVIVES_LOSS(CHILD, 2));
  assert((CYCLES_OF(ROOT) & CYCLES_OF(CHILD)) == 0);
  assert(!IS_FINISHED(stored_attempt, stored_child_cycles) || (CYCLES_OF(ROOT) | CYCLES_OF(CHILD)) == ALL_CYCLES)
}

#ifdef BUG_NO_FENCING
#define IS_EPOCH_ACCEPTED true
#else
#define IS_EPOCH_ACCEPTED (stored_epoch == epoch)
#endif

#ifdef BUG_DUPLICATE_COMMIT
#define IS_UNCOMMITTED(attempts, task) true
#else
#define IS_UNCOMMITTED(attempts, task) (attempts[task] == NONE)
#endif

/* The store executes one commit transaction. */
inline apply_commit(attempt, expected_writer, submission) {
  if
  :: IS_EPOCH_ACCEPTED && stored_writer == expected_writer && IS_UNCOMMITTED(stored_attempt, task_of[attempt]) ->
    assert(stored_attempt[task_of[attempt]] == NONE); /* a committed segment is never replaced */
    stored_attempt[task_of[attempt]] = attempt;
    stored_writer = 2 * submission;
#ifndef BUG_CHILDREN_COMMITTED_LATER
    stored_child_cycles = stored_child_cycles | remaining_cycles[attempt];
#endif
    check_store()
  :: else
  fi
}

inline load_view() {
  view_attempt[ROOT] = stored_attempt[ROOT];
  view_attempt[CHILD] = stored_attempt[CHILD];
  view_child_cycles = stored_child_cycles
}

proctype Coordinator(byte epoch) {
  /* Its memory, which runs ahead of the store by the queued commit. */
  byte view_attempt[2] = NONE;
  byte view_child_cycles;
  byte next_attempt = (epoch - 1) * ATTEMPTS_PER_EPOCH;
  byte open_attempts; /* a bit per attempt, as in the next two */
  byte garbage_blobs; /* garbage once the queued commit is durable */
  byte deleted_blobs; /* their deletion has been sent */
  byte queued_attempt = NONE;
  bool is_outcome_unknown;
  byte known_writer, submission_count;
  /* A request that is still in the network. */
  byte delayed_attempt = NONE;
  byte delayed_writer, delayed_submission;
  bool is_deposed;
  byte index, required_cycles;

#ifdef BUG_DELETE_BEFORE_FENCE
  if
  :: epoch == 2 -> atomic { load_view() }; atomic { stored_epoch = 2; stored_writer = 0 }
  :: else
  fi;
#else
  if
  :: epoch == 2 -> atomic { stored_epoch = 2; stored_writer = 0 }; atomic { load_view() }
  :: else
  fi;
#endif

end:
  do
  /* Run an attempt of an uncommitted task, which may already have one. It writes its blob to both disks. */
  :: atomic {
    !is_deposed && next_attempt < epoch * ATTEMPTS_PER_EPOCH && !IS_FINISHED(view_attempt, view_child_cycles) ->
    task_of[next_attempt] = (view_attempt[ROOT] == NONE -> ROOT : CHILD);
    required_cycles = (view_attempt[ROOT] == NONE -> ALL_CYCLES : view_child_cycles);
    if
    :: found_cycles[next_attempt] = required_cycles
    :: required_cycles == ALL_CYCLES -> found_cycles[next_attempt] = 1 + next_attempt % 2 /* duplicates split differently */
    fi;
    remaining_cycles[next_attempt] = required_cycles & ~found_cycles[next_attempt];
#ifdef BUG_ONE_COPY
    copies[next_attempt] = 1;
#else
    copies[next_attempt] = 3;
#endif
    open_attempts = open_attempts | (1 << next_attempt);
    next_attempt++;
    required_cycles = 0
  }

  /* Close an attempt: accept its result, or abandon it. */
  :: atomic {
    !is_deposed && open_attempts != 0 ->
    select(index : 0 .. 3);
    if
    :: (open_attempts & (1 << index)) && queued_attempt == NONE && IS_UNCOMMITTED(view_attempt, task_of[index]) ->
      queued_attempt = index;
      view_attempt[task_of[index]] = index;
      view_child_cycles = view_child_cycles | remaining_cycles[index]
    :: (open_attempts & (1 << index)) ->
      task_of[index] = 0;
      found_cycles[index] = 0;
      remaining_cycles[index] = 0
    :: else
    fi;
    open_attempts = open_attempts & ~(1 << index);
    index = 0
  }

  /* Submit the queued commit. */
  :: atomic {
    !is_deposed && queued_attempt != NONE && !is_outcome_unknown && submission_count < SUBMISSIONS_MAX ->
    submission_count++;
    if
    :: true ->
      apply_commit(queued_attempt, known_writer, submission_count);
      if
      :: stored_writer == 2 * submission_count && IS_EPOCH_ACCEPTED ->
        known_writer = stored_writer;
        queued_attempt = NONE
      :: stored_writer != 2 * submission_count || !IS_EPOCH_ACCEPTED -> is_deposed = true
      :: is_outcome_unknown = true /* the reply is lost */
      fi
    :: delayed_attempt = queued_attempt;
      delayed_writer = known_writer;
      delayed_submission = submission_count;
      is_outcome_unknown = true
    fi
  }
  :: atomic {
    delayed_attempt != NONE ->
    apply_commit(delayed_attempt, delayed_writer, delayed_submission);
    delayed_attempt = NONE;
    delayed_writer = 0;
    delayed_submission = 0
  }

  /* Resolve an unknown outcome: cancel the commit, or find that it came first. */
  :: atomic {
    !is_deposed && is_outcome_unknown ->
    is_outcome_unknown = false;
    if
    :: !IS_EPOCH_ACCEPTED -> is_deposed = true
    :: IS_EPOCH_ACCEPTED && stored_writer != known_writer -> known_writer = stored_writer; queued_attempt = NONE
    :: else ->
#ifdef BUG_NO_CANCELLATION
      /* Concludes from a read that the commit has failed. */
      load_view();
      queued_attempt = NONE
#else
      stored_writer = 2 * submission_count + 1;
      known_writer = stored_writer
#endif
    fi
  }

  /* Collect garbage: select a blob, wait until the earlier writes are confirmed, and delete it at any time. */
  :: atomic {
    !is_deposed ->
    select(index : 0 .. 3);
    if
    :: copies[index] != 0 && EPOCH_OF(index) <= epoch && !(open_attempts & (1 << index)) &&
       view_attempt[ROOT] != index && view_attempt[CHILD] != index && (garbage_blobs | deleted_blobs) == 0 ->
      garbage_blobs = 1 << index
    :: else
    fi;
    index = 0
  }
  :: atomic {
    garbage_blobs != 0 && !is_deposed && queued_attempt == NONE && IS_EPOCH_ACCEPTED ->
    deleted_blobs = garbage_blobs;
    garbage_blobs = 0
  }
  :: atomic {
    deleted_blobs != 0 ->
    for (index : 0 .. ATTEMPT_COUNT - 1) {
      copies[index] = ((deleted_blobs & (1 << index)) -> 0 : copies[index])
    }
    index = 0;
    deleted_blobs = 0;
    check_store()
  }

  /* Answer a status request. */
  :: atomic {
#ifdef BUG_STALE_PROGRESS
    !is_deposed && queued_attempt == NONE ->
#else
    !is_deposed && queued_attempt == NONE && IS_EPOCH_ACCEPTED ->
#endif
    assert(!is_finish_reported || IS_FINISHED(view_attempt, view_child_cycles));
    is_finish_reported = IS_FINISHED(view_attempt, view_child_cycles)
  }
  od
}

init {
  atomic { run Coordinator(1); run Coordinator(2) }
}
