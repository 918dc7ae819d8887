// The Prometheus metrics of one node. Only the coordinator reports those of the cluster and its jobs, so that
// scraping every node counts nothing twice.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/node.h"

namespace roundtrip {

class Metrics {
 public:
  explicit Metrics(Node& node);
  ~Metrics();

  // For a stream, `duration` ends before the body.
  void record_request(std::string_view method, std::string_view route, unsigned status,
                      std::chrono::duration<double> duration);
  std::string format_text();

 private:
  struct RequestMetrics;

  Node& node_;
  std::unique_ptr<RequestMetrics> requests_;
};

}  // namespace roundtrip
