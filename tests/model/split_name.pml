/*
 * A comparison of three logs while two machines answer under the name of member 0 (docs/internals/metadata.md).
 *
 * Each of the other two members reaches one of those machines, and that may change at any time. Any process may
 * plan. A plan's two equal collections are one step here. No process stops again, so at most one plan may get a
 * follower.
 *
 * Each BUG_ macro removes one safeguard. check.sh requires an assertion to fail for each.
 */

#define HAS_FEW_STATES
#define SELF _pid
#define OLD 0
#define NEW 3
#define NONE 4
#define STOP_ID_MAX 2

#define IS_MEMBER_0(process) ((process) == OLD || (process) == NEW)
#define GET_MEMBER_0(process) (IS_MEMBER_0(process) -> (process) : reached[process])
#define IS_NAMED_IN_PLAN(planner) (planned_stop_id[4 * (planner) + SELF] == 1 + stop_id[SELF])

byte reached[4];          /* by members 1 and 2 */
byte recorded[4] = NONE;  /* the machine that the present stop ID stands for */
byte stop_id[4];
byte planned_stop_id[16]; /* by planner and process: 1 + the stop ID, or 0 */
bool is_running[4];
byte followed_planner = NONE;

#ifdef BUG_IGNORED_DISPUTE
#define AGREES(member) true
#else
#define AGREES(member) (recorded[member] == NONE || recorded[member] == GET_MEMBER_0(SELF))
#endif
#ifdef BUG_UNRECORDED_PLANNER
#define IS_RECORDED true
#else
#define IS_RECORDED ((SELF == 1 || recorded[1] != NONE) && (SELF == 2 || recorded[2] != NONE))
#endif

inline follow_plan(planner) {
  !is_running[SELF] && IS_NAMED_IN_PLAN(planner) && (!IS_MEMBER_0(planner) || reached[SELF] == planner) ->
  is_running[SELF] = true;
  assert(followed_planner == NONE || followed_planner == planner);
  followed_planner = planner
}

active [4] proctype Process() {
end:
  do
  :: d_step { !IS_MEMBER_0(SELF) -> reached[SELF] = (reached[SELF] == OLD -> NEW : OLD) }
  :: d_step { !IS_MEMBER_0(SELF) && !is_running[SELF] && recorded[SELF] == NONE -> recorded[SELF] = reached[SELF] }
  :: d_step {
    !is_running[SELF] && recorded[SELF] != NONE && recorded[SELF] != reached[SELF] && stop_id[SELF] < STOP_ID_MAX ->
#ifndef BUG_KEPT_STOP_ID
    stop_id[SELF]++;
#endif
    recorded[SELF] = NONE
  }
  :: d_step {
    !is_running[GET_MEMBER_0(SELF)] && !is_running[1] && !is_running[2] && AGREES(1) && AGREES(2) && IS_RECORDED ->
    is_running[SELF] = true;
    planned_stop_id[4 * SELF + GET_MEMBER_0(SELF)] = 1;
    planned_stop_id[4 * SELF + 1] = 1 + stop_id[1];
    planned_stop_id[4 * SELF + 2] = 1 + stop_id[2]
  }
  :: d_step { follow_plan(OLD) }
  :: d_step { follow_plan(1) }
  :: d_step { follow_plan(2) }
  :: d_step { follow_plan(NEW) }
  od
}
