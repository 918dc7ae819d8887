#include "results/path_extension.h"

#include "graph/digest.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/path_extension.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr size_t kPrefetchDistance = 16;

// The edge that one reference stands for, and where its paths go.
struct Edge {
  size_t first_path;  // of the source entry
  size_t path_count;
  uint64_t pattern;  // of the new account
  uint64_t digest;
  uint64_t* target_sums;
  uint64_t* target_words;
};

// One loop over all references, because the end of a list is not predictable. `append_paths(edge)` stores the
// simple paths over an edge, and returns their number. With `has_single_paths`, source entry i has only path
// i. Inlining makes that, `side` and `word_count` constants.
HWY_INLINE void extend_lists(const PathCodec& codec, PathExtension& rest, Direction side, size_t word_count,
                             bool has_single_paths, size_t path_count_target, size_t path_count_max,
                             PathLists& target, auto append_paths) {
  const PathExtension extension = rest;
  const uint32_t* const source_offsets = extension.sources->offsets.data();
  const auto get_first_path = [=](size_t source) {
    return has_single_paths ? source : source_offsets[source];
  };
  const std::array source_columns = {extension.sources->edge_sums.data(), extension.sources->words.data()};
  const Reference* const prefetch_end = std::to_address(extension.references.end()) -
                                        std::min(extension.references.size(), 2 * kPrefetchDistance);
  const uint64_t low_bits = codec.get_low_bits();
  uint32_t* const list_ends = target.offsets.data() + 1;
  uint64_t* sums = nullptr;
  uint64_t* words = nullptr;
  size_t list_count = 0;
  size_t path_count = 0;
  size_t checked_count = 0;  // fewer paths need neither more memory nor a test of the limits
  const Reference* reference = extension.references.data();
  for (; reference != std::to_address(extension.references.end()); ++reference) {
    const size_t source = get_entry_index(*reference);
    if (reference < prefetch_end) [[likely]] {
      __builtin_prefetch(&extension.source_digests[get_entry_index(reference[kPrefetchDistance])]);
      const size_t path = get_first_path(get_entry_index(reference[kPrefetchDistance]));
      for (const uint64_t* column : source_columns) {
        __builtin_prefetch(column + path);
        if (!has_single_paths) __builtin_prefetch(column + path + kPathLaneCountMax - 1);
      }
      if (!has_single_paths)
        __builtin_prefetch(&source_offsets[get_entry_index(reference[2 * kPrefetchDistance])]);
    }
    const size_t added_count = get_first_path(source + 1) - get_first_path(source);
    if (path_count + added_count >= checked_count) [[unlikely]] {
      if (path_count >= path_count_target && is_list_end(reference[-1])) break;
      checked_count =
          std::min(target.reserve_paths(path_count + added_count, path_count_max), path_count_target);
      sums = target.edge_sums.data();
      words = target.words.data();
    }
    const std::array digests = {extension.source_digests[source], extension.digests[list_count]};
    path_count += append_paths(Edge{get_first_path(source), added_count,
                                    (uint64_t{extension.accounts[list_count]} + 1) * low_bits,
                                    digest_edge(digests[side], digests[get_opposite(side)]),
                                    sums + path_count, words + path_count * word_count});
    list_ends[list_count] = static_cast<uint32_t>(path_count);
    list_count += is_list_end(*reference);
  }
  target.offsets.resize(list_count + 1);
  rest.references = {reference, std::to_address(extension.references.end())};
  rest.accounts += list_count;
  rest.digests += list_count;
}

