/*
 * A job list that is read in pages (coordinator/job_report.cc, cluster_client.cc, state/job_store.cc).
 *
 * A page starts at a submit sequence, and the coordinator keeps no state between pages, so a failover changes nothing.
 * Any job may fill a page. Between pages, four jobs are submitted, deleted or imported. An imported job keeps its
 * sequence, which may equal that of another job, and lowers the sequence of a later job of its name. A page names the
 * jobs that it skips. If one of them was not listed, the client discards the list. A set of jobs is a bit mask.
 *
 * The assertions: each page advances the cursor; no job is listed twice; and a job that exists from the first page to
 * the last is listed, unless the list is discarded, which only a job that is added between pages causes.
 *
 * Planted bugs:
 *   BUG_INDEX_CURSOR       a page starts at an index of the list
 *   BUG_SPLIT_SEQUENCE     a page may end between two jobs with one sequence
 *   BUG_EXCLUSIVE_CURSOR   a page omits the jobs whose sequence equals the cursor
 *   BUG_DEMOTED_JOB        the client ignores the skipped jobs
 */
#define HAS_FEW_STATES /* for check.sh */
#define JOB_COUNT 4
#define SEQUENCE_MAX 4
#define BIT(job) (1 << (job))

/* The coordinator. The sequence of an absent job is 0. */
byte submit_sequence[JOB_COUNT];
byte deleted_jobs;

/* The client. */
byte page_start, listed_jobs;
bool has_list_ended, is_list_discarded;

/* History: the jobs that have existed since the first page. */
byte expected_jobs;
bool has_added_job; /* since the first page */

/* These are 0 between pages. */
byte sequence, previous_sequence, job_index, list_index, next_page_start;
bool is_page_full;

#ifdef BUG_INDEX_CURSOR
#define CURSOR list_index
#else
#define CURSOR sequence
#endif
#ifdef BUG_EXCLUSIVE_CURSOR
#define IS_SKIPPED (CURSOR <= page_start)
#else
#define IS_SKIPPED (CURSOR < page_start)
#endif
#ifdef BUG_SPLIT_SEQUENCE
#define ENDS_PAGE is_page_full
#else
#define ENDS_PAGE (is_page_full && sequence > previous_sequence)
#endif

inline make_job_page() {
  for (sequence : 1 .. SEQUENCE_MAX) {
    for (job_index : 0 .. JOB_COUNT - 1) {
      if
      :: submit_sequence[job_index] == sequence && next_page_start == 0 ->
         if
#ifdef BUG_DEMOTED_JOB
         :: IS_SKIPPED
#else
         :: IS_SKIPPED -> is_list_discarded = is_list_discarded || (listed_jobs & BIT(job_index)) == 0
#endif
         :: !IS_SKIPPED && ENDS_PAGE -> next_page_start = CURSOR
         :: else ->
            assert((listed_jobs & BIT(job_index)) == 0);
            listed_jobs = listed_jobs | BIT(job_index);
            previous_sequence = sequence;
            if
            :: !is_page_full -> is_page_full = true
            :: skip
            fi
         fi;
         list_index++
      :: else
      fi
    }
  }
}

inline change_job(job) {
  if
  :: submit_sequence[job] == 0 && (deleted_jobs & BIT(job)) == 0 ->
     select(sequence : 1 .. SEQUENCE_MAX);
     submit_sequence[job] = sequence;
     has_added_job = page_start != 0;
     /* Jobs 0 and 1 have one name. */
     if
     :: job == 0 && sequence > 1 && submit_sequence[1] > sequence -> submit_sequence[1] = sequence - 1
     :: else
     fi;
     sequence = 0
  :: submit_sequence[job] != 0 ->
     submit_sequence[job] = 0;
     deleted_jobs = deleted_jobs | BIT(job);
     expected_jobs = expected_jobs & ~BIT(job)
  fi
}

#define EXISTING_BIT(job) (submit_sequence[job] != 0 -> BIT(job) : 0)
#define EXISTING_JOBS (EXISTING_BIT(0) | EXISTING_BIT(1) | EXISTING_BIT(2) | EXISTING_BIT(3))

active proctype list_jobs() {
  do
  :: has_list_ended -> break
  :: atomic {
       !has_list_ended ->
       if
       :: change_job(0)
       :: change_job(1)
       :: change_job(2)
       :: change_job(3)
       :: expected_jobs = (page_start == 0 -> EXISTING_JOBS : expected_jobs);
          make_job_page();
          has_list_ended = next_page_start == 0;
          assert(has_list_ended || next_page_start > page_start);
          assert(!is_list_discarded || has_added_job);
          assert(!has_list_ended || is_list_discarded || (expected_jobs & ~listed_jobs) == 0);
          page_start = next_page_start;
          sequence = 0;
          previous_sequence = 0;
          job_index = 0;
          list_index = 0;
          next_page_start = 0;
          is_page_full = false
       fi
     }
  od
}
