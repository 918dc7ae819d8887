#include "results/path_extension.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/path_extension.cc"
#include <hwy/foreach_target.h>

#include "results/mix_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

using PathTag = simd::CappedTag<uint64_t, kPathLaneCountMax>;

constexpr size_t kChunkSize = 128;

// The edges that consecutive references stand for, by column.
struct EdgeChunk {
  size_t size;
  std::array<uint32_t, kChunkSize> list_indexes;
  std::array<uint32_t, kChunkSize> first_paths;  // of the source entry
  std::array<uint32_t, kChunkSize> path_counts;
  std::array<uint64_t, kChunkSize> patterns;  // of the new account
  std::array<uint64_t, kChunkSize> digests;
};

// The factors of the source account's digest and of the new one's in digest_edge (graph/digest.h).
std::array<uint64_t, 2> get_digest_factors(Direction side) {
  return {side == kForward ? 1U : 3U, side == kForward ? 3U : 1U};
}

void check_path_count(size_t path_count, size_t path_count_max) {
  if (path_count > path_count_max)
    throw Error(ErrorCode::kCorrupt, "segment block has more than {} paths", kBlockPathCountMax);
}

void resize_lists(PathLists& lists, size_t list_count, size_t path_count) {
  lists.offsets.resize(list_count + 1);
  lists.edge_sums.resize(path_count + kPathLaneCountMax);
  lists.words.resize((path_count + kPathLaneCountMax) * lists.word_count);
}

// Prefetches the account, its digest and the element of `column` for the source entries after `reference`.
HWY_INLINE void prefetch_sources(const PathExtension& extension, const uint64_t* account_digests,
                                 const auto* column, const Reference* reference) {
  constexpr ptrdiff_t kDistance = 24;
  if (std::to_address(extension.references.end()) - reference <= 2 * kDistance) return;
  __builtin_prefetch(&extension.source_accounts[get_entry_index(reference[2 * kDistance])]);
  __builtin_prefetch(&column[get_entry_index(reference[2 * kDistance])]);
  __builtin_prefetch(&account_digests[extension.source_accounts[get_entry_index(reference[kDistance])]]);
}

// extend_paths from depth 0 or 1, where entry i has only path i.
size_t extend_single_paths(const PathCodec& codec, std::span<const uint64_t> account_digests,
                           PathExtension& rest, size_t path_count_target, size_t path_count_max,
                           PathLists& target) {
  size_t tested_count = std::min(rest.references.size(), path_count_target);
  while (!is_list_end(rest.references[tested_count - 1])) ++tested_count;
  check_path_count(tested_count, path_count_max);
  resize_lists(target, std::min(tested_count, rest.accounts.size()), tested_count);
  const auto [source_factor, factor] = get_digest_factors(rest.side);
  const PathTag tag;
  const simd::Rebind<Vertex, PathTag> account_tag;
  const auto make_fields = [&](const Vertex* accounts, uint64_t field_mask) HWY_ATTR {
    const auto fields =
        simd::Add(simd::PromoteTo(tag, simd::LoadU(account_tag, accounts)), simd::Set(tag, 1));
    return simd::And(simd::ShiftLeftSame(fields, std::countr_zero(field_mask) % 64),
                     simd::Set(tag, field_mask));
  };
  const uint64_t source_mask = rest.sources->depth > 0 ? codec.get_field_mask(1) : 0;
  const uint64_t field_mask = rest.get_field_mask(codec);
  const Vertex* const source_accounts = rest.source_accounts.data();
  const uint64_t* const source_sums = rest.sources->edge_sums.data();
  const Vertex* const accounts = rest.accounts.data();
  uint32_t* const list_ends = target.offsets.data() + 1;
  struct {
    std::array<uint64_t, kChunkSize> source_sums, digests;
    std::array<Vertex, kChunkSize> source_accounts, accounts;
  } chunk{};
  size_t list_count = 0;
  size_t path_count = 0;
  for (size_t first = 0; first < tested_count; first += kChunkSize) {
    size_t size = 0;
    for (const Reference& reference :
         rest.references.subspan(first, std::min(kChunkSize, tested_count - first))) {
      prefetch_sources(rest, account_digests.data(), source_sums, &reference);
      const Vertex source_account = chunk.source_accounts[size] = source_accounts[get_entry_index(reference)];
      const Vertex account = chunk.accounts[size] = accounts[list_count];
      chunk.source_sums[size] = source_sums[get_entry_index(reference)];
      chunk.digests[size] =
          source_factor * account_digests[source_account] + factor * account_digests[account];
      if (source_account != account) [[likely]] {
        ++size;
      }
      list_ends[list_count] = static_cast<uint32_t>(path_count + size);
      list_count += is_list_end(reference);
    }
    for (size_t i = 0; i < size; i += simd::Lanes(tag)) {
      simd::StoreU(simd::Add(simd::LoadU(tag, &chunk.source_sums[i]),
                             mix_lanes(tag, simd::LoadU(tag, &chunk.digests[i]))),
                   tag, &target.edge_sums[path_count + i]);
      simd::StoreU(simd::Or(make_fields(&chunk.source_accounts[i], source_mask),
                            make_fields(&chunk.accounts[i], field_mask)),
                   tag, &target.words[path_count + i]);
    }
    path_count += size;
  }
  target.offsets.resize(list_count + 1);
  rest.references = rest.references.subspan(tested_count);
  return tested_count;
}

