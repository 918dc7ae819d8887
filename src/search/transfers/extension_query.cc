// The worker's side of the query. The owner's is in search/transfers/row_scanner.cc.
#include "search/transfers/extension_query.h"

#include <numeric>

#include "base/hash.h"
#include "graph/packed_key.h"
#include "search/query/query_format.h"

namespace roundtrip {
namespace {

// The consumer can prefetch for this many hops at a time.
constexpr size_t kConsumedHopCountMax = 64;

static_assert(std::has_unique_object_representations_v<ExtensionOptions>);

}  // namespace

uint64_t compute_sample_hash(Vertex vertex, const HopKeys& keys) {
  return mix_bits(mix_bits(mix_bits(pack_key(vertex, keys[kHopNeighbor])) + keys[kHopTime]) +
                  keys[kHopAmount]);
}

ExtensionReader::ExtensionReader(PartitionClient& client, const GraphLayout& layout, size_t round_size)
    : rule_(layout.transfers().rule()), codec_(layout), round_(client, layout), round_size_(round_size) {}

bool ExtensionReader::read_hops(const ExtensionOptions& options, std::span<const ExtensionRequest> requests,
                                const HopConsumer& consume) {
  const auto direction = static_cast<Direction>(options.direction);
  std::vector<Cursor> cursors = distribute_requests(requests);
  const auto is_active = [](const Cursor& cursor) { return !cursor.request_indexes.empty(); };
  while (const size_t active_count = std::ranges::count_if(cursors, is_active)) {
    const size_t share = divide_rounding_up(round_size_, active_count);
    for (uint32_t partition = 0; partition < cursors.size(); ++partition) {
      const Cursor& cursor = cursors[partition];
      if (!is_active(cursor)) continue;
      Buffer& query = round_.get_query(partition);
      append_value(query, QueryKind::kExtensions);
      append_value(query, options);
      append_varint(query, cursor.first_index);
      append_varint(query, share);
      for (size_t i = 0, state_count = 0; i < cursor.request_indexes.size() && state_count < share; ++i) {
        const ExtensionRequest& request = requests[cursor.request_indexes[i]];
        append_request(direction, request, query);
        state_count += std::max<size_t>(request.states.size(), 1);
      }
    }
    const std::vector<ByteReader> answers = round_.exchange_queries();
    for (uint32_t partition = 0; partition < cursors.size(); ++partition) {
      if (is_active(cursors[partition]) &&
          !read_answer(direction, requests, answers[partition], cursors[partition], consume))
        return false;
    }
  }
  return true;
}

std::vector<ExtensionReader::Cursor> ExtensionReader::distribute_requests(
    std::span<const ExtensionRequest> requests) {
  Array<uint32_t> ends(round_.get_partition_count(), 0);
  for (const ExtensionRequest& request : requests) ++ends[round_.get_partition(request.vertex)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  request_indexes_.resize(requests.size());
  for (uint32_t index = 0; index < requests.size(); ++index)
    request_indexes_[ends[round_.get_partition(requests[index].vertex)]++] = index;
  std::vector<Cursor> cursors;
  for (uint32_t first = 0; const uint32_t end : ends)
    cursors.push_back({std::span(request_indexes_).first(end).subspan(std::exchange(first, end))});
  return cursors;
}

void ExtensionReader::append_request(Direction direction, const ExtensionRequest& request,
                                     Buffer& query) const {
  append_varint(query, round_.get_key(request.vertex));
  append_varint(query, request.start);
  append_varint(query, Vertex{request.excluded_neighbor + 1});
  const ChainState* previous = nullptr;
  for (const ChainState& state : request.states) {
    if (!state.is_extensible) continue;
    // Many transfers of a payroll have one time.
    if (previous != nullptr && previous->time == state.time && previous->amount == state.amount &&
        previous->origin >= state.origin)
      continue;
    previous = &state;
    append_varint(query, state.time - state.origin + 1);
    append_transfer(rule_, {orient_time(direction, state.time), state.amount}, query);
  }
  check_invariant(request.states.empty() || previous != nullptr, "a request has an extensible state");
  append_varint(query, 0);
}

bool ExtensionReader::read_answer(Direction direction, std::span<const ExtensionRequest> requests,
                                  ByteReader answer, Cursor& cursor, const HopConsumer& consume) const {
  const auto check_position = [&](uint64_t position, uint64_t end) {
    if (position >= end) throw Error(ErrorCode::kCorrupt, "an answer names request {} of {}", position, end);
  };
  const auto finished_count = answer.read_value<uint32_t>();
  const auto next_index = answer.read_value<uint32_t>();
  check_position(finished_count, cursor.request_indexes.size() + 1);
  std::array<ExtensionHop, kConsumedHopCountMax> hops;
  for (uint64_t position = 0; !answer.is_at_end();) {
    size_t count = 0;
    for (; count < hops.size() && !answer.is_at_end(); ++count) {
      check_position(position += answer.read_varint(), cursor.request_indexes.size());
      const ExtensionRequest& request = requests[cursor.request_indexes[position]];
      const RowEntry entry = codec_.load_entry(answer.read_bytes(codec_.get_entry_bytes()).data());
      const int64_t time = orient_time(direction, entry.transfer.time);
      const int64_t origin = time - static_cast<int64_t>(answer.read_varint());
      hops[count] = {{time, entry.transfer.amount, origin, request.tag, entry.is_extensible},
                     request.start,
                     entry.neighbor};
    }
    if (!consume(std::span(hops).first(count))) return false;
  }
  cursor = {cursor.request_indexes.subspan(finished_count), next_index};
  return true;
}

}  // namespace roundtrip
