// Counts the queries of one attempt for the debug log. On separate machines, their bytes and packets take
// more CPU time than the search itself.
#pragma once

#include <string>

#include "search/search.h"

namespace roundtrip {

class TrafficCounter : public PartitionClient {
 public:
  explicit TrafficCounter(PartitionClient& client) : client_(client) {}

  const GraphPartition* find_local_partition(uint32_t partition_index) override {
    return client_.find_local_partition(partition_index);
  }
  void query_partitions(std::span<Buffer> queries, std::span<Buffer> answers,
                        const std::function<void()>& while_waiting) override;

  // Logs each round as QueryKind:queries:query bytes:answer bytes:milliseconds.
  void log_rounds(const SearchRequest& request, const SearchResult& result);

 private:
  PartitionClient& client_;
  std::string rounds_;
};

}  // namespace roundtrip
