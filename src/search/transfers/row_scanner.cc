// The owner's side of search/transfers/extension_query.h.
#include <algorithm>
#include <optional>
#include <ranges>

#include "graph/time_scale.h"
#include "search/transfers/extension_query.h"

namespace roundtrip {
namespace {

// A row of at most this many entries is scanned without a binary search.
constexpr uint32_t kShortRowSizeMax = 24;
// The binary searches for one state cost about as much as scanning this many entries.
constexpr size_t kEntriesPerSearch = 16;
constexpr size_t kPrefetchRequestCount = 8;
constexpr size_t kAnswerHeaderBytes = 2 * sizeof(uint32_t);

class RowScanner {
 public:
  RowScanner(const GraphPartition& partition, ByteReader query)
      : rule_(partition.layout.transfers().rule()),
        codec_(partition.layout),
        options_(query.read_value<ExtensionOptions>()),
        direction_(options_.direction == kForward ? kForward : kBackward),
        first_index_(query.read_varint()),
        free_count_(query.read_varint()),
        state_set_(rule_) {
    const RowLocator locator(partition);
    while (!query.is_at_end()) read_request(locator, query);
  }

  Buffer answer_requests() {
    answer_.resize(kAnswerHeaderBytes);
    uint32_t position = 0;
    std::optional<uint32_t> next_index;
    while (position < requests_.size() && !next_index) {
      prefetch_rows(position);
      next_index = scan_row(position, position == 0 ? first_index_ : 0);
      if (!next_index) ++position;
    }
    store_unaligned(answer_.data(), position);
    store_unaligned(answer_.data() + sizeof(position), next_index.value_or(0));
    return std::move(answer_);
  }

 private:
  struct Request {
    RowLocation location;
    Vertex start;
    Vertex excluded_neighbor;
    uint32_t first_state;
    uint32_t state_count;
  };
  // The entries whose bucket and time, in the query's direction, are in these intervals.
  struct Window {
    std::pair<uint64_t, uint64_t> buckets;
    TickInterval times;
  };
  struct IndexRange {
    uint32_t first;
    uint32_t end;
  };

  void read_request(const RowLocator& locator, ByteReader& query) {
    Request& request = *requests_.extend(1);
    request.location = locator.locate_row(query.read_varint());
    request.start = query.read_varint();
    request.excluded_neighbor = query.read_varint() - 1;
    request.first_state = states_.size();
    while (const uint64_t age_code = query.read_varint()) {
      const Transfer transfer = read_transfer(rule_, query);
      if (age_code - 1 > kTickMax || transfer.time < 0 || transfer.time > kTickMax)
        throw Error(ErrorCode::kCorrupt, "a state has the time {} and the age {}", transfer.time,
                    age_code - 1);
      const int64_t time = orient_time(direction_, transfer.time);
      states_.push_back({time, transfer.amount, time - static_cast<int64_t>(age_code - 1)});
    }
    request.state_count = states_.size() - request.first_state;
  }

  TransferRow get_row(const Request& request) const {
    return request.location.table->get_row(direction_, request.location.row);
  }

  void prefetch_rows(size_t position) const {
    if (position + 2 * kPrefetchRequestCount >= requests_.size()) return;
    const RowLocation& location = requests_[position + 2 * kPrefetchRequestCount].location;
    location.table->prefetch_offset(direction_, location.row);
    const TransferRow row = get_row(requests_[position + kPrefetchRequestCount]);
    __builtin_prefetch(row.get_entry(0));
    __builtin_prefetch(row.get_entry(row.size / 2));
  }

  // Answers the hops of one request from `first_index` of its row on. If the answer is full before they end,
  // returns the index of the next.
  std::optional<uint32_t> scan_row(uint32_t position, uint32_t first_index) {
    const Request& request = requests_[position];
    const TransferRow row = get_row(request);
    if (row.size == 0) return std::nullopt;
    const std::span<const ChainState> states =
        std::span(states_).subspan(request.first_state, request.state_count);
    if (!states.empty()) state_set_.assign_states(direction_, states);
    if (row.size <= kShortRowSizeMax) return scan_entries(position, row, {first_index, row.size});
    list_ranges(row, states);
    for (const IndexRange range : ranges_) {
      if (const auto next_index =
              scan_entries(position, row, {std::max(range.first, first_index), range.end}))
        return next_index;
      first_index = std::max(first_index, range.end);
    }
    return std::nullopt;
  }

  // Sets `ranges_`, which may overlap, to a superset of the entries that can extend `states`.
  void list_ranges(const TransferRow& row, std::span<const ChainState> states) {
    ranges_.clear();
    if (states.empty()) return append_ranges(row, {{0, UINT64_MAX}, {-kTickMax, kTickMax}});
    const bool merges_buckets = states.size() * kEntriesPerSearch > row.size;
    Window window = get_window(states[0]);
    for (const ChainState& state : states.subspan(1)) {
      const Window next = get_window(state);
      if (next.times.first <= window.times.last + 1 && (merges_buckets || next.buckets == window.buckets)) {
        window.buckets = {std::min(window.buckets.first, next.buckets.first),
                          std::max(window.buckets.second, next.buckets.second)};
        window.times.last = std::max(window.times.last, next.times.last);
      } else {
        append_ranges(row, std::exchange(window, next));
      }
    }
    append_ranges(row, window);
    std::ranges::sort(ranges_, {}, &IndexRange::first);
  }

