/*
 * The start rule of the etcd supervisor (docs/internals/metadata.md), over an abstract Raft with three members.
 *
 * A log is a set of entries, a bit each; an election and a replication are single steps. Members stop at any
 * time, and once a stopped member's disk returns to any earlier state, the empty one included. The supervisors
 * read each other's reports one at a time, so their collections interleave.
 *
 * A second scenario adds timelines, with smaller bounds. It begins just after all members were restored, and the
 * failing disk may also return to the history that this restore abandoned.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define TERM_MAX 3
#define STOPS_MAX 4
#define NEXT(member) (((member) + 1) % 3)
#define PREVIOUS(member) (((member) + 2) % 3)
#define NONE 7
#define ABANDONED_ENTRY 128
/* Timeline 0 is that of the backup, and the abandoned history may have forked timeline 1 from it. */
#define TIMELINE_COUNT 4

typedef Disk {
  byte term;
  byte entries;
  byte position; /* 16 * the last entry's term + the entry count */
  byte timeline
};

Disk disk[3];
Disk saved_disk; /* an earlier state of member 0, which by symmetry is the one whose disk fails */
bool has_disk_failed;
byte entry_count, stop_count;
bool has_written;

bool is_scenario_selected, has_timelines, has_abandoned_disk;
byte timeline_count = 2;
byte parent_timeline[TIMELINE_COUNT];
byte fork_position[TIMELINE_COUNT];

bool is_running[3] = true;
bool is_leader[3];
byte matched_entries[9]; /* by 3 * leader + follower: what the follower has acknowledged */
byte acknowledged_entries;

/* The reports. */
byte stop_id[3];
bool is_withdrawn[3];
byte planned_stop_id[9]; /* by 3 * planner + member: the stop_id with which the member may start */
#define REPORTED_ID(member) ((is_running[member] || is_withdrawn[member]) -> 0 : stop_id[member])

/* By member, the progress of its supervisor. A stop resets it. */
mtype = { idle, read_next, read_both, reread_next, reread_both, following, term_advanced, permitted };
mtype step[3] = idle;
byte seen_id[9];       /* by 3 * reader + member, as are the next two */
byte seen_position[9];
byte seen_timeline[9];
byte permitted_timeline[3] = NONE; /* NONE for a planner, which forks a new one */
byte old_term[3] = NONE;

#define SEEN(reader, member) seen_position[3 * (reader) + (member)]
/* A tie is decided by figures that the model leaves out, so either member may win it. */
#define IS_AHEAD(reader, left, right) (SEEN(reader, left) >= SEEN(reader, right))
#define CAN_REPLICATE(leader, follower) \
  (is_leader[leader] && CAN_CONNECT(leader, follower) && disk[follower].term <= disk[leader].term)
#define CAN_CONNECT(left, right) (is_running[right] && disk[left].timeline == disk[right].timeline)
#define HAS_PLAN_FOR(planner, member) \
  (is_running[planner] && planned_stop_id[3 * (planner) + (member)] == stop_id[member])

#define SEEN_TIMELINE(reader, member) seen_timeline[3 * (reader) + (member)]
#define HAS_PASSED(position, timeline) ((timeline) == 0 || (position) > fork_position[timeline])
/* The last fork that a log has passed. No timeline has more than three forks. */
#define GET_LOG_TIMELINE(position, timeline) \
  (HAS_PASSED(position, timeline) -> timeline : \
   (HAS_PASSED(position, parent_timeline[timeline]) -> parent_timeline[timeline] : \
    (HAS_PASSED(position, parent_timeline[parent_timeline[timeline]]) -> parent_timeline[parent_timeline[timeline]] : 0)))
#define DESCENDS_FROM(timeline, ancestor) \
  ((ancestor) == 0 || timeline == (ancestor) || parent_timeline[timeline] == (ancestor) || \
   parent_timeline[parent_timeline[timeline]] == (ancestor))
#define HAS_ENTRIES_OF(member, timeline) DESCENDS_FROM(candidate_timeline[member], timeline)
#define COUNT_MEMBERS(members) (((members) & 1) + ((members) >> 1 & 1) + ((members) >> 2))

hidden byte loop_index, candidate_index, ancestor, log_timeline, is_on_timeline, selected_members, is_selection_valid;
hidden byte candidate_timeline[3], supporting_members[3];

