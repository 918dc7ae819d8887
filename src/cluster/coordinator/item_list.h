#pragma once

#include <fmt/ranges.h>

#include <ranges>
#include <string>

namespace roundtrip {

// The first few of `items`, for a message.
template <class Items>
std::string format_items(const Items& items) {
  constexpr size_t kNamedItemCountMax = 16;
  return fmt::format("{}{}", fmt::join(items | std::views::take(kNamedItemCountMax), ", "),
                     items.size() > kNamedItemCountMax ? ", ..." : "");
}

}  // namespace roundtrip
