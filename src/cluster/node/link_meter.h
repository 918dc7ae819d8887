// Measures a node's traffic, so that the coordinator can tell a slow link from a busy one. For one thread.
#pragma once

#include "cluster/control.pb.h"
#include "net/transport.h"

namespace roundtrip {

class LinkMeter {
 public:
  // `traffic` has the totals at `now`.
  const LinkLoad& measure_load(std::span<const MethodTraffic> traffic, double now);

 private:
  LinkLoad load_;
  MethodTraffic totals_;
  double measurement_time_ = 0;
};

}  // namespace roundtrip
