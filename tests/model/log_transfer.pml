/*
 * The paged transfer of a Raft log between stopped members (advance_log_transfer in metadata/supervisor/member_supervisor.cc,
 * try_append_log_page in metadata/repair/etcd_log.cc). start_rule.pml has it as one step, and covers the refill after it.
 *
 * Member 0 has the only usable database. Three terms make the logs diverge, before a transfer or between its steps.
 * A reply is lost, the receiver crashes after any entry of a page, and one other member loses its log. The source's
 * files are assumed to reach back to the receiver's commit index, and no log has a snapshot.
 *
 * The assertions: the receiver keeps its acknowledged entries, and the most advanced log has all of them; logs with a
 * common entry are equal up to it; the receiver's term is at least that of its last entry; and while the reports are
 * unchanged, each page advances the transfer or restarts it at the commit index.
 *
 * Planted bugs:
 *   BUG_TRUNCATES_AFTER_PAGE   a page of common entries removes the later ones
 *   BUG_NO_COMMON_ENTRY        the page's first entry need not be in the receiver's log
 *   BUG_KEEPS_TERM             no hard state precedes an entry of a later term
 *   BUG_ONE_ENTRY_PAGE         a large entry fills a page
 *   BUG_STARTS_AT_LAST_INDEX   a page starts at the receiver's last entry
 *   BUG_STARTS_AT_COMMIT_INDEX every page starts at its commit index
 *   BUG_KEEPS_REFUSED_INDEX    a refused page does not reset last_copied_index
 *   BUG_IGNORES_SHORTER_SOURCE nor does a source whose log ends before it
 */
#define HAS_FEW_STATES /* for check.sh */
#define RECEIVER 0
#define TERM_MAX 4
#define INDEX_MAX 4
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* A log has one octal digit per entry, which is its term. The lowest digit has the index 1. */
#define TERM_AT(log, index) (((log) >> (3 * ((index) - 1))) & 7)
#define PREFIX(log, index) ((log) & ((1 << (3 * (index))) - 1))
#define WITH_ENTRY(log, index, term) (PREFIX(log, (index) - 1) | ((term) << (3 * ((index) - 1))))
#define LAST_INDEX(log) (1 + ((log) >= 8) + ((log) >= 64) + ((log) >= 512))
#define LAST_TERM(log) TERM_AT(log, LAST_INDEX(log))
#define HAS_PREFIX(log, prefix) (PREFIX(log, LAST_INDEX(prefix)) == (prefix))
#define POSITION(member) (8 * LAST_TERM(logs[member]) + LAST_INDEX(logs[member]))
#define IS_MOST_ADVANCED(member) \
  (POSITION(member) >= POSITION((member + 1) % 3) && POSITION(member) >= POSITION((member + 2) % 3))

/* The disks. A lost log is 0. */
short logs[3] = 1;
byte receiver_term = 1, commit_index = 1;

/* The receiver's memory. */
byte last_copied_index;
short page_log;  /* the source's log up to the page's last entry; 0 without a reply */

/* History. */
short acknowledged_log = 1;
byte last_term = 1;
bool have_reports_changed; /* since the collection that selected page_source */
bool is_start_planned;     /* no entry has been committed since a comparison */

/* Temporary values, which are 0 between steps. */
byte index, end_index;
short previous_log;

#if defined(BUG_STARTS_AT_LAST_INDEX)
#define FIRST_INDEX LAST_INDEX(logs[RECEIVER])
#elif defined(BUG_STARTS_AT_COMMIT_INDEX)
#define FIRST_INDEX commit_index
#else
#define FIRST_INDEX MAX(last_copied_index, commit_index)
#endif
#ifdef BUG_ONE_ENTRY_PAGE
#define PAGE_ENTRY_COUNT_MIN 1
#else
#define PAGE_ENTRY_COUNT_MIN 2
#endif
#define IS_COMMON(index) (TERM_AT(logs[RECEIVER], index) == TERM_AT(page_log, index))
#ifdef BUG_NO_COMMON_ENTRY
#define IS_PAGE_ACCEPTED true
#else
#define IS_PAGE_ACCEPTED IS_COMMON(first_index)
#endif

