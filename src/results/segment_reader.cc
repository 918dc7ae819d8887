#include "results/segment_reader.h"

#include <optional>

#include "results/block_codec.h"
#include "results/cycle_lister.h"

namespace roundtrip {

AccountList read_block_accounts(ByteSpan block) {
  ByteReader payload = open_block_payload(block);
  return AccountList::read_encoded(payload);
}

struct BlockReader::State {
  AccountList accounts;
  CycleGraph graph;
  uint32_t required_account = kNoVertex;
  std::optional<CycleEnumerator> enumerator;
};

BlockReader::BlockReader(ByteSpan block, uint32_t required_account) : state_(std::make_unique<State>()) {
  ByteReader payload = open_block_payload(block);
  AccountList& accounts = state_->accounts = AccountList::read_encoded(payload);
  const uint8_t version = load_unaligned<BlockHeader>(block.data()).version;
  CycleGraph& graph = state_->graph = decode_block_graph(version, payload, accounts.size());
  state_->required_account = required_account;
  if (required_account != kNoVertex && !std::ranges::equal(graph.starts, std::array{required_account})) {
    graph.keep_pairings_through(required_account);
    const Array<Vertex> indexes = graph.number_vertices();
    accounts.append_selected(std::exchange(accounts, {}), indexes);
    state_->required_account = std::ranges::find(indexes, required_account) - indexes.begin();
  }
  state_->enumerator.emplace(graph, accounts);
}

BlockReader::~BlockReader() = default;

const AccountList& BlockReader::get_accounts() const { return state_->accounts; }

CycleTotals BlockReader::compute_totals() {
  CycleTotals totals;
  state_->enumerator->count_cycles(totals);
  return totals;
}

void BlockReader::visit_cycles(const CycleBatchVisitor& visit) {
  list_cycles(state_->graph, state_->accounts, *state_->enumerator, state_->required_account, visit);
}

}  // namespace roundtrip
