#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "net/frame.h"
#include "net/transport.h"

namespace roundtrip {

// A transport's handlers and traffic counters, by method ID. Thread-safe.
class MethodTable {
 public:
  void register_handler(const Method& method, RequestHandler handler);
  // Returns null if none is registered.
  const RequestHandler* find_handler(uint16_t method_id) const;
  // Of a method with a handler.
  TrafficClass get_traffic_class(uint16_t method_id) const { return entries_[method_id].traffic_class; }

  void record_name(const Method& method);
  // Returns null if the method was neither registered nor called.
  const char* find_name(uint16_t method_id) const { return entries_[method_id].name; }
  // Frames that belong to no method have ID 0, which is never reported.
  void count_sent_frame(const FrameHeader& header);
  void count_received_frame(const FrameHeader& header);
  std::vector<MethodTraffic> get_traffic() const;

 private:
  struct Entry {
    std::atomic<const char*> name = nullptr;
    std::atomic<bool> is_claimed = false;
    std::atomic<bool> has_handler = false;
    RequestHandler handler;
    TrafficClass traffic_class = TrafficClass::kControl;
    std::atomic<uint64_t> sent_bytes = 0;
    std::atomic<uint64_t> received_bytes = 0;
  };

  std::array<Entry, kMethodIdLimit> entries_;
};

}  // namespace roundtrip
