#include "api/server/api_server.h"

#include <arrow/util/utf8.h>

#include <algorithm>
#include <ranges>

#include "api/protocol/api_error.h"
#include "api/protocol/coverage_headers.h"
#include "api/server/arrow_stream.h"
#include "api/server/routes.h"
#include "base/clock.h"
#include "net/tls_context.h"

namespace roundtrip {
namespace {

enum class Role : uint8_t { kAnonymous, kReader, kOperator };

// Selects the queue in which a route's requests wait for their handler.
enum class Cost : uint8_t {
  kUnqueued,  // needs little memory, and may block for any time
  kByRequestSize,
  kLarge,  // grows with the jobs, the nodes or `limit`
  kStream,
};

constexpr size_t kSmallRequestBytesMax = 1024;
constexpr unsigned kSmallRequestSlotCount = 64;
constexpr unsigned kLongPollSlotCount = 64;
// A large answer takes a few MiB to build. That and the buffers come from the process overhead, which grows
// with --node-memory.
constexpr uint64_t kNodeBytesPerLargeRequestSlot = uint64_t{256} << 20;
// A page of cycles with long IDs takes several MiB.
constexpr uint64_t kNodeBytesPerPageSlot = uint64_t{64} << 20;
constexpr uint64_t kLargeRequestSlotCountMin = 2;
constexpr uint64_t kBufferedBytesDivisor = 64;

struct Route {
  std::string_view method;
  std::string_view path;  // a segment in braces matches any
  Role role;
  Cost cost;
  ServerResponse (*handler)(const RouteCall&);
  std::vector<std::string_view> parameters;
};

const std::vector<Route>& get_routes() {
  using enum Cost;
  using enum Role;
  static const std::vector<Route> table = {
      {"GET", "/", kAnonymous, kUnqueued, routes::get_status_page},
      {"GET", "/health", kAnonymous, kUnqueued, routes::get_health},
      {"GET", "/metrics", kReader, kLarge, routes::get_metrics},
      {"GET", "/v1/cluster", kReader, kLarge, routes::get_cluster},
      {"GET", "/v1/cluster/backup", kOperator, kStream, routes::stream_backup, {"end_line"}},
      {"POST",
       "/v1/cluster/uploads",
       kOperator,
       kByRequestSize,
       routes::upload_backup,
       {"upload", "offset", "file_bytes"}},
      {"POST", "/v1/cluster/restore", kOperator, kUnqueued, routes::restore_backup, {"upload", "overwrite"}},
      {"GET", "/v1/nodes/{node}/version", kReader, kUnqueued, routes::get_node_version},
      {"POST",
       "/v1/nodes/{node}/decommission",
       kOperator,
       kUnqueued,
       routes::decommission_node,
       {"if_version"}},
      {"GET", "/v1/tokens", kOperator, kLarge, routes::list_tokens},
      {"POST", "/v1/tokens/{name}", kOperator, kUnqueued, routes::add_token, {"role", "if_version"}},
      {"DELETE", "/v1/tokens/{name}", kOperator, kUnqueued, routes::revoke_token, {"if_version"}},
      // A reader gets as far as the change itself, so that the audit log has its refusal.
      {"GET", "/v1/tokens/{name}/version", kReader, kUnqueued, routes::get_token_version},
      {"GET", "/v1/audit", kOperator, kStream, routes::stream_audit_log, {"end_line"}},
      {"GET", "/v1/jobs", kReader, kLarge, routes::list_jobs},
      {"PUT", "/v1/jobs/{job}", kOperator, kByRequestSize, routes::submit_job, {"if_version"}},
      {"GET", "/v1/jobs/{job}", kReader, kByRequestSize, routes::get_job, {"wait_seconds"}},
      {"GET", "/v1/jobs/{job}/version", kReader, kUnqueued, routes::get_job_version},
      {"DELETE", "/v1/jobs/{job}", kOperator, kUnqueued, routes::delete_job, {"if_version"}},
      {"POST", "/v1/jobs/{job}/cancel", kOperator, kUnqueued, routes::cancel_job, {"if_version"}},
      {"POST", "/v1/jobs/{job}/resume", kOperator, kUnqueued, routes::resume_job, {"if_version"}},
      {"POST", "/v1/jobs/{job}/verify", kReader, kByRequestSize, routes::verify_job, {"reachable_only"}},
      {"POST", "/v1/jobs/{job}/export", kOperator, kUnqueued, routes::export_job},
      {"GET", "/v1/export-claims", kOperator, kUnqueued, routes::confirm_export, {"claim", "confirm"}},
      {"POST", "/v1/export-claims", kOperator, kUnqueued, routes::create_export_claim},
      {"DELETE",
       "/v1/export-claims",
       kOperator,
       kUnqueued,
       routes::revoke_export_claim,
       {"directory", "claim"}},
      {"GET", "/v1/jobs/{job}/component", kReader, kByRequestSize, routes::get_component, {"account"}},
      {"POST", "/v1/jobs/{job}/component", kReader, kByRequestSize, routes::get_component_batch},
      {"GET",
       "/v1/jobs/{job}/members",
       kReader,
       kLarge,
       routes::list_members,
       {"account", "limit", "cursor"}},
      {"GET",
       "/v1/jobs/{job}/largest-components",
       kReader,
       kLarge,
       routes::list_largest_components,
       {"limit"}},
      {"GET",
       "/v1/jobs/{job}/cycles",
       kReader,
       kStream,
       routes::stream_cycles,
       {"format", "account", "sorted", "limit", "cursor", "transfers", "closed_since", "reachable_only",
        "end_line"}},
      {"POST",
       "/v1/jobs/{job}/cycles",
       kReader,
       kStream,
       routes::stream_listed_cycles,
       {"format", "match", "limit", "cursor", "transfers", "closed_since", "reachable_only", "end_line"}},
      {"GET",
       "/v1/jobs/{job}/accounts",
       kReader,
       kStream,
       routes::stream_accounts,
       {"format", "top", "closed_since", "reachable_only", "end_line"}},
      {"GET", "/v1/jobs/{job}/components", kReader, kStream, routes::stream_components, {"end_line"}},
      {"GET", "/v1/jobs/{job}/ranks", kReader, kStream, routes::stream_ranks, {"end_line"}},
      {"GET",
       "/v1/jobs/{job}/segments",
       kReader,
       kLarge,
       routes::list_segments,
       {"reachable_only", "format", "input_files"}},
      {"GET", "/v1/jobs/{job}/blob", kReader, kStream, routes::read_blob, {"id", "offset", "size"}},
  };
  return table;
}

// Returns the variable segment, which is empty if `pattern` has none.
std::optional<std::string_view> match_path(std::string_view pattern, std::span<const std::string> segments) {
  std::string_view subject;
  size_t index = 0;
  for (const auto part : std::views::split(pattern, '/')) {
    if (part.empty()) continue;
    if (index == segments.size()) return std::nullopt;
    const std::string& segment = segments[index++];
    if (part.front() == '{') {
      subject = segment;
    } else if (!std::ranges::equal(part, segment)) {
      return std::nullopt;
    }
  }
  return index == segments.size() ? std::optional(subject) : std::nullopt;
}

std::pair<const Route&, std::string_view> find_route(std::string_view method, const RequestTarget& target) {
  bool is_known_path = false;
  for (const Route& route : get_routes()) {
    const auto subject = match_path(route.path, target.path_segments);
    if (subject && route.method == method) return {route, *subject};
    is_known_path |= subject.has_value();
  }
  throw ApiError(is_known_path ? ApiErrorKind::kMethodNotAllowed : ApiErrorKind::kNotFound,
                 "there is no operation {} {}", method, format_request_target({target.path_segments}));
}

// Each route has its own queues, so that slow requests of one kind delay no other kind.
std::optional<QueuePolicy> select_route_queue(const Route& route, size_t request_bytes,
                                              uint64_t node_memory_bytes) {
  if (route.cost == Cost::kStream) {
    return QueuePolicy{.name = "streams", .slot_count = kStreamCountMax, .timeout = kStreamQueueTimeout};
  }
  if (route.cost == Cost::kUnqueued) return std::nullopt;
  const std::string name = fmt::format("requests for {} {}", route.method, route.path);
  if (route.cost == Cost::kByRequestSize && request_bytes <= kSmallRequestBytesMax) {
    return QueuePolicy{.name = "small " + name, .slot_count = kSmallRequestSlotCount};
  }
  const auto slot_count = static_cast<unsigned>(std::clamp<uint64_t>(
      node_memory_bytes / kNodeBytesPerLargeRequestSlot, kLargeRequestSlotCountMin, kSmallRequestSlotCount));
  return QueuePolicy{.name = name, .slot_count = slot_count, .has_large_response = true};
}

// A long poll without a slot waits in its queue, which takes no thread, and is then an ordinary request.
std::optional<QueuePolicy> select_queue(const Route& route, const RequestTarget& target, size_t request_bytes,
                                        uint64_t node_memory_bytes) {
  // A page does not wait behind streams, which may take hours.
  if (route.handler == routes::stream_cycles && target.find_text("account") &&
      target.get_integer("limit", UINT64_MAX) <= kPageCycleCountMax) {
    const auto slot_count = static_cast<unsigned>(std::clamp<uint64_t>(
        node_memory_bytes / kNodeBytesPerPageSlot, kLargeRequestSlotCountMin, kPageSlotCount));
    return QueuePolicy{.name = "pages of cycles", .slot_count = slot_count, .has_large_response = true};
  }
  std::optional<QueuePolicy> policy = select_route_queue(route, request_bytes, node_memory_bytes);
  const std::chrono::duration<double> wait(target.get_number("wait_seconds", kStatusWaitMax.count()));
  if (!policy || wait.count() == 0) return policy;
  return QueuePolicy{.name = "long polls",
                     .slot_count = kLongPollSlotCount,
                     .timeout = ceil<std::chrono::milliseconds>(wait),
                     .fallback = std::make_shared<QueuePolicy>(*std::move(policy))};
}

// Sets `user` also if it lacks the role.
void authorize_request(const RouteCall& call, Role role, std::optional<User>& user) {
  if (role == Role::kAnonymous) return;
  user = call.context.authenticator.authenticate_user(call.request.authorization);
  if (role == Role::kOperator && !user->is_operator)
    throw ApiError(ApiErrorKind::kForbidden, "this operation needs the operator token");
}

// Requests that only poll a state are left out, and so are most of those without a valid token. Either would
// displace the others from the log.
void audit_request(const RouteCall& call, const Route& route, const std::optional<User>& user,
                   unsigned status, const std::string& job_id) {
  constexpr std::array kPollingHandlers = {
      routes::get_metrics, routes::get_cluster,     routes::get_node_version, routes::list_jobs,
      routes::get_job,     routes::get_job_version, routes::confirm_export,   routes::get_token_version};
  constexpr size_t kTextBytesMax = 4096;
  if (user) {
    if (std::ranges::count(kPollingHandlers, route.handler) > 0) return;
  } else {
    const double now = get_monotonic_seconds();
    if (status != get_traits(ApiErrorKind::kUnauthorized).http_status ||
        now < call.context.refusal_record_time + 1)
      return;
    call.context.refusal_record_time = now;
  }
  Json record = {{"user", user ? Json(user->name) : Json()},
                 {"client", call.request.client_address},
                 {"method", route.method},
                 {"target", format_request_target(call.target).substr(0, kTextBytesMax)},
                 {"status", status}};
  if (!job_id.empty()) record["job_id"] = job_id;
  if (user && !call.request.body.empty() && route.handler != routes::upload_backup) {
    record["body"] = call.request.body.substr(0, kTextBytesMax);
    record["body_bytes"] = call.request.body.size();
  }
  call.context.audit_log.add_record(record);
}

void check_directory_id(const RouteCall& call) {
  const std::string& directory_id = call.request.directory_id;
  if (directory_id.empty() || std::ranges::count(call.context.directory_ids, directory_id) > 0) return;
  throw Error(ErrorCode::kUnavailable,
              "the cluster in --data-dir is not running: the node at its address {} uses another directory",
              call.context.node.get_info().api_endpoint());
}

bool has_rows(const Route& route) {
  return route.path.starts_with("/v1/jobs/") && std::ranges::count(route.parameters, "end_line") > 0;
}

ServerResponse call_handler(const Route& route, const RouteCall& call, std::optional<User>& user) {
  if (has_rows(route) && call.target.find_text("format") == "arrow") {
    const RequestTarget target = make_csv_target(call.target);
    return convert_to_arrow(call_handler(route, {call.context, call.request, target, call.subject}, user));
  }
  check_directory_id(call);
  authorize_request(call, route.role, user);
  if (!arrow::util::ValidateUTF8(call.subject))
    throw Error(ErrorCode::kInvalidInput, "the name {:?} in the URL is not UTF-8", call.subject);
  for (const auto& [name, value] : call.target.parameters) {
    if (route.role != Role::kAnonymous &&
        std::ranges::find(route.parameters, name) == route.parameters.end()) {
      throw Error(ErrorCode::kInvalidInput, "{} {} has no parameter '{}'", route.method, route.path, name);
    }
  }
  try {
    ServerResponse response = route.handler(call);
    call.context.latest_headers.add_headers(call.subject, response.headers);
    return response;
  } catch (const ApiError&) {
    throw;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound || !route.path.starts_with("/v1/jobs/")) throw;
    throw ApiError(ApiErrorKind::kUnknownJob, "{}", error.what());
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidInput, "malformed request body: {}", error.what());
  }
}

