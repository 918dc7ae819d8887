#include "input/checks/ids/id_labels.h"

#include <algorithm>

#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

// Any character that is not ASCII counts.
bool is_letter(char character) {
  return ((character | ' ') >= 'a' && (character | ' ') <= 'z') || static_cast<uint8_t>(character) >= 0x80;
}

bool has_letter(std::string_view text) { return std::ranges::any_of(text, is_letter); }

bool is_account_label(std::string_view normalized_label) {
  constexpr std::string_view kWords[] = {"acc", "acct", "account", "iban", "konto", "kto", "id", "no", "nr"};
  std::string word(normalized_label);
  std::erase_if(word, std::not_fn(is_letter));
  return std::ranges::count(kWords, word) > 0;
}

}  // namespace

std::string_view remove_id_label(std::string_view id) {
  const size_t begin = std::ranges::find_if(id, is_digit) - id.begin();
  if (begin == id.size()) return id;
  const size_t end = std::find_if_not(id.begin() + begin, id.end(), is_digit) - id.begin();
  if (!has_digit(id.substr(end)))
    return has_letter(id.substr(0, begin)) || has_letter(id.substr(end)) ? id.substr(begin, end - begin) : id;
  // In a code such as "acct_fa6b3", only punctuation shows where the label ends.
  size_t label_size = begin;
  while (label_size > 0 && is_letter(id[label_size - 1])) --label_size;
  return has_letter(id.substr(0, label_size)) ? id.substr(label_size) : id;
}

UnlabelledId remove_part_label(std::string_view id, uint32_t part_index, const InputSpec& spec) {
  UnlabelledId result;
  uint32_t index = 0;
  result.form = transform_id_parts(id, spec, [&](std::string_view original_part) {
    std::string part = normalize_id_part(original_part, spec.decimal_separator());
    if (index++ != part_index) return part;
    std::string_view number = remove_id_label(part);
    if (number.size() < part.size()) {
      const std::string_view prefix(part.data(), number.data());
      result.label_kind = is_account_label(prefix) ? IdLabelKind::kAccount : IdLabelKind::kOther;
    }
    while (number.size() > 1 && number[0] == '0' && is_digit(number[1])) number.remove_prefix(1);
    return std::string(number);
  });
  return result;
}

}  // namespace roundtrip
