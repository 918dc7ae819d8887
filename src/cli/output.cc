#include "cli/output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>

#include "base/error.h"

namespace roundtrip {
namespace {

// With the default of 64 KiB, the writer and the reader of a pipe would take turns.
constexpr int kPipeBytes = 1 << 20;

std::atomic<bool> has_written = false;

}  // namespace

void write_output(std::string_view text) {
  if (!has_written.exchange(true)) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
  while (!text.empty()) {
    const ssize_t size = write(STDOUT_FILENO, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd descriptor = {.fd = STDOUT_FILENO, .events = POLLOUT};
      poll(&descriptor, 1, -1);
    } else if (errno != EINTR) {
      throw Error(ErrorCode::kInternal, "cannot write to stdout: {}", std::strerror(errno));
    }
  }
}

bool has_written_output() { return has_written; }

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    text += row.back() + '\n';
  }
  return text;
}

std::string format_count(uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

std::string format_quantity(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", format_count(count), noun, count == 1 ? "" : "s");
}

std::string format_size(uint64_t bytes) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  size_t unit = 0;
  auto value = static_cast<double>(bytes);
  for (; value >= 1024; value /= 1024) ++unit;
  return fmt::format("{:.{}f} {}", value, unit == 0 ? 0 : 1, kUnits.at(unit));
}

std::string format_duration(double seconds) {
  if (seconds < 120) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 2 : 1);
  const auto whole = static_cast<uint64_t>(seconds);
  if (whole < 3600) return fmt::format("{} min {} s", whole / 60, whole % 60);
  return fmt::format("{} h {} min", whole / 3600, whole / 60 % 60);
}

}  // namespace roundtrip
