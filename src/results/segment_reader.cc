#include "results/segment_reader.h"

#include <optional>

#include "results/accounts/account_digests.h"
#include "results/accounts/account_packing.h"
#include "results/block_codec.h"
#include "results/cycle_lister.h"
#include "results/witness/witness_block.h"

namespace roundtrip {

AccountList read_block_accounts(ByteSpan block) {
  ByteReader payload = open_block_payload(block);
  AccountList accounts;
  unpack_accounts(payload, accounts);
  return accounts;
}

struct BlockReader::State {
  void decode_block(ByteSpan block, const CycleSelection* selection);
  void select_witnesses(const CycleSelection& selection);
  void select_pairings(const CycleSelection& selection);

  AccountList accounts;
  CycleGraph graph;
  Array<uint8_t> is_marked;               // by account; empty without a selection
  std::optional<WitnessBatch> witnesses;  // replaces the other members
};

void BlockReader::State::decode_block(ByteSpan block, const CycleSelection* selection) {
  if (block.size() >= sizeof(BlockHeader) && is_witness_block(block)) {
    witnesses = decode_witness_block(block);
    if (selection != nullptr) select_witnesses(*selection);
    return;
  }
  ByteReader payload = open_block_payload(block);
  unpack_accounts(payload, accounts);
  if (selection != nullptr) {
    is_marked.assign(accounts.size(), 0);
    selection->mark_accounts(accounts, is_marked);
  }
  if (selection == nullptr || as_text(is_marked).find('\1') != std::string_view::npos)
    graph = decode_block_graph(load_unaligned<BlockHeader>(block.data()).version, payload, accounts.size());
  if (selection != nullptr) select_pairings(*selection);
  check_block_graph(graph);
}

void BlockReader::State::select_witnesses(const CycleSelection& selection) {
  is_marked.assign(witnesses->accounts.size(), 0);
  selection.mark_accounts(witnesses->accounts, is_marked);
  witnesses->keep_witnesses([&](std::span<const WitnessHop> hops) {
    return hops.size() >= selection.min_length && hops.size() <= selection.max_length &&
           std::ranges::any_of(hops, [&](const WitnessHop& hop) { return is_marked[hop.source_index] != 0; });
  });
}

void BlockReader::State::select_pairings(const CycleSelection& selection) {
  graph.keep_pairings_through(is_marked, selection.min_length, selection.max_length);
  const Array<Vertex> indexes = graph.number_vertices();
  accounts.append_selected(std::exchange(accounts, {}), indexes);
  const Array<uint8_t> previous_marks = std::exchange(is_marked, {});
  for (const Vertex index : indexes) is_marked.push_back(previous_marks[index]);
}

BlockReader::BlockReader(ByteSpan block) : state_(std::make_unique<State>()) {
  state_->decode_block(block, nullptr);
}

BlockReader::BlockReader(ByteSpan block, const CycleSelection& selection)
    : state_(std::make_unique<State>()) {
  state_->decode_block(block, &selection);
}

BlockReader::~BlockReader() = default;

const AccountList& BlockReader::get_accounts() const {
  return state_->witnesses ? state_->witnesses->accounts : state_->accounts;
}

WitnessBatch& BlockReader::get_witnesses() {
  check_block_format(state_->witnesses.has_value(), "the block has no transfers");
  return *state_->witnesses;
}

const CycleGraph* BlockReader::find_graph() const { return state_->witnesses ? nullptr : &state_->graph; }

CycleTotals BlockReader::compute_totals() {
  CycleTotals totals;
  if (state_->witnesses) {
    add_witness_totals(totals, *state_->witnesses);
  } else {
    CycleEnumerator(state_->graph, digest_accounts(state_->accounts)).count_cycles(totals);
  }
  return totals;
}

void BlockReader::visit_cycles(const CycleBatchVisitor& visit, uint64_t* checkpoint) {
  if (state_->witnesses) return list_witness_cycles(*state_->witnesses, visit);
  // A listing uses no digest, and computing those of long IDs would take a large part of its time.
  CycleEnumerator enumerator(state_->graph, Array<uint64_t>(state_->accounts.size(), 0));
  list_cycles(state_->graph, state_->accounts, enumerator, state_->is_marked, visit, checkpoint);
}

}  // namespace roundtrip
