/*
 * A command's confirmations of its export (api/server/export_confirmations.cc, cli/client/export_confirmer.cc).
 *
 * The node makes three visible changes in turn. Requests and replies are delayed, repeated or lost. The command may be
 * killed at any time, and a proxy keeps its connection open. A set of sequence numbers is a bit mask.
 *
 * The assertion: the node makes no change whose wait for a confirmation began after the command had ended.
 *
 * Planted bugs:
 *   BUG_ANY_REQUEST_CONFIRMS  a request confirms the current sequence number, whichever it has
 *   BUG_REUSES_SEQUENCE       all changes have one sequence number
 */
#define HAS_FEW_STATES /* for check.sh */
#define CHANGE_COUNT 3
#define BIT(number) (1 << (number))

byte sequence, confirmed_sequence;
byte sent_requests, sent_replies;
bool has_command_ended;

active proctype run_command() {
  byte last_sequence, reply;
  do
  :: sent_requests = sent_requests | BIT(last_sequence)
  :: atomic {
       select(reply : 0 .. CHANGE_COUNT);
       last_sequence = ((sent_replies & BIT(reply)) != 0 && reply > last_sequence -> reply : last_sequence);
       reply = 0
     }
  :: has_command_ended = true; break
  od
}

active proctype handle_requests() {
  byte request;
end:
  do
  :: atomic {
       select(request : 0 .. CHANGE_COUNT);
       if
       :: (sent_requests & BIT(request)) != 0 ->
#ifdef BUG_ANY_REQUEST_CONFIRMS
          request = sequence;
#endif
          confirmed_sequence = (request <= sequence && request > confirmed_sequence -> request : confirmed_sequence);
          sent_replies = sent_replies | BIT(sequence)
       :: else
       fi;
       request = 0
     }
  od
}

active proctype run_export() {
  byte change_index;
  bool is_change_late;
  for (change_index : 1 .. CHANGE_COUNT) {
    atomic {
#ifdef BUG_REUSES_SEQUENCE
      sequence = 1;
#else
      sequence++;
#endif
      is_change_late = has_command_ended
    }
    confirmed_sequence >= sequence -> assert(!is_change_late)
  }
}
