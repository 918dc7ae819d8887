#include "cli/client/api_client.h"

#include <algorithm>
#include <future>

#include "api/protocol/coverage_headers.h"
#include "api/protocol/directory_id.h"
#include "base/catch_error.h"
#include "cli/output.h"
#include "cli/termination.h"
#include "net/tls_context.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kConnectTimeout{3};
// A paused node still accepts connections, so a node is probed before it gets a request with a long timeout.
constexpr std::chrono::seconds kProbeTimeout{1};
constexpr std::chrono::hours kBulkRequestTimeout{24};
// No further node is tried after this time.
constexpr std::chrono::seconds kFailoverTimeout{30};
// After this time, the remaining nodes are probed concurrently: a whole rack may be silent.
constexpr std::chrono::seconds kSequentialProbeTimeout{5};
constexpr size_t kConcurrentProbeCount = 64;
// One node may be cut off, but if a second one also answers `unavailable`, the cluster or the data is.
constexpr unsigned kUnavailableReplyCountMax = 2;
constexpr size_t kResponseBytesMax = size_t{2} << 30;
constexpr size_t kStreamBufferBytes = size_t{256} << 10;

struct Endpoint {
  Address address;
  bool is_https = false;
};

Endpoint parse_endpoint(std::string_view url) {
  const bool is_https = url.starts_with("https://");
  if (!is_https && !url.starts_with("http://")) {
    throw Error(ErrorCode::kInvalidInput, "endpoint '{}' is not of the form http[s]://HOST:PORT", url);
  }
  std::string_view authority = url.substr(url.find("//") + 2);
  if (authority.ends_with('/')) authority.remove_suffix(1);
  const Address address = parse_address(authority);
  if (!is_https && !is_loopback_host(address.host)) {
    throw Error(ErrorCode::kInvalidInput, "endpoint '{}' is not on loopback, so it must use https", url);
  }
  return {address, is_https};
}

[[noreturn]] void throw_broken_stream(const std::string& last_line, const Error& cause) {
  if (last_line.starts_with("{\"error\":")) throw parse_error_json(0, last_line);
  throw Error(cause.get_code(), "the stream broke off, so the output is incomplete: {}", cause.what());
}

}  // namespace

RequestTarget make_job_target(const std::string& job, const std::string& operation,
                              QueryParameters parameters) {
  RequestTarget target{{"v1", "jobs", job}, std::move(parameters)};
  if (!operation.empty()) target.path_segments.push_back(operation);
  return target;
}

void validate_request_encoding(const Json& value) {
  for (std::vector pending_values{&value}; !pending_values.empty();) {
    const Json& current = *pending_values.back();
    pending_values.pop_back();
    if (current.is_structured()) {
      for (const Json& element : current) pending_values.push_back(&element);
    } else if (current.is_string() && catch_error([&] { std::ignore = current.dump(); })) {
      throw Error(ErrorCode::kInvalidInput, "the argument {:?} is not UTF-8", current.get<std::string>());
    }
  }
}

ApiClient::ApiClient(ApiAccess access) : access_(std::move(access)) {
  for (const std::string& url : access_.endpoints) {
    if (!parse_endpoint(url).is_https || tls_context_) continue;
    if (access_.ca_certificate_path.empty()) {
      throw Error(ErrorCode::kInvalidInput, "endpoint '{}' needs --credentials DIR with the cluster's {}",
                  url, kCaCertificateFileName);
    }
    tls_context_ = create_client_tls_context(access_.ca_certificate_path);
  }
}

ApiAccess ApiClient::get_access() const {
  ApiAccess access = access_;
  std::ranges::rotate(access.endpoints, access.endpoints.begin() + static_cast<ptrdiff_t>(endpoint_index_));
  return access;
}

void ApiClient::add_endpoint(const std::string& endpoint) {
  const bool is_usable = endpoint.starts_with(tls_context_ ? "https://" : "http://");
  if (is_usable && std::ranges::find(access_.endpoints, endpoint) == access_.endpoints.end()) {
    access_.endpoints.push_back(endpoint);
  }
}

void ApiClient::discover_endpoints(std::chrono::milliseconds timeout) {
  if (access_.endpoints.size() > 1) return;
  const Json cluster = fetch_json({.target = {{"v1", "cluster"}}, .timeout = timeout});
  for (const Json& node : cluster.at("nodes")) {
    if (node.at("state") == "up") add_endpoint(node.at("endpoint"));
  }
}

std::unique_ptr<HttpClient> ApiClient::create_http_client(std::chrono::milliseconds connect_timeout) const {
  const Endpoint endpoint = parse_endpoint(access_.endpoints[endpoint_index_]);
  return std::make_unique<HttpClient>(
      HttpClientOptions{.address = endpoint.address,
                        .tls_context = endpoint.is_https ? tls_context_ : nullptr,
                        .connect_timeout = connect_timeout,
                        .checks_server_name = true});
}

