// The destination of one export: a local path or an s3:// URI.
//
// An export first claims the directory by writing a marker file with a random name. That keeps two exports
// apart, and it tells which nodes see the same directory: a path that exists on two machines need not be
// shared.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace roundtrip {

inline constexpr std::string_view kCyclesDirectoryName = "cycles";
inline constexpr std::string_view kComponentsDirectoryName = "components";

class ExportDirectory {
 public:
  // Throws kConflict unless `location` is absent or empty or, with `overwrite`, holds only an export's files.
  static void check_claimable(const std::string& location, bool overwrite);
  // Throws as check_claimable does. With `overwrite`, removes the earlier export, `_SUCCESS` first.
  static ExportDirectory claim_directory(std::string location, bool overwrite);
  // Continues under a client's claim. Throws kNotFound if this process does not see the marker.
  static ExportDirectory adopt_claim(std::string location, std::string marker_name);

  const std::string& get_location() const { return location_; }
  const std::string& get_marker_name() const { return marker_name_; }

  // Throws kUnavailable unless this process sees every file of `sizes_by_name`. Then removes what failed
  // attempts left, writes `manifest.json` and, if `is_complete`, writes `_SUCCESS`.
  void publish_files(const std::map<std::string, uint64_t>& sizes_by_name, std::string_view manifest,
                     bool is_complete) const;
  // After a failure, removes this export's files so that it can be repeated. Does nothing once the marker is
  // gone, and only logs its own failures.
  void discard_files() const noexcept;

 private:
  ExportDirectory(std::string location, std::string marker_name);
  std::string locate_file(std::string_view name) const;

  std::string location_;
  std::string marker_name_;
};

}  // namespace roundtrip
