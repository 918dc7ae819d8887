#include "ingest/listing.h"

#include <xxhash.h>

#include <map>
#include <set>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/s3_uri.h"
#include "ingest/input_file.h"
#include "ingest/path_expansion.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

constexpr uint64_t kSampleBytes = 16 << 10;  // at each end of a file
constexpr uint64_t kHashReadBytes = 1 << 20;

// Returns the XXH3-128 of the byte ranges, each a pair of begin and end.
XXH128_hash_t hash_ranges(arrow::io::RandomAccessFile& file, const std::string& path,
                          std::initializer_list<std::pair<uint64_t, uint64_t>> ranges) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_128bits_reset(state.get());
  Buffer block;
  for (const auto& [begin, end] : ranges) {
    for (uint64_t offset = begin; offset < end; offset += kHashReadBytes) {
      block.resize(std::min(kHashReadBytes, end - offset));
      const size_t size = get_read_result(file.ReadAt(offset, block.size(), block.data()), path);
      XXH3_128bits_update(state.get(), block.data(), size);
    }
  }
  return XXH3_128bits_digest(state.get());
}

void add_hashes(InputFileSystem& file_system, ListedFile& listed, bool is_content_hash_required) {
  const auto file = file_system.open_file(listed);
  const uint64_t size = listed.size();
  const uint64_t sample_bytes = std::min(size, kSampleBytes);
  listed.set_sample_hash(
      hash_ranges(*file, listed.path(), {{0, sample_bytes}, {size - sample_bytes, size}}).low64);
  if (is_content_hash_required || size <= 2 * kSampleBytes) {
    const XXH128_hash_t hash = hash_ranges(*file, listed.path(), {{0, size}});
    listed.set_content_hash(&hash, sizeof(hash));
  }
}

// Hashes no more than is needed to tell which files are copies of one.
void hash_possible_copies(InputFileSystem& file_system, InputListing& listing) {
  for (const bool is_content_hash_required : {false, true}) {
    std::map<std::pair<uint64_t, uint64_t>, size_t> candidate_counts;
    for (const ListedFile& file : listing.files()) ++candidate_counts[{file.size(), file.sample_hash()}];
    for (ListedFile& file : *listing.mutable_files()) {
      if (file.content_hash().empty() && candidate_counts[{file.size(), file.sample_hash()}] > 1) {
        add_hashes(file_system, file, is_content_hash_required);
      }
    }
  }
}

}  // namespace

InputListing list_input(const ListInputRequest& request, const std::filesystem::path& base_directory) {
  const InputSpec& spec = request.spec();
  InputFileSystem file_system;
  const std::set<std::string> hash_paths(request.hash_paths().begin(), request.hash_paths().end());
  std::set<std::filesystem::path> canonical_paths;
  uint64_t remaining_hash_bytes = request.hashed_bytes_max();
  InputListing listing;
  for (auto& [path, file] : expand_input_paths(file_system, spec, base_directory)) {
    std::error_code error;
    const auto canonical_path = std::filesystem::canonical(path, error);
    if (!error && !canonical_paths.insert(canonical_path).second) continue;
    // The change token of an S3 object would cost one request per object.
    if (!is_s3_uri(path)) file = file_system.find_version(path).value_or(file);
    if (spec.node_local()) {
      const bool is_within_budget = file.size() <= remaining_hash_bytes;
      if (is_within_budget) remaining_hash_bytes -= file.size();
      add_hashes(file_system, file, is_within_budget || hash_paths.contains(path));
    }
    *listing.add_files() = std::move(file);
  }
  if (!spec.node_local() && (spec.expect_files() > 0 || !spec.manifest().empty())) {
    hash_possible_copies(file_system, listing);
  }
  return listing;
}

void check_listed_files(const CheckInputRequest& request) {
  InputFileSystem file_system;
  for (const ListedFile& file : request.files()) {
    PathInfo current{};
    try {
      current = file_system.get_info(file.path());
    } catch (const Error& error) {
      throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
    if (current.type != FileType::File || (request.node_local() && current.file.size() <= file.size()))
      continue;
    check_same_version(file, current.file);
  }
}

}  // namespace roundtrip
