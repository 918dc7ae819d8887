/*
 * Overdue repair copies (replication/repair.cc).
 *
 * One blob needs one more copy, on any of three targets. A set of them is a bit mask. The writes of up to two targets
 * hang, and two copies may fail. Any copy may become overdue, and still finish or fail afterward.
 *
 * The assertions: a target has at most one command for the blob, since its reply removes the only entry; the queue
 * counts exactly the copies that are not overdue; and the catalog finally has a new copy.
 *
 * Planted bugs:
 *   BUG_NO_DEADLINE            no copy becomes overdue
 *   BUG_REUSES_OVERDUE_TARGET  the copy is repeated on a target that has not replied
 *   BUG_RELEASES_SLOT_TWICE    the reply to an overdue copy decrements the queue's count again
 */
#define HAS_FEW_STATES /* for check.sh */
#define FAILURE_COUNT_MAX 2
#define BIT(node) (1 << (node))

byte hung_targets, running_targets, overdue_targets, new_holders;
byte queue_copy_count, failure_count;

#define TIMELY_TARGETS (running_targets & ~overdue_targets)
#ifdef BUG_REUSES_OVERDUE_TARGET
#define CAN_START_COPY(node) true
#else
#define CAN_START_COPY(node) ((running_targets & BIT(node)) == 0)
#endif
#ifdef BUG_RELEASES_SLOT_TWICE
#define HOLDS_SLOT(node) true
#else
#define HOLDS_SLOT(node) ((TIMELY_TARGETS & BIT(node)) != 0)
#endif

inline advance_target(node) {
  if
  :: new_holders == 0 && TIMELY_TARGETS == 0 && CAN_START_COPY(node) ->
     assert((running_targets & BIT(node)) == 0);
     running_targets = running_targets | BIT(node);
     queue_copy_count++
#ifndef BUG_NO_DEADLINE
  :: (TIMELY_TARGETS & BIT(node)) != 0 -> overdue_targets = overdue_targets | BIT(node); queue_copy_count--
#endif
  :: (running_targets & ~hung_targets & BIT(node)) != 0 ->
     queue_copy_count = queue_copy_count - HOLDS_SLOT(node);
     running_targets = running_targets & ~BIT(node);
     overdue_targets = overdue_targets & ~BIT(node);
     if
     :: new_holders = new_holders | BIT(node)
     :: failure_count < FAILURE_COUNT_MAX -> failure_count++
     fi
  fi;
  assert(queue_copy_count == (TIMELY_TARGETS != 0))
}

active proctype repair_blob() {
  select(hung_targets : 0 .. 6);
  do
  :: atomic { advance_target(0) }
  :: atomic { advance_target(1) }
  :: atomic { advance_target(2) }
  :: timeout -> break
  od;
  assert(new_holders != 0)
}
