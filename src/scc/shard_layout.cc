#include "scc/shard_layout.h"

#include <algorithm>

#include "scc/scc.h"

namespace roundtrip {
namespace {

struct ShardAssignment {
  uint32_t shard_index;
  uint32_t worker_index;
  uint64_t account_count;
};

std::vector<ShardAssignment> gather_assignments(Exchange& exchange, const SccRequest& request) {
  Buffer bytes;
  for (const auto& [shard_index, shard] : request.shards()) {
    append_value(bytes, ShardAssignment{shard_index, exchange.get_worker_index(), shard.account_count()});
  }
  std::vector<ShardAssignment> assignments;
  for (const Buffer& part : exchange.gather_all(bytes)) {
    for (ByteReader reader(part); !reader.is_at_end();) {
      assignments.push_back(reader.read_value<ShardAssignment>());
    }
  }
  std::ranges::sort(assignments, {}, &ShardAssignment::shard_index);
  return assignments;
}

}  // namespace

ShardLayout::ShardLayout(Exchange& exchange, const SccRequest& request)
    : worker_count_(exchange.get_worker_count()), extents_by_worker_(worker_count_) {
  std::vector<uint64_t> account_counts(worker_count_);
  for (const auto [shard_index, worker_index, account_count] : gather_assignments(exchange, request)) {
    check_invariant(shard_index == first_vertices_.size(), "every shard has exactly one worker");
    const auto first_index = static_cast<uint32_t>(account_counts[worker_index]);
    first_vertices_.push_back(first_index * worker_count_ + worker_index);
    account_counts[worker_index] += account_count;
    extents_by_worker_[worker_index].push_back({shard_index, static_cast<uint32_t>(account_count)});
    if (worker_index != exchange.get_worker_index()) continue;
    local_shards_.push_back({shard_index, first_index, request.shards().at(shard_index)});
    add_shard_sizes(local_shards_.back().shard, local_totals_);
  }
  const uint64_t account_count_max = std::ranges::max(account_counts);
  if (!can_number_vertices(worker_count_, account_count_max)) {
    throw Error(ErrorCode::kInvalidInput, "{} workers of up to {} accounts exceed the limit of {} vertices",
                worker_count_, account_count_max, kNoVertex);
  }
  account_count_max_ = static_cast<uint32_t>(account_count_max);
  stored_numbering_ = VertexNumbering(static_cast<uint32_t>(first_vertices_.size()));
}

Vertex ShardLayout::find_stored_vertex(Vertex vertex) const {
  uint32_t index = vertex / worker_count_;
  for (const auto [shard_index, account_count] : extents_by_worker_[vertex % worker_count_]) {
    if (index < account_count) return stored_numbering_.make_vertex(index, shard_index);
    index -= account_count;
  }
  return kNoVertex;
}

Adjacency ShardLayout::load_in_edges(BlobSource& blobs, std::vector<bool>& has_self_loop) const {
  if (local_totals_.edge_count() > UINT32_MAX) {
    throw Error(ErrorCode::kOutOfMemory, "a worker has {} edges and the limit is {}; use more workers",
                local_totals_.edge_count(), UINT32_MAX);
  }
  Adjacency rows;
  rows.offsets.assign(local_totals_.account_count() + 1, 0);
  rows.neighbors.reserve(local_totals_.edge_count());
  for (const LocalShard& local : local_shards_) {
    const auto append_edges = [&](std::span<const uint32_t> targets, std::span<const Vertex> sources) {
      // Without these copies, every store would reload the members.
      const VertexNumbering numbering = stored_numbering_;
      const uint32_t worker_count = worker_count_;
      const uint32_t shard_index = local.shard_index;
      uint32_t* row_ends = &rows.offsets[local.first_index + 1];
      auto end = static_cast<uint32_t>(rows.neighbors.size());
      Vertex* neighbors = rows.neighbors.extend(sources.size());
      for (size_t i = 0; i < sources.size(); ++i) {
        const uint32_t source_shard = numbering.get_shard(sources[i]);
        const uint32_t source_index = numbering.get_local_index(sources[i]);
        neighbors[i] = first_vertices_[source_shard] + source_index * worker_count;
        row_ends[targets[i]] = ++end;
        if (source_index == targets[i] && source_shard == shard_index) [[unlikely]]
          has_self_loop[local.first_index + source_index] = true;
      }
    };
    scan_in_edges(blobs, local.shard, append_edges);
  }
  // An empty row ends where its predecessor ends.
  for (size_t i = 1; i < rows.offsets.size(); ++i) {
    rows.offsets[i] = std::max(rows.offsets[i], rows.offsets[i - 1]);
  }
  return rows;
}

}  // namespace roundtrip
