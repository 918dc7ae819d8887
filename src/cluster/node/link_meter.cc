#include "cluster/node/link_meter.h"

#include <cmath>

namespace roundtrip {
namespace {

// Whole messages are counted, so a shorter interval would overstate the rate.
constexpr double kIntervalSecondsMin = 0.15;
constexpr double kAverageDecaySeconds = 0.5;
constexpr double kPeakDecaySeconds = 300;

}  // namespace

const LinkLoad& LinkMeter::measure_load(std::span<const MethodTraffic> traffic, double now) {
  const double seconds = now - measurement_time_;
  if (seconds < kIntervalSecondsMin) return load_;
  measurement_time_ = now;
  const MethodTraffic previous = std::exchange(totals_, {});
  for (const MethodTraffic& method : traffic) {
    totals_.sent_bytes += method.sent_bytes;
    totals_.received_bytes += method.received_bytes;
  }
  const double send_rate = static_cast<double>(totals_.sent_bytes - previous.sent_bytes) / seconds;
  const double receive_rate = static_cast<double>(totals_.received_bytes - previous.received_bytes) / seconds;
  const double old_weight = std::exp(-seconds / kAverageDecaySeconds);
  load_.set_send_rate(std::lerp(send_rate, load_.send_rate(), old_weight));
  load_.set_receive_rate(std::lerp(receive_rate, load_.receive_rate(), old_weight));
  load_.set_peak_receive_rate(
      std::max(receive_rate, load_.peak_receive_rate() * std::exp(-seconds / kPeakDecaySeconds)));
  return load_;
}

}  // namespace roundtrip