/* Sets is_on_timeline. */
inline check_log_timeline(log_position, stored_timeline, expected_timeline) {
  log_timeline = GET_LOG_TIMELINE(log_position, stored_timeline);
  is_on_timeline = log_timeline == expected_timeline;
  ancestor = expected_timeline;
  do
  :: ancestor != 0 ->
#ifdef BUG_IGNORED_FORK_POSITION
    is_on_timeline = is_on_timeline || parent_timeline[ancestor] == log_timeline;
#else
    is_on_timeline =
        is_on_timeline || (parent_timeline[ancestor] == log_timeline && log_position <= fork_position[ancestor]);
#endif
    ancestor = parent_timeline[ancestor]
  :: else -> break
  od
}

/* Sets is_selection_valid, and makes the logs outside the selected timeline count as empty. */
inline select_timeline(reader) {
  selected_members = 0;
  for (loop_index : 0 .. 2) {
    candidate_timeline[loop_index] = GET_LOG_TIMELINE(SEEN(reader, loop_index), SEEN_TIMELINE(reader, loop_index))
  }
  for (candidate_index : 0 .. 2) {
    supporting_members[candidate_index] = 0;
    for (loop_index : 0 .. 2) {
#ifdef BUG_MAJORITY_OF_STORED_IDS
      is_on_timeline = SEEN_TIMELINE(reader, loop_index) == SEEN_TIMELINE(reader, candidate_index);
#else
      check_log_timeline(SEEN(reader, loop_index), SEEN_TIMELINE(reader, loop_index), candidate_timeline[candidate_index]);
      /* The member has stored a fork that the candidate lacks, and after which some log has entries. */
      is_on_timeline = is_on_timeline &&
                       (HAS_ENTRIES_OF(candidate_index, SEEN_TIMELINE(reader, loop_index)) ||
                        !(HAS_ENTRIES_OF(NEXT(candidate_index), SEEN_TIMELINE(reader, loop_index)) ||
                          HAS_ENTRIES_OF(PREVIOUS(candidate_index), SEEN_TIMELINE(reader, loop_index))));
#endif
      supporting_members[candidate_index] = supporting_members[candidate_index] | is_on_timeline << loop_index
    }
    if
    :: COUNT_MEMBERS(supporting_members[candidate_index]) > COUNT_MEMBERS(selected_members) ->
      selected_members = supporting_members[candidate_index]
    :: else
    fi
  }
  is_selection_valid = COUNT_MEMBERS(selected_members) >= 2;
#if !defined(BUG_IGNORED_RIVAL_TIMELINE) && !defined(BUG_MAJORITY_OF_STORED_IDS)
  for (loop_index : 0 .. 2) {
    is_selection_valid = is_selection_valid && (COUNT_MEMBERS(supporting_members[loop_index]) < 2 ||
                                                (supporting_members[loop_index] & ~selected_members) == 0)
  }
#endif
#ifdef CORRECT
  /* One history never stops the cluster, and loses no log. */
  assert(has_abandoned_disk || (is_selection_valid && selected_members == 7));
#endif
#ifndef BUG_COMPARISON_WITHOUT_TIMELINES
  for (loop_index : 0 .. 2) {
    SEEN(reader, loop_index) = (selected_members >> loop_index & 1 -> SEEN(reader, loop_index) : 0)
  }
  is_selection_valid = is_selection_valid && selected_members >> reader & 1
#endif
}

inline clear_disk(target) {
  target.term = 0;
  target.entries = 0;
  target.position = 0;
  target.timeline = 0
}

inline enter_timeline(member) {
  if
  :: !has_timelines
  :: has_timelines && permitted_timeline[member] == NONE ->
    parent_timeline[timeline_count] = GET_LOG_TIMELINE(disk[member].position, disk[member].timeline);
    fork_position[timeline_count] = disk[member].position;
    disk[member].timeline = timeline_count;
    timeline_count++
  :: else ->
    check_log_timeline(disk[member].position, disk[member].timeline, permitted_timeline[member]);
#ifndef BUG_ADMISSION_WITHOUT_TIMELINES
    if
    :: !is_on_timeline -> clear_disk(disk[member])
    :: else
    fi;
#endif
    disk[member].timeline = permitted_timeline[member]
  fi;
  /* Raft would take the abandoned entry for the one that has its term and index in this history. */
  assert(acknowledged_entries == 0 || (disk[member].entries & ~acknowledged_entries & ABANDONED_ENTRY) == 0)
}

inline copy_disk(target, source) {
  target.timeline = source.timeline;
  target.term = source.term;
  target.entries = source.entries;
  target.position = source.position
}

inline append_entry(leader) {
  disk[leader].entries = disk[leader].entries | (1 << entry_count);
  disk[leader].position = 16 * disk[leader].term + disk[leader].position % 16 + 1;
  entry_count++
}

