#include "storage/replica_reader.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/compute_pool.h"
#include "base/hash.h"
#include "net/rpc.h"
#include "storage/blob_file.h"
#include "storage/blob_service.h"

namespace roundtrip {
namespace {

constexpr size_t kPartsInFlightMax = 64;
constexpr size_t kBytesInFlightMax = 4 * kBlobPartBytesMax;
constexpr size_t kSmallPartBytesMax = 16 << 10;
// A read of at most this many small parts is a lookup, for which a user waits. It is hedged that much sooner.
constexpr uint64_t kLookupPartCountMax = 2;
constexpr int kLookupHedgeDivisor = 5;
// How often a part asks all replicas if some were unavailable, as they are for a moment after a connection
// reset.
constexpr unsigned kRoundCountMax = 3;
constexpr std::chrono::milliseconds kRoundDelay{25};

}  // namespace

class ReplicaReader::RemoteRead {
 public:
  RemoteRead(ReplicaReader& reader, const std::stop_token& stop_token)
      : reader_(reader), stop_token_(stop_token), calls_(reader.transport_, stop_token) {}

  void add_range(RangeRead read) {
    while (!read.output.empty()) {
      const size_t size = std::min(read.output.size(), kBlobPartBytesMax - read.offset % kChunkBytes);
      while (parts_.size() == kPartsInFlightMax || bytes_in_flight_ + size > kBytesInFlightMax) poll_parts();
      Part& part = parts_[++part_count_];
      part.read = {read.blob, read.offset, read.output.first(size)};
      bytes_in_flight_ += size;
      advance_part(part_count_);
      read.offset += size;
      read.output = read.output.subspan(size);
    }
  }

  void finish() {
    while (!parts_.empty()) poll_parts();
  }

 private:
  struct Part {
    RangeRead read;
    std::string last_error = "no other node holds a copy";
    bool has_corrupt_copy = false;
    bool has_unavailable_copy = false;
    unsigned round_count = 0;
    std::vector<std::string> replicas;  // in the order of this round
    size_t asked_count = 0;
    size_t pending_count = 0;
    BlobClock::time_point last_call_time;
  };
  struct Call {
    uint64_t part_id;
    size_t replica_index;
    std::optional<BlobClock::time_point> local_deadline{};  // the transport ends the other calls
  };

  void poll_parts() {
    for (const CallCompletion& completion : calls_.poll_completions()) handle_completion(completion);
    const BlobClock::time_point now = BlobClock::now();
    for (auto entry = calls_in_flight_.begin(); entry != calls_in_flight_.end();) {
      const auto& [tag, call] = *entry++;
      if (now > call.local_deadline.value_or(now))
        handle_completion({tag, now, {Error(ErrorCode::kUnavailable, "the read from its disk timed out")}});
    }
    for (auto entry = parts_.begin(); entry != parts_.end();) advance_part((entry++)->first);
  }

  void complete_part(uint64_t part_id) {
    bytes_in_flight_ -= parts_.extract(part_id).mapped().read.output.size();
  }

  // Asks the next replica if that is due.
  void advance_part(uint64_t part_id) {
    Part& part = parts_.at(part_id);
    const BlobClock::time_point now = BlobClock::now();
    if (part.pending_count == 0 && part.asked_count == part.replicas.size()) {
      const bool may_retry = part.has_unavailable_copy && part.round_count < kRoundCountMax &&
                             now - last_progress_time_ < reader_.options_.stall_timeout;
      if (part.round_count > 0 && !may_retry) {
        read_halves(part);
        return complete_part(part_id);
      }
      if (now < part.last_call_time + kRoundDelay * part.round_count) return;
      start_round(part);
    }
    if (part.asked_count == part.replicas.size() || (part.pending_count > 0 && !is_overdue(part, now)))
      return;
    Call& call = calls_in_flight_[++call_count_] = {part_id, part.asked_count};
    const std::string& node = part.replicas[part.asked_count++];
    ++part.pending_count;
    part.last_call_time = now;
    if (node == reader_.transport_.get_address()) {
      call.local_deadline = now + reader_.options_.stall_timeout;
      return reader_.start_local_read(part.read, calls_.get_cancellation_token(),
                                      calls_.make_callback(call_count_));
    }
    ReadBlobPartRequest request;
    *request.mutable_blob() = *part.read.blob;
    request.mutable_blob()->clear_replicas();
    request.set_offset(part.read.offset);
    request.set_size(part.read.output.size());
    calls_.start_call(call_count_, node,
                      request.size() <= kSmallPartBytesMax ? kReadSmallBlobPart : kReadBlobPart,
                      encode_message(request), reader_.options_.stall_timeout);
  }

  void start_round(Part& part) {
    ++part.round_count;
    part.asked_count = 0;
    part.replicas.clear();
    const std::string& self = reader_.transport_.get_address();
    std::ranges::remove_copy(part.read.blob->replicas(), std::back_inserter(part.replicas), self);
    // Different readers, and the parts of one large read, start at different replicas.
    const uint64_t hash =
        compute_checksum(as_bytes(self), part.read.blob->checksum() + part.read.offset / kBlobPartBytesMax);
    std::ranges::rotate(part.replicas, part.replicas.begin() + select_bucket(hash, part.replicas.size()));
    const std::string& blob_id = part.read.blob->id();
    if (reader_.local_store_.has_unsynced_copy(blob_id) || reader_.local_store_.find_blob(blob_id)) {
      part.replicas.insert(part.replicas.begin(), self);
    }
    reader_.selector_.sort_nodes(part.replicas);
  }