// For paths of one word. Nearly every entry has at most a vector of paths, so the inner loop is predictable.
// `count` is the number of paths in `target`, and the result is the new number.
HWY_INLINE size_t append_short_paths(const PathCodec& codec, const EdgeChunk& chunk, const PathLists& sources,
                                     uint64_t field_mask, PathLists& target, size_t count) {
  const PathTag tag;
  const auto low_bits = simd::Set(tag, codec.get_low_bits());
  const auto high_bits = simd::Set(tag, codec.get_high_bits());
  const uint64_t* const source_sums = sources.edge_sums.data();
  const uint64_t* const source_words = sources.words.data();
  uint64_t* const target_sums = target.edge_sums.data();
  uint64_t* const target_words = target.words.data();
  uint32_t* const list_ends = target.offsets.data() + 1;
  for (size_t i = 0, size = chunk.size; i < size; ++i) {
    const auto pattern = simd::Set(tag, chunk.patterns[i]);
    size_t path = chunk.first_paths[i];
    const size_t end_path = path + chunk.path_counts[i];
    do {
      const auto words = simd::LoadU(tag, source_words + path);
      const auto difference = simd::Xor(words, pattern);  // PathCodec::match_pattern on every lane
      const auto matches = simd::And(simd::AndNot(difference, simd::Sub(difference, low_bits)), high_bits);
      const auto is_simple =
          simd::And(simd::Eq(matches, simd::Zero(tag)), simd::FirstN(tag, end_path - path));
      simd::CompressStore(simd::OrAnd(words, pattern, simd::Set(tag, field_mask)), is_simple, tag,
                          target_words + count);
      count += simd::CompressStore(
          simd::Add(simd::LoadU(tag, source_sums + path), simd::Set(tag, chunk.digests[i])), is_simple, tag,
          target_sums + count);
      path += simd::Lanes(tag);
    } while (path < end_path);
    list_ends[chunk.list_indexes[i]] = static_cast<uint32_t>(count);
  }
  return count;
}

