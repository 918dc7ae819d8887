#include "storage/replicated_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "net/rpc.h"

namespace roundtrip {
namespace {

// A node that refuses a part with kUnavailable gets it again this many times, each after a longer delay.
constexpr unsigned kRetryCountMax = 3;
constexpr std::chrono::milliseconds kRetryDelay{25};
constexpr size_t kFailureTextBytesMax = 2048;

std::vector<std::string> list_addresses(const BlobPlacement& placement) {
  std::vector<std::string> addresses;
  for (const BlobPlacement::Candidate& candidate : placement.candidates())
    addresses.push_back(candidate.address());
  return addresses;
}

}  // namespace

ReplicatedWriter::ReplicatedWriter(Context context, const std::string& blob_id,
                                   const BlobPlacement& placement, BlobLifetime lifetime,
                                   std::stop_token stop_token)
    : context_(context),
      stop_token_(std::move(stop_token)),
      counter_(placement, lifetime),
      candidates_(list_addresses(placement)),
      first_choice_count_(candidates_.size()),
      spare_end_index_(candidates_.size()),
      checksummer_(blob_id),
      calls_(context.transport, stop_token_) {
  request_.set_blob_id(blob_id);
}

ReplicatedWriter::~ReplicatedWriter() {
  for (const Holder& holder : holders_) discard_copy(holder.node);
}

void ReplicatedWriter::append(ByteSpan bytes) {
  check_not_stopped(stop_token_);
  while (!bytes.empty()) {
    if (next_part_.size() == kBlobPartBytesMax) {
      {
        const ComputePool::BlockingScope blocking;
        wait_for_part();
      }
      send_part(false);
      next_part_.reserve(kBlobPartBytesMax);
    }
    const ByteSpan prefix = bytes.first(std::min(bytes.size(), kBlobPartBytesMax - next_part_.size()));
    if (const size_t size = next_part_.size() + prefix.size(); size > next_part_.capacity()) {
      next_part_.reserve(std::min(2 * size, kBlobPartBytesMax));
    }
    next_part_.append(prefix);
    bytes = bytes.subspan(prefix.size());
  }
}

BlobRef ReplicatedWriter::send_last_part() {
  check_not_stopped(stop_token_);
  const ComputePool::BlockingScope blocking;
  wait_for_part();
  hit_crash_point("storage.before_last_part");
  send_part(true);
  return get_blob();
}

bool ReplicatedWriter::wait_for_copies(BlobClock::time_point deadline) {
  const ComputePool::BlockingScope blocking;
  return wait_for_part(deadline);
}

BlobRef ReplicatedWriter::finish() {
  const ComputePool::BlockingScope blocking;
  if (!request_.is_last()) send_last_part();
  wait_for_part();
  hit_crash_point("storage.after_replication");
  BlobRef blob = get_blob();
  holders_.clear();
  return blob;
}

// Lists the holders that have the part in flight.
BlobRef ReplicatedWriter::get_blob() const {
  BlobRef blob;
  blob.set_id(request_.blob_id());
  blob.set_size(checksummer_.get_size());
  blob.set_checksum(request_.checksum());
  for (const Holder& holder : holders_) {
    if (holder.has_part) blob.add_replicas(holder.node);
  }
  return blob;
}

void ReplicatedWriter::send_part(bool is_last) {
  check_invariant(!request_.is_last(), "a blob writer is not used after finish");
  request_.set_offset(checksummer_.get_size());
  request_.set_is_last(is_last);
  checksummer_.append(next_part_);
  if (is_last) request_.set_checksum(checksummer_.finish().checksum());
  part_ = std::move(next_part_);
  is_part_in_flight_ = true;
  part_start_time_ = BlobClock::now();
  first_reply_time_.reset();

  for (Holder& holder : holders_) {
    holder.has_part = false;
    if (holder.is_behind) continue;
    holder.failure_count = 0;
    holder.start_time = part_start_time_;
    send_request(holder);
  }
  if (request_.offset() > 0) return;
  context_.selector.sort_nodes(candidates_);
  advance_part();
}

// Returns false if the part is still in flight at `deadline`.
bool ReplicatedWriter::wait_for_part(BlobClock::time_point deadline) {
  if (!is_part_in_flight_) return true;
  do {
    if (BlobClock::now() >= deadline) return false;
    for (const CallCompletion& completion : calls_.poll_completions()) handle_completion(completion);
  } while (!advance_part());

  for (size_t index = holders_.size(); index-- > 0;) {
    Holder& holder = holders_[index];
    if (holder.has_part) continue;
    // The faster holder may be the one that fails next.
    if (request_.offset() > 0 && !request_.is_last() && !holder.retry_time &&
        !std::exchange(holder.is_behind, true)) {
      continue;
    }
    const bool has_failed = holder.failure_count > 0;
    remove_holder(index, Error(ErrorCode::kUnavailable, "no reply at offset {}", request_.offset()));
    if (request_.offset() == 0 && !has_failed) std::swap(candidates_[spare_end_index_++], candidates_.back());
  }
  is_part_in_flight_ = false;
  part_ = {};
  return true;
}

// Starts the retries and replacements that are due. Returns whether the part needs no more waiting.
bool ReplicatedWriter::advance_part() {
  const BlobClock::time_point now = BlobClock::now();
  const bool is_first = request_.offset() == 0;
  const bool is_mid_stream = !is_first && !request_.is_last();
  const size_t end_index = is_first        ? first_choice_count_
                           : is_mid_stream ? spare_end_index_
                                           : candidates_.size();
  const std::vector<std::string_view> stored_nodes =
      list_holders([](const Holder& holder) { return holder.has_part; });
  if (counter_.count_copies(stored_nodes, expects_worker(end_index)) >= counter_.get_full_count())
    return true;
  const size_t stored_count = counter_.count_copies(stored_nodes);

  for (Holder& holder : holders_) {
    if (holder.retry_time && *holder.retry_time <= now) send_request(holder);
  }
  const bool has_minimum = stored_count >= counter_.get_count_min();
  const auto is_awaited = [&](const Holder& holder) {
    return !holder.has_part && (!has_minimum || context_.options.is_node_live(holder.node));
  };
  const auto is_timely = [&](const Holder& holder) {
    return holder.has_part || (is_awaited(holder) && !is_overdue(holder, now));
  };
  if (is_first || (request_.is_last() && stored_count > 0)) {
    while (const std::optional<size_t> index = find_candidate(list_holders(is_timely), end_index))
      add_holder(*index);
  }

  const bool is_waiting = std::ranges::any_of(holders_, is_awaited);
  if (is_mid_stream && stored_count > 0) {
    const std::vector<std::string_view> timely_nodes = list_holders(is_timely);
    return !is_waiting ||
           (timely_nodes.size() == stored_nodes.size() && find_candidate(timely_nodes, end_index));
  }
  if (is_waiting || has_minimum) return !is_waiting;
  throw Error(is_disk_full_ ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
              "blob {} reached {} of the {} required nodes, out of {} candidates{}", request_.blob_id(),
              stored_count, counter_.get_count_min(), first_choice_count_, failures_);
}

std::vector<std::string_view> ReplicatedWriter::list_holders(
    const std::function<bool(const Holder&)>& is_listed) const {
  std::vector<std::string_view> nodes;
  for (const Holder& holder : holders_) {
    if (is_listed(holder)) nodes.push_back(holder.node);
  }
  return nodes;
}

// Whether a live node that is no seed is a holder, or is a candidate before `end_index`.
bool ReplicatedWriter::expects_worker(size_t end_index) const {
  const auto is_live_worker = [this](const std::string& node) {
    return !counter_.is_seed(node) && context_.options.is_node_live(node);
  };
  return std::ranges::any_of(holders_, is_live_worker, &Holder::node) ||
         std::ranges::any_of(candidates_ | std::views::take(end_index) | std::views::drop(next_candidate_),
                             is_live_worker);
}

// If `timely_nodes` are too few: the index of the first candidate before `end_index` that would add a copy.
std::optional<size_t> ReplicatedWriter::find_candidate(std::vector<std::string_view> timely_nodes,
                                                       size_t end_index) const {
  const bool is_worker_expected = expects_worker(end_index);
  const size_t timely_count = counter_.count_copies(timely_nodes, is_worker_expected);
  if (timely_count >= counter_.get_full_count()) return std::nullopt;
  timely_nodes.emplace_back();
  std::optional<size_t> first_worker_index;
  for (size_t index = next_candidate_; index < end_index; ++index) {
    timely_nodes.back() = candidates_[index];
    if (counter_.count_copies(timely_nodes, is_worker_expected) > timely_count) return index;
    if (!first_worker_index && !counter_.is_seed(candidates_[index])) first_worker_index = index;
  }
  // A worker in the failure domain of a seed adds no copy, but lets a further seed count.
  timely_nodes.pop_back();
  const bool has_only_seeds =
      std::ranges::all_of(timely_nodes, [this](std::string_view node) { return counter_.is_seed(node); });
  return is_worker_expected && has_only_seeds ? first_worker_index : std::nullopt;
}

// When all holders are slow, as on a saturated disk, another copy would only add load. So the deadline grows
// with the time that the fastest holder needed.
bool ReplicatedWriter::is_overdue(const Holder& holder, BlobClock::time_point now) const {
  if (holder.was_live && !context_.options.is_node_live(holder.node)) return true;
  // In mid-stream a replacement costs a whole copy, so the retries come first.
  if (holder.failure_count > 0 && (request_.offset() == 0 || holder.is_fetching)) return true;
  BlobClock::time_point start = holder.start_time;
  if (first_reply_time_)
    start = std::max(start, *first_reply_time_ + (*first_reply_time_ - part_start_time_));
  const BlobClock::duration delay = now - start + holder.lag - context_.options.write_hedge_delay;
  return delay.count() > 0 && delay > get_allowance(holder);
}

// The writers of a node share its links, so a part is not late while its holder accepts those of the others.
BlobClock::duration ReplicatedWriter::get_allowance(const Holder& holder) const {
  const uint64_t own_size = holder.is_fetching ? checksummer_.get_size() : part_.get_bytes().size();
  const uint64_t other_size = context_.selector.get_written_bytes(holder.node) - holder.start_written_bytes;
  return get_transfer_allowance(own_size + other_size) +
         get_congestion_allowance(context_.transport, holder.node);
}

BlobClock::duration ReplicatedWriter::get_timeout(const Holder& holder) const {
  return context_.options.stall_timeout +
         get_transfer_allowance(holder.is_fetching ? checksummer_.get_size() : 0);
}

void ReplicatedWriter::handle_completion(const CallCompletion& completion) {
  const auto holder = std::ranges::find(holders_, completion.tag, &Holder::tag);
  if (holder == holders_.end()) return;
  const std::optional<Error>& error = completion.result.error;
  if (!error && std::exchange(holder->is_behind, false)) {
    holder->start_time = completion.time;
    return send_request(*holder);
  }
  if (!error) {
    holder->has_part = true;
    if (!first_reply_time_) first_reply_time_ = completion.time;
    const BlobClock::duration delay = completion.time - std::max(*first_reply_time_, holder->start_time);
    holder->lag = std::max(holder->lag + delay - get_allowance(*holder), {});
    if (!holder->is_fetching) context_.selector.count_written_bytes(holder->node, part_.get_bytes().size());
    return;
  }
  const ErrorCode code = error->get_code();
  if (code == ErrorCode::kAborted) {  // the attempt is fenced
    holders_.erase(holder);
    throw *error;
  }
  const bool is_retryable = code == ErrorCode::kOutOfMemory ||
                            (code == ErrorCode::kUnavailable && ++holder->failure_count <= kRetryCountMax);
  if (is_retryable && !holder->is_behind && completion.time - holder->start_time < get_timeout(*holder)) {
    holder->retry_time = completion.time + kRetryDelay * (1 << holder->failure_count);
  } else {
    remove_holder(holder - holders_.begin(), *error);
  }
}

void ReplicatedWriter::add_holder(size_t candidate_index) {
  // The skipped candidates keep their order, and stay on their side of `spare_end_index_`.
  spare_end_index_ += next_candidate_ <= spare_end_index_ && spare_end_index_ <= candidate_index;
  const auto candidate = candidates_.begin() + static_cast<ptrdiff_t>(candidate_index);
  std::rotate(candidates_.begin() + static_cast<ptrdiff_t>(next_candidate_), candidate, candidate + 1);
  const std::string& node = candidates_[next_candidate_];
  holders_.push_back({.node = node,
                      .tag = next_candidate_++,
                      .was_live = context_.options.is_node_live(node),
                      .is_fetching = request_.offset() > 0,
                      .start_time = BlobClock::now()});
  send_request(holders_.back());
}

void ReplicatedWriter::send_request(Holder& holder) {
  holder.retry_time.reset();
  holder.start_written_bytes = context_.selector.get_written_bytes(holder.node);
  if (holder.is_fetching) {
    calls_.start_call(holder.tag, holder.node, kCopyBlob, encode_message(get_blob()), get_timeout(holder));
  } else if (holder.node == context_.transport.get_address()) {
    context_.local_service.write_part(request_, part_, calls_.make_callback(holder.tag));
  } else {
    calls_.start_call(holder.tag, holder.node, kWriteBlobPart, encode_message(request_, part_),
                      get_timeout(holder));
  }
}

void ReplicatedWriter::remove_holder(size_t index, const Error& reason) {
  const Holder holder = std::move(holders_[index]);
  holders_.erase(holders_.begin() + index);
  spdlog::warn("blob_holder_replaced blob={} node={} reason={:?}", request_.blob_id(), holder.node,
               std::string_view(reason.what()));
  if (failures_.size() < kFailureTextBytesMax)
    failures_ += fmt::format("; {}: {}", holder.node, reason.what());
  discard_copy(holder.node);
  if (reason.get_code() == ErrorCode::kDiskFull) {
    is_disk_full_ = true;
    return;
  }
  if (is_overdue(holder, BlobClock::now())) context_.selector.report_slow_node(holder.node);
  // It may have restarted or recovered by the time the blob is complete.
  if (!holder.is_fetching) candidates_.push_back(holder.node);
}

void ReplicatedWriter::discard_copy(const std::string& node) {
  if (node == context_.transport.get_address())
    return context_.local_service.discard_upload(request_.blob_id());
  context_.transport.start_call(node, kDiscardBlob, {request_.blob_id()}, {}, [](const CallResult&) {});
}

}  // namespace roundtrip
