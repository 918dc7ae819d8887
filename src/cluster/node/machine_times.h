#pragma once

#include <istream>

#include "cluster/control.pb.h"

namespace roundtrip {

// From the text of /proc/stat.
MachineTimes parse_machine_times(std::istream& text, double ticks_per_second);
MachineTimes read_machine_times();

}  // namespace roundtrip
