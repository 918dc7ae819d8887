#include "input/checks/rows/label_evidence.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "input/checks/rows/row_labels.h"

namespace roundtrip {
namespace {

// As many again are reserved for rows with a row count or the code of a control record.
constexpr size_t kLabelCountMax = 4096;
constexpr uint64_t kStatedCountMin = 3;
// Among small integers, a lesser count recurs by chance.
constexpr uint64_t kLargeCountMin = 8;
// An ID this close to that of the previous row continues a sequence.
constexpr uint64_t kSequenceStepMax = 2;
// An ID of a transfer equals the row count N with a probability of at most about kCountCandidateCount / N.
constexpr double kCountCandidateCount = 4;
// Per label and file. An input may have a million files.
constexpr double kMatchProbabilityMax = 1e-9;
// Subtotals must start within this many rows, which any split can scan.
constexpr uint64_t kPrefixRowCount = 25'000;

size_t hash_label(std::string_view label) { return std::hash<std::string_view>()(label); }

size_t hash_row(std::string_view label, const LabelEvidence::Endpoints& ids) {
  return boost::hash_value(std::array{label, ids[0], ids[1]});
}

}  // namespace

std::optional<uint64_t> LabelEvidence::find_stated_count(const Endpoints& ids, const Usage& usage) const {
  const uint64_t section_row_count = row_index_ - section_row_index_;
  for (size_t role = 0; role < ids.size(); ++role) {
    const uint64_t number = try_parse_unsigned(ids[role]).value_or(0);
    const std::optional<uint64_t> previous = previous_numbers_[role];
    if (number < kStatedCountMin ||
        (previous && std::max(number, *previous) - std::min(number, *previous) <= kSequenceStepMax))
      continue;
    // A transfer whose ID is a count by chance is missing from `counts_`.
    if (std::ranges::count(counts_.values, number) > 0 || number == row_index_ - usage.next_row_index ||
        number == section_row_count || number + usage.row_count == section_row_count)
      return number;
  }
  return std::nullopt;
}

void LabelEvidence::record_second_trailer(const PendingRow& inner_row) {
  if (inner_row.second_trailer_hash && second_trailer_hashes_.size() < kLabelCountMax)
    second_trailer_hashes_.insert(*inner_row.second_trailer_hash);
}

void LabelEvidence::add_pending_row(PendingRow row) {
  if (const std::optional<PendingRow> inner_row = pending_rows_.front()) {
    if (const auto entry = usage_by_hash_.find(inner_row->label_hash); entry != usage_by_hash_.end()) {
      entry->second.has_inner_row = true;
    }
    record_second_trailer(*inner_row);
  }
  std::shift_left(pending_rows_.begin(), pending_rows_.end(), 1);
  pending_rows_.back() = row;
}

void LabelEvidence::add_row(std::string_view label, const Endpoints& ids) {
  if (profile_.are_header_names(ids)) {
    pending_rows_ = {};
    section_row_index_ = row_index_;
    follows_transfer_ = true;
    return counts_.reset_scope(TransferCounts::kSinceHeader);
  }
  Usage usage = get_usage(label);
  const std::optional<uint64_t> count = find_stated_count(ids, usage);
  const ShapeSet shapes = profile_.get_shape(ids[0]) | profile_.get_shape(ids[1]);
  const bool is_control_code = is_control_record_code(label);
  const bool is_second_trailer = is_control_code && !follows_transfer_;
  const bool resembles_transfer =
      !count && (shapes & profile_.get_shapes()) != 0 && std::ranges::none_of(ids, is_amount);

  ++usage.row_count;
  usage.large_count_row_count += count >= kLargeCountMin;
  usage.prefix_row_count += row_index_ < kPrefixRowCount;
  if (count) usage.match_probability *= std::min(1.0, kCountCandidateCount / static_cast<double>(*count));
  usage.next_row_index = ++row_index_;
  usage.has_row_without_count |= !count;
  usage.marks_transfer |= resembles_transfer && follows_transfer_;
  const size_t hash = hash_label(label);
  if (usage_by_hash_.size() < (count || is_control_code ? 2 : 1) * kLabelCountMax ||
      usage_by_hash_.contains(hash))
    usage_by_hash_[hash] = usage;
  follows_transfer_ = resembles_transfer && !is_control_code;
  if (follows_transfer_ && pending_rows_.back()) record_second_trailer(*pending_rows_.back());
  add_pending_row({hash, is_second_trailer ? std::optional(hash_row(label, ids)) : std::nullopt});

  count || is_second_trailer ? counts_.reset_scope(TransferCounts::kSinceSubtotal) : counts_.add_transfers(1);
  if (!count) transfer_shapes_ |= shapes;
  previous_numbers_ = {try_parse_unsigned(ids[0]), try_parse_unsigned(ids[1])};
}

LabelEvidence::Usage LabelEvidence::get_usage(std::string_view label) const {
  const auto entry = usage_by_hash_.find(hash_label(label));
  return entry == usage_by_hash_.end() ? Usage() : entry->second;
}

bool LabelEvidence::follows_inner_trailer(std::string_view code, const Endpoints& ids) const {
  return second_trailer_hashes_.contains(hash_row(code, ids));
}

bool LabelEvidence::excludes_subtotals(std::string_view label, bool is_incomplete) const {
  const Usage usage = get_usage(label);
  return usage.has_row_without_count ||
         (row_index_ >= kPrefixRowCount && usage.prefix_row_count < (is_incomplete ? 1U : 2U));
}

bool LabelEvidence::has_repeated_counts(std::string_view label) const {
  const Usage usage = get_usage(label);
  return !usage.has_row_without_count && usage.large_count_row_count > 1;
}

bool LabelEvidence::marks_subtotals(std::string_view label, const Endpoints& ids, bool is_incomplete) const {
  const Usage usage = get_usage(label);
  if (excludes_subtotals(label, is_incomplete) || !usage.has_inner_row) return false;
  const auto is_unusual = [&](std::string_view id) {
    return (profile_.get_shape(id) & transfer_shapes_) == 0;
  };
  return usage.match_probability <= kMatchProbabilityMax ||
         (is_incomplete && std::ranges::all_of(ids, is_unusual));
}

}  // namespace roundtrip
