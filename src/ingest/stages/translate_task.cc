// Replaces the IDs of one `read` task with the numbers that their shards have returned.
#include "base/compute_pool.h"
#include "base/divider.h"
#include "base/grouped_loop.h"
#include "base/scatter_loop.h"
#include "base/sort.h"
#include "graph/packed_key.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/large_chunks.h"
#include "ingest/stages/lookup_writer.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

constexpr uint32_t kRouteInput = 0;
constexpr uint32_t kIndexInput = 1;
constexpr uint32_t kSinkInput = 2;

// Removing the duplicates among this many edges stays in the second-level cache. Only a hub has more.
constexpr size_t kSortedEdgeCountMax = 64 << 10;
// Small buckets are sorted together, so that they fill their ValueGroups.
constexpr size_t kSortedEdgeCountMin = 2 << 10;

uint32_t count_keyed_spans(const TranslateArguments& arguments) {
  return arguments.span_count() - arguments.lookup_round_counts_size();
}

// Calls `visit(shard, values)` with the groups that `number` has written for `span`.
void read_replies(TaskContext& context, const TranslateArguments& arguments, uint32_t input_index,
                  uint32_t span, const auto& visit) {
  const uint32_t destination = get_span_destination(context.task_index, span, arguments.second_destination());
  ValueGroup group;
  context.runtime.read_chunks(input_index, destination, [&](uint32_t shard, ByteSpan block) {
    for (ByteReader reader(block); !reader.is_at_end();) {
      read_index_group(reader, group);
      visit(shard, group);
    }
  });
}

void read_route_groups(TaskContext& context, uint32_t destination, const auto& visit) {
  ValueGroup group;
  context.runtime.read_chunks(kRouteInput, destination, [&](uint32_t, ByteSpan block) {
    ComputePool::run_pending_jobs();
    for (ByteReader reader(block); !reader.is_at_end();) {
      group.read_values(reader);
      visit(group);
    }
  });
}

void translate_keyed_spans(TaskContext& context, const IngestParameters& parameters,
                           const TranslateArguments& arguments) {
  IndexChunkWriter writer(context.runtime, kSourceChannel, parameters.shard_count());
  Array<uint32_t> ordinals;  // of the sources that the span sent, in that order
  ordinals.reserve(arguments.span_row_count_max());
  for (uint32_t span = 0; span < count_keyed_spans(arguments); ++span) {
    ordinals.clear();
    read_replies(context, arguments, kIndexInput, span, [&](uint32_t shard, const ValueGroup& indices) {
      std::ranges::transform(indices, ordinals.extend(indices.size()),
                             std::bind_front(std::plus(), shard * parameters.ordinal_stride()));
    });
    size_t source_count = 0;
    read_route_groups(context, span, [&](const ValueGroup& routes) {
      const uint32_t* next_ordinal = ordinals.data() + source_count;
      run_grouped_loop<4>(
          routes.size(), [&routes](size_t i) { return routes[i]; },
          [&](size_t, uint32_t route) {
            next_ordinal += route % 2;
            writer.append_index(route / 2, next_ordinal[-1]);
          });
      source_count = next_ordinal - ordinals.data();
    });
    check_invariant(source_count == ordinals.size(), "every source of a span has one local index");
    writer.flush_groups();
  }
  ordinals = {};
  writer.finish();
}

// An account's address is its handle (tasks.h) plus its shard times the handle stride.
class LookupTranslator {
 public:
  LookupTranslator(TaskContext& context, const IngestParameters& parameters,
                   const TranslateArguments& arguments)
      : context_(context),
        arguments_(arguments),
        ordinal_stride_(parameters.ordinal_stride()),
        handle_stride_(parameters.ordinal_stride() + parameters.sink_stride()),
        writer_(context.runtime, kEdgeChannel, parameters.shard_count()) {}

  IngestTaskResult run_task() {
    uint32_t span = count_keyed_spans(arguments_);
    for (uint32_t destination = span; const uint32_t round_count : arguments_.lookup_round_counts()) {
      load_addresses(span++, destination + (round_count - 1) * kRoundDestinationCount);
      for (uint32_t round = 0; round < round_count; ++round, destination += kRoundDestinationCount) {
        load_sources(destination);
        write_round_edges(destination);
      }
    }
    addresses_ = {};
    sources_ = {};
    writer_.finish();
    IngestTaskResult result;
    report_large_chunks(writer_, result);
    return result;
  }

