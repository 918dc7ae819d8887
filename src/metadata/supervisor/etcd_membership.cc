#include "metadata/supervisor/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/catch_error.h"
#include "base/crash_point.h"
#include "metadata/adaptive_timeout.h"
#include "net/http_client.h"

namespace roundtrip {
namespace {

using nlohmann::json;

constexpr size_t kReplyBytesMax = size_t{1} << 20;
constexpr unsigned kHttpStatusOk = 200;

}  // namespace

EtcdMembership::EtcdMembership(const MemberLayout& layout, unsigned source_index)
    : layout_(layout), source_index_(source_index) {
  // Unlike the client port, the peer port answers before the member has a leader.
  for (const json& member : send_request(layout.peer_addresses[source_index], "GET", "/members", "")) {
    for (unsigned index = 0; index < layout.seeds.size(); ++index) {
      if (member.at("peerURLs").at(0) == format_etcd_url(layout, layout.peer_addresses[index]))
        id_by_index_[index] = member.at("id");
    }
  }
}

uint64_t EtcdMembership::get_member_id(unsigned member_index) const {
  const auto entry = id_by_index_.find(member_index);
  return entry == id_by_index_.end() ? 0 : entry->second;
}

std::vector<unsigned> EtcdMembership::list_member_indexes() const {
  std::vector<unsigned> indexes;
  for (const auto& [index, id] : id_by_index_) indexes.push_back(index);
  return indexes;
}

std::vector<uint64_t> EtcdMembership::list_member_ids() const {
  std::vector<uint64_t> ids;
  for (const auto& [index, id] : id_by_index_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

void EtcdMembership::remove_member(unsigned member_index) {
  const uint64_t id = get_member_id(member_index);
  if (id == 0) return;
  send_request(layout_.client_addresses[source_index_], "POST", "/v3/cluster/member/remove",
               json{{"ID", std::to_string(id)}}.dump());
  id_by_index_.erase(member_index);
  spdlog::info("metadata.member_removed member={} id={:016x}", member_index, id);
  hit_crash_point("metadata.member_removed");
}

uint64_t EtcdMembership::replace_member(unsigned member_index) {
  remove_member(member_index);
  const std::string url = format_etcd_url(layout_, layout_.peer_addresses[member_index]);
  const json reply = send_request(layout_.client_addresses[source_index_], "POST", "/v3/cluster/member/add",
                                  json{{"peerURLs", json::array({url})}}.dump());
  const uint64_t id = std::stoull(reply.at("member").at("ID").get<std::string>());
  spdlog::info("metadata.member_added member={} id={:016x}", member_index, id);
  hit_crash_point("metadata.member_added");
  return id_by_index_[member_index] = id;
}

json EtcdMembership::send_request(const Address& address, const char* method, const char* path,
                                  std::string body) const {
  json reply;
  const std::optional<Error> error = catch_error([&] {
    HttpClient client({address, create_member_tls_context(layout_, source_index_), kRequestTimeoutMax});
    const unsigned status =
        client.send_request({method, path, {}, std::move(body), 2 * kRequestTimeoutMax}).status;
    const std::string text = client.read_body(kReplyBytesMax);
    if (status != kHttpStatusOk) throw Error(ErrorCode::kUnavailable, "status {}: {:.300}", status, text);
    reply = json::parse(text);
  });
  if (error) throw Error(ErrorCode::kUnavailable, "etcd request {} failed: {}", path, error->what());
  return reply;
}

}  // namespace roundtrip