// The same for paths of any number of words.
size_t append_long_paths(const PathCodec& codec, const EdgeChunk& chunk, const PathLists& sources,
                         uint64_t field_mask, PathLists& target, size_t count) {
  for (size_t i = 0; i < chunk.size; ++i) {
    for (size_t path = chunk.first_paths[i]; path < chunk.first_paths[i] + chunk.path_counts[i]; ++path) {
      uint64_t* const words = &target.words[count * target.word_count];
      words[target.word_count - 1] = 0;
      uint64_t matches = 0;
      for (size_t word = 0; word < sources.word_count; ++word) {
        words[word] = sources.words[path * sources.word_count + word];
        matches |= codec.match_pattern(words[word], chunk.patterns[i]);
      }
      words[target.word_count - 1] |= chunk.patterns[i] & field_mask;
      target.edge_sums[count] = sources.edge_sums[path] + chunk.digests[i];
      count += matches == 0;
    }
    target.offsets[chunk.list_indexes[i] + 1] = static_cast<uint32_t>(count);
  }
  return count;
}

// extend_paths from any depth.
size_t extend_path_lists(const PathCodec& codec, std::span<const uint64_t> account_digests,
                         PathExtension& rest, size_t path_count_target, size_t path_count_max,
                         PathLists& target) {
  const PathExtension extension = rest;
  const PathLists& sources = *extension.sources;
  const uint32_t* const source_offsets = sources.offsets.data();
  const uint64_t field_mask = extension.get_field_mask(codec);
  const auto [source_factor, factor] = get_digest_factors(extension.side);
  EdgeChunk chunk{};
  uint32_t list_count = 0;
  size_t tested_count = 0;
  size_t path_count = 0;
  for (bool is_full = false; !is_full && !rest.references.empty();) {
    const std::span references = rest.references.first(std::min(rest.references.size(), kChunkSize));
    size_t size = 0;
    for (const Reference& reference : references) {
      prefetch_sources(extension, account_digests.data(), source_offsets, &reference);
      const size_t source = get_entry_index(reference);
      const Vertex account = extension.accounts[list_count];
      const uint32_t first_path = chunk.first_paths[size] = source_offsets[source];
      tested_count += chunk.path_counts[size] = source_offsets[source + 1] - first_path;
      __builtin_prefetch(&sources.edge_sums[first_path]);
      __builtin_prefetch(&sources.words[first_path]);
      chunk.list_indexes[size] = list_count;
      chunk.patterns[size] = codec.make_pattern(account);
      chunk.digests[size] = source_factor * account_digests[extension.source_accounts[source]] +
                            factor * account_digests[account];
      ++size;
      list_count += is_list_end(reference);
      if (tested_count >= path_count_target) [[unlikely]] {
        is_full = is_list_end(reference);
        if (is_full) break;
      }
    }
    check_path_count(tested_count, path_count_max);
    chunk.size = size;
    rest.references = rest.references.subspan(size);
    resize_lists(target, list_count + 1, tested_count);
    const PathTag tag;
    for (size_t i = 0; i < size; i += simd::Lanes(tag))
      simd::StoreU(mix_lanes(tag, simd::LoadU(tag, &chunk.digests[i])), tag, &chunk.digests[i]);
    path_count = target.word_count == 1
                     ? append_short_paths(codec, chunk, sources, field_mask, target, path_count)
                     : append_long_paths(codec, chunk, sources, field_mask, target, path_count);
  }
  target.offsets.resize(list_count + 1);
  return tested_count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(extend_single_paths);
HWY_EXPORT(extend_path_lists);

size_t extend_paths(const PathCodec& codec, std::span<const uint64_t> account_digests,
                    PathExtension& extension, size_t path_count_target, size_t path_count_max,
                    PathLists& target) {
  target.depth = extension.depth;
  target.word_count = codec.get_word_count(extension.depth);
  target.offsets.assign(1, 0);
  const auto extend = extension.sources->depth <= 1 ? HWY_DYNAMIC_POINTER(extend_single_paths)
                                                    : HWY_DYNAMIC_POINTER(extend_path_lists);
  const size_t tested_count =
      extend(codec, account_digests, extension, path_count_target, path_count_max, target);
  extension.accounts = extension.accounts.subspan(target.offsets.size() - 1);
  return tested_count;
}

}  // namespace roundtrip
#endif