inline step_down(member) {
  is_leader[member] = false;
  matched_entries[3 * member + NEXT(member)] = 0;
  matched_entries[3 * member + PREVIOUS(member)] = 0
}

inline hold_election(candidate, voter) {
  is_running[candidate] && CAN_CONNECT(candidate, voter) && !is_leader[candidate] &&
  entry_count < TERM_MAX + has_written &&
  disk[candidate].position >= disk[voter].position ->
  disk[voter].term = 1 + (disk[voter].term > disk[candidate].term -> disk[voter].term : disk[candidate].term);
  disk[candidate].term = disk[voter].term;
  step_down(voter);
  is_leader[candidate] = true;
  assert((disk[candidate].entries & acknowledged_entries) == acknowledged_entries);
  append_entry(candidate)
}

/* The leader's last entry is of its own term, so two copies commit its whole log. */
inline replicate_log(leader, follower) {
  /* etcd panics if a follower lacks what the leader knows it to have acknowledged. */
  assert((disk[follower].entries & matched_entries[3 * leader + follower]) == matched_entries[3 * leader + follower]);
  step_down(follower);
  copy_disk(disk[follower], disk[leader]);
  matched_entries[3 * leader + follower] = disk[leader].entries;
  assert((disk[leader].entries & acknowledged_entries) == acknowledged_entries);
  acknowledged_entries = disk[leader].entries
}

inline clear_collection(member) {
  for (loop_index : 0 .. 2) {
    seen_id[3 * member + loop_index] = 0;
    SEEN(member, loop_index) = 0;
    SEEN_TIMELINE(member, loop_index) = 0
  }
  permitted_timeline[member] = NONE;
  step[member] = idle;
  is_withdrawn[member] = false
}

inline clear_plan(member) {
  for (loop_index : 0 .. 2) { planned_stop_id[3 * member + loop_index] = 0 }
}

inline read_report(reader, member) {
  seen_id[3 * reader + member] = stop_id[member];
  SEEN(reader, member) = disk[member].position;
  SEEN_TIMELINE(reader, member) = disk[member].timeline
}

inline withdraw_stop_id(member) {
#ifdef BUG_NO_WITHDRAWAL
  skip
#else
  is_withdrawn[member] = true
#endif
}

/* Includes `member`, which may be either one. `other` starts too unless both are behind the planner. */
inline make_plan(planner, member, other) {
  step[planner] == reread_both && REPORTED_ID(PREVIOUS(planner)) == seen_id[3 * planner + PREVIOUS(planner)] ->
  planned_stop_id[3 * planner + member] = seen_id[3 * planner + member];
#ifdef BUG_START_ALL
  planned_stop_id[3 * planner + other] = seen_id[3 * planner + other];
#else
  planned_stop_id[3 * planner + other] =
      ((IS_AHEAD(planner, member, planner) || IS_AHEAD(planner, other, planner)) -> seen_id[3 * planner + other] : 0);
#endif
  step[planner] = permitted
}

/* One commit by the two other members, which admission observes. */
inline commit_without(member, leader, follower) {
  !is_running[member] && CAN_REPLICATE(leader, follower) && (step[member] == idle || step[member] == term_advanced) ->
  replicate_log(leader, follower);
  if
  :: step[member] == idle && old_term[member] == NONE ->
#ifdef BUG_NO_NEW_TERM
    old_term[member] = 0
#else
    old_term[member] = disk[leader].term
#endif
  :: step[member] == term_advanced && disk[leader].term > old_term[member] ->
    permitted_timeline[member] = disk[leader].timeline;
    step[member] = permitted
  :: else
  fi
}

