// What the route handlers of one node share.
#pragma once

#include <semaphore>

#include "api/bulk/part_scheduler.h"
#include "api/protocol/json.h"
#include "api/server/http_server.h"
#include "api/server/lookup_cache.h"
#include "api/server/metrics.h"
#include "api/server/result_blob_cache.h"
#include "cluster/node.h"

namespace roundtrip {

inline constexpr size_t kLookupCacheGenerationSize = 8192;

struct ApiContext {
  explicit ApiContext(Node& node);

  // The nodes that are up.
  PartCluster find_part_cluster();
  // The coordinator needs seconds to notice a failure, so with `reachable_only` this asks the replicas
  // itself.
  ResultSnapshot get_results(const std::string& job, bool reachable_only);
  // Runs `stream` while it holds one of the kStreamCountMax slots.
  void run_stream(const std::function<void()>& stream);

  Node& node;
  ClusterClient& client;
  ReaderMemory reader_memory;
  ClusterPartExecutor part_executor;
  ResultBlobCache blob_cache;
  LookupCache lookup_cache{kLookupCacheGenerationSize};
  Metrics metrics;
  std::counting_semaphore<> stream_slots{kStreamCountMax};
};

struct RouteCall {
  ApiContext& context;
  const ServerRequest& request;
  const RequestTarget& target;
  // The path's variable segment: a job's name or a node's ID.
  std::string subject;
};

inline ServerResponse make_json_response(const Json& document) { return {.body = format_json(document)}; }

// Throws kInvalidInput.
Json parse_json_body(const ServerRequest& request);

// Calls `query` with the job's component table, and once more with current replicas if they have moved.
// Throws `not_finished` before the SCC phase has committed.
void query_components(const RouteCall& call, const std::function<void(const JobComponents&)>& query);

[[noreturn]] void throw_unknown_account(std::string_view job, std::string_view account);

}  // namespace roundtrip
