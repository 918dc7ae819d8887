#include "results/segment_reader.h"

#include "results/block_decoder.h"
#include "results/block_format.h"
#include "results/cycle_lister.h"

namespace roundtrip {
namespace {

static_assert(kBlockHeaderBytes == sizeof(BlockHeader));

ByteReader open_payload(ByteSpan block) {
  if (get_block_size(block) != block.size()) {
    throw Error(ErrorCode::kCorrupt, "segment block has {} bytes; its header says {}", block.size(),
                get_block_size(block));
  }
  if (load_unaligned<BlockHeader>(block.data()).checksum != compute_block_checksum(block)) {
    throw Error(ErrorCode::kCorrupt, "segment block of {} bytes fails its checksum", block.size());
  }
  return ByteReader(block.subspan(sizeof(BlockHeader)));
}

}  // namespace

void add_cycles(CycleTotals& sum, unsigned length, uint64_t cycle_count, uint64_t digest) {
  while (static_cast<unsigned>(sum.count_by_length_size()) < length) sum.add_count_by_length(0);
  (*sum.mutable_count_by_length())[static_cast<int>(length) - 1] += cycle_count;
  sum.set_digest(sum.digest() + digest);
}

void add_totals(CycleTotals& sum, const CycleTotals& part) {
  unsigned length = 0;
  for (const uint64_t cycle_count : part.count_by_length()) add_cycles(sum, ++length, cycle_count, 0);
  sum.set_digest(sum.digest() + part.digest());
}

size_t get_block_size(ByteSpan header) {
  const auto fields = ByteReader(header).read_value<BlockHeader>();
  if (fields.magic != BlockHeader{}.magic || fields.payload_size > kBlockPayloadBytesMax) {
    throw Error(ErrorCode::kCorrupt, "data is not a segment block");
  }
  if (fields.version < kBlockVersionMin || fields.version > kBlockVersion) {
    throw Error(ErrorCode::kCorrupt, "segment block has format version {}; this release reads {} to {}",
                fields.version, kBlockVersionMin, kBlockVersion);
  }
  return sizeof(BlockHeader) + fields.payload_size;
}

AccountList read_block_accounts(ByteSpan block) {
  ByteReader payload = open_payload(block);
  return AccountList::read_encoded(payload);
}

struct BlockReader::State {
  AccountList accounts;
  CycleGraph graph;
  CycleEnumerator enumerator;
};

BlockReader::BlockReader(ByteSpan block) : state_(std::make_unique<State>()) {
  ByteReader payload = open_payload(block);
  state_->accounts = AccountList::read_encoded(payload);
  const uint8_t version = load_unaligned<BlockHeader>(block.data()).version;
  state_->graph = decode_block_records(version, payload, state_->accounts.size());
  state_->enumerator.load_graph(state_->graph, state_->accounts);
}

BlockReader::~BlockReader() = default;

const AccountList& BlockReader::get_accounts() const { return state_->accounts; }

CycleTotals BlockReader::compute_totals() {
  CycleTotals totals;
  for (const CycleGraph::Group& group : state_->graph.groups) {
    const auto [cycle_count, digest] = state_->enumerator.count_cycles(group);
    add_cycles(totals, state_->graph.get_cycle_length(group), cycle_count, digest);
  }
  return totals;
}

void BlockReader::visit_cycles(const CycleBatchVisitor& visit) { visit_cycles_through(kNoVertex, visit); }

void BlockReader::visit_cycles_through(uint32_t account_index, const CycleBatchVisitor& visit) {
  list_cycles(state_->graph, state_->accounts, state_->enumerator, account_index, visit);
}

}  // namespace roundtrip
