#include "index/block_query.h"

#include <numeric>

#include "results/witness/transfer_rows.h"
#include "results/witness/witness_filter.h"

namespace roundtrip {
namespace {

// Ends the enumeration of a block early.
struct VisitStopped {};

}  // namespace

CycleTextOptions get_text_options(const CycleQuery& query) {
  return {.format = query.is_jsonl() ? CycleTextFormat::kJsonl : CycleTextFormat::kCsv,
          .max_length = query.max_length(),
          .lists_transfers = query.lists_transfers(),
          .has_currency = query.has_currency()};
}

void apply_closed_since(const CycleQuery& query, BlockReader& reader) {
  if (!query.has_closed_since_whole()) return;
  ClosedSince closed_since{{query.closed_since_whole(), query.closed_since_fraction()}};
  if (query.has_format_period_seconds()) closed_since.format_period_seconds = query.format_period_seconds();
  reader.get_witnesses().keep_witnesses(
      [&](std::span<const WitnessHop> hops) { return is_closed_since(hops.back(), closed_since); });
}

BlockQuery::BlockQuery(const CycleQuery& query) : query_(query), options_(get_text_options(query)) {
  accounts_.reserve(query.accounts_size());
  for (const std::string& id : query.accounts()) accounts_.insert(AccountView::parse_text(id));
}

size_t BlockQuery::mark_accounts(const AccountList& accounts, std::span<uint8_t> is_marked) const {
  if (accounts_.empty()) {
    std::ranges::fill(is_marked, 1);
    return is_marked.size();
  }
  if (accounts_.size() == 1) {
    const AccountView account = *accounts_.begin();
    size_t index = 0;
    while (index < accounts.size() && accounts[index] != account) ++index;
    if (index == accounts.size()) return 0;
    return is_marked[index] = 1;
  }
  size_t marked_count = 0;
  for (size_t index = 0; index < accounts.size(); ++index)
    marked_count += is_marked[index] = accounts_.contains(accounts[index]);
  return marked_count;
}

bool BlockQuery::visit_matches(ByteSpan block, unsigned min_length, unsigned max_length, uint64_t& checkpoint,
                               const Visitor& visit) {
  const size_t required_count = query_.needs_all_accounts() ? accounts_.size() : 1;
  const auto mark_block_accounts = [&](const AccountList& accounts, std::span<uint8_t> is_marked) {
    if (mark_accounts(accounts, is_marked) < required_count) std::ranges::fill(is_marked, 0);
  };
  BlockReader reader(block, {mark_block_accounts, min_length, max_length});
  apply_closed_since(query_, reader);
  renderer_.reset();

  const AccountList& accounts = reader.get_accounts();
  Array<uint8_t> is_marked;
  Array<uint32_t> kept_indexes;
  const Visitor visit_complete_matches = [&](const MatchedCycles& cycles) {
    if (is_marked.empty()) {
      is_marked.assign(accounts.size(), 0);
      mark_accounts(accounts, is_marked);
    }
    kept_indexes.clear();
    for (size_t index = 0; index < cycles.get_count(); ++index) {
      const auto has_mark = [&](uint32_t account_index) { return is_marked[account_index] != 0; };
      if (std::cmp_equal(std::ranges::count_if(cycles.get_cycle(index), has_mark), required_count))
        kept_indexes.append(cycles.get_cycle(index));
    }
    return kept_indexes.empty() || visit({accounts, cycles.length, kept_indexes, cycles.witness});
  };
  const Visitor& visit_cycles = required_count > 1 ? visit_complete_matches : visit;
  if (query_.lists_transfers()) return visit_witnesses(reader.get_witnesses(), visit_cycles);
  try {
    const auto visit_batch = [&](unsigned length, std::span<const uint32_t> indexes) {
      check_cycle_length(length, options_.max_length);
      if (!indexes.empty() && !visit_cycles({accounts, length, indexes})) throw VisitStopped();
    };
    reader.visit_cycles(visit_batch, &checkpoint);
  } catch (const VisitStopped&) {
    return false;
  }
  return true;
}

bool BlockQuery::visit_witnesses(const WitnessBatch& batch, const Visitor& visit) const {
  bool should_continue = true;
  Array<uint32_t> cycle;
  batch.visit_witnesses([&](std::span<const WitnessHop> hops) {
    if (!should_continue) return;
    check_cycle_length(hops.size(), options_.max_length);
    cycle.clear();
    for (const WitnessHop& hop : hops) cycle.push_back(hop.source_index);
    std::ranges::rotate(cycle, cycle.begin() + batch.find_canonical_start(hops));
    should_continue = visit({batch.accounts, static_cast<unsigned>(hops.size()), cycle, hops});
  });
  return should_continue;
}

void BlockQuery::append_rows(const MatchedCycles& cycles, std::string& rows) {
  Text text;
  const TextSink sink = [&](std::string_view lines) { rows += lines; };
  if (query_.lists_transfers()) {
    WitnessBatch batch;
    for (WitnessHop hop : cycles.witness) {
      batch.accounts.push_back(cycles.accounts[std::exchange(hop.source_index, batch.hops.size())]);
      batch.hops.push_back(hop);
    }
    batch.lengths.push_back(cycles.length);
    append_transfer_lines(batch, options_, text, sink);
  } else {
    if (!renderer_) renderer_.emplace(options_, cycles.accounts);
    renderer_->append_lines(cycles.length, cycles.indexes, text, sink);
  }
  flush_text(text, sink);
}

}  // namespace roundtrip