void extend_by_lanes(const PathCodec& shared_codec, PathExtension& rest, size_t path_count_target,
                     size_t path_count_max, PathLists& target) {
  const PathCodec codec = shared_codec;  // no store can change a copy
  const uint64_t* const sums = rest.sources->edge_sums.data();
  const uint64_t* const words = rest.sources->words.data();
  // Selects the new account in the last word of a path.
  const uint64_t field_mask = rest.depth > rest.sources->depth ? codec.get_field_mask(rest.depth) : 0;

  const auto append_only_path = [=](Edge edge) HWY_ATTR {
    const uint64_t word = words[edge.first_path];
    *edge.target_words = word | (edge.pattern & field_mask);
    *edge.target_sums = sums[edge.first_path] + edge.digest;
    // A branch, so that the addresses of the next stores do not wait for `word`.
    if (HWY_LIKELY(codec.match_pattern(word, edge.pattern) == 0)) return size_t{1};
    asm volatile("");
    return size_t{0};
  };
  const auto filter_paths = [=, stride = rest.sources->word_count,
                             word_count = target.word_count](Edge edge) HWY_ATTR {
    size_t count = 0;
    for (size_t path = edge.first_path; path < edge.first_path + edge.path_count; ++path) {
      uint64_t* const path_words = edge.target_words + count * word_count;
      path_words[word_count - 1] = 0;
      uint64_t matches = 0;
      for (size_t i = 0; i < stride; ++i)
        matches |= codec.match_pattern(path_words[i] = words[path * stride + i], edge.pattern);
      path_words[word_count - 1] |= edge.pattern & field_mask;
      edge.target_sums[count] = sums[path] + edge.digest;
      count += matches == 0;
    }
    return count;
  };
  // For paths of one word, or that store no new account. Few entries have more paths than one step copies,
  // and few paths repeat a vertex.
  const auto copy_paths = [=](Edge edge, size_t stride) HWY_ATTR __attribute__((always_inline)) {
    const simd::CappedTag<uint64_t, kPathLaneCountMax> tag;
    const auto pattern = simd::Set(tag, edge.pattern);
    size_t count = 0;
    for (size_t path = edge.first_path, end = path + edge.path_count; path < end; path += kPathLaneCountMax) {
      auto matches = simd::Zero(tag);
      for (size_t i = 0; i < kPathLaneCountMax * stride; i += simd::Lanes(tag)) {
        const auto lanes = simd::LoadU(tag, words + path * stride + i);
        const auto difference = simd::Xor(lanes, pattern);  // PathCodec::match_pattern on every lane
        matches = simd::Or(
            matches, simd::AndNot(difference, simd::Sub(difference, simd::Set(tag, codec.get_low_bits()))));
        simd::StoreU(simd::OrAnd(lanes, pattern, simd::Set(tag, field_mask)), tag,
                     edge.target_words + count * stride + i);
      }
      for (size_t i = 0; i < kPathLaneCountMax; i += simd::Lanes(tag))
        simd::StoreU(simd::Add(simd::LoadU(tag, sums + path + i), simd::Set(tag, edge.digest)), tag,
                     edge.target_sums + count + i);
      const size_t step_count = std::min(end - path, kPathLaneCountMax);
      count += HWY_LIKELY(simd::AllBits0(tag, simd::And(matches, simd::Set(tag, codec.get_high_bits()))))
                   ? step_count
                   : filter_paths({path, step_count, edge.pattern, edge.digest, edge.target_sums + count,
                                   edge.target_words + count * stride});
    }
    return count;
  };
  const auto extend_side = [&](size_t word_count, bool has_single_paths, auto append_paths) HWY_ATTR
      __attribute__((always_inline)) {
        rest.side == kForward ? extend_lists(codec, rest, kForward, word_count, has_single_paths,
                                             path_count_target, path_count_max, target, append_paths)
                              : extend_lists(codec, rest, kBackward, word_count, has_single_paths,
                                             path_count_target, path_count_max, target, append_paths);
      };
  if (const size_t stride = target.word_count; rest.sources->depth <= 1) {
    extend_side(1, true, append_only_path);
  } else if (stride == 1) {
    extend_side(1, false, [=](Edge edge) HWY_ATTR { return copy_paths(edge, 1); });
  } else {
    extend_side(stride, false, [=](Edge edge) HWY_ATTR {
      return field_mask == 0 ? copy_paths(edge, stride) : filter_paths(edge);
    });
  }
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(extend_by_lanes);

size_t PathLists::reserve_paths(size_t count, size_t count_max) {
  if (count > count_max)
    throw Error(ErrorCode::kCorrupt, "segment block has more than {} paths", kBlockPathCountMax);
  count = std::min(count + count / 4 + 1024, count_max);
  edge_sums.resize(count + kPathLaneCountMax);
  words.resize((count + kPathLaneCountMax) * word_count);
  return count;
}

void extend_paths(const PathCodec& codec, PathExtension& extension, size_t path_count_target,
                  size_t path_count_max, PathLists& target) {
  target.depth = extension.depth;
  target.word_count = codec.get_word_count(extension.depth);
  target.offsets.resize(extension.references.size() + 1);
  target.offsets[0] = 0;
  HWY_DYNAMIC_DISPATCH(extend_by_lanes)(codec, extension, path_count_target, path_count_max, target);
}

}  // namespace roundtrip
#endif
