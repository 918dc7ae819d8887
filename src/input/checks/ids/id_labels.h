// A label is a word in front of or behind an account's number, as in "ACC-1000", "acct_6abc" and "1000@bank".
// It may be the form of a whole column, or mark a kind of account, as in "C17" and "M17". Pure.
#pragma once

#include <string>
#include <string_view>

#include "ingest/ingest.pb.h"

namespace roundtrip {

enum class IdLabelKind : uint8_t {
  kNone,
  kOther,
  kAccount,  // such as "ACC", which fits every account and so marks no kind
};

// Returns `id` if it has no label.
std::string_view remove_id_label(std::string_view id);

struct UnlabelledId {
  std::string form;
  IdLabelKind label_kind = IdLabelKind::kNone;
};

// The normalized form of an ID of the input `spec`, without the label and the zero padding of one part.
UnlabelledId remove_part_label(std::string_view id, uint32_t part_index, const InputSpec& spec);

}  // namespace roundtrip
