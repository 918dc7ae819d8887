#include "storage/replica_reader.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/compute_pool.h"
#include "base/hash.h"
#include "net/rpc.h"
#include "storage/blob_file.h"
#include "storage/blob_service.h"

namespace roundtrip {
namespace {

constexpr size_t kPartsInFlightMax = 4;
constexpr size_t kSmallPartBytesMax = 16 << 10;
// How often a part asks all replicas if some were unavailable, as they are for a moment after a connection
// reset.
constexpr unsigned kRoundCountMax = 3;
constexpr std::chrono::milliseconds kRoundDelay{25};

}  // namespace

class ReplicaReader::RemoteRead {
 public:
  // `local_error` is why the local copy could not supply the range.
  RemoteRead(ReplicaReader& reader, const BlobRef& blob, const Error& local_error,
             const std::stop_token& stop_token)
      : reader_(reader),
        blob_(blob),
        stop_token_(stop_token),
        is_local_corrupt_(local_error.get_code() == ErrorCode::kCorrupt),
        last_error_(local_error.what()),
        calls_(reader.transport_, stop_token) {
    const std::string& self = reader.transport_.get_address();
    std::ranges::remove_copy(blob.replicas(), std::back_inserter(replicas_), self);
    // Different readers start at different replicas.
    const uint64_t hash = compute_checksum(as_bytes(self), blob.checksum());
    std::ranges::rotate(replicas_, replicas_.begin() + select_bucket(hash, replicas_.size()));
    *request_.mutable_blob() = blob;
    request_.mutable_blob()->clear_replicas();
  }

  void read_range(uint64_t offset, std::span<uint8_t> output) {
    while (!output.empty() || !parts_.empty()) {
      while (!output.empty() && parts_.size() < kPartsInFlightMax) {
        const size_t size = std::min(output.size(), kBlobPartBytesMax - offset % kChunkBytes);
        parts_.emplace(offset, Part{.output = output.first(size), .has_corrupt_copy = is_local_corrupt_});
        offset += size;
        output = output.subspan(size);
      }
      for (auto entry = parts_.begin(); entry != parts_.end();) {
        entry = advance_part(entry->first, entry->second) ? parts_.erase(entry) : std::next(entry);
      }
      if (parts_.empty()) continue;
      for (CallCompletion& completion : calls_.poll_completions()) handle_completion(completion);
    }
  }

 private:
  struct Part {
    std::span<uint8_t> output;
    bool has_corrupt_copy = false;
    bool has_unavailable_copy = false;
    unsigned round_count = 0;
    std::vector<std::string> replicas;  // in the order of this round
    size_t asked_count = 0;
    size_t pending_count = 0;
    BlobClock::time_point last_call_time;
  };
  struct Call {
    uint64_t offset;
    size_t replica_index;
  };

  // Asks the next replica if that is due. Returns whether the part is complete.
  bool advance_part(uint64_t offset, Part& part) {
    const BlobClock::time_point now = BlobClock::now();
    if (part.pending_count == 0 && part.asked_count == part.replicas.size()) {
      const bool may_retry = part.has_unavailable_copy && part.round_count < kRoundCountMax &&
                             now - last_progress_time_ < reader_.options_.stall_timeout;
      if (replicas_.empty() || (part.round_count > 0 && !may_retry)) {
        read_halves(offset, part);
        return true;
      }
      if (now < part.last_call_time + kRoundDelay * part.round_count) return false;
      ++part.round_count;
      part.asked_count = 0;
      part.replicas = replicas_;
      reader_.selector_.sort_nodes(part.replicas);
    }
    if (part.asked_count < part.replicas.size() && (part.pending_count == 0 || is_overdue(part, now))) {
      request_.set_offset(offset);
      request_.set_size(part.output.size());
      calls_in_flight_[++call_count_] = {offset, part.asked_count};
      calls_.start_call(call_count_, part.replicas[part.asked_count++],
                        part.output.size() <= kSmallPartBytesMax ? kReadSmallBlobPart : kReadBlobPart,
                        encode_message(request_), reader_.options_.stall_timeout);
      ++part.pending_count;
      part.last_call_time = now;
    }
    return false;
  }

