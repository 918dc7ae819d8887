/*
 * Requests that are bound to a version (client_request_handler.cc). See "Delayed requests" in docs/internals/cluster.md.
 *
 * A client sends commands for one job name, one after the other, each with the version that it has just read. One of
 * them also stays in the network, and is executed again at any later time, and any number of times. It must not
 * change the job once another command has been answered, and never a job that was submitted later.
 *
 * Planted bugs:
 *   BUG_UNRECORDED_COMMAND   a submit or resume that changes no state does not advance the version
 *   BUG_UNRECORDED_CANCEL    a cancel of a cancelled job does not advance the state sequence
 *   BUG_UNVERSIONED_SUBMIT   a submit ignores a deletion since its version
 */
#define HAS_FEW_STATES /* for check.sh */
#define COMMAND_COUNT_MAX 5

mtype = { absent, open, cancelled, submit, cancel, resume, delete };

/* The record of the last job with the name. */
mtype state = absent;
byte job_id, state_sequence, command_sequence;
byte sequence;

mtype delayed_action;
byte delayed_job_id, delayed_version;
byte command_count;

#define VERSION (state_sequence > command_sequence -> state_sequence : command_sequence)

inline change_state(new_state) {
  sequence++;
  state = new_state;
  state_sequence = sequence;
  command_sequence = sequence
}

inline commit_command() {
#ifndef BUG_UNRECORDED_COMMAND
  sequence++;
#endif
  command_sequence = sequence
}

inline execute_request(action, expected_job_id, version) {
  if
  :: action == submit && state == absent ->
     if
#ifndef BUG_UNVERSIONED_SUBMIT
     :: expected_job_id != job_id || version != VERSION
#endif
     :: else -> job_id++; change_state(open)
     fi
  :: state != absent && expected_job_id == job_id ->
     if
     :: action == resume && state == cancelled && state_sequence <= version -> change_state(open)
     :: action == delete && command_sequence <= version -> change_state(absent)
     :: action == cancel && command_sequence <= version && state == open -> change_state(cancelled)
#ifndef BUG_UNRECORDED_CANCEL
     :: action == cancel && state == cancelled && state_sequence <= version ->
        sequence++;
        state_sequence = sequence;
        command_sequence = (command_sequence <= version -> sequence : command_sequence)
#endif
     :: else ->
        if
        :: command_sequence <= version -> commit_command()
        :: else
        fi
     fi
  :: else
  fi
}

active proctype run_client() {
  mtype next_action, expected_state;
  byte read_job_id, read_version;
  bool is_superseded;
end:
  do
  :: atomic {
       command_count < COMMAND_COUNT_MAX ->
       command_count++;
       if
       :: next_action = submit
       :: state != absent -> next_action = cancel
       :: state != absent -> next_action = resume
       :: state != absent -> next_action = delete
       fi;
       read_job_id = job_id;
       read_version = VERSION;
       if
       :: delayed_action == 0 ->
          delayed_action = next_action;
          delayed_job_id = read_job_id;
          delayed_version = read_version
       :: true ->
          execute_request(next_action, read_job_id, read_version);
          /* A submit leaves a cancelled job as it is, so it does not contradict a resume. */
          is_superseded = is_superseded || (delayed_action != 0 && (delayed_action != resume || next_action != submit))
       fi
     }
  :: atomic {
       delayed_action != 0 ->
       expected_state = state;
       execute_request(delayed_action, delayed_job_id, delayed_version);
       assert(!is_superseded || state == expected_state);
       is_superseded = true
     }
  od
}
