/*
 * A restart of two of three members, which the witnesses' logged position allows (docs/internals/metadata.md).
 *
 * The history is a chain of writes, so a log is its length. A write is visible once a client may have been told of it.
 * A list of witnesses is one register, because its write and read quorums intersect. One write makes a second list
 * apply, and a later one retires the first. The coordinator may be paused at any step, also across the restart.
 * Member 0 may be rolled back.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define WRITES_MAX 3
#define FIRST_LIST 1
#define SECOND_LIST 2

byte applied_length[3], durable_length[3];
byte logged_position[3]; /* by list */
byte committed_length, visible_length;
byte change_position, retirement_position; /* 0 until that write is committed */
bool is_stopped, has_disk_failed, has_restarted;
byte restarted_length;

/* The coordinator's progress with `pending_position`, which is 0 if there is none. */
byte pending_position, acknowledging_lists, confirming_members;
bool has_witness_quorum;

/* The planner's progress. */
byte reporting_lists, newest_position;

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define HAS_WRITE(length, position) ((position) != 0 && (length) >= (position))
#define GET_LISTS(length) \
  (HAS_WRITE(length, retirement_position) -> SECOND_LIST : \
   (HAS_WRITE(length, change_position) -> FIRST_LIST | SECOND_LIST : FIRST_LIST))
#define HAS_ALL_LISTS(lists, required_lists) (((lists) & (required_lists)) == (required_lists))
/* A linearizable read of the pending write's receipt. */
#define IS_PENDING_WRITE_CURRENT (!is_stopped && (!has_restarted || restarted_length >= pending_position))

inline make_visible() {
  visible_length = pending_position;
  assert(!has_restarted || restarted_length >= visible_length);
  pending_position = 0;
  acknowledging_lists = 0;
  confirming_members = 0;
  has_witness_quorum = false
}

inline commit_write(first, second) {
  !is_stopped && !has_restarted && committed_length < WRITES_MAX && pending_position == 0 ->
  committed_length++;
  applied_length[first] = committed_length;
  applied_length[second] = committed_length;
  durable_length[first] = committed_length;
  durable_length[second] = committed_length;
  if
  :: change_position == 0 -> change_position = committed_length
#ifdef BUG_EARLY_RETIREMENT
  :: change_position != 0 && retirement_position == 0 -> retirement_position = committed_length
#else
  :: HAS_WRITE(visible_length, change_position) && retirement_position == 0 -> retirement_position = committed_length
#endif
  :: true
  fi
}

inline advance_member(member) {
  if
  :: !is_stopped && !has_restarted && applied_length[member] == durable_length[member] ->
    applied_length[member] = committed_length
  :: !is_stopped && !has_restarted -> durable_length[member] = applied_length[member]
#ifdef BUG_APPLIED_COUNTS_AS_DURABLE
  :: HAS_WRITE(applied_length[member], pending_position) && IS_PENDING_WRITE_CURRENT ->
#else
  :: HAS_WRITE(durable_length[member], pending_position) && IS_PENDING_WRITE_CURRENT ->
#endif
    confirming_members = confirming_members | 1 << member
  fi
}

inline advance_list(list) {
  if
  :: pending_position != 0 ->
    logged_position[list] = pending_position;
    acknowledging_lists = acknowledging_lists | list
#ifdef BUG_REPORTS_BEFORE_THE_STOP
  :: !has_restarted ->
#else
  :: is_stopped ->
#endif
    reporting_lists = reporting_lists | list;
    newest_position = MAX(newest_position, logged_position[list])
  fi
}

/* The lists are those in the planner's own log. */
inline restart_majority(planner, follower) {
  is_stopped && durable_length[planner] >= durable_length[follower] &&
#ifndef BUG_UNCHECKED_POSITION
  durable_length[planner] >= newest_position &&
#endif
  HAS_ALL_LISTS(reporting_lists, GET_LISTS(durable_length[planner])) ->
  is_stopped = false;
  has_restarted = true;
  restarted_length = durable_length[planner];
  assert(restarted_length >= visible_length);
  reporting_lists = 0;
  newest_position = 0
}

active proctype Cluster() {
end:
  do
  :: atomic { commit_write(0, 1) }
  :: atomic { commit_write(0, 2) }
  :: atomic { commit_write(1, 2) }
  :: atomic { advance_member(0) }
  :: atomic { advance_member(1) }
  :: atomic { advance_member(2) }
  :: atomic { advance_list(FIRST_LIST) }
  :: atomic { advance_list(SECOND_LIST) }

  :: d_step { pending_position == 0 && committed_length > visible_length -> pending_position = committed_length }
  :: d_step {
#ifdef BUG_ONLY_THE_NEW_LIST
    pending_position != 0 && HAS_ALL_LISTS(acknowledging_lists, (change_position != 0 -> SECOND_LIST : FIRST_LIST)) ->
#else
    pending_position != 0 && HAS_ALL_LISTS(acknowledging_lists, GET_LISTS(committed_length)) ->
#endif
    has_witness_quorum = true
  }
#ifdef BUG_NO_READ_AFTER_LOGGING
  :: d_step { has_witness_quorum -> make_visible() }
#else
  :: d_step { has_witness_quorum && IS_PENDING_WRITE_CURRENT -> make_visible() }
#endif
#ifdef BUG_TWO_MEMBERS_REPLACE_THE_WITNESSES
  :: d_step { (confirming_members & 5) == 5 -> make_visible() }
#else
  :: d_step { confirming_members == 7 -> make_visible() }
#endif

  :: d_step { !is_stopped && !has_restarted -> is_stopped = true }
  :: atomic { is_stopped && !has_disk_failed && durable_length[0] > 0 ->
    has_disk_failed = true;
    do
    :: durable_length[0] > 0 -> durable_length[0]--
    :: break
    od
  }
  :: d_step { restart_majority(0, 1) }
  :: d_step { restart_majority(1, 0) }
  :: d_step { restart_majority(1, 2) }
  :: d_step { restart_majority(2, 1) }
  od
}
