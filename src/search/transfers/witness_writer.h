// Finds the witnesses of candidates, and writes each cycle whose witness is in the task's slice and begins
// with the candidate's first hop.
#pragma once

#include <memory>

#include "results/witness/witness_block.h"
#include "search/transfers/chain_finder.h"
#include "search/transfers/half_join.h"

namespace roundtrip {

class WitnessWriter {
 public:
  // The arguments must outlive the writer.
  WitnessWriter(WorkerContext& context, PartitionClient& client, const SearchRequest& request,
                const TransferRule& rule, const TransferSlice& slice, size_t memory_bytes,
                const WorkBudget& budget);

  // Candidates are collected, so that one round of queries serves many.
  void add_candidate(Candidate candidate);
  // Writes the witnesses of the collected candidates.
  void flush_candidates();
  // Finishes the segment. The result has no children.
  SearchResult finish();

 private:
  struct Hop {
    uint32_t account;  // of the source, in accounts_
    uint32_t pair;
    std::optional<uint32_t> index;  // among the transfers of the pair
    Transfer transfer;
  };

  void fetch_candidate_data();
  bool try_add_witness(Candidate candidate, std::span<const uint32_t> accounts,
                       std::span<const uint32_t> pairs);
  void write_witnesses(std::span<const uint8_t> lengths, std::span<const Hop> hops);
  bool try_add_details(std::span<const Hop> hops, bool is_divisible, WitnessBatch& batch);

  WorkerContext& context_;
  PartitionClient& client_;
  const SearchRequest& request_;
  const TransferSlice& slice_;
  const WorkBudget& budget_;
  const TickConverter ticks_;
  const size_t hop_count_max_;
  const size_t details_bytes_max_;
  PairTransfers pairs_;
  ChainFinder finder_;
  DetailsReader details_;

  CandidateList candidates_;
  // For each hop of the candidates, the numbers of its source and its pair.
  Array<uint32_t> candidate_accounts_;
  Array<uint32_t> candidate_pairs_;
  AccountList accounts_;
  Array<uint8_t> witness_lengths_;
  Array<Hop> witness_hops_;  // of each witness, from its earliest

  std::unique_ptr<BlobWriter> segment_;
  SearchResult result_;
};

}  // namespace roundtrip
