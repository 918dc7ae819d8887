#include "search/transfers/witness_writer.h"

#include <algorithm>
#include <numeric>

#include "search/query/account_query.h"

namespace roundtrip {
namespace {

// The limits of a block, which its readers hold whole.
constexpr size_t kBlockHopCountMax = 100'000;
constexpr size_t kBlockDetailsBytesMax = size_t{4} << 20;
// The shares of the writer's memory. The hops take the remaining half.
constexpr size_t kCacheDivisor = 4;
constexpr size_t kFinderDivisor = 8;
// The details are in the answers, which may have twice the limit, and in the block.
constexpr size_t kDetailsDivisor = 24;
// The memory per hop, without PairTransfers::kBytesPerPair and the copies of its account's text.
constexpr size_t kBytesPerHop = 256;
// An account's text is in an answer, in three lists and in the block.
constexpr size_t kAccountCopyCount = 5;
// A transfer whose index is unknown gets a key of its own with this pair number.
constexpr uint32_t kNoPair = UINT32_MAX - 1;

size_t select_hop_count_max(const SearchRequest& request, size_t memory_bytes) {
  const size_t text_bytes_max = request.account_count_by_text_size().empty()
                                    ? kAccountIdBytesMax
                                    : request.account_count_by_text_size().size() - 1;
  const size_t bytes_per_hop =
      kBytesPerHop + PairTransfers::kBytesPerPair + kAccountCopyCount * text_bytes_max;
  return std::min({memory_bytes / 2 / bytes_per_hop, kBlockHopCountMax,
                   kBlockDetailsBytesMax / std::max<size_t>(text_bytes_max, 1)});
}

}  // namespace

WitnessWriter::WitnessWriter(WorkerContext& context, PartitionClient& client, const SearchRequest& request,
                             const TransferRule& rule, const TransferSlice& slice, size_t memory_bytes,
                             const WorkBudget& budget)
    : context_(context),
      client_(client),
      request_(request),
      slice_(slice),
      budget_(budget),
      ticks_(request.layout().transfers().time_scale()),
      hop_count_max_(select_hop_count_max(request, memory_bytes)),
      details_bytes_max_(std::min(memory_bytes / kDetailsDivisor, kBlockDetailsBytesMax)),
      pairs_(client, request.layout(), memory_bytes / kCacheDivisor),
      finder_(rule, pairs_, memory_bytes / kFinderDivisor, budget),
      details_(client, request.layout()) {}

void WitnessWriter::add_candidate(Candidate candidate) {
  candidates_.add_candidate(candidate);
  if (candidates_.get_hop_count() >= hop_count_max_) flush_candidates();
}

SearchResult WitnessWriter::finish() {
  flush_candidates();
  if (segment_) *result_.mutable_segment() = segment_->finish();
  return std::move(result_);
}

void WitnessWriter::flush_candidates() {
  if (candidates_.get_hop_count() == 0) return;
  fetch_candidate_data();
  witness_lengths_.clear();
  witness_hops_.clear();
  size_t first_hop = 0;
  candidates_.visit_candidates([&](Candidate candidate) {
    budget_.poll_node();
    const size_t length = candidate.cycle.size();
    if (try_add_witness(candidate, std::span(candidate_accounts_).subspan(first_hop, length),
                        std::span(candidate_pairs_).subspan(first_hop, length)) &&
        std::ranges::count(request_.counted_starts(), candidate.cycle[0]) > 0)
      ++(*result_.mutable_cycle_count_by_start())[candidate.cycle[0]];
    first_hop += length;
  });
  candidates_.clear();
  if (!witness_lengths_.empty()) write_witnesses(witness_lengths_, witness_hops_);
}

void WitnessWriter::fetch_candidate_data() {
  pairs_.clear();
  candidate_accounts_.clear();
  candidate_pairs_.clear();
  KeyNumbering account_keys;
  Array<Vertex> vertices;
  candidates_.visit_candidates([&](Candidate candidate) {
    for (size_t hop = 0; hop < candidate.cycle.size(); ++hop) {
      const Vertex source = candidate.cycle[hop];
      candidate_accounts_.push_back(account_keys.insert_key(source));
      if (account_keys.size() > vertices.size()) vertices.push_back(source);
      candidate_pairs_.push_back(
          pairs_.add_pair(source, candidate.cycle[hop + 1 < candidate.cycle.size() ? hop + 1 : 0]));
    }
  });
  pairs_.fetch_pairs();
  fetch_accounts(client_, request_.layout(), vertices, accounts_);
}

// The witness is a chain whose last transfer is latest. Among those it begins at the smallest account ID, and
// among those it is the one that the ChainFinder selects. None of this depends on ranks or on the order of
// the input.
bool WitnessWriter::try_add_witness(Candidate candidate, std::span<const uint32_t> accounts,
                                    std::span<const uint32_t> pairs) {
  const size_t length = pairs.size();
  std::array<uint32_t, 2 * kCycleLengthMax> repeated_pairs;
  std::ranges::copy(pairs, std::ranges::copy(pairs, repeated_pairs.begin()).out);
  const auto try_find_chain = [&](size_t first_hop, int64_t min_last_time) {
    return finder_.try_find_chain(std::span(repeated_pairs).subspan(first_hop, length), min_last_time);
  };
  if (!try_find_chain(candidate.first_hop, 0)) {
    if (!candidate.is_proven) return false;
    throw Error(ErrorCode::kCorrupt,
                "the rows and the pairs of a cycle through vertex {} have different transfers",
                candidate.cycle[0]);
  }
  std::array<Hop, kCycleLengthMax> hops;            // from the earliest
  std::array<Transfer, kCycleLengthMax> transfers;  // from the start vertex
  for (size_t hop = 0, position = candidate.first_hop; hop < length; ++hop, ++position) {
    if (position == length) position = 0;
    transfers[position] = finder_.get_transfer(hop);
    hops[hop] = {accounts[position], pairs[position], finder_.find_index(hop), transfers[position]};
  }
  if (request_.task().has_slice() &&
      !slice_.has_witness(candidate.cycle, std::span(transfers).first(length), candidate.first_hop))
    return false;
  const int64_t last_time = hops[length - 1].transfer.time;
  for (size_t first_hop = 0; first_hop < length; ++first_hop) {
    if (first_hop == candidate.first_hop) continue;
    const bool wins_ties = accounts_[accounts[first_hop]] < accounts_[hops[0].account];
    if (try_find_chain(first_hop, wins_ties ? last_time : last_time + 1)) return false;
  }
  witness_lengths_.push_back(length);
  witness_hops_.append(std::span(hops).first(length));
  return true;
}

// Writes one block, or several if the details are long.
void WitnessWriter::write_witnesses(std::span<const uint8_t> lengths, std::span<const Hop> hops) {
  WitnessBatch batch;
  batch.lengths.append(lengths);
  Array<uint32_t> batch_indexes(accounts_.size(), UINT32_MAX);
  for (const Hop& hop : hops) {
    if (batch_indexes[hop.account] == UINT32_MAX) {
      batch_indexes[hop.account] = batch.accounts.size();
      batch.accounts.push_back(accounts_[hop.account]);
    }
    batch.hops.push_back({batch_indexes[hop.account]});
  }
  if (!request_.count_only() && !try_add_details(hops, lengths.size() > 1, batch)) {
    batch = {};
    batch_indexes = {};
    const std::span<const uint8_t> first_lengths = lengths.first(lengths.size() / 2);
    const size_t first_hop_count = std::accumulate(first_lengths.begin(), first_lengths.end(), size_t{0});
    write_witnesses(first_lengths, hops.first(first_hop_count));
    return write_witnesses(lengths.subspan(first_lengths.size()), hops.subspan(first_hop_count));
  }
  add_witness_totals(*result_.mutable_totals(), batch);
  if (request_.count_only()) return;
  Buffer block;
  encode_witness_block(batch, block);
  if (!segment_)
    segment_ = context_.blobs.create_blob(fmt::format("segment-{}", context_.exchange.get_worker_index()));
  segment_->append(block);
}

// Sets the times and details of the batch's hops. Returns false if `is_divisible` and the details are too
// long.
bool WitnessWriter::try_add_details(std::span<const Hop> hops, bool is_divisible, WitnessBatch& batch) {
  KeyNumbering transfer_keys;
  Array<TransferKey> transfers;
  Array<uint32_t> numbers;
  for (const Hop& hop : hops) {
    numbers.push_back(transfer_keys.insert_key(hop.index ? pack_key(hop.pair, *hop.index)
                                                         : pack_key(kNoPair, numbers.size())));
    if (transfer_keys.size() > transfers.size())
      transfers.push_back({pairs_.get_source(hop.pair), pairs_.get_target(hop.pair), hop.transfer});
  }
  std::vector<ByteSpan> details;
  if (!details_.try_fetch_details(transfers, details_bytes_max_, details)) return false;
  size_t details_bytes = 0;
  for (size_t index = 0; index < hops.size(); ++index) {
    batch.hops[index].time = ticks_.to_time(hops[index].transfer.time);
    batch.hops[index].details = details[numbers[index]];
    details_bytes += batch.hops[index].details.size();
  }
  return !is_divisible || details_bytes <= details_bytes_max_;
}

}  // namespace roundtrip
