/*
 * One metadata entry whose damage a Raft snapshot copies (member_audit.cc, entry_repair.cc). See "Shared damage" in
 * docs/internals/metadata.md.
 *
 * The value changes on one of three members, in one byte or in several. Any member may receive the database of any
 * other. A reader must never accept a changed value, the audit must not discard an intact member, and the repair
 * may delete the entry only if no member has a value that is intact or can be corrected.
 *
 * Planted bugs:
 *   BUG_AGREEMENT_IS_PROOF      a reader accepts what two members return, without the checksum
 *   BUG_AUDIT_TRUSTS_MAJORITY   the audit discards a member that differs from two damaged ones
 *   BUG_DELETES_WITHOUT_ANSWERS the repair deletes an entry before every member has answered
 */
#define HAS_FEW_STATES /* for check.sh */
#define NEXT(member) (((member) + 1) % 3)
#define PREVIOUS(member) (((member) + 2) % 3)

mtype = { intact, correctable, uncorrectable, deleted };
mtype value[3] = intact;
bool has_fault_occurred;

#define IS_VERIFIED(member) (value[member] == intact || value[member] == deleted)
#define IS_SOURCE(member) (value[member] == intact || value[member] == correctable)

#ifdef BUG_AGREEMENT_IS_PROOF
#define IS_READ_ACCEPTED(member) (value[member] == value[NEXT(member)])
#else
#define IS_READ_ACCEPTED(member) (value[member] == value[NEXT(member)] && IS_VERIFIED(member))
#endif
#ifdef BUG_AUDIT_TRUSTS_MAJORITY
#define IS_WITNESS(member) true
#else
#define IS_WITNESS(member) IS_VERIFIED(member)
#endif
#ifdef BUG_DELETES_WITHOUT_ANSWERS
#define IS_KNOWN_UNCORRECTABLE(member) true
#else
#define IS_KNOWN_UNCORRECTABLE(member) (value[member] == uncorrectable)
#endif

inline commit_value(new_value) {
  value[0] = new_value;
  value[1] = new_value;
  value[2] = new_value
}

active [3] proctype run_member() {
end:
  do
  :: d_step { !has_fault_occurred -> has_fault_occurred = true; value[_pid] = correctable }
  :: d_step { !has_fault_occurred -> has_fault_occurred = true; value[_pid] = uncorrectable }
  :: d_step { value[NEXT(_pid)] = value[_pid] }
  :: d_step { value[PREVIOUS(_pid)] = value[_pid] }
  :: d_step { IS_READ_ACCEPTED(_pid) -> assert(value[_pid] != correctable && value[_pid] != uncorrectable) }
  /* The audit. */
  :: d_step {
       value[_pid] != value[NEXT(_pid)] && value[NEXT(_pid)] == value[PREVIOUS(_pid)] && IS_WITNESS(NEXT(_pid)) ->
       assert(value[_pid] != intact);
       value[_pid] = value[NEXT(_pid)]
     }
  /* The coordinator's repair, which has the answers of this member and the next. */
  :: d_step { IS_SOURCE(_pid) -> commit_value(intact) }
  :: d_step {
       value[_pid] == uncorrectable && value[NEXT(_pid)] == uncorrectable && IS_KNOWN_UNCORRECTABLE(PREVIOUS(_pid)) ->
       assert(!IS_SOURCE(PREVIOUS(_pid)));
       commit_value(deleted)
     }
  od
}
