// Decodes a value of the metadata store.
#pragma once

#include <string>
#include "base/error.h"

namespace roundtrip {

// Throws kCorrupt, naming `key`.
template <class Record>
Record parse_record(const std::string& key, const std::string& bytes) {
  Record record;
  if (!record.ParseFromString(bytes))
    throw Error(ErrorCode::kCorrupt, "the metadata at {} is malformed", key);
  return record;
}

}  // namespace roundtrip
