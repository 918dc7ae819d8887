/* The quorum rule of docs/internals/witnesses.md: a coordinator that has stopped waiting for reports knows every
   entry that was confirmed to a client. The entry stands for a completion or a deletion.

   Four nodes form three possible lists of witnesses, of three, four and two members. The metadata is backed up and
   restored at any moment, the list changes, and one disk is wiped. A set of nodes or of lists is a bit mask. A
   configuration is (2 * version + is_final) * 8 + its set of lists, or 0 on a disk that has none. */

#define NODE_COUNT 4
#define LIST_COUNT 3
#define SMALL_LIST 2
#define GET_MEMBERS(list) (list == 0 -> 7 : (list == 1 -> 15 : 12))
#define COUNT_NODES(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define GET_ORDER(configuration) ((configuration) >> 3)
#define GET_VERSION(configuration) ((configuration) >> 4)
#define IS_FINAL(configuration) ((configuration) & 8)
#define GET_LISTS(configuration) ((configuration) & 7)
#define FIRST_CONFIGURATION 25

/* A write to the small list needs those members that are up. The stated limit is that none of them is up, or that
   the only one with the entry is wiped. */
#ifdef KNOWN_VIOLATION_NO_WITNESS_UP
#define SMALL_WRITE_COUNT 0
#else
#define SMALL_WRITE_COUNT 1
#endif
#ifdef BUG_WRITE_TO_ONE_WITNESS
#define GET_WRITE_COUNT(list) 1
#else
#define GET_WRITE_COUNT(list) (list == SMALL_LIST -> SMALL_WRITE_COUNT : 2)
#endif
#ifdef BUG_READ_FROM_HALF
#define GET_READ_COUNT(list) 2
#else
#define GET_READ_COUNT(list) (list == 1 -> 3 : 2)
#endif
#define HAS_LIST_QUORUM(list, set) \
  (!(GET_LISTS(configuration) >> list & 1) || COUNT_NODES(GET_MEMBERS(list) & (set)) >= GET_WRITE_COUNT(list))
#define HAS_WRITE_QUORUM(set) (HAS_LIST_QUORUM(0, set) && HAS_LIST_QUORUM(1, set) && HAS_LIST_QUORUM(2, set))
#define GET_ACK(node) ((node_configuration[node] == configuration) << node)
#define GET_ACKS (GET_ACK(0) | GET_ACK(1) | GET_ACK(2) | GET_ACK(3))

/* The disks. */
byte node_configuration[NODE_COUNT] = FIRST_CONFIGURATION;
byte entry_holders;

/* The metadata, and its backup. */
byte configuration = FIRST_CONFIGURATION;
byte previous_lists = 1;
byte target_list;
bool has_entry;
byte backup_configuration;
bool backup_has_entry;

/* The coordinator's memory. */
bool is_current = true;
byte reporters;
/* The wiped node, if its acknowledgement of the present configuration, or of the entry too, still counts. */
byte stale_configuration_ack;
byte stale_entry_ack;

bool is_entry_confirmed;
bool was_entry_written;
bool was_wiped;
bool was_small_list_used;
byte change_count;
byte restart_count;

hidden byte loop_index, base, required_lists, version_max, evidence, is_satisfied;

inline clear_acks() {
  stale_configuration_ack = 0;
  stale_entry_ack = 0
}

inline send_write(node) {
  if
  :: GET_ORDER(node_configuration[node]) >= GET_ORDER(configuration) && node_configuration[node] != configuration ->
    /* The node names a list that the coordinator has not merged. */
    if
    :: target_list == SMALL_LIST -> is_current = false
    :: else -> configuration = (GET_VERSION(node_configuration[node]) + 1) * 16 + GET_LISTS(configuration)
    fi;
    clear_acks()
  :: else ->
    node_configuration[node] = configuration;
    if
#ifdef BUG_CONFIGURATION_BEFORE_ENTRIES
    :: true
#endif
    :: has_entry -> entry_holders = entry_holders | 1 << node
    :: !has_entry
    fi
  fi
}

inline receive_report(node) {
  if
  :: true /* The node is down. */
#ifdef BUG_LATE_PAGE
  :: reporters = reporters | 1 << node
#endif
  :: reporters = reporters | 1 << node;
     has_entry = has_entry || entry_holders >> node & 1
  fi
}

inline wipe_disk(node) {
  was_wiped = true;
  stale_configuration_ack = (is_current -> GET_ACK(node) : 0);
  stale_entry_ack = stale_configuration_ack & entry_holders;
  node_configuration[node] = 0;
  entry_holders = entry_holders & ~(1 << node)
}