 private:
  // The exclusive prefix sums of a count of the buckets, and then their total. Here and below,
  // `round_destination` is the first destination of a round.
  Array<uint32_t> list_offsets(uint32_t round_destination, BucketCount count) {
    Array<uint32_t> offsets(1, 0);
    read_route_groups(context_, round_destination + kBucketCounts,
                      [&](const ValueGroup& counts) { offsets.push_back(offsets.back() + counts[count]); });
    return offsets;
  }

  // Calls `visit(bucket, position, group)` with the groups of `destination`, which has the values of each
  // bucket at its element of `offsets`. `position` is that of the group's first value.
  void read_bucket_groups(uint32_t destination, const Array<uint32_t>& offsets, const auto& visit) {
    size_t bucket = 0;
    size_t position = 0;
    read_route_groups(context_, destination, [&](const ValueGroup& group) {
      check_invariant(position + group.size() <= offsets.back(),
                      "the counts of the buckets cover every group");
      while (position >= offsets[bucket + 1]) ++bucket;
      visit(bucket, position, group);
      position += group.size();
    });
    check_invariant(position == offsets.back(), "every counted value is in a group");
  }

  // Sets `key_offsets_` and `addresses_`.
  void load_addresses(uint32_t span, uint32_t last_round_destination) {
    constexpr uint32_t kUnknownSink = UINT32_MAX;
    const uint32_t stride = handle_stride_.get_divisor();
    key_offsets_ = list_offsets(last_round_destination, kSpanKeyCount);
    addresses_.clear();
    addresses_.reserve(key_offsets_.back());
    read_replies(context_, arguments_, kIndexInput, span, [&](uint32_t shard, const ValueGroup& replies) {
      std::ranges::transform(replies, addresses_.extend(replies.size()),
                             [first = shard * stride](uint32_t reply) {
                               return reply % 2 == 0 ? first + reply / 2 : kUnknownSink;
                             });
    });
    check_invariant(addresses_.size() == key_offsets_.back(), "every key of a span has one reply");
    uint32_t* sink = std::ranges::find(addresses_, kUnknownSink);
    if (sink != addresses_.end()) {
      read_replies(context_, arguments_, kSinkInput, span, [&](uint32_t shard, const ValueGroup& numbers) {
        for (const uint32_t number : numbers) {
          check_invariant(sink != addresses_.end(), "only a sink has a sink number");
          *sink = shard * stride + ordinal_stride_ + number;
          sink = std::find(sink + 1, addresses_.end(), kUnknownSink);
        }
      });
    }
    check_invariant(sink == addresses_.end(), "every sink has a sink number");

    Array<uint32_t> sent_addresses;  // of one bucket
    read_bucket_groups(last_round_destination + kKeyOrder, key_offsets_,
                       [&](size_t bucket, size_t position, const ValueGroup& indices) {
                         uint32_t* const addresses = addresses_.data() + key_offsets_[bucket];
                         if (position == key_offsets_[bucket]) {
                           sent_addresses.clear();
                           sent_addresses.append({addresses, addresses_.data() + key_offsets_[bucket + 1]});
                         }
                         const uint32_t* const sent =
                             sent_addresses.data() + (position - key_offsets_[bucket]);
                         run_grouped_loop(
                             indices.size(), [&indices](size_t i) { return indices[i]; },
                             [=](size_t i, uint32_t index) { addresses[index] = sent[i]; });
                       });
  }

