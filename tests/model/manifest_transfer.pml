/*
 * A manifest that is written and read in parts (replication/blob_transfer.cc, node/blob_uploads.cc,
 * node/command_table.cc).
 *
 * Two attempts each write another manifest of three parts to one node. A command that was sent arrives at any later
 * time, and any number of times. The coordinator may abandon a transfer, as after a timeout or a failover. The node
 * may discard its uploads, forget its replies, or restart. Any finished blob may be read, committed or not, as by an
 * import. Contents are a number with one octal digit per part. blob_write.pml covers the copies.
 *
 * The assertions: a finished blob, a committed manifest and the result of a read each have exactly the parts of one
 * manifest, in order.
 *
 * Planted bugs:
 *   BUG_UNCHECKED_OFFSET   a part is appended whatever the size of the upload
 *   BUG_SHARED_UPLOAD      the key of an upload lacks the attempt
 *   BUG_IGNORED_ERROR      a write continues after a refused part
 *   BUG_EARLY_COMMIT       the reply to the first part commits the manifest
 *   BUG_UNGUARDED_REPLY    a read takes the reply to an abandoned read
 *   BUG_SHORT_READ         a read ends after its first part
 */
#define HAS_FEW_STATES /* for check.sh */
#define ATTEMPT_COUNT 2
#define PART_COUNT 3
#define BIT(index) (1 << (index))
#define COMMAND(attempt, offset) ((attempt) * PART_COUNT + (offset))
#define PART(attempt, offset) (COMMAND(attempt, offset) + 1)
#define MANIFEST(attempt) (64 * PART(attempt, 0) + 8 * PART(attempt, 1) + PART(attempt, 2))
#define SIZE(contents) ((contents > 0) + (contents >= 8) + (contents >= 64))
#ifdef BUG_SHARED_UPLOAD
#define UPLOAD(attempt) uploads[0]
#else
#define UPLOAD(attempt) uploads[attempt]
#endif

mtype = { idle, writing, reading };

/* The coordinator. */
mtype state = idle;
byte attempt_count, current_attempt, write_offset;
short read_contents;

/* The network. A set of commands is a bit mask, and the reply to a read is a part. */
byte sent_commands, read_reply, abandoned_reply;

/* The node. It refuses a command whose reply it has forgotten, so that one stays in executed_commands. */
byte executed_commands, failed_commands;
short uploads[ATTEMPT_COUNT], blobs[ATTEMPT_COUNT];

#define CURRENT_COMMAND BIT(COMMAND(current_attempt, write_offset))

inline write_part(attempt, offset) {
  (sent_commands & ~executed_commands & BIT(COMMAND(attempt, offset))) != 0 ->
  executed_commands = executed_commands | BIT(COMMAND(attempt, offset));
  if
  :: offset == 0 -> UPLOAD(attempt) = (UPLOAD(attempt) == 0 -> PART(attempt, 0) : UPLOAD(attempt))
#ifndef BUG_UNCHECKED_OFFSET
  :: offset != 0 && SIZE(UPLOAD(attempt)) != offset ->
     UPLOAD(attempt) = 0;
     failed_commands = failed_commands | BIT(COMMAND(attempt, offset))
#endif
  :: else ->
     UPLOAD(attempt) = 8 * UPLOAD(attempt) + PART(attempt, offset);
     if
     :: offset == PART_COUNT - 1 ->
        blobs[attempt] = UPLOAD(attempt);
        UPLOAD(attempt) = 0;
        assert(blobs[attempt] == MANIFEST(attempt))
     :: else
     fi
  fi
}

inline end_transfer() {
  state = idle;
  abandoned_reply = (read_reply != 0 -> read_reply : abandoned_reply);
  read_reply = 0;
  read_contents = 0;
  write_offset = 0
}

inline commit_manifest() {
  assert(blobs[current_attempt] == MANIFEST(current_attempt));
  end_transfer()
}

inline append_reply(reply) {
  read_contents = 8 * read_contents + reply;
  reply = 0;
  if
#ifndef BUG_SHORT_READ
  :: SIZE(read_contents) < PART_COUNT -> read_reply = PART(current_attempt, SIZE(read_contents))
#endif
  :: else -> assert(read_contents == MANIFEST(current_attempt)); end_transfer()
  fi
}

active proctype run_coordinator() {
end:
  do
  :: atomic {
       if
       :: state == idle && attempt_count < ATTEMPT_COUNT ->
          state = writing;
          current_attempt = attempt_count;
          attempt_count++;
          sent_commands = sent_commands | CURRENT_COMMAND
       :: state == writing && (executed_commands & CURRENT_COMMAND) != 0 ->
          if
#ifndef BUG_IGNORED_ERROR
          :: (failed_commands & CURRENT_COMMAND) != 0 -> end_transfer()
#endif
          :: else ->
             if
#ifndef BUG_EARLY_COMMIT
             :: write_offset < PART_COUNT - 1 -> write_offset++; sent_commands = sent_commands | CURRENT_COMMAND
#endif
             :: else -> commit_manifest()
             fi
          fi
       :: state == idle && blobs[0] != 0 -> state = reading; current_attempt = 0; read_reply = PART(0, 0)
       :: state == idle && blobs[1] != 0 -> state = reading; current_attempt = 1; read_reply = PART(1, 0)
       :: state == reading -> append_reply(read_reply)
#ifdef BUG_UNGUARDED_REPLY
       :: state == reading && abandoned_reply != 0 -> append_reply(abandoned_reply)
#endif
       :: state != idle -> end_transfer()
       fi
     }
  od
}

active proctype run_node() {
end:
  do
  :: atomic {
       if
       :: write_part(0, 0)
       :: write_part(0, 1)
       :: write_part(0, 2)
       :: write_part(1, 0)
       :: write_part(1, 1)
       :: write_part(1, 2)
       :: uploads[0] = 0
       :: uploads[1] = 0
       /* A restarted node refuses the commands for its earlier incarnation. Its replies may still arrive. */
       :: uploads[0] = 0; uploads[1] = 0; sent_commands = 0
       fi
     }
  od
}
