#include "input/listing/input_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "input/files/input_file.h"
#include "input/hive/directory_columns.h"
#include "input/listing/freeze.h"

namespace roundtrip {
namespace {

enum class Match : uint8_t { kDifferent, kHashRequired, kEqual };

// The sizes are equal. A job of version 0.1.0 has no hashes and no change tokens.
Match match_file(const FrozenFile& frozen, const std::string& node, const ListedFile& listed) {
  if (frozen.sample_hash() != 0 && frozen.sample_hash() != listed.sample_hash()) return Match::kDifferent;
  if (!frozen.content_hash().empty() && !listed.content_hash().empty()) {
    return frozen.content_hash() == listed.content_hash() ? Match::kEqual : Match::kDifferent;
  }
  for (const FileCopy& copy : frozen.copies()) {
    if (copy.modified_ns() != listed.modified_ns()) continue;
    const bool is_same_location = copy.node() == node && copy.path() == listed.path();
    if (is_same_location && has_same_token(copy, listed)) return Match::kEqual;
    if (frozen.content_hash().empty() && (is_same_location || frozen.sample_hash() != 0))
      return Match::kEqual;
  }
  return frozen.content_hash().empty() ? Match::kDifferent : Match::kHashRequired;
}

bool has_copy_at(const InputSnapshot& input, const std::string& node, const std::string& path) {
  return std::ranges::any_of(input.files(), [&](const FrozenFile& file) {
    return std::ranges::any_of(
        file.copies(), [&](const FileCopy& copy) { return copy.node() == node && copy.path() == path; });
  });
}

}  // namespace

InputComparison compare_node_local_input(const InputSpec& spec, const InputSnapshot& input,
                                         const std::map<std::string, InputListing>& listings,
                                         const IgnoredPathPredicate& is_ignored) {
  InputComparison result{.located_input = input};
  std::multimap<std::pair<uint64_t, uint64_t>, int> file_indices;  // by size and sample hash
  bool has_sample_hashes = false;
  for (int index = 0; index < input.files_size(); ++index) {
    const FrozenFile& file = input.files(index);
    file_indices.emplace(std::pair(file.size(), file.sample_hash()), index);
    has_sample_hashes |= file.sample_hash() != 0;
    result.located_input.mutable_files(index)->clear_copies();
  }
  for (const auto& [node, listing] : listings) {
    for (const ListedFile& listed : listing.files()) {
      Match match = Match::kDifferent;
      auto [entry, end] =
          file_indices.equal_range({listed.size(), has_sample_hashes ? listed.sample_hash() : 0});
      for (; entry != end && match != Match::kEqual; ++entry) {
        const FrozenFile& file = input.files(entry->second);
        if (find_directory_values(spec, file.copies(0).path()) != find_directory_values(spec, listed.path()))
          continue;
        match = std::max(match, match_file(file, node, listed));
        if (match == Match::kEqual)
          add_file_copy(*result.located_input.mutable_files(entry->second), node, listed);
      }
      if (match != Match::kEqual && is_ignored && is_ignored(listed.path())) continue;
      if (match == Match::kHashRequired) result.hash_paths[node].push_back(listed.path());
      if (match != Match::kEqual && result.difference.empty()) {
        result.difference =
            fmt::format("{} on node {} {}", listed.path(), node,
                        has_copy_at(input, node, listed.path()) ? "has changed" : "was added");
      }
    }
  }
  for (int index = 0; index < input.files_size(); ++index) {
    FrozenFile& located = *result.located_input.mutable_files(index);
    for (const FileCopy& copy : input.files(index).copies()) {
      if (!listings.contains(copy.node())) *located.add_copies() = copy;
    }
    if (!located.copies().empty()) continue;
    located = input.files(index);
    if (is_ignored && is_ignored(located.copies(0).path())) continue;
    result.missing_file = result.missing_files.emplace_back(&input.files(index));
  }
  return result;
}

std::string find_missing_path(const InputSnapshot& input, const InputListing& listing) {
  std::set<std::string_view> listed_paths;
  for (const ListedFile& file : listing.files()) listed_paths.insert(file.path());
  for (const FrozenFile& file : input.files()) {
    for (const FileCopy& copy : file.copies()) {
      if (!listed_paths.contains(copy.path())) return copy.path();
    }
  }
  return "";
}

SharedDifferences compare_shared_input(const InputSnapshot& input, const InputListing& listing,
                                       const IgnoredPathPredicate& is_ignored) {
  std::map<std::string_view, std::pair<uint64_t, const FileCopy*>> frozen_copies;  // by path, with the size
  for (const FrozenFile& file : input.files()) {
    for (const FileCopy& copy : file.copies()) frozen_copies[copy.path()] = {file.size(), &copy};
  }
  SharedDifferences differences;
  const auto record_first = [&](std::string& difference, std::string_view path, std::string_view predicate) {
    if (difference.empty() && !(is_ignored && is_ignored(path)))
      difference = fmt::format("{} {}", path, predicate);
  };
  for (const ListedFile& listed : listing.files()) {
    const auto entry = frozen_copies.extract(listed.path());
    if (!entry) {
      record_first(differences.added, listed.path(), "was added");
      continue;
    }
    const auto [size, copy] = entry.mapped();
    if (size != listed.size() || copy->modified_ns() != listed.modified_ns()) {
      record_first(differences.changed, listed.path(), "has changed");
    } else if (copy->change_token() != 0 && !has_same_token(*copy, listed)) {
      record_first(differences.rewritten, listed.path(), "was rewritten or its attributes have changed");
    }
  }
  for (const auto& [path, copy] : frozen_copies) record_first(differences.changed, path, "was removed");
  return differences;
}

bool is_proven_unchanged(const InputSnapshot& input, const std::map<std::string, InputListing>& listings,
                         std::span<const ListingDigest> digests, const IgnoredPathPredicate& is_ignored) {
  for (const ListingDigest& digest : digests) {
    if (std::ranges::count(input.listing_digests(), digest.version_hash(), &ListingDigest::version_hash) > 0)
      return true;
  }
  const bool has_tokens = std::ranges::all_of(
      input.files(), [](const FrozenFile& file) { return file.copies(0).change_token() != 0; });
  return has_tokens && std::ranges::any_of(listings, [&](const auto& entry) {
           const SharedDifferences differences = compare_shared_input(input, entry.second, is_ignored);
           return differences.changed.empty() && differences.rewritten.empty();
         });
}

bool contradicts_frozen_digest(const InputSnapshot& input, const ListingDigest& digest) {
  const ListingDigest* frozen = find_frozen_digest(input, digest.node());
  return frozen != nullptr && frozen->path_hash() == digest.path_hash() &&
         frozen->version_hash() != digest.version_hash();
}

const ListingDigest* find_frozen_digest(const InputSnapshot& input, const std::string& node) {
  const auto digest = std::ranges::find(input.listing_digests(), node, &ListingDigest::node);
  return digest == input.listing_digests().end() ? nullptr : &*digest;
}

std::vector<std::string> list_listing_nodes(const InputSnapshot& input) {
  if (input.listing_node().empty()) return {};
  std::vector<std::string> nodes{input.listing_node()};
  for (const ListingDigest& digest : input.listing_digests()) {
    if (digest.node() != input.listing_node()) nodes.push_back(digest.node());
  }
  return nodes;
}

}  // namespace roundtrip
