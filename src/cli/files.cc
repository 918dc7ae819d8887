#include "cli/files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "input/files/glob_pattern.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

constexpr int kSettingsVersion = 1;

// Opening /dev/stdin instead would rewind a file, fail on a socket and block on a FIFO without a writer.
std::optional<std::string> try_read_standard_input() {
  std::string text;
  std::array<char, 1 << 16> buffer{};
  while (true) {
    const ssize_t byte_count = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (byte_count == 0) return text;
    if (byte_count > 0) {
      text.append(buffer.data(), byte_count);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
      if (poll(&request, 1, -1) < 0 && errno != EINTR) return std::nullopt;
    } else if (errno != EINTR) {
      return std::nullopt;
    }
  }
}

}  // namespace

std::optional<std::string> try_read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return std::nullopt;
  std::ostringstream text;
  errno = 0;
  text << file.rdbuf();
  if (text.fail() && errno != 0) return std::nullopt;
  return std::move(text).str();
}

std::string read_text_file(const std::filesystem::path& path) {
  static bool was_standard_input_read = false;
  if (path == "-" && std::exchange(was_standard_input_read, true))
    throw Error(ErrorCode::kInvalidInput, "only one option can read stdin with '-'");
  std::optional<std::string> text = path == "-" ? try_read_standard_input() : try_read_text_file(path);
  if (!text) throw Error(ErrorCode::kInvalidInput, "cannot read {}: {}", path.string(), std::strerror(errno));
  return std::move(*text);
}

void write_settings_file(const std::filesystem::path& path, std::string_view format, Json settings) {
  settings.update({{"format", format}, {"version", kSettingsVersion}});
  replace_file(get_posix_file_system(), path, as_bytes(format_json(settings, 2)));
}

std::optional<Json> read_settings_file(const std::filesystem::path& path, std::string_view format) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  Json settings = Json::parse(read_text_file(path), nullptr, false);
  if (!settings.is_object() || settings["format"] != format || settings["version"] != kSettingsVersion) {
    throw Error(ErrorCode::kInvalidInput, "{} is not a file of format {}, version {}", path.string(), format,
                kSettingsVersion);
  }
  return settings;
}

std::string make_absolute_location(const std::string& location) {
  if (location.empty()) throw Error(ErrorCode::kInvalidInput, "a path must not be empty");
  if (location.find("://") != std::string::npos) return location;
  // ".." stays, because removing it would change the meaning of a path through a symbolic link.
  std::filesystem::path path;
  for (const std::filesystem::path& element : std::filesystem::absolute(location)) {
    if (!element.empty() && element != ".") path /= element;
  }
  return path;
}

std::string make_absolute_pattern(const std::string& pattern) {
  const bool is_absolute =
      pattern.empty() || pattern.starts_with('/') || pattern.find("://") != std::string::npos;
  std::string location = make_absolute_location(
      is_absolute ? pattern
                  : (std::filesystem::path(escape_glob(std::filesystem::current_path().string())) / pattern)
                        .string());
  // The slash restricts a glob to directories.
  if (pattern.ends_with('/') && !location.ends_with('/') &&
      pattern.find_first_of(kGlobCharacters) != std::string::npos)
    location += '/';
  return location;
}

DirectoryLock::DirectoryLock(const std::filesystem::path& directory)
    : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (descriptor_ < 0 || flock(descriptor_, LOCK_EX) != 0) {
    const Error error(ErrorCode::kInternal, "cannot lock {}: {}", directory.string(), std::strerror(errno));
    close(descriptor_);
    throw Error(error);
  }
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

}  // namespace roundtrip
