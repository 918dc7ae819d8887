/*
 * What a comparison of the logs decides (src/metadata/supervisor/start_rule.cc), over an abstract Raft with three members.
 *
 * rejoin.pml shows that a comparison sees one moment at which every member is stopped, so it is one step here.
 * A log is a set of entries, a bit each. Each run has one of the faults below, and up to STOPS_MAX
 * crashes. The preferences for members whose etcd fails least, and which have not moved, are free choices.
 *
 * The assertions: a leader has every acknowledged entry; no member skips an entry because its database has
 * another at that index; and no run ends without a quorum unless the documentation asks for an operator.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define ELECTIONS_MAX 3
#define WRITES_MAX 2
#define STOPS_MAX 2
#define NEXT(member) (((member) + 1) % 3)
#define PREVIOUS(member) (((member) + 2) % 3)
#define NONE 7

mtype = {
  damaged_databases, /* on any members, whose logs stay intact */
  lost_seed,         /* a disk is emptied, and the operator uses the override */
  file_copy,         /* the logs return to an earlier moment of the same term, the databases do not */
  snapshot_restore,  /* `etcdctl snapshot restore` on every member */
  cut_link           /* between the members 0 and 1 */
};
mtype fault;
bool has_fault_occurred;

mtype = { usable, suspected, behind_database, empty_log };
mtype condition[3] = usable;
byte term[3] = 1;
byte entries[3];
byte position[3] = 16; /* 16 * the last entry's term + the entry count */
byte applied_entries[3];
byte applied_count[3];
bool is_restored[3];
byte copied_entries[3], copied_position[3];
bool has_copy;

bool is_running[3] = true;
bool is_leader[3];
bool is_planned[3];
byte planner = NONE;
byte left_out_member = NONE; /* by the override; it does not return */
bool has_override;
byte entry_count, election_count, stop_count, suspicion_count, acknowledged_entries;

hidden byte loop_index;

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define COUNT(predicate) ((predicate(0)) + (predicate(1)) + (predicate(2)))
#define IS_RUNNING(member) is_running[member]
#define IS_EXPECTED(member) (is_running[member] || is_planned[member])
#define IS_REACHABLE(member) ((member) != left_out_member)
#define IS_USABLE(member) (IS_REACHABLE(member) && condition[member] == usable)
#define IS_SUSPECTED(member) (IS_REACHABLE(member) && condition[member] == suspected)
#define IS_BEHIND_DATABASE(member) (condition[member] == behind_database)
#define HAS_LOG(member) (IS_USABLE(member) || IS_SUSPECTED(member))
#define LOG_POSITION(member) (HAS_LOG(member) -> position[member] : 0)
#define USABLE_POSITION(member) (IS_USABLE(member) -> position[member] : 0)
#define LAST_LOG_POSITION MAX(LOG_POSITION(0), MAX(LOG_POSITION(1), LOG_POSITION(2)))
#define LAST_USABLE_POSITION MAX(USABLE_POSITION(0), MAX(USABLE_POSITION(1), USABLE_POSITION(2)))
#define ARE_CONNECTED(left, right) \
  (is_running[left] && is_running[right] && !(fault == cut_link && has_fault_occurred && (left) + (right) == 1))
#define HAS_QUORUM (ARE_CONNECTED(0, 1) || ARE_CONNECTED(0, 2) || ARE_CONNECTED(1, 2))
#define CAN_REPLICATE(leader, follower) \
  (is_leader[leader] && ARE_CONNECTED(leader, follower) && term[follower] <= term[leader])

#ifdef BUG_RESTORED_LOG_IS_NO_DATA
#define HAS_DATA(member) (IS_USABLE(member) && position[member] >= 32)
#else
#define HAS_DATA(member) (IS_USABLE(member) && (position[member] >= 32 || is_restored[member]))
#endif

#if defined(BUG_UNCHECKED_DATABASE)
#define IS_DATABASE_AHEAD(member) false
#elif defined(BUG_DATABASE_COMPARED_WITH_LONGEST_LOG)
#define IS_DATABASE_AHEAD(member) \
  (IS_USABLE(member) && applied_count[member] > MAX(LOG_POSITION(0) % 16, MAX(LOG_POSITION(1) % 16, LOG_POSITION(2) % 16)))
#else
#define IS_DATABASE_AHEAD(member) (IS_USABLE(member) && applied_count[member] > LAST_LOG_POSITION % 16)
#endif

#ifdef BUG_OVERRIDE_REPLACES_SUSPECTED_DATA
#define IS_DAMAGE_ACCEPTED has_override
#else
#define IS_DAMAGE_ACCEPTED (has_override && COUNT(IS_SUSPECTED) == 0)
#endif

