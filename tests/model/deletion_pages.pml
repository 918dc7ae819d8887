/*
 * One node's deletion log, which heartbeats report in pages (node/deletion_log.cc, node/heartbeat_sender.cc,
 * maintenance/garbage_collector.cc).
 *
 * Four jobs are deleted in order, and the node may miss any deletion. A page has two IDs, newest first, so an append
 * shifts the later pages. A full inventory restarts the report, and follows every lost heartbeat, lost reply, restart
 * and failover. If its page is full or has fewer IDs than there are tombstones, the coordinator repeats the last page
 * of its deletions. A restore loses the tombstones. A set of jobs is a bit mask.
 *
 * The assertions: once the report has ended, each logged job has a tombstone; after its first page, the newest logged
 * jobs have one; and a node receives the last page of deletions if it lacks any of them.
 *
 * One macro extends an assertion to longer logs:
 *   KNOWN_VIOLATION_LATE_PAGE   every logged job has a tombstone after the first page, which may end the warm-up
 *
 * Planted bugs:
 *   BUG_ONE_PAGE               the report ends after its first page
 *   BUG_KEPT_CURSOR            a full inventory continues an unfinished report
 *   BUG_IGNORED_LOSS           a lost heartbeat causes no full inventory
 *   BUG_OLDEST_FIRST           the report starts with the oldest ID
 *   BUG_UNREPEATED_DELETIONS   only an empty log receives the missed deletions
 *   BUG_FULL_PAGE              a node that reports a full page receives no missed deletion
 */
#define HAS_FEW_STATES /* for check.sh */
#define JOB_COUNT 4
#define PAGE_SIZE 2
#define BIT(job) (1 << (job))
#define MIN(left, right) ((left) < (right) -> (left) : (right))

/* The node. The log is oldest first. */
byte log_entries[JOB_COUNT], log_size, logged_jobs;
byte reported_count;
bool is_reporting, needs_full_inventory = true;

/* The coordinator. The tombstones are in the order of their state sequences. */
byte tombstone_entries[JOB_COUNT], tombstone_count, tombstones;
byte repeated_jobs; /* those of a command in flight */

/* History. */
byte deletion_count;
bool is_restored;

/* These are 0 between steps. */
byte index, page_size, recent_jobs;

#ifdef BUG_OLDEST_FIRST
#define REPORTED_JOB log_entries[reported_count + index]
#else
#define REPORTED_JOB log_entries[log_size - 1 - reported_count - index]
#endif

/* These are macros because Spin reports an error for an array as the argument of an inline. */
#define append_job(entries, size, jobs, job) \
  if \
  :: (jobs & BIT(job)) == 0 -> entries[size] = job; size++; jobs = jobs | BIT(job) \
  :: else \
  fi

#define collect_recent_jobs(entries, size) \
  recent_jobs = 0; \
  for (index : 1 .. MIN(size, PAGE_SIZE)) { \
    recent_jobs = recent_jobs | BIT(entries[size - index]) \
  }

inline handle_full_inventory() {
  collect_recent_jobs(log_entries, log_size);
  assert((recent_jobs & ~tombstones) == 0);
#ifdef KNOWN_VIOLATION_LATE_PAGE
  assert((logged_jobs & ~tombstones) == 0);
#endif
  collect_recent_jobs(tombstone_entries, tombstone_count);
  if
#ifdef BUG_UNREPEATED_DELETIONS
  :: page_size == 0 -> repeated_jobs = recent_jobs
#elif defined(BUG_FULL_PAGE)
  :: page_size < MIN(tombstone_count, PAGE_SIZE) -> repeated_jobs = recent_jobs
#else
  :: page_size < tombstone_count || page_size == PAGE_SIZE -> repeated_jobs = recent_jobs
#endif
  :: else
  fi;
  assert((recent_jobs & ~(logged_jobs | repeated_jobs)) == 0)
}

inline send_heartbeat() {
  if
  :: needs_full_inventory ->
#ifndef BUG_KEPT_CURSOR
     reported_count = 0;
#endif
     is_reporting = true
  :: else
  fi;
  page_size = (is_reporting -> MIN(log_size - reported_count, PAGE_SIZE) : 0);
  if
  :: for (index : 0 .. page_size - 1) {
       append_job(tombstone_entries, tombstone_count, tombstones, REPORTED_JOB)
     }
     if
     :: needs_full_inventory && reported_count == 0 -> handle_full_inventory()
     :: else
     fi;
     needs_full_inventory = false
  /* The heartbeat is lost. */
#ifdef BUG_IGNORED_LOSS
  :: skip
#else
  :: needs_full_inventory = true
#endif
  fi;
#ifdef BUG_ONE_PAGE
  is_reporting = false;
#else
  is_reporting = page_size > 0;
#endif
  reported_count = (is_reporting -> reported_count + page_size : 0)
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: deletion_count < JOB_COUNT ->
          append_job(tombstone_entries, tombstone_count, tombstones, deletion_count);
          if
          :: true -> append_job(log_entries, log_size, logged_jobs, deletion_count)
          :: skip
          fi;
          deletion_count++
       :: true -> send_heartbeat()
       :: repeated_jobs != 0 ->
          for (index : 0 .. tombstone_count - 1) {
            if
            :: (repeated_jobs & BIT(tombstone_entries[index])) != 0 ->
               append_job(log_entries, log_size, logged_jobs, tombstone_entries[index])
            :: else
            fi
          }
          repeated_jobs = 0
       /* A lost reply, a restart of the node or a failover. */
       :: needs_full_inventory = true
       :: !is_restored ->
          is_restored = true;
          tombstones = 0;
          tombstone_count = 0;
          repeated_jobs = 0;
          needs_full_inventory = true
       fi;
       assert(needs_full_inventory || is_reporting || (logged_jobs & ~tombstones) == 0);
       index = 0;
       page_size = 0;
       recent_jobs = 0
     }
  od
}
