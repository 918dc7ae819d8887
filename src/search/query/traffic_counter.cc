#include "search/query/traffic_counter.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace roundtrip {
namespace {

size_t sum_sizes(std::span<const Buffer> buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

}  // namespace

void TrafficCounter::query_partitions(std::span<Buffer> queries, std::span<Buffer> answers,
                                      const std::function<void()>& while_waiting) {
  const auto first_query = std::ranges::find_if_not(queries, &Buffer::empty);
  if (first_query == queries.end() || !spdlog::should_log(spdlog::level::debug))
    return client_.query_partitions(queries, answers, while_waiting);
  rounds_ +=
      fmt::format("{}:{}:{}:", (*first_query)[0],
                  std::ssize(queries) - std::ranges::count_if(queries, &Buffer::empty), sum_sizes(queries));
  const double start_seconds = get_monotonic_seconds();
  client_.query_partitions(queries, answers, while_waiting);
  rounds_ += fmt::format("{}:{:.0f},", sum_sizes(answers), 1000 * (get_monotonic_seconds() - start_seconds));
}

void TrafficCounter::log_rounds(const SearchRequest& request, const SearchResult& result) {
  if (rounds_.empty()) return;
  const SearchTask& task = request.task();
  const std::optional<uint32_t> home = find_home_partition(request.layout(), task);
  spdlog::debug(
      "search_traffic first_start={} end_start={} is_slice={} is_home={} quantum_seconds={:.2f} "
      "child_count={} rounds={}",
      task.first_start(), task.end_start(), task.has_slice(), home && find_local_partition(*home) != nullptr,
      request.quantum_seconds(), result.children_size(), rounds_);
}

}  // namespace roundtrip