#if defined(BUG_NO_REFILL)
#define MAY_REFILL false
#elif defined(BUG_REFILL_IGNORES_SUSPECTED_LOGS)
#define MAY_REFILL (COUNT(HAS_LOG) >= 2)
#else
#define MAY_REFILL (COUNT(HAS_LOG) >= 2 && LAST_USABLE_POSITION == LAST_LOG_POSITION)
#endif

#ifdef BUG_NO_LOG_TRANSFER
#define IS_LOG_SOURCE(member) false
#else
#define IS_LOG_SOURCE(member) (IS_SUSPECTED(member) && position[member] == LAST_LOG_POSITION)
#endif

#ifdef BUG_NO_STOP_WITHOUT_LEADER
#define IS_ADMISSION_BLOCKED false
#else
#define IS_ADMISSION_BLOCKED (COUNT(IS_RUNNING) < 3 && !HAS_QUORUM)
#endif

#define CAN_COMPARE (COUNT(IS_RUNNING) == 0 && COUNT(IS_DATABASE_AHEAD) == 0)
#define IS_OPERATOR_NEEDED (COUNT(IS_USABLE) < 2 && (COUNT(HAS_DATA) == 0 || COUNT(HAS_LOG) < 2))

inline append_entry(leader) {
  entries[leader] = entries[leader] | (1 << entry_count);
  position[leader] = 16 * term[leader] + position[leader] % 16 + 1;
  entry_count++
}

inline hold_election(candidate, voter) {
  ARE_CONNECTED(candidate, voter) && !is_leader[candidate] && election_count < ELECTIONS_MAX &&
  position[candidate] >= position[voter] ->
  election_count++;
  term[voter] = 1 + MAX(term[voter], term[candidate]);
  term[candidate] = term[voter];
  is_leader[voter] = false;
  is_leader[candidate] = true;
  assert((entries[candidate] & acknowledged_entries) == acknowledged_entries);
  append_entry(candidate)
}

inline apply_log(member) {
  assert((entries[member] & applied_entries[member]) == applied_entries[member]);
  applied_entries[member] = entries[member];
  applied_count[member] = position[member] % 16
}

inline replicate_log(leader, follower) {
  is_leader[follower] = false;
  term[follower] = term[leader];
  entries[follower] = entries[leader];
  position[follower] = position[leader];
  condition[follower] = usable;
  is_restored[follower] = false;
  assert((entries[leader] & acknowledged_entries) == acknowledged_entries);
  acknowledged_entries = entries[leader];
  apply_log(leader);
  apply_log(follower)
}

inline discard_data(member) {
  condition[member] = empty_log;
  term[member] = 0;
  entries[member] = 0;
  position[member] = 0;
  applied_entries[member] = 0;
  applied_count[member] = 0;
  is_restored[member] = false
}

inline start_member(member) {
  if
  :: condition[member] != usable -> discard_data(member)
  :: else
  fi;
  is_planned[member] = false;
  is_running[member] = true
}

inline stop_member(member) {
  is_running[member] = false;
  is_leader[member] = false;
  if
  :: planner == member -> planner = NONE; is_planned[0] = false; is_planned[1] = false; is_planned[2] = false
  :: else
  fi
}

/* `other` starts too unless both are behind the planner. A member without data starts only for the quorum. */
inline make_plan(self, member, other) {
  CAN_COMPARE && HAS_DATA(self) && position[self] == LAST_USABLE_POSITION && IS_REACHABLE(member) &&
  (IS_USABLE(member) ||
   (COUNT(IS_USABLE) < 2 && (has_override || (MAY_REFILL && (!HAS_LOG(member) || HAS_LOG(other)))))) ->
  planner = self;
  is_planned[member] = true;
  is_planned[other] = IS_USABLE(other) && (position[other] == position[self] || position[member] == position[self]);
  start_member(self)
}

/* The source's files are assumed to reach back to the receiver's commit index. */
inline copy_log(receiver, source) {
  CAN_COMPARE && !has_override && COUNT(IS_USABLE) < 2 && HAS_DATA(receiver) && IS_LOG_SOURCE(source) &&
  position[receiver] < position[source] ->
  entries[receiver] = entries[source];
  position[receiver] = position[source];
  term[receiver] = MAX(term[receiver], position[source] / 16)
}

/* rejoin.pml has the steps of an admission. */
inline admit_member(member, leader, follower) {
  !is_running[member] && IS_REACHABLE(member) && CAN_REPLICATE(leader, follower) ->
  replicate_log(leader, follower);
  start_member(member)
}

