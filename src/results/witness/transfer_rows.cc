#include "results/witness/transfer_rows.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <array>
#include <vector>

#include "graph/transfers/transfer_details.h"

namespace roundtrip {
namespace {

constexpr auto kColumnNames = std::to_array<std::string_view>(
    {"cycle_id", "hop", "transfer_id", "source", "target", "time", "amount", "currency"});

std::string compute_cycle_id(std::span<const std::string> accounts, size_t first_index) {
  std::string key;
  for (size_t offset = 0; offset < accounts.size(); ++offset) {
    const std::string& account = accounts[(first_index + offset) % accounts.size()];
    key.append(std::to_string(account.size())).append(":").append(account);
  }
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return fmt::format(FMT_COMPILE("{:016x}{:016x}"), hash.high64, hash.low64);
}

void append_csv_line(Text& text, std::span<const std::string_view> fields) {
  for (const std::string_view field : fields) {
    append_csv_text(text, field);
    text.push_back(',');
  }
  text.back() = '\n';
}

void append_json_line(Text& text, std::span<const std::string_view> fields) {
  for (size_t column = 0; column < fields.size(); ++column) {
    text.push_back(column == 0 ? '{' : ',');
    append_json_text(text, kColumnNames[column]);
    text.push_back(':');
    column == kHopColumnIndex ? append_text(text, fields[column]) : append_json_text(text, fields[column]);
  }
  append_text(text, "}\n");
}

}  // namespace

std::span<const std::string_view> list_transfer_columns(bool has_currency) {
  return std::span(kColumnNames).first(kColumnNames.size() - !has_currency);
}

void visit_transfer_rows(const WitnessBatch& batch, const TransferRowVisitor& visit) {
  std::vector<std::string> accounts;
  TransferDetails details;
  batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
    accounts.clear();
    for (const WitnessHop& hop : hops) accounts.push_back(batch.accounts[hop.source_index].to_string());
    const std::string cycle_id = compute_cycle_id(accounts, batch.find_canonical_start(hops));
    for (size_t index = 0; index < hops.size(); ++index) {
      decode_transfer_details(hops[index].details, hops[index].time, details);
      const std::string hop_text = std::to_string(index + 1);
      const std::array<std::string_view, kColumnNames.size()> fields{
          cycle_id,     hop_text,       details.id,      accounts[index], accounts[(index + 1) % hops.size()],
          details.time, details.amount, details.currency};
      visit(index + 1, fields);
    }
  });
}

void append_transfer_lines(const WitnessBatch& batch, const CycleTextOptions& options, Text& text,
                           const TextSink& sink) {
  const auto append_line = options.format == CycleTextFormat::kCsv ? append_csv_line : append_json_line;
  const size_t column_count = list_transfer_columns(options.has_currency).size();
  visit_transfer_rows(batch, [&](unsigned hop, std::span<const std::string_view> fields) {
    // The rows of a cycle stay together when the lines of several blocks interleave.
    if (hop == 1) flush_text(text, sink, kTextFlushBytes);
    append_line(text, fields.first(column_count));
  });
}

}  // namespace roundtrip
