#include "api/questions/cycle_cursor.h"

#include "base/catch_error.h"
#include "index/cycle_key.h"
#include "input/values/field_text.h"
#include "metadata/base64.h"

namespace roundtrip {

// The alphabet is that of RFC 4648, section 5, without padding.
std::string format_cycle_cursor(const std::string& job_id, std::string_view key) {
  std::string text = encode_base64(key);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return job_id + '_' + text;
}

std::string parse_cycle_cursor(const std::string& job_id, const std::string& cursor) {
  std::string key;
  if (cursor.empty()) return key;
  if (!cursor.starts_with(job_id + '_')) {
    throw Error(ErrorCode::kInvalidInput,
                "cursor {} is not from the job that has this name now (ID {}); start again at the first page",
                quote_excerpt(cursor), job_id);
  }
  std::string text = cursor.substr(job_id.size() + 1);
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.append((4 - text.size() % 4) % 4, '=');
  AccountList accounts;
  if (catch_error([&] { decode_cycle_key(key = decode_base64(text), accounts); }) ||
      format_cycle_cursor(job_id, key) != cursor)
    throw Error(ErrorCode::kInvalidInput, "cursor {} is cut off or altered", quote_excerpt(cursor));
  return key;
}

}  // namespace roundtrip
