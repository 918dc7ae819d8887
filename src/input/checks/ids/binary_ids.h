// A binary Parquet column may hold text or numbers. The same account could be written in two ways if the
// values are a mixture, so they must all be unpadded text, or all have one width. Pure.
#pragma once

#include <string>

#include "ingest/stages/tasks.pb.h"
#include "input/schema/row_reader.h"

namespace roundtrip {

// `values` are a batch of an ID column of the file at `path`.
void count_binary_ids(const ColumnValues& values, const std::string& path, BinaryIdForms& forms);
void add_binary_id_forms(BinaryIdForms& sum, const BinaryIdForms& part);

// For both functions, `forms` is the sum over all splits.
// Whether all IDs are binary numbers of one width, of which two that differ are never spellings of one text.
bool has_only_binary_numbers(const ColumnForms& forms);
// Throws kInvalidInput if the IDs fail InputCheck::kBinaryIds.
void check_binary_ids(const ColumnForms& forms, const InputSpec& spec);

}  // namespace roundtrip
