#include "search/transfers/transfer_slice.h"

#include <algorithm>

#include "base/hash.h"

namespace roundtrip {

uint32_t compute_cycle_hash(std::span<const Vertex> cycle) {
  uint64_t hash = 0;
  for (const Vertex vertex : cycle) hash = mix_bits(hash + vertex + 1);
  return hash >> 32;
}

TransferSlice::TransferSlice(const SliceRecord& record)
    : work_share_(record.has_work_share() ? record.work_share() : 1) {
  if (record.has_last_cycle_hash())
    hashes_ = {record.first_cycle_hash(), uint64_t{record.last_cycle_hash()} + 1};
  for (const HopBoundRecord& bound : record.hop_bounds()) {
    if (bound.depth() < 1 || bound.depth() > kCycleLengthMax || bound.field() >= kHopFieldCount)
      throw Error(ErrorCode::kCorrupt, "a slice bounds field {} at depth {}", bound.field(), bound.depth());
    HopBounds& bounds = bounds_[bound.is_backward() ? kBackward : kForward][bound.depth() - 1];
    bounds.first[bound.field()] = bound.first_key();
    bounds.last[bound.field()] = bound.last_key();
  }
}

SearchTask TransferSlice::to_task(Vertex start) const {
  SearchTask task;
  task.set_first_start(start);
  task.set_end_start(start + 1);
  task.mutable_slice()->set_work_share(work_share_);
  if (hashes_.get_size() < HashInterval().get_size()) {
    task.mutable_slice()->set_first_cycle_hash(hashes_.first);
    task.mutable_slice()->set_last_cycle_hash(hashes_.end - 1);
  }
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= kCycleLengthMax; ++depth) {
      const HopBounds& bounds = get_bounds(side, depth);
      for (uint32_t field = 0; field < kHopFieldCount; ++field) {
        if (bounds.first[field] == 0 && bounds.last[field] == UINT64_MAX) continue;
        HopBoundRecord& record = *task.mutable_slice()->add_hop_bounds();
        record.set_is_backward(side == kBackward);
        record.set_depth(depth);
        record.set_field(field);
        record.set_first_key(bounds.first[field]);
        record.set_last_key(bounds.last[field]);
      }
    }
  }
  return task;
}

bool TransferSlice::has_hop_bounds() const { return bounds_ != TransferSlice().bounds_; }

unsigned TransferSlice::get_min_depth(Direction side) const {
  for (unsigned depth = kCycleLengthMax; depth > 0; --depth) {
    if (!get_bounds(side, depth).contains({})) return depth;
  }
  return side == kForward ? 1 : 0;
}

bool TransferSlice::has_witness(std::span<const Vertex> cycle, std::span<const Transfer> transfers,
                                unsigned first_hop) const {
  const size_t length = cycle.size();
  const size_t forward_length = first_hop == 0 ? length : first_hop;
  for (unsigned depth = 1; depth <= kCycleLengthMax; ++depth) {
    const HopKeys forward_keys =
        depth <= forward_length ? get_hop_keys(transfers[depth - 1], cycle[depth % length]) : HopKeys();
    const HopKeys backward_keys = depth <= length - forward_length
                                      ? get_hop_keys(transfers[length - depth], cycle[length - depth])
                                      : HopKeys();
    if (!get_bounds(kForward, depth).contains(forward_keys) ||
        !get_bounds(kBackward, depth).contains(backward_keys))
      return false;
  }
  return true;
}

std::vector<TransferSlice> TransferSlice::split_interval(KeyPosition position,
                                                         std::span<const WeightedKey> sample,
                                                         double part_count) const {
  double total_weight = 0;
  for (const WeightedKey& element : sample) total_weight += element.weight;
  const double target_weight = total_weight / std::max(part_count, 2.0);
  const auto get_part_bounds = [&](TransferSlice& part) -> HopBounds& {
    return part.bounds_[position.side][position.depth - 1];
  };
  std::vector<TransferSlice> parts = {*this};
  double part_weight = 0;
  for (size_t index = 0; index < sample.size();) {
    const uint64_t key = sample[index].key;
    double key_weight = 0;
    for (; index < sample.size() && sample[index].key == key; ++index) key_weight += sample[index].weight;
    // This holds for the last key if it has not held before, so there are at least two parts.
    if (part_weight > 0 && part_weight + key_weight / 2 > target_weight) {
      get_part_bounds(parts.back()).last[position.field] = key - 1;
      get_part_bounds(parts.emplace_back(*this)).first[position.field] = key;
      part_weight = 0;
    }
    part_weight += key_weight;
    parts.back().work_share_ = work_share_ * part_weight / total_weight;
  }
  check_invariant(parts.size() > 1, "a sample with two distinct keys divides a slice");
  return parts;
}

std::vector<TransferSlice> TransferSlice::split_hashes(uint64_t first_hash, uint64_t part_count) const {
  const uint64_t size = hashes_.end - first_hash;
  std::vector<TransferSlice> parts(std::min(part_count, size), *this);
  for (size_t index = 0; index < parts.size(); ++index) {
    TransferSlice& part = parts[index];
    part.hashes_ = {first_hash + size * index / parts.size(), first_hash + size * (index + 1) / parts.size()};
    part.work_share_ *=
        static_cast<double>(part.hashes_.get_size()) / static_cast<double>(hashes_.get_size());
  }
  return parts;
}

}  // namespace roundtrip
