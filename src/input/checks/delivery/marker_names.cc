#include "input/checks/delivery/marker_names.h"

#include <algorithm>
#include <functional>
#include <span>

#include "input/checks/delivery/directory_check.h"
#include "input/checks/delivery/part_names.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// The last word of a name that signals the end of a delivery.
constexpr std::string_view kSignalWords[] = {"done",      "ok",       "ready",   "success", "complete",
                                             "completed", "finished", "flag",    "trg",     "trigger",
                                             "ctl",       "lock",     "$folder$"};
// These mark a file only as its extension or its whole name: "payments.rejected" is a log, and
// "payments_rejected" may be a table.
constexpr std::string_view kMarkerExtensions[] = {
    "log",     "err",      "error",  "errors", "stderr", "stdout",    "bad",    "rej",      "reject",
    "rejects", "rejected", "dsc",    "ack",    "sent",   "processed", "loaded", "uploaded", "rdy",
    "fin",     "eof",      "eot",    "flg",    "lck",    "sem",       "marker", "touch",    "chk",
    "stamp",   "stat",     "status", "ind",    "keep",   "pid",       "end"};
// The first word after the underscores.
constexpr std::string_view kHiddenMarkerWords[] = {
    "metadata", "common",    "manifest",   "symlink",     "schema",   "readme",
    "version",  "logs",      "checkpoint", "checkpoints", "checksum", "checksums",
    "impala",   "temporary", "tmp",        "macosx",      "pycache"};
constexpr std::string_view kDocumentExtensions[] = {"json", "xml", "yaml", "yml",    "md", "html", "pdf",
                                                    "crc",  "md5", "sha1", "sha256", "py", "sh",   "sql"};

bool contains_word(std::span<const std::string_view> words, std::string_view word) {
  return std::ranges::any_of(words, std::bind_front(is_equal_ignoring_case, word));
}

bool ends_with_signal(std::string_view name) {
  return contains_word(kSignalWords, name.substr(name.find_last_of("._-") + 1));
}

// Without the point.
std::string_view get_extension(std::string_view name) {
  const size_t point_index = name.rfind('.');
  return point_index == name.npos ? std::string_view() : name.substr(point_index + 1);
}

bool is_marker_name(std::string_view name) {
  if (is_equal_ignoring_case(get_extension(name), "txt"))
    return ends_with_signal(name.substr(0, name.rfind('.')));
  return ends_with_signal(name) || contains_word(kMarkerExtensions, name.substr(name.rfind('.') + 1)) ||
         name == "nohup.out";
}

}  // namespace

bool may_be_empty(const std::string& name) {
  std::string_view text = name;
  if (const auto part = try_parse_part_name(name); part && part->suffix.find('.') == name.npos) {
    // Without an extension of its own, one of several parts is data.
    if (part->count > 1) return false;
    text = part->prefix;
  }
  // As in "errors.log.1" and "done.20260102". Without a point, "month_end_2026" may be a table.
  const std::string_view unnumbered = text.substr(0, text.find_last_not_of("0123456789._- ") + 1);
  return is_marker_name(text) || (text.find('.') != text.npos && is_marker_name(unnumbered));
}

bool could_be_hidden_input(const std::string& name) {
  if (!name.starts_with('_') || is_directory_marker_name(name) || may_be_empty(name) ||
      contains_word(kDocumentExtensions, get_extension(name)))
    return false;
  std::string_view word = name;
  word.remove_prefix(std::min(word.find_first_not_of('_'), word.size()));
  word = word.substr(0, word.find_first_of("._-"));
  return !contains_word(kSignalWords, word) && !contains_word(kHiddenMarkerWords, word);
}

}  // namespace roundtrip
