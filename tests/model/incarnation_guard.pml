/*
 * Two running processes that advertise one address (node/incarnation_guard.cc).
 *
 * The address leads to the predecessor, and later to the successor. Both send heartbeats, which may overlap. A
 * heartbeat of another incarnation than the cached one starts a probe of the address, whose reply is delayed or lost.
 * Each of two seeds has its own cache, which outlasts its terms.
 *
 * The assertions: a current reply never refuses the process that the address leads to; and that process is displaced
 * at most once per failover, failed probe, change of the address, or reply from before that change.
 *
 * KNOWN_VIOLATION_UNVERIFIED_HEARTBEAT allows no displacement after those events either.
 *
 * Planted bugs:
 *   BUG_NO_PROBE            every heartbeat is accepted
 *   BUG_FIRST_PROCESS_WINS  a reply does not replace the cached incarnation
 *   BUG_CACHES_SENDER       the cache takes the incarnation of a refused heartbeat
 */
#define HAS_FEW_STATES /* for check.sh */
#define PREDECESSOR 1
#define SUCCESSOR 2
#define FAULT_COUNT_MAX 3

byte reachable_incarnation = PREDECESSOR;
byte member_incarnation = PREDECESSOR;
byte cached_incarnation[2] = { PREDECESSOR, 0 };
bit coordinator_seed;
byte epoch, fault_count;

/* History. */
byte allowed_displacement_count;

inline allow_displacement() {
#ifdef KNOWN_VIOLATION_UNVERIFIED_HEARTBEAT
  skip
#else
  allowed_displacement_count++
#endif
}

inline accept_heartbeat() {
  if
  :: member_incarnation == reachable_incarnation && sender != reachable_incarnation ->
     assert(allowed_displacement_count > 0);
     allowed_displacement_count--
  :: else
  fi;
  member_incarnation = sender
}

active [2] proctype handle_heartbeats() {
  byte sender, reply, probe_epoch;
  bit seed;
end:
  do
  :: atomic {
       sender == 0 ->
       select(sender : PREDECESSOR .. SUCCESSOR);
       seed = coordinator_seed;
       probe_epoch = epoch;
       cached_incarnation[seed] = (cached_incarnation[seed] == 0 -> sender : cached_incarnation[seed]);
#ifdef BUG_NO_PROBE
       cached_incarnation[seed] = sender;
#endif
       if
       :: cached_incarnation[seed] == sender -> accept_heartbeat(); sender = 0
       :: else
       fi
     }
  :: atomic { sender != 0 && reply == 0 -> reply = reachable_incarnation }
  :: atomic {
       sender != 0 && (reply != 0 || fault_count < FAULT_COUNT_MAX) ->
       if
       /* A failed probe counts as a reply of the sender. */
       :: reply == 0 -> fault_count++; reply = sender
       :: else
       fi;
       if
       :: reply != reachable_incarnation -> allow_displacement()
       :: else
       fi;
#if defined(BUG_CACHES_SENDER)
       cached_incarnation[seed] = sender;
#elif !defined(BUG_FIRST_PROCESS_WINS)
       cached_incarnation[seed] = reply;
#endif
       if
       :: sender == reply && sender == cached_incarnation[seed] ->
          /* The event queue of an ended term is closed. */
          if
          :: probe_epoch == epoch -> accept_heartbeat()
          :: else
          fi
       :: else -> assert(sender != reachable_incarnation || reply != reachable_incarnation)
       fi;
       sender = 0;
       reply = 0
     }
  od
}

active proctype run_cluster() {
end:
  do
  :: atomic { reachable_incarnation == PREDECESSOR -> reachable_incarnation = SUCCESSOR; allow_displacement() }
  :: atomic {
       fault_count < FAULT_COUNT_MAX ->
       fault_count++;
       epoch++;
       coordinator_seed = 1 - coordinator_seed;
       allow_displacement()
     }
  od
}
