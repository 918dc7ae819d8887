/*
 * Which process ends the decommissioning of a worker's address (is_replacement in membership/membership.cc,
 * node/term_guard.cc).
 *
 * Up to three disks use the address in turn. The process restarts, possibly with an unreadable `term`, and any write
 * of that file may fail. The coordinator changes. The node's record returns to a backup, or is lost and made again
 * from a manifest. The operator decommissions a disk that has joined the cluster, whether its node is up or not. A
 * disk has joined once it has received the reply to an accepted heartbeat; lost replies are not modeled.
 *
 * The assertions: that disk stays decommissioned; and a later disk does not, if it reports an ID.
 *
 * Planted bugs:
 *   BUG_IGNORES_DISK_ID            another disk ID does not end the decommissioning
 *   BUG_IGNORES_ENDED_ID           nor does the ID of the decommissioning that the disk has ended before
 *   BUG_UNKNOWN_ID_IS_NEW          a reported 0 counts as another disk
 *   BUG_FIRST_PROCESS_IS_NEW       a disk counts as new for its whole first process
 *   BUG_TRUSTS_LOADED_RECORD       a loaded record identifies the decommissioned disk
 *   BUG_JOINS_WITH_UNSAVED_ID      a heartbeat precedes the write of the disk ID
 *   BUG_IGNORES_REPEATED_COMMAND   the command does not change a restored record that is decommissioned
 *
 * Excluded unless defined:
 *   KNOWN_VIOLATION_UNPROVEN_REPLACEMENT  a decommissioning that identified no disk meets a replacement that has
 *                                         restarted or joined, and lacks its ID
 */
#define HAS_FEW_STATES /* for check.sh */
#define DISK_COUNT 3
#define INCARNATION_COUNT 5
#define DECOMMISSIONING_COUNT 2

typedef Record {
  byte incarnation;
  byte disk_id;
  byte decommissioning_id;
  byte decommissioned_disk /* 0 unless is_decommissioned; which disk it is, is history */
}
Record record, backup;
byte decommissioning_count;

/* The coordinator's memory. */
bool has_reported_disk_id;

byte disk = 1;
bool has_disk_joined, has_term_file;
byte saved_disk_id, saved_ended_id;

/* The process. It draws its incarnation as a new disk ID. */
byte process_incarnation = 1, process_disk_id = 1, ended_id;
bool has_new_disk = true, has_process_joined;

#if defined(BUG_IGNORES_DISK_ID)
#define HAS_OTHER_ID false
#elif defined(BUG_UNKNOWN_ID_IS_NEW)
#define HAS_OTHER_ID (process_disk_id != record.disk_id)
#else
#define HAS_OTHER_ID (process_disk_id != 0 && process_disk_id != record.disk_id)
#endif
#ifdef BUG_FIRST_PROCESS_IS_NEW
#define IS_FIRST_REPORT has_new_disk
#else
#define IS_FIRST_REPORT (has_new_disk && !has_process_joined)
#endif
#ifdef BUG_IGNORES_ENDED_ID
#define HAS_ENDED_ID false
#else
#define HAS_ENDED_ID (ended_id == record.decommissioning_id)
#endif
#define IS_REPLACEMENT (IS_FIRST_REPORT || (record.decommissioning_id != 0 -> HAS_ENDED_ID : HAS_OTHER_ID))
#ifdef BUG_TRUSTS_LOADED_RECORD
#define IS_DISK_IDENTIFIED (record.disk_id != 0)
#else
#define IS_DISK_IDENTIFIED has_reported_disk_id
#endif
#ifdef BUG_JOINS_WITH_UNSAVED_ID
#define MAY_SEND_HEARTBEAT true
#else
#define MAY_SEND_HEARTBEAT has_term_file
#endif
#ifdef BUG_IGNORES_REPEATED_COMMAND
#define CHANGES_RECORD (record.decommissioned_disk == 0)
#else
#define CHANGES_RECORD (record.decommissioned_disk == 0 || !has_reported_disk_id)
#endif
#ifdef KNOWN_VIOLATION_UNPROVEN_REPLACEMENT
#define EXCLUDES_REPLACEMENT false
#else
#define EXCLUDES_REPLACEMENT \
  (!IS_FIRST_REPORT && record.decommissioning_id != 0 && ended_id != record.decommissioning_id)
#endif

inline copy_record(source, target) {
  target.incarnation = source.incarnation;
  target.disk_id = source.disk_id;
  target.decommissioning_id = source.decommissioning_id;
  target.decommissioned_disk = source.decommissioned_disk
}

inline start_process(is_term_readable) {
  process_incarnation++;
  has_new_disk = !has_term_file;
  has_process_joined = false;
  process_disk_id = (has_new_disk -> process_incarnation : (is_term_readable -> saved_disk_id : 0));
  ended_id = (is_term_readable -> saved_ended_id : 0)
}

inline record_heartbeat() {
  if
  :: record.incarnation == process_incarnation || record.decommissioned_disk == 0
  :: else ->
     if
     :: IS_REPLACEMENT -> assert(record.decommissioned_disk != disk); record.decommissioned_disk = 0
     :: else -> assert(record.decommissioned_disk == disk || process_disk_id == 0 || EXCLUDES_REPLACEMENT)
     fi
  fi;
  record.incarnation = process_incarnation;
  record.disk_id = (process_disk_id == 0 -> record.disk_id : process_disk_id);
  has_reported_disk_id = process_disk_id != 0;
  ended_id =
    (record.decommissioned_disk == 0 && record.decommissioning_id != 0 -> record.decommissioning_id : ended_id);
  has_disk_joined = true;
  has_process_joined = true
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: MAY_SEND_HEARTBEAT -> record_heartbeat()
       :: has_new_disk || has_process_joined ->
          has_term_file = true;
          saved_disk_id = process_disk_id;
          saved_ended_id = ended_id
       :: process_incarnation < INCARNATION_COUNT -> start_process(true)
       :: process_incarnation < INCARNATION_COUNT -> start_process(false)
       :: process_incarnation < INCARNATION_COUNT && disk < DISK_COUNT ->
          disk++;
          has_disk_joined = false;
          has_term_file = false;
          saved_disk_id = 0;
          saved_ended_id = 0;
          start_process(true)
       :: has_disk_joined && decommissioning_count < DECOMMISSIONING_COUNT ->
          decommissioning_count++;
          record.decommissioning_id =
            (CHANGES_RECORD -> (IS_DISK_IDENTIFIED -> 0 : decommissioning_count) : record.decommissioning_id);
          record.decommissioned_disk = disk
       :: has_reported_disk_id = false
       :: copy_record(record, backup)
       :: copy_record(backup, record); has_reported_disk_id = false
       :: record.incarnation = 0;
          record.disk_id = 0;
          record.decommissioning_id = 0;
          record.decommissioned_disk = 0;
          has_reported_disk_id = false
       fi
     }
  od
}
