// What the route handlers of one node share.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "api/audit/audit_log.h"
#include "api/audit/authenticator.h"
#include "api/bulk/part_scheduler.h"
#include "api/protocol/json.h"
#include "api/questions/queried_job.h"
#include "api/server/export_confirmations.h"
#include "api/server/http_server.h"
#include "api/server/latest_headers.h"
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
  // Also stores the job in `queried_jobs`, unless `reachable_only` is set.
  std::shared_ptr<const QueriedJob> load_queried_job(const std::string& name, bool reachable_only);

  Node& node;
  ClusterClient& client;
  ReaderMemory reader_memory;
  ClusterPartExecutor part_executor;
  ExportConfirmations export_confirmations;
  ResultBlobCache blob_cache;
  QueriedJobCache queried_jobs;
  LookupCache lookup_cache{kLookupCacheGenerationSize};
  LatestHeaders latest_headers{client};
  Metrics metrics;
  Authenticator authenticator{node.get_credentials(), client};
  AuditLog audit_log{std::filesystem::path(node.get_info().data_directory()) / "audit.jsonl",
                     node.get_info().address()};
  // When a request without a valid token was last recorded, in monotonic seconds.
  std::atomic<double> refusal_record_time = -INFINITY;
  // Of the node's data directory, and of its parent, which is the directory of a local cluster.
  std::array<std::string, 2> directory_ids;
};

struct RouteCall {
  ApiContext& context;
  const ServerRequest& request;
  const RequestTarget& target;
  // The path's variable segment: a job's name or a node's ID.
  std::string subject;
};

inline ServerResponse make_json_response(const Json& document) { return {.body = format_json(document)}; }

// Formats the array of `describe_element(0)` to `describe_element(count - 1)` one element at a time, because
// a Json value takes about ten times the memory of its text. The last empty array of `envelope` receives
// them.
ServerResponse make_json_array_response(size_t count, const std::function<Json(size_t)>& describe_element,
                                        const Json& envelope = Json::array());

// Throws kInvalidInput, or `too_large` as soon as the body exceeds `element_count_max` values below its keys.
Json parse_json_body(const ServerRequest& request, size_t element_count_max = SIZE_MAX);

// Calls `query` with the job's component table, and once more with current replicas if they have moved.
// Throws `not_finished` before the SCC phase has committed.
void query_components(const RouteCall& call, const std::function<void(const JobComponents&)>& query);

[[noreturn]] void throw_unknown_account(std::string_view job, std::string_view account);

// The nodes that take parts of a bulk request, `self` first.
std::vector<PartNode> list_part_nodes(const ClusterStatus& status, const NodeInfo& self);

}  // namespace roundtrip
