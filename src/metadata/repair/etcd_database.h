#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

namespace roundtrip {

// The index of the last log entry that a stopped member has applied to its database file `path`, a bbolt
// B+tree. 0 if the file is absent or malformed, which etcd itself reports.
uint64_t read_applied_index(const std::filesystem::path& path);

// Each gets the file offset of the key. In a leaf, the value follows the key.
using LeafVisitor = std::function<void(uint64_t key_offset, std::string_view key, std::string_view value)>;
using BranchVisitor = std::function<void(uint64_t key_offset, std::string_view key)>;

// Visits a bucket's elements in stored order, each branch element before its child. Throws Error or
// std::out_of_range if the file or the bucket is absent or malformed.
void visit_bucket(const std::filesystem::path& path, std::string_view bucket_name,
                  const LeafVisitor& visit_leaf, const BranchVisitor& visit_branch);

}  // namespace roundtrip
