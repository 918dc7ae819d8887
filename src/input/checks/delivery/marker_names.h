// The names of files that accompany a delivery and hold no transfers. Any other file that is empty or hidden
// may be a part of the input, and is refused. Pure.
#pragma once

#include <string>
#include <string_view>

namespace roundtrip {

// As "day.csv.done", "SUCCESS.txt" and "errors.log.1" are.
bool may_be_empty(const std::string& name);

// Whether an entry that a directory or a glob skips could hold transfers, as "_late.csv" could. False for
// "_SUCCESS", and for every name that starts with a point, which hides it from other tools too.
bool could_be_hidden_input(const std::string& name);

}  // namespace roundtrip
