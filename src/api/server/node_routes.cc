// The routes about this node and the cluster.
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include "api/protocol/status_json.h"
#include "api/server/routes.h"
#include "api/server/version_binding.h"

namespace roundtrip::routes {
namespace {

constexpr std::string_view kStatusPage =
#include "api/server/status_page.inc"
    ;

// The Content-Security-Policy source that allows the page's one element named `tag`, and no other.
std::string format_hash_source(std::string_view tag) {
  const size_t begin = kStatusPage.find(fmt::format("<{}>", tag)) + tag.size() + 2;
  const std::string_view text =
      kStatusPage.substr(begin, kStatusPage.find(fmt::format("</{}>", tag)) - begin);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  SHA256(as_bytes(text).data(), text.size(), digest.data());
  std::array<unsigned char, 2 * SHA256_DIGEST_LENGTH> base64;
  const size_t size = EVP_EncodeBlock(base64.data(), digest.data(), digest.size());
  return fmt::format("'sha256-{}'", as_text({base64.data(), size}));
}

}  // namespace

ServerResponse get_status_page(const RouteCall& /*call*/) {
  const std::string policy = fmt::format(
      "default-src 'none'; script-src {}; style-src {}; connect-src 'self'; img-src data:; base-uri 'none'; "
      "form-action 'none'; frame-ancestors 'none'",
      format_hash_source("script"), format_hash_source("style"));
  return {.content_type = "text/html; charset=utf-8",
          .body = std::string(kStatusPage),
          .headers = {{"Content-Security-Policy", policy}}};
}

ServerResponse get_health(const RouteCall& call) {
  const Node& node = call.context.node;
  const bool is_ready = node.is_ready();
  return {.status = is_ready ? 200U : 503U,
          .body = format_json({{"ready", is_ready}, {"id", node.get_info().address()}})};
}

ServerResponse get_metrics(const RouteCall& call) {
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = call.context.metrics.format_text()};
}

ServerResponse get_cluster(const RouteCall& call) {
  return make_json_response(describe_cluster(call.context.client.get_cluster_status()));
}

ServerResponse get_node_version(const RouteCall& call) {
  return make_json_response({{"version", call.context.client.get_node_version(call.subject)}});
}

ServerResponse decommission_node(const RouteCall& call) {
  const NodeStatus node = call.context.client.decommission_node(
      call.subject, bind_version(call, &ClusterClient::get_node_version));
  spdlog::info("decommission_requested node={} client={}", call.subject, call.request.client_address);
  return make_json_response(describe_node(node, {}));
}

}  // namespace roundtrip::routes
