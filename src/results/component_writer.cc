#include <algorithm>
#include <numeric>

#include "base/compute_pool.h"
#include "base/sort.h"
#include "graph/packed_key.h"
#include "results/component_format.h"

namespace roundtrip {
namespace {

// A bucket of integer IDs is then about 500 bytes, and one of 34-character IBANs about one checksummed chunk.
constexpr size_t kFlushBytes = 256 << 10;
constexpr size_t kYieldRowCount = 1 << 16;

class ComponentShardWriter {
 public:
  ComponentShardWriter(const AccountList& accounts, std::span<const uint32_t> component_indexes,
                       const AccountList& labels, std::span<const uint64_t> sizes)
      : accounts_(accounts),
        component_indexes_(component_indexes),
        labels_(labels),
        sizes_(sizes),
        bucket_count_(accounts.size() / kRowsPerBucket + 1) {}

  void write_shard(BlobWriter& writer) {
    const Buffer largest = encode_largest_components();
    append_value(output_,
                 ComponentShardHeader{.bucket_count = bucket_count_,
                                      .largest_components_bytes = static_cast<uint32_t>(largest.size())});
    output_.append(largest);

    sort_rows_by_bucket();
    Array<uint64_t> directory;
    uint64_t flushed_bytes = 0;
    for (uint32_t bucket = 0, start = 0; bucket < bucket_count_; start = bucket_ends_[bucket++]) {
      directory.push_back(flushed_bytes + output_.size());
      append_bucket({rows_.data() + start, bucket_ends_[bucket] - start});
      if (output_.size() < kFlushBytes) continue;
      writer.append(output_);
      flushed_bytes += output_.size();
      output_.clear();
      ComputePool::run_pending_jobs();
    }
    directory.push_back(flushed_bytes + output_.size());
    writer.append(output_);
    writer.append(as_bytes(directory));
  }

 private:
  uint64_t get_size(uint32_t component) const {
    return component == kSingletonComponent ? 1 : sizes_[component];
  }

  // Only a component's label lists it, so the lists of different shards are disjoint.
  Buffer encode_largest_components() const {
    std::vector<SizedLabel> heap;  // its top is the last in order
    for (size_t row = 0; row < accounts_.size(); ++row) {
      const uint32_t component = component_indexes_[row];
      if (component != kSingletonComponent && labels_[component] != accounts_[row]) continue;
      const SizedLabel entry{get_size(component), accounts_[row]};
      if (heap.size() == kLargestComponentCountMax) {
        if (heap.front() < entry) continue;
        std::pop_heap(heap.begin(), heap.end());
        heap.pop_back();
      }
      heap.push_back(entry);
      std::push_heap(heap.begin(), heap.end());
    }
    std::sort_heap(heap.begin(), heap.end());
    Buffer bytes;
    for (const SizedLabel& entry : heap) {
      append_varint(bytes, entry.size);
      entry.label.append_encoded(bytes);
    }
    return bytes;
  }

  // A counting sort. Hashing twice is cheaper than the memory for a bucket index per row.
  void sort_rows_by_bucket() {
    const auto visit_rows = [this](auto visit) {
      for (size_t row = 0; row < accounts_.size(); ++row) {
        if (row % kYieldRowCount == 0) ComputePool::run_pending_jobs();
        visit(row, bucket_ends_[select_component_bucket(accounts_[row], bucket_count_)]);
      }
    };
    bucket_ends_.assign(bucket_count_, 0);
    visit_rows([](size_t, uint32_t& count) { ++count; });
    std::exclusive_scan(bucket_ends_.begin(), bucket_ends_.end(), bucket_ends_.begin(), uint32_t{0});
    rows_.resize(accounts_.size());
    visit_rows([this](size_t row, uint32_t& position) { rows_[position++] = row; });
  }

  void append_bucket(std::span<const uint32_t> rows) {
    keys_.clear();
    for (const uint32_t row : rows) {
      accounts_.prefetch_account(row);
      keys_.push_back(pack_key(component_indexes_[row], row));
    }
    if (!std::ranges::is_sorted(keys_)) sort_keys(keys_);
    for (const uint64_t* key = keys_.begin(); key != keys_.end();) {
      const uint32_t component = get_high_half(*key);
      const uint64_t* const end = std::find_if(
          key, std::as_const(keys_).end(), [&](uint64_t other) { return get_high_half(other) != component; });
      append_varint(output_, end - key);
      append_varint(output_, get_size(component));
      if (get_size(component) != 1) labels_[component].append_encoded(output_);
      for (; key != end; ++key) accounts_[get_low_half(*key)].append_encoded(output_);
    }
  }

  const AccountList& accounts_;
  const std::span<const uint32_t> component_indexes_;
  const AccountList& labels_;
  const std::span<const uint64_t> sizes_;
  const uint32_t bucket_count_;
  Array<uint32_t> bucket_ends_;  // indexes into `rows_`
  Array<uint32_t> rows_;
  Array<uint64_t> keys_;  // component index and row, for one bucket
  Buffer output_;
};

}  // namespace

void write_component_table(const AccountList& accounts, std::span<const uint32_t> component_indexes,
                           const AccountList& labels, std::span<const uint64_t> sizes, BlobWriter& writer) {
  check_invariant(accounts.size() == component_indexes.size() && labels.size() == sizes.size(),
                  "each account has a component index, and each label a size");
  ComponentShardWriter(accounts, component_indexes, labels, sizes).write_shard(writer);
}

}  // namespace roundtrip
