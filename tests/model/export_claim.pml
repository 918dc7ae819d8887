/*
 * Overlapping exports with --overwrite (api/bulk/export_directory.cc, results/export/export_store_posix.cc and
 * export_store_s3.cc).
 *
 * The exports 1 and 2 replace an earlier one, on a file system or on S3. Each has one part, and a claim that only it
 * has consumed. Either may pause for ever between two operations, and its command may revoke its claim at any time.
 * The storage is linearizable, so `_SUCCESS` needs no second upload. A set of exports is a bit mask.
 *
 * The assertions: `_SUCCESS` stands only beside its own manifest and exactly its part; and an export that lost its
 * claim before the other committed does not remove that `_SUCCESS`.
 *
 * Planted bugs:
 *   BUG_NO_REVOCATION         the other claims stay
 *   BUG_KEEPS_DIRECTORY       a revocation only unlinks the token
 *   BUG_UNDOES_SUCCESS_FIRST  a failed export restores the earlier `_SUCCESS` before the other files
 *   BUG_KEEPS_UPLOADS         the uploads of a revoked export are not aborted
 *   BUG_UNCHECKED_UPLOADS     the claim is not checked between the start of the manifest's uploads and their completion
 *   BUG_UNCONDITIONAL_DELETE  the delete of `_SUCCESS` has no If-Match
 */
#define HAS_FEW_STATES /* for check.sh */
#define BIT(export) (1 << (export))
#define EARLIER_EXPORT 3
#define COMMIT_RECORD 4
#define OTHER (3 - self)

bool is_s3;

/* The visible files, each as the export that wrote it; 0 if absent. */
byte success = EARLIER_EXPORT, manifest = EARLIER_EXPORT, parts = BIT(EARLIER_EXPORT);

bool has_claim[3]; /* the token, or the upload of `_SUCCESS` */
bool has_directory[3];
bool has_part_upload[3], has_record_upload[3], has_manifest_upload[3];

/* History. */
bool has_started[3];
byte final_export;

inline revoke_claim(export) {
  has_claim[export] = false;
#ifndef BUG_KEEPS_DIRECTORY
  has_directory[export] = false
#endif
}

inline require_condition(condition) {
  if
  :: condition
  :: else -> goto release
  fi
}

inline publish_success() {
  atomic {
    has_claim[self] ->
    has_claim[self] = false;
    success = self;
    final_export = (has_started[OTHER] && !has_claim[OTHER] -> self : final_export)
  }
}

/* A rename into or out of the claim's directory. */
inline rename_entry(source, target) {
  atomic {
    require_condition(has_directory[self]);
    target = (source != 0 -> source : target);
    source = 0
  }
}

inline restore_entry(source, target) {
  require_condition(has_claim[self]);
  rename_entry(source, target)
}

inline export_to_file_system() {
  staged_parts = BIT(self);
  staged_manifest = self;
  require_condition(has_claim[self]);
  rename_entry(success, earlier_success);
  rename_entry(manifest, earlier_manifest);
  rename_entry(parts, earlier_parts);
  rename_entry(staged_parts, parts);
  rename_entry(staged_manifest, manifest);
  if
  :: publish_success()
  /* An error. */
  :: restore_entry(manifest, staged_manifest);
     restore_entry(parts, staged_parts);
#ifdef BUG_UNDOES_SUCCESS_FIRST
     restore_entry(earlier_success, success);
#endif
     restore_entry(earlier_parts, parts);
     restore_entry(earlier_manifest, manifest);
     restore_entry(earlier_success, success)
  fi
}

inline abort_earlier_upload(has_upload) {
  is_listed = has_upload;
  require_condition(has_claim[self]);
  atomic { has_upload = has_upload && !is_listed; is_listed = false }
}

inline complete_upload(has_upload, target, value) {
  if
  :: atomic { has_upload -> has_upload = false; target = value }
  :: !has_upload -> require_condition(has_claim[self])
  fi
}

inline export_to_s3() {
#ifndef BUG_KEEPS_UPLOADS
  abort_earlier_upload(has_record_upload[OTHER]);
  abort_earlier_upload(has_manifest_upload[OTHER]);
  abort_earlier_upload(has_part_upload[OTHER]);
#endif
  has_part_upload[self] = true;
  require_condition(has_claim[self]);
  earlier_success = success;
  earlier_parts = parts;
  has_record_upload[self] = true;
  has_manifest_upload[self] = true;
#ifndef BUG_UNCHECKED_UPLOADS
  require_condition(has_claim[self]);
#endif
#ifdef BUG_UNCONDITIONAL_DELETE
  success = (earlier_success != 0 -> 0 : success);
#else
  success = (earlier_success == success -> 0 : success);
#endif
  require_condition(success == 0);
  complete_upload(has_record_upload[self], manifest, COMMIT_RECORD);
  do
  :: earlier_parts != 0 ->
     parts = parts & ~earlier_parts;
     earlier_parts = parts;
     require_condition(has_claim[self])
  :: else -> break
  od;
  complete_upload(has_part_upload[self], parts, parts | BIT(self));
  require_condition(parts == BIT(self));
  complete_upload(has_manifest_upload[self], manifest, self);
  require_condition(manifest == self);
  if
  :: publish_success()
  :: !has_claim[self]
  fi
}

proctype run_export(byte self) {
  bool is_listed;
  byte staged_manifest, staged_parts, earlier_success, earlier_manifest, earlier_parts;
  atomic { has_started[self] = true; has_claim[self] = true; has_directory[self] = !is_s3 }
#ifndef BUG_NO_REVOCATION
  is_listed = has_claim[OTHER] || has_directory[OTHER];
#endif
  require_condition(has_claim[self]);
  if
  :: is_listed -> revoke_claim(OTHER)
  :: else
  fi;
  if
  :: is_s3 -> export_to_s3()
  :: else -> export_to_file_system()
  fi;
release:
  revoke_claim(self)
}

proctype interrupt_command(byte self) {
  has_started[self] -> revoke_claim(self)
}

init {
  atomic {
    if
    :: is_s3 = true
    :: skip
    fi;
    run run_export(1);
    run run_export(2);
    run interrupt_command(1);
    run interrupt_command(2)
  }
end:
  atomic {
    (success != 0 && (manifest != success || parts != BIT(success))) ||
    (final_export != 0 && success != final_export) ->
    assert(false)
  }
}