ServerResponse handle_request(ApiContext& context, const ServerRequest& request) {
  const auto [route, subject] = find_route(request.method, request.target);
  const auto start_time = std::chrono::steady_clock::now();
  const RouteCall call{context, request, request.target, std::string(subject)};
  std::optional<User> user;
  const auto record_request = [&](unsigned status, const std::string& job_id = {}) {
    audit_request(call, route, user, status, job_id);
    context.metrics.record_request(route.method, route.path, status,
                                   std::chrono::steady_clock::now() - start_time);
  };
  try {
    ServerResponse response = call_handler(route, call, user);
    record_request(response.status,
                   response.audited_job_id.empty() ? find_job_id(response.headers) : response.audited_job_id);
    return response;
  } catch (const std::exception& exception) {
    record_request(get_traits(to_api_error(exception).get_kind()).http_status);
    throw;
  }
}

}  // namespace

struct ApiServer::State {
  explicit State(Node& node) : context(node) {}
  // Also after a failed construction, the transport must stop before the context that its handlers use.
  ~State() { context.node.stop(); }

  ApiContext context;
  std::optional<HttpServer> server;
};

ApiServer::ApiServer(Node& node, const Address& listen_address) : state_(std::make_unique<State>(node)) {
  arrow::util::InitializeUTF8();
  const uint64_t memory_bytes = node.get_info().memory_bytes();
  HttpServerOptions options{.listen_address = listen_address,
                            .buffered_bytes_max = memory_bytes / kBufferedBytesDivisor};
  options.select_queue = [=](std::string_view method, const RequestTarget& target, size_t request_bytes) {
    return select_queue(find_route(method, target).first, target, request_bytes, memory_bytes);
  };
  if (!is_loopback_host(listen_address.host)) {
    options.tls_context = create_server_tls_context(node.get_credentials());
  }
  state_->server.emplace(std::move(options), [&context = state_->context](const ServerRequest& request) {
    return handle_request(context, request);
  });
}

ApiServer::~ApiServer() = default;

}  // namespace roundtrip
