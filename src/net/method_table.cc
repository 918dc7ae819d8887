#include "net/method_table.h"

namespace roundtrip {

void MethodTable::register_handler(const Method& method, RequestHandler handler) {
  record_name(method);
  Entry& entry = entries_[method.id];
  check_invariant(!entry.is_claimed.exchange(true), "a method ID is registered once");
  entry.handler = std::move(handler);
  entry.traffic_class = method.traffic_class;
  entry.has_handler = true;
}

const RequestHandler* MethodTable::find_handler(uint16_t method_id) const {
  const Entry& entry = entries_[method_id];
  return entry.has_handler ? &entry.handler : nullptr;
}

void MethodTable::record_name(const Method& method) {
  check_invariant(method.id > 0 && method.id < kMethodIdLimit, "a method ID is positive and below the limit");
  entries_[method.id].name.store(method.name, std::memory_order_relaxed);
}

void MethodTable::count_sent_frame(const FrameHeader& header) {
  entries_[header.method_id].sent_bytes += header.get_frame_size();
}

void MethodTable::count_received_frame(const FrameHeader& header) {
  entries_[header.method_id].received_bytes += header.get_frame_size();
}

std::vector<MethodTraffic> MethodTable::get_traffic() const {
  std::vector<MethodTraffic> traffic;
  for (const Entry& entry : entries_) {
    const char* name = entry.name.load(std::memory_order_relaxed);
    if (name != nullptr && entry.sent_bytes + entry.received_bytes > 0) {
      traffic.push_back({name, entry.sent_bytes, entry.received_bytes});
    }
  }
  return traffic;
}

}  // namespace roundtrip
