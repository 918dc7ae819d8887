#include "cluster/node/machine_times.h"

#include <unistd.h>

#include <array>
#include <fstream>
#include <limits>
#include <string>

namespace roundtrip {

// The first line has the sums over all cores, and one line for each core follows.
MachineTimes parse_machine_times(std::istream& text, double ticks_per_second) {
  std::string label;
  std::array<double, 8> ticks{};
  text >> label;
  for (double& count : ticks) text >> count;
  unsigned core_count = 0;
  while (text.ignore(std::numeric_limits<std::streamsize>::max(), '\n') >> label && label.starts_with("cpu"))
    ++core_count;
  MachineTimes times;
  if (core_count == 0) return times;
  const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = ticks;
  times.set_busy_seconds((user + nice + system + interrupt + soft_interrupt + stolen) / ticks_per_second /
                         core_count);
  times.set_stolen_seconds(stolen / ticks_per_second / core_count);
  return times;
}

MachineTimes read_machine_times() {
  std::ifstream text("/proc/stat");
  return parse_machine_times(text, static_cast<double>(sysconf(_SC_CLK_TCK)));
}

}  // namespace roundtrip
