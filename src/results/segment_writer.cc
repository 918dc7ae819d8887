#include "results/segment_writer.h"

#include "base/compute_pool.h"
#include "results/accounts/account_digests.h"
#include "results/block_codec.h"

namespace roundtrip {
namespace {

// Removing pairings takes several passes over a block, so it is skipped if at most one in this many has no
// cycle. Those are mostly the smallest.
constexpr size_t kPairingsPerEmptyPairingMin = 64;

void remove_empty_pairings(CycleGraph& graph, AccountList& accounts, std::span<const uint64_t> cycle_counts) {
  if (std::ranges::count(cycle_counts, 0U) * kPairingsPerEmptyPairingMin <= cycle_counts.size()) return;
  Array<uint32_t> is_kept(cycle_counts.size());
  std::ranges::transform(cycle_counts, is_kept.begin(), [](uint64_t count) { return count > 0; });
  graph.keep_pairings(is_kept);
  AccountList used_accounts;
  used_accounts.append_selected(accounts, graph.number_vertices());
  accounts = std::move(used_accounts);
  ComputePool::run_pending_jobs();
}

}  // namespace

void SegmentWriter::record_start(Vertex start, uint64_t cycle_count) {
  if (cycle_count > 0 && counted_starts_.contains(start)) heaviest_starts_[start] += cycle_count;
}

// Returns the number of cycles of all `starts`.
uint64_t SegmentWriter::record_starts(const CycleGraph& graph, std::span<const Vertex> starts,
                                      std::span<const uint64_t> cycle_counts) {
  Array<uint64_t> counts_by_start(starts.size(), 0);
  for (const uint32_t start_index : graph.self_loops) ++counts_by_start[start_index];
  for (size_t pairing = 0; const CycleGraph::PairingSet& set : graph.pairing_sets) {
    for (const uint32_t start_index : set.start_indexes)
      counts_by_start[start_index] += cycle_counts[pairing++];
  }
  uint64_t cycle_count = 0;
  for (size_t i = 0; i < starts.size(); ++i) {
    record_start(starts[i], counts_by_start[i]);
    cycle_count += counts_by_start[i];
  }
  return cycle_count;
}

// Each step frees its memory for the next, which allows larger blocks.
uint64_t SegmentWriter::write_numbered_block(CycleGraph& graph, std::span<const Vertex> starts,
                                             AccountList accounts) {
  const Array<uint64_t> cycle_counts =
      CycleEnumerator(graph, digest_accounts(accounts)).count_cycles(totals_);
  const uint64_t cycle_count = record_starts(graph, starts, cycle_counts);
  if (cycle_count > 0 && consume_block_) {
    remove_empty_pairings(graph, accounts, cycle_counts);
    Buffer block;
    encode_block(graph, accounts, block);
    consume_block_(block);
  }
  graph.clear();
  return cycle_count;
}

uint64_t SegmentWriter::write_blocks(std::span<CycleGraph> graphs) {
  std::vector<Array<Vertex>> starts;
  std::vector<uint32_t> account_offsets = {0};
  Array<Vertex> vertices;
  for (CycleGraph& graph : graphs) {
    starts.emplace_back(graph.get_vertices(kForward, 0));
    Array<Vertex> numbered = graph.number_vertices();
    vertices.empty() ? vertices.swap(numbered) : vertices.append(numbered);
    account_offsets.push_back(vertices.size());
    ComputePool::run_pending_jobs();
  }
  if (vertices.empty()) return 0;
  AccountList all_accounts;
  resolve_accounts_(std::exchange(vertices, {}), all_accounts);
  if (graphs.size() == 1) return write_numbered_block(graphs[0], starts[0], std::move(all_accounts));
  uint64_t cycle_count = 0;
  for (size_t i = 0; i < graphs.size(); ++i) {
    AccountList accounts;
    for (size_t index = account_offsets[i]; index < account_offsets[i + 1]; ++index)
      accounts.push_back(all_accounts[index]);
    cycle_count += write_numbered_block(graphs[i], starts[i], std::move(accounts));
  }
  return cycle_count;
}

}  // namespace roundtrip
