/*
 * The replacement of a range whose segment is destroyed (runner/range_recomputation.cc), and its readers
 * (ClusterClient::get_results).
 *
 * The range has two cycles, as the bits of a mask. Each version of it has two segments, and divides the cycles
 * between them in its own way. Version 0 is the original. A search may find other cycles, as after a change of the
 * input. The coordinator may fail at any time, and the metadata may go back to the last manifest. A reader fetches
 * the two segments' entries with one request each.
 *
 * The assertions: a reader's segments have each cycle once; a version is replaced only after its destruction; and no
 * segment of a version that the metadata lists is collected.
 *
 * Planted bugs:
 *   BUG_NO_COMPARISON         the totals are not compared
 *   BUG_PARTIAL_COMMIT        a version is committed with its first segment
 *   BUG_REPLACES_ON_TIMEOUT   an unreachable version counts as destroyed
 *   BUG_COLLECTS_SUPERSEDED   only the current version counts as committed
 *   BUG_IGNORES_REVISION      the reader joins the pages of two versions
 *   BUG_REVISION_IS_POSITION  the revision is the number of replacements, which recurs after a restore
 */
#define HAS_FEW_STATES /* for check.sh */
#define VERSION_COUNT 4
#define ALL_CYCLES 3
#define BIT(version) (1 << (version))

byte first_cycles[VERSION_COUNT], second_cycles[VERSION_COUNT];
byte destroyed_versions, collected_versions;
/* The listed versions. The highest is current. */
byte memory_versions = 1, stored_versions = 1, manifest_versions = 1;
byte next_version = 1, searched_version, written_count;
byte page_cycles, page_revision;
bool has_page;

#define CURRENT(versions) (versions >= 8 -> 3 : (versions >= 4 -> 2 : (versions >= 2 -> 1 : 0)))
#ifdef BUG_REVISION_IS_POSITION
#define REVISION ((stored_versions >> 1 & 1) + (stored_versions >> 2 & 1) + (stored_versions >> 3 & 1))
#else
#define REVISION CURRENT(stored_versions)
#endif
#ifdef BUG_REPLACES_ON_TIMEOUT
#define IS_LOST true
#else
#define IS_LOST ((destroyed_versions & BIT(CURRENT(memory_versions))) != 0)
#endif
#ifdef BUG_COLLECTS_SUPERSEDED
#define KEPT_VERSIONS BIT(CURRENT(stored_versions))
#else
#define KEPT_VERSIONS stored_versions
#endif
#if defined(BUG_NO_COMPARISON)
#define MAY_COMMIT (written_count == 2)
#elif defined(BUG_PARTIAL_COMMIT)
#define MAY_COMMIT (written_count == 1)
#else
#define MAY_COMMIT (written_count == 2 && first_cycles[searched_version] + second_cycles[searched_version] == ALL_CYCLES)
#endif

inline start_coordinator() {
  memory_versions = stored_versions;
  searched_version = 0;
  written_count = 0
}

inline advance_coordinator() {
  if
  :: searched_version == 0 && next_version < VERSION_COUNT && IS_LOST ->
     searched_version = next_version;
     next_version++
  :: searched_version != 0 && written_count == 0 ->
     if :: first_cycles[searched_version] = 1 :: first_cycles[searched_version] = 2 fi;
     written_count++
  :: searched_version != 0 && written_count == 1 ->
     if :: second_cycles[searched_version] = ALL_CYCLES - first_cycles[searched_version] :: skip fi;
     written_count++
  :: searched_version != 0 && MAY_COMMIT ->
     assert((destroyed_versions & BIT(CURRENT(memory_versions))) != 0);
     memory_versions = memory_versions | BIT(searched_version);
     searched_version = 0;
     written_count = 0
  :: stored_versions != memory_versions -> stored_versions = memory_versions
  /* A manifest and a deletion wait for the queued commits. */
  :: stored_versions == memory_versions -> manifest_versions = stored_versions
  :: stored_versions == memory_versions && manifest_versions == stored_versions ->
     collected_versions = collected_versions | ((BIT(next_version) - 1) & ~KEPT_VERSIONS & ~BIT(searched_version))
  fi
}

/* A reply waits for the queued commits too, so it describes the stored state. */
inline read_page() {
  if
  :: !has_page ->
     page_cycles = first_cycles[CURRENT(stored_versions)];
     page_revision = REVISION;
     has_page = true
  :: has_page ->
#ifndef BUG_IGNORES_REVISION
     if
     :: page_revision != REVISION -> skip
     :: else ->
#endif
        assert(page_cycles + second_cycles[CURRENT(stored_versions)] == ALL_CYCLES)
#ifndef BUG_IGNORES_REVISION
     fi
#endif
     ;
     has_page = false;
     page_cycles = 0;
     page_revision = 0
  fi
}

active proctype replace_range() {
  first_cycles[0] = 1;
  second_cycles[0] = 2;
  do
  :: atomic { advance_coordinator(); assert((stored_versions & collected_versions) == 0) }
  :: atomic { read_page() }
  :: atomic { start_coordinator() }
  :: atomic { stored_versions = manifest_versions; start_coordinator() }
  :: destroyed_versions = destroyed_versions | BIT(CURRENT(memory_versions))
  od
}