  // Sets `sources_`.
  void load_sources(uint32_t round_destination) {
    Array<uint32_t> source_offsets = list_offsets(round_destination, kRoundSourceCount);
    Array<uint32_t> bucketed_sources(source_offsets.back());  // by the bucket of the source
    read_bucket_groups(round_destination + kSourceIndices, source_offsets,
                       [&](size_t bucket, size_t position, const ValueGroup& indices) {
                         std::ranges::transform(indices, &bucketed_sources[position],
                                                [addresses = &addresses_[key_offsets_[bucket]]](
                                                    uint32_t index) { return addresses[index]; });
                       });
    Array<uint32_t> target_offsets = list_offsets(round_destination, kRoundTargetCount);
    sources_.resize(target_offsets.back());
    read_route_groups(context_, round_destination + kRowBuckets, [&](const ValueGroup& buckets) {
      // The hardware prefetcher cannot follow one stream per bucket.
      constexpr size_t kPrefetchDistance = 16;
      const size_t row_count = buckets.size() / 2;
      std::array<uint32_t, ValueGroup::kSizeMax / 2> addresses;
      run_scatter_loop(
          row_count, 1, [&](size_t row) { return &source_offsets[buckets[2 * row]]; },
          [&, input = bucketed_sources.data()](size_t row, uint32_t position) {
            __builtin_prefetch(input + position + kPrefetchDistance);
            addresses[row] = input[position];
          });
      run_scatter_loop(
          row_count, 1, [&](size_t row) { return &target_offsets[buckets[2 * row + 1]]; },
          [&, output = sources_.data()](size_t row, uint32_t position) {
            __builtin_prefetch(output + position + kPrefetchDistance, 1);
            output[position] = addresses[row];
          });
    });
  }

  void write_round_edges(uint32_t round_destination) {
    const Array<uint32_t> offsets = list_offsets(round_destination, kRoundTargetCount);
    read_bucket_groups(
        round_destination + kTargetIndices, offsets,
        [&](size_t bucket, size_t position, const ValueGroup& indices) {
          if (edges_.size() >= (position == offsets[bucket] ? kSortedEdgeCountMin : kSortedEdgeCountMax))
            write_edges();
          const uint32_t* const addresses = &addresses_[key_offsets_[bucket]];
          const uint32_t* const sources = &sources_[position];
          uint64_t* const edges = edges_.extend(indices.size());
          for (size_t i = 0, count = indices.size(); i < count; ++i)
            edges[i] = pack_key(addresses[indices[i]], sources[i]);
        });
    write_edges();
  }

  void write_edges() {
    context_.throw_if_cancelled();
    sort_unique_keys(edges_);
    const uint32_t stride = handle_stride_.get_divisor();
    ValueGroup handles;
    ValueGroup ordinals;
    for (std::span<const uint64_t> rest = edges_; !rest.empty();) {
      const uint32_t shard = handle_stride_.get_quotient(get_high_half(rest[0]));
      std::span<const uint64_t> edges = rest.first(std::min<size_t>(rest.size(), ValueGroup::kSizeMax));
      edges = {edges.begin(), std::ranges::lower_bound(edges, pack_key((shard + 1) * stride, 0))};
      handles.resize(edges.size());
      ordinals.resize(edges.size());
      for (size_t i = 0; i < edges.size(); ++i) {
        const uint32_t source = get_low_half(edges[i]);
        handles[i] = get_high_half(edges[i]) - shard * stride;
        ordinals[i] = source - handle_stride_.get_quotient(source) * (stride - ordinal_stride_);
      }
      uint8_t* output = writer_.reserve(shard, 2 * handles.get_encoded_bytes_max());
      writer_.commit(shard, ordinals.write_values(handles.write_ascending(output)));
      rest = rest.subspan(edges.size());
    }
    edges_.clear();
  }

  TaskContext& context_;
  const TranslateArguments& arguments_;
  uint32_t ordinal_stride_;
  Divider handle_stride_;
  ChunkWriter writer_;

  // Of the current span.
  Array<uint32_t> key_offsets_;  // in `addresses_`, by bucket
  Array<uint32_t> addresses_;    // by bucket, and then by the key's index

  // Of the current round.
  Array<uint32_t> sources_;  // the address of each row's source, by the bucket of its target
  Array<uint64_t> edges_;    // the addresses of the target and the source
};

}  // namespace

IngestTaskResult translate_sources(TaskContext& context, const IngestParameters& parameters) {
  const auto arguments = parse_task_message<TranslateArguments>(context.arguments);
  if (count_keyed_spans(arguments) > 0) translate_keyed_spans(context, parameters, arguments);
  if (arguments.lookup_round_counts().empty()) return {};
  return LookupTranslator(context, parameters, arguments).run_task();
}

}  // namespace roundtrip