  // The parts share one link, so a part is not late while the others arrive.
  bool is_overdue(const Part& part, BlobClock::time_point now) const {
    return now - std::max(part.last_call_time, last_progress_time_) >
           reader_.options_.read_hedge_delay + get_transfer_allowance(part.output.size());
  }

  // No replica supplied the whole part. If copies are corrupt, each chunk may still be intact in one of them.
  void read_halves(uint64_t offset, const Part& part) {
    const uint64_t first_chunk = offset / kChunkBytes;
    const uint64_t last_chunk = (offset + part.output.size() - 1) / kChunkBytes;
    if (!part.has_corrupt_copy || first_chunk == last_chunk) {
      throw Error(ErrorCode::kUnavailable, "cannot read blob {} at offset {} from replicas [{}]: {}",
                  blob_.id(), offset, fmt::join(blob_.replicas(), ", "), last_error_);
    }
    const size_t first_size = (first_chunk + last_chunk + 1) / 2 * kChunkBytes - offset;
    reader_.read_range(blob_, offset, part.output.first(first_size), stop_token_);
    reader_.read_range(blob_, offset + first_size, part.output.subspan(first_size), stop_token_);
  }

  void handle_completion(CallCompletion& completion) {
    const Call call = calls_in_flight_.extract(completion.tag).mapped();
    const auto entry = parts_.find(call.offset);
    if (entry == parts_.end()) return;  // another replica was faster
    Part& part = entry->second;
    --part.pending_count;
    const std::string& node = part.replicas[call.replica_index];
    try {
      copy_reply(completion.result, part.output);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kAborted) throw;
      last_error_ = fmt::format("{}: {}", node, error.what());
      part.has_corrupt_copy |= error.get_code() == ErrorCode::kCorrupt;
      part.has_unavailable_copy |= error.get_code() == ErrorCode::kUnavailable;
      if (error.get_code() == ErrorCode::kUnavailable) reader_.selector_.report_slow_node(node);
      return;
    }
    for (const auto& [tag, other] : calls_in_flight_) {
      if (other.offset == call.offset && other.replica_index < call.replica_index) {
        reader_.selector_.report_slow_node(part.replicas[other.replica_index]);
      }
    }
    last_progress_time_ = completion.time;
    parts_.erase(entry);
  }

  static void copy_reply(const CallResult& result, std::span<uint8_t> output) {
    if (result.error) throw *result.error;
    const Buffer& body = result.reply.body;
    if (body.size() != output.size() ||
        compute_checksum(body) != decode_header<ReadBlobPartReply>(result.reply).body_checksum()) {
      throw Error(ErrorCode::kUnavailable, "a reply of {} bytes was damaged in transit", output.size());
    }
    std::ranges::copy(body, output.begin());
  }

  ReplicaReader& reader_;
  const BlobRef& blob_;
  const std::stop_token& stop_token_;
  const bool is_local_corrupt_;
  std::string last_error_;
  std::vector<std::string> replicas_;
  ReadBlobPartRequest request_;
  std::map<uint64_t, Part> parts_;            // by offset
  std::map<uint64_t, Call> calls_in_flight_;  // by tag
  uint64_t call_count_ = 0;
  BlobClock::time_point last_progress_time_ = BlobClock::now();
  CallSet calls_;
};

void ReplicaReader::read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output,
                               const std::stop_token& stop_token) {
  check_not_stopped(stop_token);
  check_blob_range(blob, offset, output.size());
  if (output.empty()) return;
  const ComputePool::BlockingScope blocking;
  Error local_error(ErrorCode::kNotFound, "this node has no copy");
  try {
    if (local_store_.try_read_range(blob, offset, output)) return;
  } catch (const Error& error) {
    local_error = error;
  }
  RemoteRead(*this, blob, local_error, stop_token).read_range(offset, output);
}

}  // namespace roundtrip
