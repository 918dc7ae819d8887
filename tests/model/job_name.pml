/*
 * One job name while the metadata is lost repeatedly (state/name_history.cc, restore/completion_registry.cc).
 *
 * Up to three jobs are submitted under the name, and each completes at once. A set of jobs is a bit mask. The holders
 * of the manifests are down for any time, so the manifests are imported in any order, and those of a deleted job may
 * return. The running nodes log completions and deletions; they may be replaced, and a loss of the metadata may take
 * their completion logs with it.
 *
 * The assertions: a deleted job never returns; the name of a logged job is not given away; and once every manifest is
 * read, the first job that was not deleted has the name, unless a job was deleted after its submission.
 *
 * Planted bugs:
 *   BUG_IGNORES_MISSING_JOB     a submission does not consult the completion logs
 *   BUG_LATER_SUBMISSION_WINS   an imported job does not take its name back
 *   BUG_IMPORT_TAKES_NAME       a later job that is imported second displaces the earlier one
 *   BUG_UNREPEATED_DELETIONS    a replaced node does not receive the earlier deletions
 */
#define HAS_FEW_STATES /* for check.sh */
#define JOB_COUNT 3
#define BIT(job) (1 << (job))
#define INITIAL_SEQUENCE(job) (4 * ((job) + 1))

/* The metadata. The job with the highest submit sequence has the name. */
byte known_jobs, tombstones;
byte submit_sequence[JOB_COUNT];

/* The nodes. A name history is part of the manifest. */
byte name_history[JOB_COUNT];
byte logged_completions, logged_deletions;

/* History. */
byte job_count, deleted_jobs;

hidden byte other;

#define IS_KNOWN(job) ((known_jobs & BIT(job)) != 0)
#define OUTRANKS(job, rival) (job == rival || !IS_KNOWN(rival) || submit_sequence[job] > submit_sequence[rival])
#define HAS_NAME(job) (IS_KNOWN(job) && OUTRANKS(job, 0) && OUTRANKS(job, 1) && OUTRANKS(job, 2))
#define IS_SUPERSEDED(earlier, later) ((name_history[later] & BIT(earlier)) != 0)
#define LIVE_JOBS ((BIT(job_count) - 1) & ~deleted_jobs)
#define IS_FIRST_LIVE_JOB(job) ((LIVE_JOBS & (BIT(job + 1) - 1)) == BIT(job))
#ifdef BUG_IGNORES_MISSING_JOB
#define HAS_MISSING_JOB false
#else
#define HAS_MISSING_JOB ((logged_completions & ~tombstones) != 0)
#endif

inline advance_job(job) {
  if
  :: HAS_NAME(job) ->
     known_jobs = known_jobs & ~BIT(job);
     submit_sequence[job] = 0;
     tombstones = tombstones | BIT(job);
     deleted_jobs = deleted_jobs | BIT(job);
     logged_deletions = logged_deletions | BIT(job);
     logged_completions = logged_completions & ~BIT(job)
  :: d_step {
       job < job_count && ((known_jobs | tombstones) & BIT(job)) == 0 ->
       submit_sequence[job] = INITIAL_SEQUENCE(job);
       for (other : 0 .. JOB_COUNT - 1) {
         if
#ifndef BUG_IMPORT_TAKES_NAME
         :: HAS_NAME(other) && submit_sequence[other] <= submit_sequence[job] && !IS_SUPERSEDED(other, job) ->
            submit_sequence[job] = submit_sequence[other] - 1
#endif
         :: else
         fi
       }
       for (other : 0 .. JOB_COUNT - 1) {
         if
#ifndef BUG_LATER_SUBMISSION_WINS
         :: submit_sequence[job] == INITIAL_SEQUENCE(job) && IS_KNOWN(other) &&
            submit_sequence[other] > submit_sequence[job] && !IS_SUPERSEDED(job, other) ->
            submit_sequence[other] = submit_sequence[job] - 1
#endif
         :: else
         fi
       }
       known_jobs = known_jobs | BIT(job);
       logged_completions = logged_completions | BIT(job)
     }
  :: IS_FIRST_LIVE_JOB(job) && known_jobs == LIVE_JOBS && deleted_jobs == (name_history[job] & deleted_jobs) ->
     assert(HAS_NAME(job))
  fi
}

active proctype run_cluster() {
end:
  do
  :: atomic {
       if
       :: job_count < JOB_COUNT && known_jobs == 0 && !HAS_MISSING_JOB ->
          assert((logged_completions & LIVE_JOBS) == 0);
          name_history[job_count] = tombstones;
          submit_sequence[job_count] = INITIAL_SEQUENCE(job_count);
          known_jobs = BIT(job_count);
          logged_completions = logged_completions | BIT(job_count);
          job_count++
       :: advance_job(0)
       :: advance_job(1)
       :: advance_job(2)
       /* Every running node is replaced in turn. */
#ifdef BUG_UNREPEATED_DELETIONS
       :: logged_deletions = 0
#else
       :: logged_deletions = tombstones
#endif
       /* The metadata is lost. */
       :: known_jobs = 0;
          tombstones = logged_deletions;
          if
          :: logged_completions = 0
          :: skip
          fi
       fi;
       assert((known_jobs & deleted_jobs) == 0)
     }
  od
}