active [3] proctype Member() {
#define SELF _pid
  atomic {
    if
    :: SELF == 0 ->
      is_scenario_selected = true;
      has_timelines = true;
      stop_count = STOPS_MAX - 3;
      for (loop_index : 0 .. 2) {
        is_running[loop_index] = false;
        stop_id[loop_index] = 1
      }
      /* The two elections that remain append an entry each. */
      has_written = true;
      entry_count = 2;
      if
      :: true
      :: has_abandoned_disk = true;
        if :: saved_disk.term = 1 :: saved_disk.term = 5 fi;
        if :: saved_disk.timeline = 0 :: saved_disk.timeline = 1 fi;
        saved_disk.entries = ABANDONED_ENTRY;
        saved_disk.position = 16 * saved_disk.term + 1
      fi
    :: SELF == 0 -> is_scenario_selected = true
    :: is_scenario_selected
    fi
  }
end:
  do
  /* Raft. */
  :: d_step { hold_election(SELF, NEXT(SELF)) }
  :: d_step { hold_election(SELF, PREVIOUS(SELF)) }
  :: d_step { is_leader[SELF] && !has_written -> has_written = true; append_entry(SELF) }
  :: d_step { CAN_REPLICATE(SELF, NEXT(SELF)) -> replicate_log(SELF, NEXT(SELF)) }
  :: d_step { CAN_REPLICATE(SELF, PREVIOUS(SELF)) -> replicate_log(SELF, PREVIOUS(SELF)) }

  /* Faults. A supervisor may also restart while its member is stopped. */
  :: d_step { SELF == 0 && !has_disk_failed && saved_disk.term == 0 -> copy_disk(saved_disk, disk[0]) }
  :: atomic {
    stop_count < STOPS_MAX ->
    stop_count++;
    stop_id[SELF]++;
    is_running[SELF] = false;
    old_term[SELF] = NONE;
    step_down(SELF);
    clear_collection(SELF);
    clear_plan(SELF);
    if
    :: SELF == 0 && !has_disk_failed ->
      has_disk_failed = true;
      copy_disk(disk[0], saved_disk);
      clear_disk(saved_disk)
    :: true
    fi
  }

  /* The comparison: two collections, with the withdrawal between them. */
  :: d_step {
    step[SELF] == idle && !is_running[SELF] && REPORTED_ID(NEXT(SELF)) != 0 ->
    read_report(SELF, SELF);
    read_report(SELF, NEXT(SELF));
    step[SELF] = read_next
  }
  :: d_step {
    step[SELF] == read_next && REPORTED_ID(PREVIOUS(SELF)) != 0 ->
    read_report(SELF, PREVIOUS(SELF));
    select_timeline(SELF);
    if
    :: is_selection_valid && IS_AHEAD(SELF, SELF, NEXT(SELF)) && IS_AHEAD(SELF, SELF, PREVIOUS(SELF)) ->
      step[SELF] = read_both
    :: else -> clear_collection(SELF)
    fi
  }
#ifdef BUG_COMPARE_A_MAJORITY
  :: d_step {
    step[SELF] == read_next && IS_AHEAD(SELF, SELF, NEXT(SELF)) ->
    planned_stop_id[3 * SELF + NEXT(SELF)] = seen_id[3 * SELF + NEXT(SELF)];
    step[SELF] = permitted
  }
#endif
  :: d_step { step[SELF] == read_both -> withdraw_stop_id(SELF); step[SELF] = reread_next }
  :: d_step {
    step[SELF] == reread_next && REPORTED_ID(NEXT(SELF)) == seen_id[3 * SELF + NEXT(SELF)] ->
    step[SELF] = reread_both
  }
  :: d_step { make_plan(SELF, NEXT(SELF), PREVIOUS(SELF)) }
  :: d_step { make_plan(SELF, PREVIOUS(SELF), NEXT(SELF)) }

  /* Starting under another member's plan. */
  :: d_step {
    step[SELF] == idle && !is_running[SELF] && (HAS_PLAN_FOR(NEXT(SELF), SELF) || HAS_PLAN_FOR(PREVIOUS(SELF), SELF)) ->
    withdraw_stop_id(SELF);
    step[SELF] = following
  }
  :: d_step {
    step[SELF] == following && (HAS_PLAN_FOR(NEXT(SELF), SELF) || HAS_PLAN_FOR(PREVIOUS(SELF), SELF)) ->
    permitted_timeline[SELF] = disk[(HAS_PLAN_FOR(NEXT(SELF), SELF) -> NEXT(SELF) : PREVIOUS(SELF))].timeline;
    step[SELF] = permitted
  }

  /* Admission by a live quorum. */
  :: d_step { commit_without(SELF, NEXT(SELF), PREVIOUS(SELF)) }
  :: d_step { commit_without(SELF, PREVIOUS(SELF), NEXT(SELF)) }
  :: d_step { step[SELF] == idle && old_term[SELF] != NONE -> withdraw_stop_id(SELF); step[SELF] = term_advanced }

  /* A check fails, or the member starts. */
  :: d_step { step[SELF] != idle && step[SELF] != permitted -> clear_collection(SELF) }
#ifdef BUG_START_WITHOUT_PERMISSION
  :: d_step { step[SELF] == idle && !is_running[SELF] -> step[SELF] = permitted }
#endif
  :: d_step {
    step[SELF] == permitted && (permitted_timeline[SELF] != NONE || timeline_count < TIMELINE_COUNT) ->
    enter_timeline(SELF);
    clear_collection(SELF);
    old_term[SELF] = NONE;
    is_running[SELF] = true
  }
  od
}