/* An election, new entries, the replication of a prefix to one member, and the stop of the leader. */
inline run_term(leader, voter, follower) {
  last_term < TERM_MAX && LAST_INDEX(logs[leader]) < INDEX_MAX && logs[voter] != 0 && logs[follower] != 0 &&
  POSITION(leader) >= POSITION(voter) && (!is_start_planned || IS_MOST_ADVANCED(leader)) &&
  (page_log == 0 || (leader != RECEIVER && voter != RECEIVER && follower != RECEIVER)) ->
  last_term++;
  have_reports_changed = (page_log != 0);
  receiver_term = (leader == RECEIVER || voter == RECEIVER || follower == RECEIVER -> last_term : receiver_term);
  do
  :: LAST_INDEX(logs[leader]) < INDEX_MAX ->
     logs[leader] = WITH_ENTRY(logs[leader], LAST_INDEX(logs[leader]) + 1, last_term)
  :: LAST_TERM(logs[leader]) == last_term -> break
  od;
  end_index = LAST_INDEX(logs[leader]);
  select(index : 1 .. end_index);
  logs[follower] =
    (TERM_AT(logs[follower], index) == TERM_AT(logs[leader], index) -> logs[follower] : PREFIX(logs[leader], index));
  if
  :: LAST_TERM(logs[follower]) == last_term ->
     acknowledged_log = logs[follower];
     is_start_planned = false;
     if
     :: leader == RECEIVER || follower == RECEIVER -> commit_index = index
     :: skip
     fi
  :: else
  fi
}

inline elect_leader(leader, first_peer, second_peer) {
  if
  :: run_term(leader, first_peer, first_peer)
  :: run_term(leader, first_peer, second_peer)
  :: run_term(leader, second_peer, first_peer)
  :: run_term(leader, second_peer, second_peer)
  fi
}

/* The source answers only for the stop ID of the collection, so both are one step. */
inline fetch_page(source) {
  page_log == 0 && IS_MOST_ADVANCED(source) && !IS_MOST_ADVANCED(RECEIVER) ->
  is_start_planned = true;
#ifndef BUG_IGNORES_SHORTER_SOURCE
  last_copied_index = (last_copied_index > LAST_INDEX(logs[source]) -> 0 : last_copied_index);
#endif
  if
  :: page_log = PREFIX(logs[source], FIRST_INDEX + PAGE_ENTRY_COUNT_MIN - 1)
  :: page_log = PREFIX(logs[source], FIRST_INDEX + PAGE_ENTRY_COUNT_MIN)
  fi
}

inline append_entries() {
  for (index : first_index .. end_index) {
    if
    :: IS_COMMON(index)
    :: else ->
       assert(index > commit_index);
#ifndef BUG_KEEPS_TERM
       receiver_term = MAX(receiver_term, TERM_AT(page_log, index));
#endif
       logs[RECEIVER] = WITH_ENTRY(logs[RECEIVER], index, TERM_AT(page_log, index))
    fi
  }
#ifdef BUG_TRUNCATES_AFTER_PAGE
  logs[RECEIVER] = PREFIX(logs[RECEIVER], end_index);
#endif
  assert(PREFIX(logs[RECEIVER], end_index) == PREFIX(page_log, end_index));
  for (index : 1 .. LAST_INDEX(acknowledged_log)) {
    assert(TERM_AT(previous_log, index) != TERM_AT(acknowledged_log, index) ||
           TERM_AT(previous_log, index) == TERM_AT(logs[RECEIVER], index))
  }
}

inline apply_page() {
  first_index = FIRST_INDEX;
  end_index = LAST_INDEX(page_log);
  previous_log = logs[RECEIVER];
  if
  /* An empty page changes nothing, so the same request follows. */
  :: first_index > end_index -> assert(false)
  :: first_index <= end_index && IS_PAGE_ACCEPTED ->
     append_entries();
     last_copied_index = end_index;
     assert(FIRST_INDEX > first_index || IS_MOST_ADVANCED(RECEIVER))
  /* A crash leaves a prefix of the records. */
  :: first_index <= end_index && IS_PAGE_ACCEPTED ->
     select(index : first_index .. end_index);
     end_index = index;
     append_entries();
     last_copied_index = 0
  :: else ->
#ifndef BUG_KEEPS_REFUSED_INDEX
     last_copied_index = 0;
#endif
     assert(FIRST_INDEX < first_index)
  fi
}

active proctype run_cluster() {
  byte first_index;
end:
  do
  :: atomic {
       if
       :: elect_leader(0, 1, 2)
       :: elect_leader(1, 0, 2)
       :: elect_leader(2, 0, 1)
       :: fetch_page(1)
       :: fetch_page(2)
       :: page_log != 0 ->
          if
          /* The receiver has withdrawn its stop ID, so no member starts between the collection and the write. */
          :: !have_reports_changed -> apply_page()
          :: skip
          fi;
          page_log = 0;
          have_reports_changed = false
       /* The receiver's node restarts. */
       :: page_log == 0 -> last_copied_index = 0
       /* The sources are symmetric. */
       :: logs[2] != 0 -> logs[2] = 0; have_reports_changed = (page_log != 0)
       fi;
       assert(receiver_term >= LAST_TERM(logs[RECEIVER]));
       for (index : 0 .. 2) {
         assert(!IS_MOST_ADVANCED(index) || HAS_PREFIX(logs[index], acknowledged_log))
       }
       index = 0;
       first_index = 0;
       end_index = 0;
       previous_log = 0
     }
  od
}