proctype Member(byte self) {
end:
  do
  :: d_step { hold_election(self, NEXT(self)) }
  :: d_step { hold_election(self, PREVIOUS(self)) }
  :: d_step { is_leader[self] && entry_count - election_count < WRITES_MAX -> append_entry(self) }
  :: d_step {
    CAN_REPLICATE(self, NEXT(self)) && position[NEXT(self)] != position[self] -> replicate_log(self, NEXT(self))
  }
  :: d_step {
    CAN_REPLICATE(self, PREVIOUS(self)) && position[PREVIOUS(self)] != position[self] ->
    replicate_log(self, PREVIOUS(self))
  }

  :: d_step { is_running[self] && acknowledged_entries != 0 && stop_count < STOPS_MAX -> stop_count++; stop_member(self) }
  :: d_step {
    fault == damaged_databases && !is_running[self] && condition[self] == usable && suspicion_count < 3 ->
    suspicion_count++;
    is_planned[self] = false; /* it has a new stop ID */
    condition[self] = suspected
  }

  /* The supervisor. */
  :: d_step { is_running[self] && (COUNT(IS_EXPECTED) < 2 || (IS_ADMISSION_BLOCKED && planner == NONE)) -> stop_member(self) }
  :: d_step { COUNT(IS_RUNNING) == 0 && IS_DATABASE_AHEAD(self) -> condition[self] = behind_database }
  :: d_step { make_plan(self, NEXT(self), PREVIOUS(self)) }
  :: d_step { make_plan(self, PREVIOUS(self), NEXT(self)) }
  :: d_step { copy_log(self, NEXT(self)) }
  :: d_step { copy_log(self, PREVIOUS(self)) }
  :: d_step { is_planned[self] -> start_member(self) }
  :: d_step { planner == self && COUNT(IS_EXPECTED) == COUNT(IS_RUNNING) -> planner = NONE }
  :: d_step { admit_member(self, NEXT(self), PREVIOUS(self)) }
  :: d_step { admit_member(self, PREVIOUS(self), NEXT(self)) }
  od
}

init {
  atomic {
    if
    :: fault = damaged_databases
    :: fault = lost_seed
    :: fault = file_copy
    :: fault = snapshot_restore
    :: fault = cut_link
    fi;
    run Member(0);
    run Member(1);
    run Member(2)
  }
  do
  /* A bootstrap. */
  :: d_step {
    CAN_COMPARE && COUNT(HAS_DATA) == 0 && left_out_member == NONE &&
    (COUNT(IS_SUSPECTED) + COUNT(IS_BEHIND_DATABASE) == 0 || IS_DAMAGE_ACCEPTED) ->
    for (loop_index : 0 .. 2) {
      discard_data(loop_index);
      condition[loop_index] = usable;
      term[loop_index] = 1;
      position[loop_index] = 16;
      is_running[loop_index] = true
    }
    has_override = false
  }

  :: d_step { fault == cut_link && !has_fault_occurred -> has_fault_occurred = true }
  /* A run ends only when no fault is left. */
  :: d_step { suspicion_count == 2 -> suspicion_count++ }

  /* The operator may use the override whenever no data is usable. */
  :: d_step { !has_override && COUNT(IS_RUNNING) == 0 && COUNT(IS_USABLE) == 0 -> has_override = true }

  /* The emptied seed is lost for good, or replaced while another is still reading its log. */
  :: atomic {
    fault == lost_seed && !has_fault_occurred && COUNT(IS_RUNNING) == 0 ->
    has_fault_occurred = true;
    has_override = true;
    discard_data(0);
    if
    :: left_out_member = 0
#ifdef BUG_OVERRIDE_SKIPS_PENDING_SEED
    :: left_out_member = 1
#else
    :: true
#endif
    fi
  }

  :: d_step {
    fault == file_copy && !has_copy && !has_fault_occurred && acknowledged_entries != 0 ->
    for (loop_index : 0 .. 2) {
      copied_entries[loop_index] = entries[loop_index];
      copied_position[loop_index] = position[loop_index]
    }
    has_copy = true
  }
  /* A restore gives up the acknowledged entries that the backup lacks. */
  :: d_step {
    has_copy &&
    MAX(term[0], MAX(term[1], term[2])) == MAX(copied_position[0], MAX(copied_position[1], copied_position[2])) / 16 ->
    has_copy = false;
    acknowledged_entries = 0;
    for (loop_index : 0 .. 2) {
      stop_member(loop_index);
      entries[loop_index] = copied_entries[loop_index];
      position[loop_index] = copied_position[loop_index];
      copied_entries[loop_index] = 0;
      copied_position[loop_index] = 0
    }
    has_fault_occurred = true
  }

  :: d_step {
    fault == snapshot_restore && !has_fault_occurred && acknowledged_entries != 0 ->
    for (loop_index : 0 .. 2) {
      stop_member(loop_index);
      discard_data(loop_index);
      condition[loop_index] = usable;
      is_restored[loop_index] = true;
      term[loop_index] = 1;
      entries[loop_index] = acknowledged_entries;
      position[loop_index] = 16
    }
    has_fault_occurred = true
  }

  :: timeout -> assert(HAS_QUORUM || IS_OPERATOR_NEEDED); break
  od
}
