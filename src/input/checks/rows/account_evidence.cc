#include "input/checks/rows/account_evidence.h"

#include <boost/container_hash/hash.hpp>
#include <utility>

#include "input/checks/rows/row_labels.h"
#include "input/text/header_checks.h"
#include "input/values/account_spelling.h"

namespace roundtrip {
namespace {

constexpr size_t kWordCountMax = 4096;
// With this many, a word is an ordinary ID in the file.
constexpr ptrdiff_t kNamedAccountCountMin = 8;
// Likewise with this many sources and as many targets in rows of two words.
constexpr ptrdiff_t kPairedWordCountMin = 3;
constexpr size_t kNumberlessRowCountMin = 3;

size_t hash_word(std::string_view word) { return std::hash<std::string_view>()(word); }

size_t hash_row(const SampleProfile::Endpoints& ids, std::span<const std::string_view> summands) {
  size_t hash = boost::hash_range(ids.begin(), ids.end());
  boost::hash_range(hash, summands.begin(), summands.end());
  return hash;
}

}  // namespace

void AccountEvidence::add_numbered_names(const SampleProfile::Endpoints& ids) {
  for (const std::string_view id : ids) {
    if (row_hash_by_pattern_hash_.size() == kWordCountMax || !starts_like_name(id) || !has_digit(id))
      continue;
    const std::string pattern = get_digit_pattern(id);
    if (std::ranges::count(pattern, '0') > 1) continue;
    const size_t row_hash = hash_row(ids, {});
    auto& first_hash = row_hash_by_pattern_hash_.emplace(hash_word(pattern), row_hash).first->second;
    if (first_hash != row_hash) first_hash.reset();
  }
}

void AccountEvidence::add_total_evidence(const Row& row, TotalEvidence evidence) {
  // The lesser evidence matters only for the last of equal rows.
  const size_t row_hash = hash_row(row.ids, row.summands);
  if (evidence == TotalEvidence::kLongSum && long_sum_row_hashes_.size() < kWordCountMax)
    long_sum_row_hashes_.insert(row_hash);
  if (const auto entry = total_evidence_by_row_hash_.find(row_hash);
      entry != total_evidence_by_row_hash_.end()) {
    if (entry->second < TotalEvidence::kEquality) entry->second = evidence;
  } else if (evidence != TotalEvidence::kNone && total_evidence_by_row_hash_.size() < kWordCountMax) {
    total_evidence_by_row_hash_.emplace(row_hash, evidence);
  }
  const size_t hash = hash_row(row.ids, {});
  if (label_usage_by_ids_hash_.size() == kWordCountMax && !label_usage_by_ids_hash_.contains(hash)) return;
  LabelUsage& usage = label_usage_by_ids_hash_[hash];
  ++usage.row_count;
  usage.total_count += evidence >= TotalEvidence::kShortSum;
}

void AccountEvidence::InnerHashes::add_row(std::optional<size_t> hash) {
  if (pending.front() && hashes.size() < kWordCountMax) hashes.insert(*pending.front());
  std::shift_left(pending.begin(), pending.end(), 1);
  pending.back() = hash;
}

void AccountEvidence::add_other_fields(const Row& row) {
  const bool could_mark_trailer = !has_digit(row.first_field) || is_numeric_trailer_code(row.first_field);
  inner_first_fields_.add_row(could_mark_trailer ? std::optional(hash_word(row.first_field)) : std::nullopt);
  if (const auto number = try_parse_unsigned(row.first_field)) {
    const auto [low, high] = first_number_range_.value_or(std::array{*number, *number});
    first_number_range_ = {std::min(low, *number), std::max(high, *number)};
  }
  if (!row.number.empty() && !has_digit(row.number) && !has_words_as_numbers())
    numberless_source_hashes_.insert(hash_word(row.ids[kSourceColumn]));
  has_decimal_point_ = has_decimal_point_ || (!row.amount.empty() && has_certain_decimal_point(row.amount));
}

void AccountEvidence::add_first_field(const Row& row) {
  ++row_number_;
  const size_t hash = hash_word(row.first_field);
  if (!could_label_transfer(row.first_field)) {
    if (!is_control_record_code(row.first_field))
      unlabeled_shapes_ |= profile_.get_shape(row.ids[0]) | profile_.get_shape(row.ids[1]);
    return;
  }
  if (usage_by_first_field_hash_.size() == kWordCountMax && !usage_by_first_field_hash_.contains(hash))
    return;
  FirstFieldUsage& usage = usage_by_first_field_hash_[hash];
  const uint64_t batch_row_count = row_number_ - std::exchange(usage.last_row_number, row_number_) - 1;
  ++usage.row_count;
  // A batch number, or the row count of the batch or of the section, which may omit one or two control
  // records per batch.
  const auto is_count = [&](std::string_view field) {
    const auto number = try_parse_unsigned(field);
    if (!number) return false;
    const auto is_near = [&](uint64_t omitted_count, uint64_t count) {
      return *number + omitted_count + 1 >= count && *number + omitted_count <= count + 2;
    };
    const uint64_t section_row_count = counts_.values[TransferCounts::kSinceHeader];
    return *number == usage.row_count || (batch_row_count > 0 && is_near(0, batch_row_count)) ||
           is_near(0, section_row_count) || is_near(usage.row_count, section_row_count) ||
           is_near(2 * usage.row_count, section_row_count);
  };
  // `shapes_` includes those of earlier trailers, so it serves only where every row has a label.
  const ShapeSet usual_shapes =
      profile_.get_shapes() | (unlabeled_shapes_ != 0 ? unlabeled_shapes_ : shapes_);
  const auto has_usual_shape = [&](std::string_view id) {
    return (profile_.get_shape(id) & usual_shapes) != 0;
  };
  if (!std::ranges::all_of(row.ids, has_usual_shape) || std::ranges::any_of(row.ids, is_count) ||
      std::ranges::any_of(row.summands, is_count))
    return;
  ++usage.transfer_count;
}

void AccountEvidence::add_row(const Row& row) {
  const SampleProfile::Endpoints& ids = row.ids;
  labels_.add_row(row.first_field, ids);
  has_marked_target_ |= starts_with_comment_marker(ids[kTargetColumn]) && !is_missing_value_marker(ids[1]);
  if (profile_.are_header_names(ids)) {
    inner_first_fields_.pending = inner_ids_.pending = {};
    sums_.start_section();
    return counts_.reset_scope(TransferCounts::kSinceHeader);
  }
  add_other_fields(row);
  add_first_field(row);
  add_numbered_names(ids);
  const std::array forms{profile_.get_id_form(ids[0]), profile_.get_id_form(ids[1])};
  const std::array is_word{profile_.is_label_form(forms[0]), profile_.is_label_form(forms[1])};
  const bool is_subtotal = is_word[kSourceColumn] && counts_.contains_count(ids[kTargetColumn]);
  // A label follows a number only if that is a count.
  const bool is_certain_target =
      !is_word[kSourceColumn] && is_word[kTargetColumn] && !counts_.contains_count(ids[kSourceColumn]);
  is_subtotal ? counts_.reset_scope(TransferCounts::kSinceSubtotal) : counts_.add_transfers(1);
  const bool has_empty_id = forms[0] == IdForm::kEmpty || forms[1] == IdForm::kEmpty;
  const TotalEvidence total_evidence = sums_.add_row(
      row.summands, has_empty_id || ((is_word[0] || is_word[1]) && profile_.lacks_account_id(ids)));
  if (is_word[0] || is_word[1]) add_total_evidence(row, total_evidence);
  inner_ids_.add_row((is_word[0] || is_word[1]) && total_evidence == TotalEvidence::kNone &&
                             profile_.lacks_account_id(ids)
                         ? std::optional(hash_row(ids, {}))
                         : std::nullopt);
  if (has_empty_id || ids[0] == ids[1] ||
      (total_evidence >= TotalEvidence::kEquality && is_word[0] && is_word[1]))
    return;
  for (size_t role = 0; role < ids.size(); ++role) {
    const ShapeSet counterparty_shape = get_id_shape(ids[1 - role], forms[1 - role]);
    if (!is_word[0] && !is_word[1]) shapes_ |= counterparty_shape;
    if (!is_word[role]) continue;
    const size_t hash = hash_word(ids[role]);
    if (usage_by_hash_.size() == kWordCountMax && !usage_by_hash_.contains(hash)) continue;
    WordUsage& usage = usage_by_hash_[hash];
    usage.has_role[role] = true;
    usage.has_word_counterparty |= is_word[1 - role];
    usage.has_typical_counterparty |= !is_subtotal && !profile_.lacks_account_id(ids);
    if (!is_subtotal && !is_word[1 - role])
      usage.counterparty_shapes |= is_certain_target ? ~ShapeSet{0} : counterparty_shape;
  }
}

void AccountEvidence::count_named_accounts() {
  ptrdiff_t account_count = 0;
  std::array<ptrdiff_t, 2> paired_counts{};
  for (const auto& [hash, usage] : usage_by_hash_) {
    account_count += is_account(usage);
    for (size_t role = 0; role < paired_counts.size(); ++role)
      paired_counts[role] += usage.has_word_counterparty && usage.has_role[role];
  }
  has_many_named_accounts_ =
      account_count >= kNamedAccountCountMin || std::ranges::min(paired_counts) >= kPairedWordCountMin;
}

bool AccountEvidence::is_account(const WordUsage& usage) const {
  return (usage.has_role[kSourceColumn] && usage.has_role[kTargetColumn]) ||
         (usage.counterparty_shapes & (shapes_ | profile_.get_account_shapes())) != 0;
}

bool AccountEvidence::is_account(std::string_view word) const {
  const auto entry = usage_by_hash_.find(hash_word(word));
  return has_many_named_accounts_ || (entry != usage_by_hash_.end() && is_account(entry->second));
}

bool AccountEvidence::is_confirmed_account(std::string_view word) const {
  const auto entry = usage_by_hash_.find(hash_word(word));
  return entry != usage_by_hash_.end() &&
         (entry->second.has_typical_counterparty ||
          (entry->second.has_role[kSourceColumn] && entry->second.has_role[kTargetColumn]));
}

bool AccountEvidence::is_long_sum(const TextFields& row) const {
  return long_sum_row_hashes_.contains(hash_fields(row)) && !is_total_by_chance(row);
}

bool AccountEvidence::excludes_long_sum(const TextFields& row, std::span<const double> values) const {
  return sums_.excludes_long_sum(values) && !long_sum_row_hashes_.contains(hash_fields(row));
}

bool AccountEvidence::is_numbered_account(std::string_view id) const {
  const auto entry = row_hash_by_pattern_hash_.find(hash_word(get_digit_pattern(id)));
  return row_hash_by_pattern_hash_.size() == kWordCountMax ||
         (entry != row_hash_by_pattern_hash_.end() && !entry->second);
}

size_t AccountEvidence::hash_fields(const TextFields& row) const {
  std::vector<std::string_view> summands;
  for (const uint32_t column : profile_.get_summable_columns()) summands.push_back(trim_spaces(row[column]));
  return hash_row(profile_.get_ids(row), summands);
}

TotalEvidence AccountEvidence::get_total_evidence(const TextFields& row) const {
  const auto entry = total_evidence_by_row_hash_.find(hash_fields(row));
  if (entry == total_evidence_by_row_hash_.end()) return TotalEvidence::kNone;
  return is_total_by_chance(row) ? std::min(entry->second, TotalEvidence::kMagnitude) : entry->second;
}

bool AccountEvidence::is_total_by_chance(const TextFields& row) const {
  const auto usage = label_usage_by_ids_hash_.find(hash_row(profile_.get_ids(row), {}));
  return usage != label_usage_by_ids_hash_.end() && 2 * usage->second.total_count < usage->second.row_count;
}

bool AccountEvidence::is_inner_value(std::string_view first_field) const {
  return inner_first_fields_.hashes.contains(hash_word(first_field));
}

bool AccountEvidence::could_mark_transfers(std::string_view first_field) const {
  const auto entry = usage_by_first_field_hash_.find(hash_word(first_field));
  return entry != usage_by_first_field_hash_.end() && is_inner_value(first_field) &&
         2 * entry->second.transfer_count > entry->second.row_count;
}

bool AccountEvidence::has_inner_row(const SampleProfile::Endpoints& ids) const {
  return inner_ids_.hashes.contains(hash_row(ids, {}));
}

bool AccountEvidence::could_be_row_number(uint64_t number) const {
  if (!first_number_range_) return false;
  const auto [low, high] = *first_number_range_;
  return number < low ? low - number == 1 : number <= high || number - high == 1;
}

bool AccountEvidence::has_words_as_numbers() const {
  return numberless_source_hashes_.size() >= kNumberlessRowCountMin;
}

}  // namespace roundtrip
