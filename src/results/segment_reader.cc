#include "results/segment_reader.h"

#include "results/block_codec.h"
#include "results/cycle_lister.h"

namespace roundtrip {

AccountList read_block_accounts(ByteSpan block) {
  ByteReader payload = open_block_payload(block);
  return AccountList::read_encoded(payload);
}

struct BlockReader::State {
  State(ByteReader payload, ByteSpan block)
      : accounts(AccountList::read_encoded(payload)),
        graph(
            decode_block_graph(load_unaligned<BlockHeader>(block.data()).version, payload, accounts.size())),
        enumerator(graph, accounts) {}

  AccountList accounts;
  CycleGraph graph;
  CycleEnumerator enumerator;
};

BlockReader::BlockReader(ByteSpan block)
    : state_(std::make_unique<State>(open_block_payload(block), block)) {}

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
