// Exports to an S3 prefix.
//
// Every object is staged as a multipart upload to its final key, and is published by completing the upload,
// which fails once a successor has aborted it. A claim is the upload of `_SUCCESS`.
//
// A writer creates uploads, then checks its claim, then completes them. A successor aborts the claim, then
// lists the uploads, then aborts them. So the writer fails the check, or the successor finds the uploads.
//
// A late delete cannot match a successor's object: the name of a part is unique to its export, and so is the
// content of `_SUCCESS`, whose deletion is conditional on the ETag. The manifest is replaced, not deleted.
// On a server that ignores the condition, an export refuses to replace a `_SUCCESS`.
#pragma once

#include "results/export/export_store.h"

namespace roundtrip {

std::unique_ptr<ExportStore> open_s3_export_store(const std::string& uri);

}  // namespace roundtrip
