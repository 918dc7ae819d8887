// Streams a blob to its holders in parts. One part is in flight while the caller fills the next, and no older
// part is kept. A holder that fails or falls behind is replaced in one of two ways:
//
//   - During the first part, the next candidate gets that part. This covers every small blob.
//   - Later, the stream continues to the remaining holders. Once one of them has synced the whole blob,
//     the next candidate fetches it from there.
//
// A replaced holder becomes a candidate again, and one that trails by a single part can still catch up.
// A slow holder without a replacement is awaited. The blob goes without the copy only if that holder has
// failed or is down, and never with fewer than BlobPlacement::copy_count_min. If every holder fails after the
// first part, the blob is lost and the attempt must be repeated.
#pragma once

#include <optional>

#include "storage/blob_access.h"
#include "storage/blob_file.h"
#include "storage/blob_service.h"
#include "storage/copy_counter.h"
#include "storage/peer_calls.h"

namespace roundtrip {

class ReplicatedWriter : public BlobWriter {
 public:
  struct Context {
    Transport& transport;
    BlobService& local_service;
    NodeSelector& selector;
    const BlobStoreOptions& options;
  };

  ReplicatedWriter(Context context, const std::string& blob_id, const BlobPlacement& placement,
                   BlobLifetime lifetime, std::stop_token stop_token);
  ~ReplicatedWriter() override;

  void append(ByteSpan bytes) override;
  BlobRef finish() override;
  void defer_sync() override { request_.set_defers_sync(true); }

  // See WriteBlobPartRequest::defers_write_back.
  void defer_write_back() { request_.set_defers_write_back(true); }
  // Optional before finish: sends the last part, and returns the blob without replicas.
  BlobRef send_last_part();
  // Optional after send_last_part. Returns whether finish would return at once, at `deadline` at the latest.
  // Retries and replacements happen only during these calls.
  bool wait_for_copies(BlobClock::time_point deadline);

 private:
  struct Holder {
    std::string node;
    uint64_t tag;
    bool was_live;              // when it was chosen; otherwise the liveness hint says nothing new
    bool is_fetching = false;   // it fetches the finished blob instead of receiving parts
    BlobClock::duration lag{};  // how far it has recently trailed the fastest holder, beyond the allowance
    // These describe the part in flight.
    bool has_part = false;
    bool is_behind = false;  // it has not acknowledged the previous part, and gets this one when it has
    unsigned failure_count = 0;
    BlobClock::time_point start_time;
    uint64_t start_written_bytes = 0;  // NodeSelector::get_written_bytes when it was sent
    std::optional<BlobClock::time_point> retry_time;
  };

  void send_part(bool is_last);
  bool wait_for_part(BlobClock::time_point deadline = BlobClock::time_point::max());
  bool advance_part();
  void handle_completion(const CallCompletion& completion);
  std::vector<std::string_view> list_holders(const std::function<bool(const Holder&)>& is_listed) const;
  bool expects_worker(size_t end_index) const;
  std::optional<size_t> find_candidate(std::vector<std::string_view> timely_nodes, size_t end_index) const;
  void add_holder(size_t candidate_index);
  void send_request(Holder& holder);
  void remove_holder(size_t index, const Error& reason);
  void discard_copy(const std::string& node);
  bool is_overdue(const Holder& holder, BlobClock::time_point now) const;
  BlobClock::duration get_allowance(const Holder& holder) const;
  BlobClock::duration get_timeout(const Holder& holder) const;
  BlobRef get_blob() const;

  const Context context_;
  const std::stop_token stop_token_;
  const CopyCounter counter_;
  std::vector<std::string> candidates_;
  size_t next_candidate_ = 0;
  const size_t first_choice_count_;  // candidates past these were holders before
  size_t spare_end_index_;           // candidates past these have failed, or fell behind in mid-stream
  std::vector<Holder> holders_;
  std::string failures_;
  bool is_disk_full_ = false;

  BlobChecksummer checksummer_;
  Buffer next_part_;
  WriteBlobPartRequest request_;
  Payload part_;
  bool is_part_in_flight_ = false;
  BlobClock::time_point part_start_time_;
  std::optional<BlobClock::time_point> first_reply_time_;
  CallSet calls_;
};

}  // namespace roundtrip