HttpClient& ApiClient::get_http_client() {
  if (!http_client_) http_client_ = create_http_client(kConnectTimeout);
  http_client_->ensure_connected();
  has_connected_ = true;
  return *http_client_;
}

void ApiClient::select_next_node() {
  endpoint_index_ = (endpoint_index_ + 1) % access_.endpoints.size();
  http_client_.reset();
  is_node_confirmed_ = false;
}

void ApiClient::select_first_node() {
  while (endpoint_index_ != 0) select_next_node();
}

HttpHeaders ApiClient::make_directory_headers() const {
  const auto entry = access_.directory_id_by_endpoint.find(access_.endpoints[endpoint_index_]);
  if (entry == access_.directory_id_by_endpoint.end()) return {};
  return {{kDirectoryIdHeader, entry->second}};
}

NodeHealth ApiClient::probe_health() {
  try {
    HttpClient& client = get_http_client();
    const unsigned status =
        client
            .send_request(
                {.target = "/health", .headers = make_directory_headers(), .timeout = kProbeTimeout})
            .status;
    client.read_body(kResponseBytesMax);
    return status == 200 ? NodeHealth::kReady : NodeHealth::kNotReady;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    return NodeHealth::kUnreachable;
  }
}

HttpClientRequest ApiClient::make_request(const ApiCall& call) const {
  HttpClientRequest request = {
      .method = call.method,
      .target = format_request_target(call.target),
      .headers = {{"Authorization", "Bearer " + access_.token}, {"Content-Type", "application/json"}},
      .body = call.body,
      .timeout = call.is_bulk ? kBulkRequestTimeout : call.timeout};
  std::ranges::move(make_directory_headers(), std::back_inserter(request.headers));
  if (call.stop_token.stop_possible())
    request.is_server_alive = [stop_token = call.stop_token] { return !stop_token.stop_requested(); };
  if (!call.is_bulk) return request;
  request.is_server_alive = [this, timeout = call.timeout, stop_token = call.stop_token,
                             deadline = Clock::time_point::max()]() mutable {
    deadline = std::min(deadline, Clock::now() + timeout);
    const auto should_wait = [&] { return !has_termination_signal() && !stop_token.stop_requested(); };
    try {
      // Any status shows that the node runs.
      create_http_client(timeout)->send_request(
          {.target = "/health", .timeout = timeout, .is_server_alive = should_wait});
      deadline = Clock::time_point::max();
      return should_wait();
    } catch (const Error&) {
      // A busy node may refuse a connection.
      return should_wait() && Clock::now() < deadline;
    }
  };
  return request;
}

void ApiClient::select_ready_node(Clock::time_point deadline) {
  const size_t node_count = access_.endpoints.size();
  for (size_t first = 0; first < node_count && Clock::now() < deadline; first += kConcurrentProbeCount) {
    std::vector<std::future<NodeHealth>> probes;
    for (size_t offset = first; offset < std::min(node_count, first + kConcurrentProbeCount); ++offset) {
      ApiAccess access = access_;
      access.endpoints = {access_.endpoints[(endpoint_index_ + offset) % node_count]};
      probes.push_back(std::async(std::launch::async, [access] {
        NodeHealth health = NodeHealth::kUnreachable;
        catch_error([&] { health = ApiClient(access).probe_health(); });
        return health;
      }));
    }
    for (size_t index = 0; index < probes.size(); ++index) {
      if (probes[index].get() != NodeHealth::kReady) continue;
      for (size_t step = 0; step < first + index; ++step) select_next_node();
      return;
    }
  }
}

