// The account blob has the frames of graph/account_frames.h, and the edge blob those of graph/edge_frame.h.
#include "graph/shard.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr std::string_view kAccountMagic = "RTSHACC1";
constexpr std::string_view kEdgeMagic = "RTSHEDG2";

std::unique_ptr<BlobWriter> create_deferred_blob(BlobAccess& blobs, std::string_view name) {
  std::unique_ptr<BlobWriter> writer = blobs.create_blob(name, BlobLifetime::kTemporary);
  writer->defer_sync();
  return writer;
}

}  // namespace

ShardWriter::ShardWriter(BlobAccess& blobs, uint32_t shard_index, OrdinalLayout layout)
    : layout_(layout),
      account_blob_(create_deferred_blob(blobs, fmt::format("accounts-{}", shard_index))),
      edge_blob_(create_deferred_blob(blobs, fmt::format("in-edges-{}", shard_index))),
      account_writer_(FrameWriter(*account_blob_, kAccountMagic)),
      edge_writer_(*edge_blob_, kEdgeMagic) {}

void ShardWriter::append_in_edges(std::span<const uint64_t> keys) {
  while (!keys.empty()) {
    const size_t count = std::min(keys.size(), kFrameEdgeCount - sources_.size());
    const uint32_t first_edge = sources_.size();
    Vertex* sources = sources_.extend(count);
    uint32_t previous_target = runs_.empty() ? kNoVertex : get_high_half(runs_.back());
    uint64_t* run = runs_.extend(count);
    for (uint32_t i = 0; i < count; ++i) {
      const uint64_t key = keys[i];
      sources[i] = get_low_half(key);
      // A branch would be mispredicted at the end of every run.
      *run = pack_key(get_high_half(key), first_edge + i);
      run += std::exchange(previous_target, get_high_half(key)) != get_high_half(key);
    }
    runs_.resize(run - runs_.data());
    keys = keys.subspan(count);
    if (sources_.size() == kFrameEdgeCount) flush_edges();
  }
}

void ShardWriter::flush_edges() {
  if (sources_.empty()) return;
  for (const uint64_t run : runs_) {
    check_invariant(std::exchange(last_target_, get_high_half(run)) <= get_high_half(run),
                    "in-edges are appended in ascending order of target");
  }
  runs_.push_back(sources_.size());
  encode_edge_frame(runs_, sources_, layout_, frame_);
  edge_writer_.write_frame(frame_);
  shard_.set_edge_count(shard_.edge_count() + sources_.size());
  runs_.clear();
  sources_.clear();
}

GraphShard ShardWriter::finish() {
  shard_.set_account_count(account_writer_.finish());
  flush_edges();
  check_invariant(shard_.edge_count() == 0 || last_target_ < shard_.account_count(),
                  "every target has an account");
  *shard_.mutable_accounts() = account_blob_->finish();
  *shard_.mutable_in_edges() = edge_blob_->finish();
  return shard_;
}

void scan_accounts(BlobSource& blobs, const GraphShard& shard, const AccountRunVisitor& visit) {
  FrameReader reader(blobs, shard.accounts(), kAccountMagic);
  scan_account_frames(reader, shard.account_count(), visit);
}

AccountList load_accounts(BlobSource& blobs, const GraphShard& shard) {
  FrameReader reader(blobs, shard.accounts(), kAccountMagic);
  return read_account_frames(reader, shard.account_count());
}

void scan_in_edges(BlobSource& blobs, const GraphShard& shard, const InEdgeVisitor& visit) {
  FrameReader reader(blobs, shard.in_edges(), kEdgeMagic);
  Array<uint32_t> targets;
  Array<Vertex> sources;
  for (uint64_t edge_count = 0; edge_count < shard.edge_count(); edge_count += sources.size()) {
    decode_edge_frame(reader.read_frame(), reader.get_version(), shard.account_count(), targets, sources);
    if (sources.size() > shard.edge_count() - edge_count) {
      throw Error(ErrorCode::kCorrupt, "blob {} has more than {} edges", shard.in_edges().id(),
                  shard.edge_count());
    }
    visit(targets, sources);
  }
}

}  // namespace roundtrip
