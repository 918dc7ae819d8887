/*
 * Which process ends the decommissioning of a worker's address (record_heartbeat in state/membership.cc,
 * node/term_guard.cc).
 *
 * Up to three disks use the address in turn. The process restarts, possibly with an unreadable `term`. The node's
 * record returns to a backup, or is lost and made again from a manifest. The operator decommissions a disk that has
 * joined the cluster, whether its node is up or not.
 *
 * The assertions: that disk stays decommissioned; and a later disk does not, if it reports an ID.
 *
 * Planted bugs:
 *   BUG_IGNORES_DISK_ID             only a disk's first process ends the decommissioning
 *   BUG_COMPARES_UNREPORTED_RECORD  the ID 0 of a record that was made from a manifest is compared
 *   BUG_STORES_UNKNOWN_ID           a reported 0 replaces the stored ID
 *   BUG_UNKNOWN_ID_IS_NEW           a reported 0 counts as another disk
 *
 * Excluded unless defined:
 *   KNOWN_VIOLATION_FIRST_PROCESS     the disk's first process is decommissioned before it reports to an older record
 *   KNOWN_VIOLATION_OUTDATED_RECORD   a disk is decommissioned while a restored record describes its predecessor
 *   KNOWN_VIOLATION_UNSAVED_TERM      `term` is not saved after a heartbeat, and is missing or differs from the record
 *   KNOWN_VIOLATION_UNREPORTED_BACKUP after a replacement, a decommissioned record that never had a report is restored
 */
#define HAS_FEW_STATES /* for check.sh */
#define DISK_COUNT 3
#define INCARNATION_COUNT 5

typedef Record {
  byte incarnation;
  byte disk_id;
  byte decommissioned_disk /* 0 unless is_decommissioned; which disk it is, is history */
}
Record record, backup;

byte disk = 1;
bool has_joined, has_term_file;
byte saved_disk_id;

/* The process. It draws its incarnation as a new disk ID. */
byte process_incarnation = 1, process_disk_id = 1;
bool has_new_disk = true;

#ifdef BUG_UNKNOWN_ID_IS_NEW
#define HAS_OTHER_ID (process_disk_id != record.disk_id)
#else
#define HAS_OTHER_ID (process_disk_id != 0 && process_disk_id != record.disk_id)
#endif
#if defined(BUG_IGNORES_DISK_ID)
#define IS_REPLACEMENT has_new_disk
#elif defined(BUG_COMPARES_UNREPORTED_RECORD)
#define IS_REPLACEMENT (has_new_disk || HAS_OTHER_ID)
#else
#define IS_REPLACEMENT (has_new_disk || (record.incarnation != 0 && HAS_OTHER_ID))
#endif
#ifdef KNOWN_VIOLATION_FIRST_PROCESS
#define EXCLUDES_PROCESS false
#else
#define EXCLUDES_PROCESS (has_new_disk && record.incarnation != process_incarnation)
#endif
#ifdef KNOWN_VIOLATION_OUTDATED_RECORD
#define EXCLUDES_RECORD false
#else
#define EXCLUDES_RECORD (record.incarnation != 0 && saved_disk_id != 0 && record.disk_id != saved_disk_id)
#endif
#define IS_PREDECESSOR_DECOMMISSIONED(entry) (entry.decommissioned_disk != 0 && entry.decommissioned_disk != disk)
#ifdef KNOWN_VIOLATION_UNREPORTED_BACKUP
#define EXCLUDES_BACKUP false
#else
#define EXCLUDES_BACKUP (backup.incarnation == 0 && IS_PREDECESSOR_DECOMMISSIONED(backup))
#endif
#ifdef KNOWN_VIOLATION_UNSAVED_TERM
#define MAY_SAVE_FAIL true
#else
#define MAY_SAVE_FAIL (has_term_file && record.disk_id == saved_disk_id)
#endif

inline copy_record(source, target) {
  target.incarnation = source.incarnation;
  target.disk_id = source.disk_id;
  target.decommissioned_disk = source.decommissioned_disk
}

inline start_process(is_term_readable) {
  process_incarnation++;
  has_new_disk = !has_term_file;
  process_disk_id = (has_new_disk -> process_incarnation : (is_term_readable -> saved_disk_id : 0))
}

inline record_heartbeat() {
  if
  :: IS_REPLACEMENT -> assert(record.decommissioned_disk != disk); record.decommissioned_disk = 0
  :: else -> assert(!IS_PREDECESSOR_DECOMMISSIONED(record) || process_disk_id == 0)
  fi;
  record.incarnation = process_incarnation;
#ifdef BUG_STORES_UNKNOWN_ID
  record.disk_id = process_disk_id;
#else
  record.disk_id = (process_disk_id == 0 -> record.disk_id : process_disk_id);
#endif
  has_joined = true
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: record.incarnation != process_incarnation ->
          record_heartbeat();
          has_term_file = true;
          saved_disk_id = process_disk_id
       :: record.incarnation != process_incarnation && MAY_SAVE_FAIL -> record_heartbeat()
       :: process_incarnation < INCARNATION_COUNT -> start_process(true)
       :: process_incarnation < INCARNATION_COUNT -> start_process(false)
       :: process_incarnation < INCARNATION_COUNT && disk < DISK_COUNT ->
          disk++;
          has_joined = false;
          has_term_file = false;
          saved_disk_id = 0;
          start_process(true)
       :: has_joined && record.decommissioned_disk == 0 && !EXCLUDES_PROCESS && !EXCLUDES_RECORD ->
          record.decommissioned_disk = disk
       :: copy_record(record, backup)
       :: !EXCLUDES_BACKUP -> copy_record(backup, record)
       :: record.incarnation = 0; record.disk_id = 0; record.decommissioned_disk = 0
       fi
     }
  od
}