// The first round over the nodes skips those that are not ready. The second tries every node, and so waits in
// the server for an election that is under way.
void ApiClient::send_call(const ApiCall& call,
                          const std::function<void(const HttpResponseHeader&)>& receive) {
  const size_t node_count = access_.endpoints.size();
  Clock::time_point deadline = Clock::now() + kFailoverTimeout;
  ApiError failure(ApiErrorKind::kUnavailable, "no node is ready");
  std::optional<Error> certificate_error;
  unsigned unavailable_reply_count = 0;
  Clock::time_point concurrent_probe_time = Clock::now() + kSequentialProbeTimeout;
  sent_count_ = 0;
  has_response_ = false;
  for (size_t attempt = node_count == 1 ? 1 : 0; attempt < 2 * node_count; ++attempt, select_next_node()) {
    if (!call.is_cleanup) throw_if_terminated();
    if (Clock::now() > deadline || unavailable_reply_count == kUnavailableReplyCountMax) break;
    if ((sent_count_ > 0 && !call.is_repeatable) || call.stop_token.stop_requested()) break;
    if (attempt < node_count && Clock::now() > concurrent_probe_time) {
      select_ready_node(deadline);
      concurrent_probe_time = Clock::time_point::max();
    }
    try {
      if (attempt < node_count && !is_node_confirmed_ && probe_health() != NodeHealth::kReady) continue;
      HttpClient& client = get_http_client();
      ++sent_count_;
      has_response_ = false;
      const HttpResponseHeader header = client.send_request(make_request(call));
      is_node_confirmed_ = has_response_ = true;
      if (header.status != 200) throw parse_error_json(header.status, client.read_body(kResponseBytesMax));
      report_latest_job(call, header.headers);
      receive(header);
      response_headers_ = header.headers;
      return;
    } catch (const ApiError& error) {
      if (error.get_kind() != ApiErrorKind::kUnavailable) throw;
      // The first node may have queued the request for all of kFailoverTimeout.
      if (call.is_bulk && sent_count_ == 1) deadline = std::max(deadline, Clock::now() + kFailoverTimeout);
      failure = error;
      ++unavailable_reply_count;
    } catch (const Error& error) {
      // The TLS handshake was refused, so nothing was sent. Another node may have a valid certificate.
      if (error.get_code() == ErrorCode::kUnauthorized) {
        certificate_error = error;
        continue;
      }
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      // The first node may have worked for any time before it fell silent.
      if (call.is_bulk && sent_count_ == 1) deadline = std::max(deadline, Clock::now() + kFailoverTimeout);
      if (unavailable_reply_count == 0)
        failure = {ApiErrorKind::kUnavailable, "the cluster does not answer: {}", error.what()};
    }
  }
  // Once a node has been trusted, the client's certificate authority is right, and this is an outage.
  if (certificate_error && !has_connected_) throw Error(*certificate_error);
  throw ApiError(failure);
}

void ApiClient::report_latest_job(const ApiCall& call, const HttpHeaders& headers) {
  const std::string name = find_header(headers, kJobNameHeader);
  if (name.empty() || std::exchange(reported_job_name_, name) == name) return;
  print_message("{} is job {}, with the options {}", call.target.path_segments.at(2), name,
                find_header(headers, kJobOptionsHeader));
}

std::string ApiClient::fetch_body(const ApiCall& call) {
  std::string body;
  send_call(call, [&](const HttpResponseHeader& header) {
    body = http_client_->read_body(kResponseBytesMax);
    // A proxy may drop Content-Length, and the prefix of a protobuf message may parse.
    const std::string byte_count = find_header(header.headers, kByteCountHeader);
    if (!byte_count.empty() && byte_count != std::to_string(body.size()))
      throw Error(ErrorCode::kUnavailable, "the response has {} of its {} bytes", body.size(), byte_count);
  });
  return body;
}

Json ApiClient::fetch_json(const ApiCall& call) { return Json::parse(fetch_body(call)); }

RequestTarget ApiClient::bind_to_version(RequestTarget target) {
  const std::vector<std::string>& path = target.path_segments;
  const Json reply = fetch_json({.target = {{path.at(0), path.at(1), path.at(2), "version"}}});
  target.parameters.emplace_back("if_version", reply.at("version").get<std::string>());
  return target;
}

Json ApiClient::stream_lines(ApiCall call, const std::function<void(const HttpHeaders&)>& on_header,
                             const std::function<void(std::string_view)>& on_lines) {
  call.is_bulk = true;
  // Behind a proxy, HTTP's framing may not show that a stream was cut.
  call.target.parameters.emplace_back("end_line", "true");
  send_call(call, [&](const HttpResponseHeader& header) { on_header(header.headers); });
  // The last line is held back until more follows, because it is the end line or an error.
  std::string pending;
  std::vector<char> buffer(kStreamBufferBytes);
  while (true) {
    size_t size = 0;
    try {
      size = http_client_->read_body_part(buffer);
    } catch (const Error& error) {
      throw_broken_stream(pending, error);
    }
    if (size == 0) break;
    pending.append(buffer.data(), size);
    const size_t whole_size = std::string_view(pending).substr(0, pending.size() - 1).rfind('\n') + 1;
    on_lines(std::string_view(pending).substr(0, whole_size));
    pending.erase(0, whole_size);
  }
  if (!pending.starts_with("{\"end\":") || !pending.ends_with('\n'))
    throw_broken_stream(pending, Error(ErrorCode::kUnavailable, "its end line is missing"));
  return Json::parse(pending).at("end");
}

}  // namespace roundtrip
