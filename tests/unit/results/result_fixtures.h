// Small results, built from plain lists.
#pragma once

#include <string>
#include <vector>

#include "results/component_table.h"
#include "results/segment_reader.h"
#include "results/segment_writer.h"
#include "unit/support/memory_blobs.h"

namespace roundtrip {

using AccountNames = std::vector<std::string>;

// Marks the account with the ID `id`, which must outlive the result.
inline CycleSelection select_account_cycles(std::string_view id) {
  return {[account = AccountView::parse_text(id)](const AccountList& accounts, std::span<uint8_t> is_marked) {
    for (size_t index = 0; index < accounts.size(); ++index) is_marked[index] = accounts[index] == account;
  }};
}

// A segment with every cycle that takes one account from each layer in turn. Each call of add_block adds a
// block.
class SegmentBuilder {
 public:
  // The first layer has one account, and no account is in two layers.
  void add_block(const std::vector<AccountNames>& layers) {
    add_start(layers);
    writer_.write_block(graph_);
    names_.clear();
  }

  // Adds the cycles of `layers` to the next block. Its starts must have no account in common.
  void add_start(const std::vector<AccountNames>& layers) {
    const auto start = static_cast<Vertex>(names_.size());
    names_.push_back(layers[0][0]);
    if (layers.size() == 1) graph_.add_self_loop(start);
    const std::vector tails{graph_.add_start(start)};
    std::vector heads = tails;
    for (unsigned depth = 1; depth < layers.size(); ++depth) {
      std::vector<uint32_t> entries;
      for (const std::string& name : layers[depth]) {
        if (depth + 1 == layers.size()) {
          graph_.add_pairing(tails[0], names_.size(), {depth - 1, 0}, heads, tails);
        } else {
          entries.push_back(graph_.add_entry(names_.size(), kForward, depth, heads));
        }
        names_.push_back(name);
      }
      heads = entries;
    }
  }

  ByteSpan get_bytes() const { return bytes_; }
  const CycleTotals& get_totals() const { return writer_.get_totals(); }

 private:
  CycleGraph graph_;
  AccountNames names_;
  Buffer bytes_;
  SegmentWriter writer_{[this](std::span<const Vertex> vertices, AccountList& accounts) {
                          accounts.clear();
                          for (const Vertex vertex : vertices)
                            accounts.push_back(AccountView::parse_text(names_[vertex]));
                        },
                        [this](ByteSpan block) { bytes_.append(block); }};
};

inline AccountNames make_numbered_names(size_t first, size_t count, std::string_view prefix = "") {
  AccountNames names;
  for (size_t number = first; number < first + count; ++number)
    names.push_back(fmt::format("{}{}", prefix, number));
  return names;
}

// The first member of each component is its label.
inline std::vector<BlobRef> write_components(MemoryBlobs& blobs, const std::vector<AccountNames>& components,
                                             size_t shard_count) {
  struct Shard {
    AccountList accounts;
    std::vector<uint32_t> component_indexes;
    AccountList labels;
    std::vector<uint64_t> sizes;
  };
  std::vector<Shard> shards(shard_count);
  for (const AccountNames& members : components) {
    const AccountView label = AccountView::parse_text(members[0]);
    for (const std::string& member : members) {
      const AccountView account = AccountView::parse_text(member);
      Shard& shard = shards[select_bucket(account.compute_hash(), shard_count)];
      if (members.size() > 1 && (shard.sizes.empty() || shard.labels[shard.sizes.size() - 1] != label)) {
        shard.labels.push_back(label);
        shard.sizes.push_back(members.size());
      }
      shard.accounts.push_back(account);
      shard.component_indexes.push_back(members.size() == 1 ? kSingletonComponent : shard.sizes.size() - 1);
    }
  }
  std::vector<BlobRef> references;
  for (const Shard& shard : shards) {
    const auto writer = blobs.create_blob(fmt::format("components-{}", blobs.get_blob_count()));
    write_component_table(shard.accounts, shard.component_indexes, shard.labels, shard.sizes, *writer);
    references.push_back(writer->finish());
  }
  return references;
}

}  // namespace roundtrip