  Window get_window(const ChainState& state) const {
    return {rule_.get_adjacent_buckets(direction_, state.amount),
            {state.time + rule_.get_min_gap(),
             std::min(state.time + rule_.get_max_gap(), state.origin + rule_.get_max_span())}};
  }

  void append_ranges(const TransferRow& row, const Window& window) {
    const auto get_bound = [](uint64_t key) {
      return static_cast<int64_t>(std::min<uint64_t>(key, kTickMax));
    };
    const int64_t first_time = std::max(direction_ == kForward ? window.times.first : -window.times.last,
                                        get_bound(options_.bounds.first[kHopTime]));
    const int64_t last_time = std::min(direction_ == kForward ? window.times.last : -window.times.first,
                                       get_bound(options_.bounds.last[kHopTime]));
    if (first_time > last_time) return;
    const auto get_key = [&](uint32_t index) {
      const uint8_t* entry = row.get_entry(index);
      return std::pair(rule_.get_amount_bucket(codec_.load_amount(entry)), codec_.load_time(entry));
    };
    uint32_t index = 0;
    const auto advance_to = [&](uint64_t bucket, int64_t time) {
      const auto indexes = std::views::iota(index, row.size);
      return index +=
             std::ranges::lower_bound(indexes, std::pair(bucket, time), {}, get_key) - indexes.begin();
    };
    const auto get_bound_bucket = [&](const HopKeys& keys) {
      return rule_.get_amount_bucket(std::bit_cast<double>(keys[kHopAmount]));
    };
    const uint64_t last_bucket = std::min(window.buckets.second, get_bound_bucket(options_.bounds.last));
    for (uint64_t bucket = std::max(window.buckets.first, get_bound_bucket(options_.bounds.first));
         bucket <= last_bucket;) {
      const uint32_t first = advance_to(bucket, first_time);
      if (first == row.size) return;
      const auto [found_bucket, found_time] = get_key(first);
      if (found_bucket == bucket && found_time <= last_time)
        ranges_.push_back({first, advance_to(bucket, last_time + 1)});
      bucket = std::max(bucket + 1, found_bucket);
    }
  }

  std::optional<uint32_t> scan_entries(uint32_t position, const TransferRow& row, IndexRange range) {
    const Request& request = requests_[position];
    const Vertex vertex = request.location.vertex;
    const Vertex first_neighbor = request.start + (direction_ == kForward ? 0 : 1);
    const Vertex last_neighbor = options_.only_closes != 0 ? request.start : kNoVertex;
    for (uint32_t index = range.first; index < range.end; ++index) {
      const uint8_t* entry = row.get_entry(index);
      const Vertex neighbor = codec_.load_neighbor(entry);
      if (neighbor < first_neighbor || neighbor > last_neighbor) continue;
      const Transfer transfer{codec_.load_time(entry), codec_.load_amount(entry)};
      const HopKeys keys = get_hop_keys(transfer, neighbor);
      if (options_.sample_mask != 0 && (compute_sample_hash(vertex, keys) & options_.sample_mask) != 0)
        continue;
      const int64_t time = orient_time(direction_, transfer.time);
      const int64_t origin = request.state_count == 0 ? time : state_set_.find_origin(time, transfer.amount);
      const bool is_repeat =
          neighbor != request.start && (neighbor == vertex || neighbor == request.excluded_neighbor);
      if (origin == StateSet::kInfeasible || is_repeat || !options_.bounds.contains(keys)) continue;
      if (free_count_ == 0) return index;
      --free_count_;
      uint8_t* output = answer_.extend(2 * kVarintBytesMax + row.entry_bytes);
      output = write_varint(output, position - std::exchange(answered_position_, position));
      output = write_varint(std::copy_n(entry, row.entry_bytes, output), time - origin);
      answer_.resize(output - answer_.data());
    }
    return std::nullopt;
  }

  const TransferRule rule_;
  const EntryCodec codec_;
  const ExtensionOptions options_;
  const Direction direction_;
  const uint32_t first_index_;
  uint64_t free_count_;  // the hops that the answer can still take
  Array<Request> requests_;
  Array<ChainState> states_;

  StateSet state_set_;
  Array<IndexRange> ranges_;
  Buffer answer_;
  uint32_t answered_position_ = 0;  // the request of the last hop
};

}  // namespace

Buffer answer_extension_query(const GraphPartition& partition, ByteReader query) {
  return RowScanner(partition, query).answer_requests();
}

}  // namespace roundtrip