  // The parts share one link, so a part is not late while the others arrive.
  bool is_overdue(const Part& part, BlobClock::time_point now) const {
    const size_t size = part.read.output.size();
    // A hedge that wins demotes the slower replica, which for the local copy would cost large reads too.
    const bool is_remote = part.replicas[part.asked_count - 1] != reader_.transport_.get_address();
    if (is_remote && size <= kSmallPartBytesMax && part_count_ <= kLookupPartCountMax)
      return now - part.last_call_time >
             BlobClock::duration(reader_.options_.read_hedge_delay) / kLookupHedgeDivisor;
    const BlobClock::duration delay = now - std::max(part.last_call_time, last_progress_time_) -
                                      reader_.options_.read_hedge_delay - get_transfer_allowance(size);
    return delay.count() > 0 &&
           (size <= kSmallPartBytesMax ||
            delay > get_congestion_allowance(reader_.transport_, part.replicas[part.asked_count - 1]));
  }

  // No replica supplied the whole part. If copies are corrupt, each chunk may still be intact in one of them.
  void read_halves(const Part& part) {
    const auto& [blob, offset, output] = part.read;
    const uint64_t first_chunk = offset / kChunkBytes;
    const uint64_t last_chunk = (offset + output.size() - 1) / kChunkBytes;
    if (!part.has_corrupt_copy || first_chunk == last_chunk) {
      throw Error(ErrorCode::kUnavailable, "cannot read blob {} at offset {} from replicas [{}]: {}",
                  blob->id(), offset, fmt::join(blob->replicas(), ", "), part.last_error);
    }
    const size_t first_size = (first_chunk + last_chunk + 1) / 2 * kChunkBytes - offset;
    reader_.read_range({blob, offset, output.first(first_size)}, stop_token_);
    reader_.read_range({blob, offset + first_size, output.subspan(first_size)}, stop_token_);
  }

  void handle_completion(const CallCompletion& completion) {
    const auto extracted = calls_in_flight_.extract(completion.tag);
    if (!extracted) return;  // a local read that has timed out
    const Call& call = extracted.mapped();
    const auto entry = parts_.find(call.part_id);
    if (entry == parts_.end()) return;  // another replica was faster
    Part& part = entry->second;
    --part.pending_count;
    try {
      copy_reply(completion.result, call.local_deadline.has_value(), part.read.output);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kAborted) throw;
      return record_error(part, part.replicas[call.replica_index], error);
    }
    for (const auto& [tag, other] : calls_in_flight_) {
      if (other.part_id == call.part_id && other.replica_index < call.replica_index) {
        reader_.selector_.report_slow_node(part.replicas[other.replica_index]);
      }
    }
    last_progress_time_ = completion.time;
    complete_part(call.part_id);
  }

  void record_error(Part& part, const std::string& node, const Error& error) {
    part.last_error = fmt::format("{}: {}", node, error.what());
    part.has_corrupt_copy |= error.get_code() == ErrorCode::kCorrupt;
    if (error.get_code() != ErrorCode::kUnavailable) return;
    part.has_unavailable_copy = true;
    reader_.selector_.report_slow_node(node);
  }

  static void copy_reply(const CallResult& result, bool is_local, std::span<uint8_t> output) {
    if (result.error) throw *result.error;
    const Buffer& body = result.reply.body;
    if (body.size() != output.size() ||
        (!is_local &&
         compute_checksum(body) != decode_header<ReadBlobPartReply>(result.reply).body_checksum())) {
      throw Error(ErrorCode::kUnavailable, "a reply of {} bytes was damaged in transit", output.size());
    }
    std::ranges::copy(body, output.begin());
  }

  ReplicaReader& reader_;
  const std::stop_token& stop_token_;
  std::map<uint64_t, Part> parts_;            // by ID
  std::map<uint64_t, Call> calls_in_flight_;  // by tag
  uint64_t part_count_ = 0;
  uint64_t call_count_ = 0;
  size_t bytes_in_flight_ = 0;
  BlobClock::time_point last_progress_time_ = BlobClock::now();
  CallSet calls_;
};

void ReplicaReader::start_local_read(const RangeRead& read, std::stop_token cancellation,
                                     CallCallback on_result) {
  local_pool_.submit_read(
      read.blob->id(), [this, blob = *read.blob, offset = read.offset, size = read.output.size(),
                        cancellation = std::move(cancellation), on_result = std::move(on_result)] {
        if (cancellation.stop_requested()) return;
        CallResult result;
        result.error = catch_error([&] {
          result.reply.body.resize(size);
          if (!local_store_.try_read_range(blob, offset, result.reply.body))
            throw Error(ErrorCode::kNotFound, "the node has no copy with checksum {:016x}", blob.checksum());
        });
        on_result(std::move(result));
      });
}

void ReplicaReader::read_ranges(std::span<const RangeRead> reads, const std::stop_token& stop_token) {
  check_not_stopped(stop_token);
  const ComputePool::BlockingScope blocking;
  RemoteRead remote(*this, stop_token);
  for (const RangeRead& read : reads) {
    check_blob_range(*read.blob, read.offset, read.output.size());
    remote.add_range(read);
  }
  remote.finish();
}

}  // namespace roundtrip
