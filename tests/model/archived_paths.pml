/*
 * The input paths that are stored beside an archived job's record (archive_job in state/job_store.cc,
 * history/job_loader.cc).
 *
 * Archiving queues two parts of the paths and then the record. A deletion or an import removes all three in one
 * transaction. Transactions commit in order, and a failover drops the rest. A read takes place at any time after the
 * transactions that preceded it, and its callback later still. Requests of one generation share that read.
 *
 * The assertions: a stored archive has all parts, and so has each read that the coordinator accepts.
 *
 * Planted bugs:
 *   BUG_RECORD_PRECEDES_PATHS  the record is queued before the parts
 *   BUG_READ_PRECEDES_WRITES   the read does not wait for the queued transactions
 *   BUG_IGNORES_GENERATION     a read is accepted although the job was deleted or imported meanwhile
 */
#define HAS_FEW_STATES /* for check.sh */
#define GENERATION_MAX 2

/* A transaction is the bit of the key that it writes, or DELETION. */
#define DELETION 0
#define FIRST_PART 1
#define SECOND_PART 2
#define ARCHIVE_RECORD 4
#define HAS_PATHS(keys) (((keys) & FIRST_PART) != 0 && ((keys) & SECOND_PART) != 0)

byte stored_keys;

/* The coordinator's memory. */
chan transactions = [12] of { byte };
bool is_archived;
byte generation;
mtype = { idle, requested, fetched };
mtype read_state = idle;
byte read_generation, read_keys, preceding_count;

active proctype run_coordinator() {
  byte transaction;
end:
  do
  :: atomic {
       if
       :: !is_archived ->
          is_archived = true;
#ifdef BUG_RECORD_PRECEDES_PATHS
          transactions ! ARCHIVE_RECORD; transactions ! FIRST_PART; transactions ! SECOND_PART
#else
          transactions ! FIRST_PART; transactions ! SECOND_PART; transactions ! ARCHIVE_RECORD
#endif
       :: generation < GENERATION_MAX -> generation++; is_archived = false; transactions ! DELETION
       :: transactions ? transaction ->
          stored_keys = (transaction == DELETION -> 0 : stored_keys | transaction);
          preceding_count = (preceding_count > 0 -> preceding_count - 1 : 0)
       :: is_archived && read_state == idle ->
          read_state = requested;
          read_generation = generation;
#ifndef BUG_READ_PRECEDES_WRITES
          preceding_count = len(transactions)
#endif
       :: read_state == requested && preceding_count == 0 -> read_state = fetched; read_keys = stored_keys
       :: read_state == fetched ->
#ifdef BUG_IGNORES_GENERATION
          read_generation = generation;
#endif
          assert(read_generation != generation || HAS_PATHS(read_keys));
          read_state = idle
       /* A failover. */
       :: read_state = idle;
          preceding_count = 0;
          is_archived = (stored_keys & ARCHIVE_RECORD) != 0;
          do
          :: transactions ? _
          :: empty(transactions) -> break
          od
       fi;
       assert((stored_keys & ARCHIVE_RECORD) == 0 || HAS_PATHS(stored_keys))
     }
  od
}
