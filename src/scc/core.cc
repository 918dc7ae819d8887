#include "scc/core.h"

#include <bitset>

#include "exchange/all_to_all.h"
#include "scc/edge_sample.h"
#include "scc/fetch.h"
#include "scc/pivot_traversal.h"

namespace roundtrip {
namespace {

// Worker i supplies pivot i. Several pivots cover a component of loosely linked communities in few rounds.
constexpr uint32_t kPivotCountMax = kNoPivot;

using PivotSet = std::bitset<kPivotCountMax>;

// A traversal dies out early unless its start has many edges in both directions.
uint32_t select_pivot(const std::array<Adjacency, 2>& rows) {
  uint32_t pivot = 0;
  uint32_t best_degree = 0;
  for (uint32_t index = 0; index < rows[kForward].get_row_count(); ++index) {
    const uint32_t degree = std::min(rows[kForward].get_degree(index), rows[kBackward].get_degree(index));
    if (degree <= best_degree) continue;
    best_degree = degree;
    pivot = index;
  }
  return pivot;
}

// Element i holds pivots that pivot i reaches: a vertex with labels i and j lies on a path from i to j.
std::vector<PivotSet> find_pivot_links(SccWorker& worker, const PivotLabels& labels, uint32_t pivot_count) {
  std::vector<PivotSet> links(pivot_count);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (!labels.is_reached(kForward, index) || !labels.is_reached(kBackward, index)) continue;
    links[labels.pivots[kForward][index]][labels.pivots[kBackward][index]] = true;
  }
  std::vector<Buffer> outgoing(worker.exchange.get_worker_count());
  for (uint32_t pivot = 0; pivot < pivot_count; ++pivot) append_value(outgoing[pivot], links[pivot]);
  PivotSet own_links;
  for (const Buffer& part : exchange_buffers(worker.exchange, std::move(outgoing))) {
    if (!part.empty()) own_links |= ByteReader(part).read_value<PivotSet>();
  }
  Buffer bytes;
  if (worker.worker_index < pivot_count) append_value(bytes, own_links);
  const std::vector<Buffer> gathered = worker.exchange.gather_all(bytes);
  for (uint32_t pivot = 0; pivot < pivot_count; ++pivot) {
    links[pivot] = ByteReader(gathered[pivot]).read_value<PivotSet>();
  }
  return links;
}

// Returns the largest set of pivots that all reach each other.
PivotSet select_connected_pivots(std::vector<PivotSet> links) {
  for (size_t middle = 0; middle < links.size(); ++middle) {
    for (PivotSet& reached : links) {
      if (reached[middle]) reached |= links[middle];
    }
  }
  PivotSet largest;
  for (size_t pivot = 0; pivot < links.size(); ++pivot) {
    PivotSet connected;
    for (size_t other = 0; other < links.size(); ++other) {
      connected[other] = links[pivot][other] && links[other][pivot];
    }
    if (connected.count() > largest.count()) largest = connected;
  }
  return largest;
}

PivotLabels label_from_pivots(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot) {
  PivotTraversal traversal(worker, rows, pivot, /*label_count=*/1);
  while (traversal.try_run_round()) {
  }
  return std::move(traversal.get_labels());
}

// All pivots that label a vertex in the result are in one component. Hubs prove that long before the dense
// rounds, which then need not tell the pivots apart.
PivotLabels label_from_connected_pivots(SccWorker& worker, const std::array<Adjacency, 2>& rows) {
  constexpr uint64_t kEdgeGrowthPerCheck = 4;
  const uint32_t pivot_count = std::min(worker.exchange.get_worker_count(), kPivotCountMax);
  const uint32_t pivot = worker.worker_index < pivot_count ? select_pivot(rows) : kNoVertex;
  PivotSet connected;
  {
    PivotTraversal traversal(worker, rows, pivot, pivot_count);
    const auto update_connected_pivots = [&] {
      if (connected.count() < pivot_count)
        connected = select_connected_pivots(find_pivot_links(worker, traversal.get_labels(), pivot_count));
      if (connected.count() == pivot_count) traversal.merge_labels();
    };
    for (uint64_t next_edge_count = worker.row_count_max / kEdgeGrowthPerCheck; traversal.try_run_round();) {
      if (traversal.get_followed_edge_count() < next_edge_count) continue;
      next_edge_count = kEdgeGrowthPerCheck * traversal.get_followed_edge_count();
      update_connected_pivots();
    }
    update_connected_pivots();
    if (connected.count() == pivot_count) return std::move(traversal.get_labels());
  }
  return label_from_pivots(worker, rows,
                           pivot != kNoVertex && connected[worker.worker_index] ? pivot : kNoVertex);
}

// Contraction costs a remote read per edge that ends outside the core.
constexpr uint64_t kEdgesPerCoreEdgeMax = 32;

struct ProxyReport {
  Vertex proxy;
  uint32_t member_count;
};

}  // namespace

