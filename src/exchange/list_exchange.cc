#include "exchange/list_exchange.h"

#include "exchange/key_run.h"

namespace roundtrip {

// Memory that lists reserve for runs that may never arrive is at most this part of the total.
constexpr size_t kReservedShareInverse = 2;

ListId ListExchange::open_lists(size_t count) {
  lists_.resize(lists_.size() + count);
  return first_id_ + lists_.size() - count;
}

void ListExchange::close_lists(ListId first, size_t count) {
  for (ListId id = first; id < first + count; ++id)
    used_bytes_ -= std::exchange(lists_[id - first_id_], {.is_open = false}).runs.capacity();
  for (; !lists_.empty() && !lists_.front().is_open; ++first_id_) lists_.pop_front();
}

void ListExchange::start_round() {
  sent_bytes_ = 0;
  round_.emplace(context_.exchange,
                 std::vector<BatchHandler>{std::bind_front(&ListExchange::receive_records, this)});
}

void ListExchange::send_keys(uint32_t destination, ListId id, std::span<const uint32_t> keys,
                             std::span<const uint32_t> sources) {
  for (size_t first = 0; first < keys.size(); first += kRunKeyCountMax) {
    const std::span run = keys.subspan(first, std::min(keys.size() - first, kRunKeyCountMax));
    const uint64_t difference = id - std::exchange(sent_ids_[destination], id);
    record_.clear();
    append_varint(record_, difference << 1 ^ -(difference >> 63));
    append_run(run, sources.empty() ? nullptr : &sources[first], record_);
    sent_bytes_ += record_.size();
    round_->commit(destination, std::ranges::copy(record_, round_->reserve(destination, record_.size())).out);
  }
}

void ListExchange::receive_records(uint32_t sender, ByteSpan records) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    const uint64_t difference = reader.read_varint();
    const ListId id = received_ids_[sender] += difference >> 1 ^ -(difference & 1);
    if (id >= first_id_ + lists_.size()) throw Error(ErrorCode::kCorrupt, "a record has unknown list {}", id);
    const ByteSpan rest = records.last(reader.get_remaining_size());
    const size_t key_count = read_run(reader, nullptr, nullptr);
    if (id < first_id_ || !lists_[id - first_id_].is_open) continue;
    List& list = lists_[id - first_id_];
    list.key_count += key_count;
    used_bytes_ -= list.runs.capacity();
    const ByteSpan run = rest.first(rest.size() - reader.get_remaining_size());
    if (list.runs.empty())  // The other workers' runs follow.
      list.runs.reserve(
          std::min(run.size() * sent_ids_.size(), memory_bytes_ / kReservedShareInverse / lists_.size()));
    append_value(list.runs, static_cast<uint16_t>(sender));
    list.runs.append(run);
    used_bytes_ += list.runs.capacity();
    if (used_bytes_ <= memory_bytes_) continue;
    List& largest =
        *std::ranges::max_element(lists_, {}, [](const List& other) { return other.runs.capacity(); });
    used_bytes_ -= largest.runs.capacity();
    spill_runs(largest, std::exchange(largest.runs, {}));
  }
}

void ListExchange::spill_runs(List& list, ByteSpan runs) {
  if (!list.spilled_runs) list.spilled_runs = std::make_unique<SpillQueue>(context_, 0);
  list.spilled_runs->push_batch(runs);
}

void ListExchange::read_list(ListId id, DecodedRuns& decoded_runs, bool is_kept,
                             const std::function<void(DecodedRuns&)>& visit) {
  decoded_runs.clear();
  List& list = lists_[id - first_id_];
  List taken = std::exchange(list, {});  // `visit` may receive records, which may spill any list
  const auto read_runs = [&](ByteSpan runs) {
    for (ByteReader reader(runs); !reader.is_at_end();) {
      const auto sender = reader.read_value<uint16_t>();
      read_run(reader, &decoded_runs.keys, &decoded_runs.sources);
      decoded_runs.runs.push_back({sender, static_cast<uint32_t>(decoded_runs.keys.size())});
      if (!visit || decoded_runs.keys.size() < chunk_size_) continue;
      visit(decoded_runs);
      decoded_runs.clear();
    }
  };
  for (Buffer runs; taken.spilled_runs && taken.spilled_runs->try_pop_batch(runs); read_runs(runs)) {
    if (is_kept) spill_runs(list, runs);
  }
  read_runs(taken.runs);
  if (is_kept) {
    list.runs.swap(taken.runs);
    list.key_count = taken.key_count;
  }
  used_bytes_ -= taken.runs.capacity();
}

}  // namespace roundtrip
