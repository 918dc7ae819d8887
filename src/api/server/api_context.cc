#include "api/server/api_context.h"

#include <unordered_set>

#include "api/protocol/api_error.h"
#include "api/protocol/directory_id.h"

namespace roundtrip {
namespace {

constexpr int kJsonDepthMax = 8;

}  // namespace

ApiContext::ApiContext(Node& node)
    : node(node),
      client(node.get_client()),
      reader_memory(node.get_work_memory()),
      part_executor(node.get_transport(), node.get_blobs(), node.get_info().thread_count(), reader_memory),
      export_confirmations(node.get_transport()),
      blob_cache(client),
      queried_jobs([this](const std::string& name) { load_queried_job(name, /*reachable_only=*/false); }),
      metrics(node) {
  const std::filesystem::path directory = node.get_info().data_directory();
  directory_ids = {get_directory_id(directory),
                   get_directory_id((directory / "").parent_path().parent_path())};
}

std::vector<PartNode> list_part_nodes(const ClusterStatus& status, const NodeInfo& self) {
  std::vector<PartNode> nodes{{self.address(), self.thread_count()}};
  for (const NodeStatus& peer : status.nodes()) {
    if ((peer.state() == NODE_UP || (peer.state() == NODE_DECOMMISSIONING && peer.is_running())) &&
        peer.info().address() != self.address()) {
      nodes.push_back({peer.info().address(), peer.info().thread_count()});
    }
  }
  return nodes;
}

PartCluster ApiContext::find_part_cluster() {
  return {part_executor, list_part_nodes(client.get_cluster_status(), node.get_info())};
}

ResultSnapshot ApiContext::get_results(const std::string& job, bool reachable_only) {
  ResultSnapshot snapshot = client.get_results(job);
  if (!reachable_only) return snapshot;
  std::unordered_set<std::string> live_nodes;
  for (const PartNode& live : probe_nodes(find_part_cluster())) live_nodes.insert(live.address);
  const auto is_live = [&](const std::string& address) { return live_nodes.contains(address); };
  for (FinishedRange& range : *snapshot.mutable_ranges()) {
    for (const RangeSegment& segment : range.segments()) {
      if (segment.has_blob() && std::ranges::none_of(segment.blob().replicas(), is_live))
        range.set_is_reachable(false);
    }
  }
  return snapshot;
}

std::shared_ptr<const QueriedJob> ApiContext::load_queried_job(const std::string& name, bool reachable_only) {
  const ResultSnapshot snapshot = get_results(name, reachable_only);
  require_stored_cycles(snapshot.status());
  // The coordinator needs seconds to notice a failure, and a part is tried on only a few nodes.
  PartCluster cluster = reachable_only ? select_answering_nodes(find_part_cluster()) : find_part_cluster();
  auto job =
      std::make_shared<const QueriedJob>(node.get_blobs(), std::move(cluster), snapshot, reachable_only);
  if (!reachable_only) queried_jobs.store_job(job);
  return job;
}

ServerResponse make_json_array_response(size_t count, const std::function<Json(size_t)>& describe_element,
                                        const Json& envelope) {
  const std::string envelope_text = format_json(envelope);
  const size_t array_end = envelope_text.rfind("[]") + 1;
  std::string body = envelope_text.substr(0, array_end);
  for (size_t index = 0; index < count; ++index) {
    if (index > 0) body += ',';
    body += format_json(describe_element(index));
    body.pop_back();  // the newline
  }
  body.append(envelope_text, array_end);
  return {.body = std::move(body)};
}

Json parse_json_body(const ServerRequest& request, size_t element_count_max) {
  size_t element_count = 0;
  return Json::parse(request.body, [&](int depth, Json::parse_event_t, const Json&) {
    if (depth > 1 && ++element_count > element_count_max) {
      throw ApiError(ApiErrorKind::kTooLarge, "the request body exceeds the limit of {} list elements",
                     element_count_max);
    }
    // Copying and printing a document recurse, so its depth must be bounded.
    if (depth > kJsonDepthMax) {
      throw Error(ErrorCode::kInvalidInput, "the request body is nested deeper than {} levels",
                  kJsonDepthMax);
    }
    return true;
  });
}

void query_components(const RouteCall& call, const std::function<void(const JobComponents&)>& query) {
  const auto find_components = [&](const JobComponents* stale) {
    auto components = call.context.client.find_components(call.subject, stale);
    if (components) return components;
    throw ApiError(ApiErrorKind::kNotFinished, "job {} has not finished its SCC phase", call.subject);
  };
  const auto components = find_components(nullptr);
  try {
    query(*components);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    query(*find_components(components.get()));
  }
}

void throw_unknown_account(std::string_view job, std::string_view account) {
  throw ApiError(ApiErrorKind::kUnknownAccount, "account {:?} is on no kept transfer of job {}", account,
                 job);
}

}  // namespace roundtrip