Array<CoreRelation> find_core(SccWorker& worker, Adjacency& in_edges) {
  std::array<Adjacency, 2> rows{sample_out_edges(worker, in_edges), std::move(in_edges)};
  worker.finish_step("sample");
  const PivotLabels labels = label_from_connected_pivots(worker, rows);
  worker.finish_step("traverse");
  in_edges = std::move(rows[kBackward]);

  Array<CoreRelation> relations(worker.row_count, CoreRelation::kUnknown);
  for (uint32_t index = 0; index < worker.get_proxy_index(); ++index) {
    if (labels.is_reached(kBackward, index)) {
      const bool is_member = labels.is_reached(kForward, index);
      relations[index] = is_member ? CoreRelation::kMember : CoreRelation::kAncestor;
    }
  }
  // Every source of an edge into the core is reached backward, because the core has only expanded vertices.
  for (const uint32_t index : labels.frontiers[kBackward]) relations[index] = CoreRelation::kAncestor;

  std::array<uint64_t, 3> counts = {0, in_edges.neighbors.size(), labels.frontiers[kBackward].size()};
  auto& [core_edge_count, edge_count, unexpanded_count] = counts;
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (relations[index] == CoreRelation::kMember) core_edge_count += in_edges.get_degree(index);
  }
  worker.exchange.reduce_all(counts, Reduction::kSum);
  if (core_edge_count * kEdgesPerCoreEdgeMax < edge_count) {
    std::ranges::fill(relations, CoreRelation::kUnknown);
  } else if (unexpanded_count == 0) {
    std::replace(relations.begin(), relations.begin() + worker.get_proxy_index(), CoreRelation::kUnknown,
                 CoreRelation::kNonAncestor);
  }
  return relations;
}

void contract_core(SccWorker& worker, const Array<CoreRelation>& relations, Adjacency& in_edges) {
  const Vertex proxy = worker.get_vertex(worker.get_proxy_index());
  const std::vector<ProxyReport> reports = gather_values(
      worker.exchange,
      ProxyReport{proxy, static_cast<uint32_t>(std::ranges::count(relations, CoreRelation::kMember))});
  if (std::ranges::max(reports, {}, &ProxyReport::member_count).member_count == 0) return;
  in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    return relations[index] == CoreRelation::kMember ? 0 : row.size();
  });
  Array<Vertex>& sources = in_edges.neighbors;
  fetch_values(
      worker, worker, relations, sources.size(), [&](size_t i) { return sources[i]; },
      [&](size_t i, CoreRelation relation) {
        if (relation == CoreRelation::kMember) sources[i] = proxy;
      });
  in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    size_t size = std::remove(row.begin(), row.end(), proxy) - row.begin();
    if (size < row.size() && relations[index] != CoreRelation::kNonAncestor) row[size++] = proxy;
    return size;
  });
  // The proxy's row is the last.
  for (uint32_t index = 0; index < worker.get_proxy_index(); ++index) {
    if (relations[index] == CoreRelation::kAncestor && in_edges.get_degree(index) > 0)
      sources.push_back(worker.get_vertex(index));
  }
  sources.push_back(reports[(worker.worker_index + 1) % reports.size()].proxy);
  in_edges.offsets.back() = static_cast<uint32_t>(sources.size());
}

}  // namespace roundtrip
