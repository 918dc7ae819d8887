#include "metadata/repair/etcd_database.h"

#include <unistd.h>

#include <fstream>
#include <optional>

#include "base/bytes.h"

namespace roundtrip {
namespace {

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint32_t kFormatVersion = 2;
constexpr uint16_t kBranchPageFlag = 1;
constexpr uint16_t kLeafPageFlag = 2;
constexpr size_t kPageBytesLimit = size_t{64} << 20;
constexpr unsigned kDepthMax = 8;

struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};
// The root page is 0 if the bucket's only page follows the header.
struct BucketHeader {
  uint64_t root_page;
  uint64_t sequence;
};
// Pages 0 and 1 have one each, followed by its FNV-1a hash. The later valid transaction is the current one.
struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  BucketHeader root;
  uint64_t free_list_page;
  uint64_t page_count;
  uint64_t transaction_id;
};
// A key's offset is relative to its element. In a leaf, the value follows the key.
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t child_page;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

template <class T>
T decode_value(std::string_view bytes, size_t offset = 0) {
  return ByteReader(as_bytes(bytes.substr(offset))).read_value<T>();
}

// Throws Error or std::out_of_range for a malformed file.
class DatabaseReader {
 public:
  explicit DatabaseReader(const std::filesystem::path& path) : file_(path, std::ios::binary) {
    read_meta(0);
    // As bbolt does, this takes the system's page size if the first meta page is invalid.
    read_meta(meta_.page_bytes != 0 ? meta_.page_bytes : static_cast<uint64_t>(sysconf(_SC_PAGESIZE)));
    if (meta_.page_bytes == 0) throw Error(ErrorCode::kCorrupt, "{} has no valid meta page", path.string());
  }

  void visit_bucket(std::string_view bucket_name, const LeafVisitor& visit_leaf,
                    const BranchVisitor& visit_branch) {
    std::optional<Page> bucket;
    visit_page(
        read_page(meta_.root.root_page), 0,
        [&](uint64_t offset, std::string_view key, std::string_view value) {
          if (key == bucket_name) bucket = {offset + key.size(), std::string(value)};
        },
        [](uint64_t, std::string_view) {});
    if (!bucket) throw Error(ErrorCode::kCorrupt, "the bucket {} is absent", bucket_name);
    const uint64_t root_page = decode_value<BucketHeader>(bucket->bytes).root_page;
    visit_page(root_page == 0
                   ? Page{bucket->offset + sizeof(BucketHeader), bucket->bytes.substr(sizeof(BucketHeader))}
                   : read_page(root_page),
               0, visit_leaf, visit_branch);
  }

 private:
  struct Page {
    uint64_t offset;
    std::string bytes;
  };

  std::string read_bytes(uint64_t offset, uint64_t size) {
    std::string bytes(size > kPageBytesLimit ? 0 : size, '\0');
    if (bytes.empty() ||
        !file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes))) {
      throw Error(ErrorCode::kCorrupt, "cannot read {} bytes at offset {}", size, offset);
    }
    return bytes;
  }

  void read_meta(uint64_t offset) {
    const std::string bytes = read_bytes(offset + sizeof(PageHeader), sizeof(Meta) + sizeof(uint64_t));
    uint64_t hash = 0xcbf29ce484222325;
    for (const uint8_t byte : as_bytes(bytes).first(sizeof(Meta))) hash = (hash ^ byte) * 0x100000001b3;
    const auto meta = decode_value<Meta>(bytes);
    const bool is_valid = meta.magic == kMagic && meta.version == kFormatVersion &&
                          hash == decode_value<uint64_t>(bytes, sizeof(Meta));
    if (is_valid && meta.transaction_id >= meta_.transaction_id) meta_ = meta;
  }

  Page read_page(uint64_t page) {
    const uint64_t offset = page * meta_.page_bytes;
    const auto header = decode_value<PageHeader>(read_bytes(offset, sizeof(PageHeader)));
    if (header.id != page || ++read_page_count_ > meta_.page_count)
      throw Error(ErrorCode::kCorrupt, "page {} is not part of a tree", page);
    return {offset, read_bytes(offset, (uint64_t{1} + header.overflow_page_count) * meta_.page_bytes)};
  }

  void visit_page(const Page& page, unsigned depth, const LeafVisitor& visit_leaf,
                  const BranchVisitor& visit_branch) {
    const std::string_view bytes = page.bytes;
    const auto header = decode_value<PageHeader>(bytes);
    if (depth >= kDepthMax || (header.flags != kLeafPageFlag && header.flags != kBranchPageFlag))
      throw Error(ErrorCode::kCorrupt, "page {} is not part of a tree", header.id);
    for (size_t index = 0; index < header.element_count; ++index) {
      const size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header.flags == kLeafPageFlag) {
        const auto element = decode_value<LeafElement>(bytes, offset);
        const size_t key_offset = offset + element.key_offset;
        visit_leaf(page.offset + key_offset, bytes.substr(key_offset, element.key_size),
                   bytes.substr(key_offset + element.key_size, element.value_size));
      } else {
        const auto element = decode_value<BranchElement>(bytes, offset);
        const size_t key_offset = offset + element.key_offset;
        visit_branch(page.offset + key_offset, bytes.substr(key_offset, element.key_size));
        visit_page(read_page(element.child_page), depth + 1, visit_leaf, visit_branch);
      }
    }
  }

  std::ifstream file_;
  Meta meta_{};
  uint64_t read_page_count_ = 0;
};

}  // namespace

uint64_t read_applied_index(const std::filesystem::path& path) {
  uint64_t index = 0;
  try {
    visit_bucket(
        path, "meta",
        [&](uint64_t, std::string_view key, std::string_view value) {
          if (key == "consistent_index") index = __builtin_bswap64(decode_value<uint64_t>(value));
        },
        [](uint64_t, std::string_view) {});
  } catch (const std::exception&) {
    return 0;
  }
  return index;
}

void visit_bucket(const std::filesystem::path& path, std::string_view bucket_name,
                  const LeafVisitor& visit_leaf, const BranchVisitor& visit_branch) {
  DatabaseReader(path).visit_bucket(bucket_name, visit_leaf, visit_branch);
}

}  // namespace roundtrip
