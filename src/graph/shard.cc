// The account blob has the frames of graph/account_frames.h. An edge frame is
//
//   varint edge count, varint largest source, the sources in the VertexCodec of that bound,
//   then per target: varint difference from the previous target in the frame (or from 0), varint edge count.
#include "graph/shard.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr std::string_view kAccountMagic = "RTSHACC1";
constexpr std::string_view kEdgeMagic = "RTSHEDG1";

void decode_edge_frame(ByteSpan frame, uint64_t account_count, Array<uint32_t>& targets,
                       Array<Vertex>& sources) {
  ByteReader reader(frame);
  const uint64_t edge_count = reader.read_varint();
  const uint64_t source_max = reader.read_varint();
  if (edge_count > frame.size() || source_max >= kNoVertex) {
    throw Error(ErrorCode::kCorrupt, "edge frame of {} bytes has {} edges and largest source {}",
                frame.size(), edge_count, source_max);
  }
  const VertexCodec codec(source_max + 1);
  const uint8_t* packed = reader.read_bytes(edge_count * codec.get_width()).data();
  sources.resize(edge_count);
  for (size_t i = 0; i < edge_count; ++i) sources[i] = codec.load_vertex(packed, i);

  // Short runs are filled with fixed-length stores, which the array's padding allows.
  constexpr size_t kFillCount = kArrayPaddingBytes / sizeof(uint32_t);
  targets.resize(edge_count);
  uint64_t target = 0;
  for (size_t position = 0; position < edge_count;) {
    target += reader.read_varint();
    const uint64_t run_length = reader.read_varint();
    if (target >= account_count || run_length > edge_count - position) {
      throw Error(ErrorCode::kCorrupt, "edge frame has {} edges to target {} of {} accounts", run_length,
                  target, account_count);
    }
    for (size_t offset = 0; offset < run_length; offset += kFillCount) {
      std::fill_n(targets.data() + position + offset, kFillCount, static_cast<uint32_t>(target));
    }
    position += run_length;
  }
}

}  // namespace

ShardWriter::ShardWriter(BlobAccess& blobs, uint32_t shard_index)
    : account_blob_(blobs.create_blob(fmt::format("accounts-{}", shard_index))),
      edge_blob_(blobs.create_blob(fmt::format("in-edges-{}", shard_index))),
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
  const Vertex source_max = std::ranges::max(sources_);
  const VertexCodec codec(uint64_t{source_max} + 1);
  frame_.clear();
  append_varint(frame_, sources_.size());
  append_varint(frame_, source_max);
  uint8_t* packed = frame_.extend(sources_.size() * codec.get_width());
  for (const Vertex source : sources_) packed = codec.store_vertex(packed, source);

  runs_.push_back(sources_.size());
  for (size_t run = 0; run + 1 < runs_.size(); ++run) {
    const uint32_t target = get_high_half(runs_[run]);
    check_invariant(target >= last_target_, "in-edges are appended in ascending order of target");
    append_varint(frame_, run == 0 ? target : target - last_target_);
    append_varint(frame_, get_low_half(runs_[run + 1]) - get_low_half(runs_[run]));
    last_target_ = target;
  }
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
    decode_edge_frame(reader.read_frame(), shard.account_count(), targets, sources);
    if (sources.size() > shard.edge_count() - edge_count) {
      throw Error(ErrorCode::kCorrupt, "blob {} has more than {} edges", shard.in_edges().id(),
                  shard.edge_count());
    }
    visit(targets, sources);
  }
}

}  // namespace roundtrip
