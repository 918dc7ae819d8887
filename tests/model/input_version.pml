/*
 * Ingest of shared input that changes (src/input/listing/listing.cc, input/input_confirmation.cc).
 *
 * A writer adds file 1 and rewrites either file at any time, keeping sizes and modification times. A listing
 * and a read examine one file per step. A reader may have a synchronized copy, whose change tokens are never the
 * listed ones. What ingest commits must be a state that the input has had.
 */

#define WRITE_COUNT 3
#define RUN_COUNT 3
#define STATE(files) (files[0] * 8 + files[1])

/* A version stands for the content and the change token; 0 means absent. */
byte current[2], listed[2], first_pass[2], second_pass[2], contents[2];
bit has_existed[64];

active proctype writer() {
  byte count;
  do
  :: atomic {
       count < WRITE_COUNT && current[0] != 0 ->
       if
       :: current[0]++
       :: current[1]++
       fi;
       has_existed[STATE(current)] = 1;
       count++
     }
  :: break
  od
}

/* Leaves the listing in second_pass. */
inline take_snapshot() {
  do
  :: first_pass[1] = current[1];
     first_pass[0] = current[0];
#ifdef BUG_ONE_PASS
     second_pass[0] = first_pass[0];
     second_pass[1] = first_pass[1];
#else
     second_pass[1] = current[1];
     second_pass[0] = current[0];
#endif
     if
     :: STATE(first_pass) == STATE(second_pass) -> break
     :: else
     fi
  od
}

inline freeze_listing() {
  listed[0] = second_pass[0];
  listed[1] = second_pass[1]
}

/* The checks before and after a read make it atomic. */
inline read_file(index) {
  if
  :: listed[index] == 0 -> contents[index] = 0
  :: else ->
     if
     :: contents[index] = current[index];
        has_unlisted_token = has_unlisted_token || contents[index] != listed[index]
     :: contents[index] = current[index];
        has_unlisted_token = true
     fi
  fi
}

active proctype coordinator() {
  byte run_count;
  bool has_unlisted_token;
  atomic { current[0] = 1; has_existed[STATE(current)] = 1 }
  take_snapshot();
  freeze_listing();
  do
  :: run_count == RUN_COUNT -> break
  :: else ->
     run_count++;
     has_unlisted_token = false;
     read_file(0);
     read_file(1);
#ifdef BUG_UNCONFIRMED_TOKENS
     has_unlisted_token = false;
#endif
     if
     :: has_unlisted_token -> take_snapshot()
     :: else
     fi;
     if
     :: !has_unlisted_token || (second_pass[0] == listed[0] && (listed[1] == 0 || second_pass[1] == listed[1])) ->
        assert(has_existed[STATE(contents)]);
        break
     :: else ->
#ifdef BUG_OLD_LIST
        second_pass[1] = (listed[1] == 0 -> 0 : second_pass[1]);
#endif
        freeze_listing()
     fi
  od
}
