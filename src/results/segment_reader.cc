#include "results/segment_reader.h"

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
  CycleEnumerator enumerator;
};

BlockReader::BlockReader(ByteSpan block) : state_(std::make_unique<State>()) {
  ByteReader payload = open_block_payload(block);
  state_->accounts = AccountList::read_encoded(payload);
  const uint8_t version = load_unaligned<BlockHeader>(block.data()).version;
  state_->graph = decode_block_graph(version, payload, state_->accounts.size());
  state_->enumerator.load_graph(state_->graph, state_->accounts);
}

BlockReader::~BlockReader() = default;

const AccountList& BlockReader::get_accounts() const { return state_->accounts; }

CycleTotals BlockReader::compute_totals() {
  CycleTotals totals;
  state_->enumerator.count_cycles(totals);
  return totals;
}

void BlockReader::visit_cycles(const CycleBatchVisitor& visit) { visit_cycles_through(kNoVertex, visit); }

void BlockReader::visit_cycles_through(uint32_t account_index, const CycleBatchVisitor& visit) {
  list_cycles(state_->graph, state_->accounts, state_->enumerator, account_index, visit);
}

}  // namespace roundtrip