/* merge_reports in src/cluster/witness/quorum.cc. */
inline merge_reports() {
  base = configuration;
  evidence = 0;
  for (loop_index : 0 .. NODE_COUNT - 1) {
    if
    :: reporters >> loop_index & 1 && IS_FINAL(node_configuration[loop_index]) &&
       GET_ORDER(node_configuration[loop_index]) > GET_ORDER(base) -> base = node_configuration[loop_index]
    :: else
    fi;
#ifdef BUG_WIPED_WITNESS_COUNTS
    evidence = reporters
#else
    evidence = evidence | reporters & (node_configuration[loop_index] != 0) << loop_index
#endif
  }
  required_lists = GET_LISTS(base);
  version_max = GET_VERSION(base);
  for (loop_index : 0 .. NODE_COUNT - 1) {
    if
    :: reporters >> loop_index & 1 && GET_ORDER(node_configuration[loop_index]) >= GET_ORDER(base) ->
#ifndef BUG_JOINT_CONFIGURATION_IGNORED
      required_lists = required_lists | GET_LISTS(node_configuration[loop_index]);
#endif
      version_max = (GET_VERSION(node_configuration[loop_index]) > version_max -> GET_VERSION(node_configuration[loop_index])
                                                                            : version_max)
    :: else
    fi
  }
  is_satisfied = true;
  for (loop_index : 0 .. LIST_COUNT - 1) {
    if
#ifdef BUG_LATER_LIST_IGNORED
    :: GET_LISTS(configuration) >> loop_index & 1 ->
#else
    :: required_lists >> loop_index & 1 ->
#endif
      is_satisfied = is_satisfied && (COUNT_NODES(GET_MEMBERS(loop_index) & evidence) >= GET_READ_COUNT(loop_index) ||
                                      (GET_MEMBERS(loop_index) & ~reporters) == 0)
    :: else
    fi
  }
}

inline try_end_wait() {
  receive_report(0);
  receive_report(1);
  receive_report(2);
  receive_report(3);
  d_step { merge_reports() };
  if
#ifdef BUG_TIMEOUT
  :: reporters != 0 -> is_satisfied = true
#endif
  :: true
  fi;
  if
  :: is_satisfied ->
    assert(has_entry || !is_entry_confirmed);
    is_current = true;
    previous_lists = required_lists;
#ifdef BUG_MERGED_LIST_DROPPED
    previous_lists = required_lists & -required_lists;
#endif
    target_list = (previous_lists & 1 -> 0 : (previous_lists & 2 -> 1 : 2));
    configuration = (IS_FINAL(base) && version_max == GET_VERSION(base) && required_lists == GET_LISTS(base)
                     -> base : (version_max + 1) * 16 + previous_lists)
  :: else
  fi;
  reporters = 0
}

inline propose_list(list) {
  change_count++;
  target_list = list;
  was_small_list_used = was_small_list_used || list == SMALL_LIST;
#ifdef BUG_CHANGE_WITHOUT_THE_OLD_LIST
  previous_lists = 0;
#endif
  configuration = (GET_VERSION(configuration) + 1) * 16 + (previous_lists | 1 << list);
  clear_acks()
}

#define NODE_ACTIONS(node) \
  :: atomic { is_current -> send_write(node) } \
  :: atomic { !was_wiped && !was_small_list_used -> wipe_disk(node) }

active proctype run_cluster() {
end:
  do
  NODE_ACTIONS(0)
  NODE_ACTIONS(1)
  NODE_ACTIONS(2)
  NODE_ACTIONS(3)
  :: atomic { is_current && !was_entry_written -> was_entry_written = true; has_entry = true }
  :: atomic { is_current && HAS_WRITE_QUORUM(GET_ACKS & entry_holders | stale_entry_ack) && has_entry -> is_entry_confirmed = true }
  :: atomic { is_current && change_count < 2 && target_list != 0 -> propose_list(0) }
  :: atomic { is_current && change_count < 2 && target_list != 1 -> propose_list(1) }
  :: atomic { is_current && change_count < 2 && target_list != 2 && !was_wiped -> propose_list(2) }
  :: atomic {
       is_current && !IS_FINAL(configuration) && HAS_WRITE_QUORUM(GET_ACKS | stale_configuration_ack) ->
       previous_lists = 1 << target_list;
       configuration = GET_VERSION(configuration) * 16 + 8 + previous_lists;
       clear_acks()
     }
  :: atomic { is_current && backup_configuration == 0 -> backup_configuration = configuration; backup_has_entry = has_entry }
  :: atomic {
       /* This includes a restart without a restore, for which the backup was just taken. */
       backup_configuration != 0 && restart_count < 2 ->
       restart_count++;
       configuration = backup_configuration;
       has_entry = backup_has_entry;
       previous_lists = 0;
       target_list = 0;
       is_current = false;
       clear_acks()
     }
  :: atomic { !is_current -> try_end_wait() }
  od
}
