#include "storage/blob_store.h"

#include <algorithm>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "storage/blob_id.h"
#include "storage/blob_service.h"
#include "storage/replica_reader.h"
#include "storage/replicated_writer.h"

namespace roundtrip {
namespace {

constexpr size_t kCandidateCountMax = 32;
constexpr size_t kCopyBufferBytes = 4 * kBlobPartBytesMax;

class ReplicatedAttemptBlobs : public AttemptBlobs {
 public:
  ReplicatedAttemptBlobs(ReplicatedWriter::Context context, ReplicaReader& reader, std::string prefix,
                         std::vector<std::string> placement)
      : context_(context), reader_(reader), prefix_(std::move(prefix)), placement_(std::move(placement)) {}

  std::unique_ptr<BlobWriter> create_blob(std::string_view name,
                                          std::span<const std::string> preferred_nodes) override {
    check_not_stopped(stop_source_.get_token());
    const std::string blob_id = fmt::format("{}/{}", prefix_, name);
    validate_blob_id(blob_id);
    std::vector<std::string> candidates;
    for (const std::span<const std::string> nodes : {preferred_nodes, std::span(placement_)}) {
      for (const std::string& node : nodes) {
        if (candidates.size() == kCandidateCountMax) break;
        if (std::ranges::count(candidates, node) == 0) candidates.push_back(node);
      }
    }
    return std::make_unique<ReplicatedWriter>(context_, blob_id, std::move(candidates),
                                              stop_source_.get_token());
  }
  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override {
    reader_.read_range({&blob, offset, output}, stop_source_.get_token());
  }
  void read_ranges(std::span<const RangeRead> reads) override {
    reader_.read_ranges(reads, stop_source_.get_token());
  }
  void abort() override { stop_source_.request_stop(); }

 private:
  const ReplicatedWriter::Context context_;
  ReplicaReader& reader_;
  const std::string prefix_;
  const std::vector<std::string> placement_;
  std::stop_source stop_source_;
};

}  // namespace

struct BlobStore::State {
  ~State() { shutdown.request_stop(); }

  void copy_blob(const BlobRef& blob) {
    const ComputePool::BlockingScope blocking;
    local_store.wait_for_unsynced_copy(blob.id());
    if (local_store.has_copy(blob.id(), blob.checksum())) return;
    const std::unique_ptr<CopyWriter> writer = local_store.create_copy(blob.id());
    Buffer bytes;
    for (uint64_t offset = 0; offset < blob.size(); offset += bytes.size()) {
      bytes.resize(std::min<uint64_t>(kCopyBufferBytes, blob.size() - offset));
      reader.read_range({&blob, offset, bytes}, shutdown.get_token());
      writer->append(bytes);
    }
    hit_crash_point("storage.before_copy_finish");
    writer->finish(blob.checksum());
  }

  Transport& transport;
  LocalStore& local_store;
  const BlobStoreOptions options;
  std::stop_source shutdown{};
  NodeSelector write_selector{options};
  ReplicaReader reader{transport, local_store, options};
  BlobService service{transport, local_store, options, [this](const BlobRef& blob) { copy_blob(blob); }};
};

BlobStore::BlobStore(Transport& transport, LocalStore& local_store, BlobStoreOptions options)
    : state_(std::make_unique<State>(transport, local_store, std::move(options))) {
  check_invariant(state_->options.copy_count > 0, "copy_count is positive");
}

BlobStore::~BlobStore() = default;

std::unique_ptr<AttemptBlobs> BlobStore::open_attempt(std::string prefix,
                                                      std::vector<std::string> placement) {
  validate_blob_prefix(prefix);
  const ReplicatedWriter::Context context{state_->transport, state_->service, state_->write_selector,
                                          state_->options};
  return std::make_unique<ReplicatedAttemptBlobs>(context, state_->reader, std::move(prefix),
                                                  std::move(placement));
}

void BlobStore::read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) {
  state_->reader.read_range({&blob, offset, output}, state_->shutdown.get_token());
}

void BlobStore::read_ranges(std::span<const RangeRead> reads) {
  state_->reader.read_ranges(reads, state_->shutdown.get_token());
}

void BlobStore::copy_blob(const BlobRef& blob) { state_->copy_blob(blob); }

std::string BlobStore::get_read_fault() const {
  // Every read has failed by then, so a disk that is slow but usable is not reported.
  const std::chrono::milliseconds timeout = state_->options.stall_timeout;
  if (!state_->service.are_reads_blocked(timeout) && !state_->reader.are_local_reads_blocked()) return {};
  return fmt::format("the data disk hangs: reads of copies have held all their threads for {:g} s",
                     std::chrono::duration<double>(timeout).count());
}

void BlobStore::fence_and_delete(const std::string& prefix) {
  state_->local_store.fence_and_delete(prefix);
  state_->service.discard_abandoned_uploads();
}

}  // namespace roundtrip
