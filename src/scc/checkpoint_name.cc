#include "scc/checkpoint_name.h"

#include <fmt/format.h>

#include <charconv>
#include <string_view>

namespace roundtrip {
namespace {

constexpr std::string_view kPrefix = "scc-checkpoint-v1-";

}  // namespace

std::string format_checkpoint_name(const CheckpointName& name) {
  return name.worker_index ? fmt::format("{}{}-{}", kPrefix, name.sequence, *name.worker_index)
                           : fmt::format("{}{}", kPrefix, name.sequence);
}

std::optional<CheckpointName> try_parse_checkpoint_name(const std::string& text) {
  if (!text.starts_with(kPrefix)) return std::nullopt;
  CheckpointName name;
  const char* end = text.data() + text.size();
  const char* separator = std::from_chars(text.data() + kPrefix.size(), end, name.sequence).ptr;
  if (separator != end) std::from_chars(separator + 1, end, name.worker_index.emplace());
  return format_checkpoint_name(name) == text ? std::optional(name) : std::nullopt;
}

}  // namespace roundtrip
