#include "metadata/metadata_service.h"

#include <algorithm>

#include "base/error.h"
#include "metadata/etcd_store.h"
#include "metadata/external_override.h"
#include "metadata/supervisor/leader_placer.h"
#include "metadata/supervisor/member_supervisor.h"
#include "net/seed_digest.h"
#include "net/tls_context.h"
#include "net/transport.h"

namespace roundtrip {
namespace {

using Clients = std::vector<std::shared_ptr<EtcdClient>>;

// An external cluster may sit behind one address, and its operator is responsible for its disks.
constexpr unsigned kExternalAgreeingMemberCount = 1;
constexpr unsigned kSupervisedAgreeingMemberCount = 2;

std::shared_ptr<EtcdClient> make_external_client(std::string_view url, const MetadataOptions& options) {
  const bool uses_tls = url.starts_with("https://");
  if (!uses_tls && !url.starts_with("http://")) {
    throw Error(ErrorCode::kInvalidInput, "the etcd endpoint '{}' does not start with http:// or https://",
                url);
  }
  std::string_view authority = url.substr(url.find("//") + 2);
  if (authority.ends_with('/')) authority.remove_suffix(1);
  const Address address = parse_address(authority);
  if (uses_tls ? !options.credentials : !is_loopback_host(address.host)) {
    throw Error(ErrorCode::kInvalidInput, "the etcd endpoint '{}' needs https:// and credentials", url);
  }
  return std::make_shared<EtcdClient>(
      address, uses_tls ? create_mutual_tls_context(*options.credentials) : nullptr, options.key_prefix,
      /*is_database_shared=*/true);
}

Clients make_member_clients(const MemberLayout& layout, const std::string& key_prefix) {
  Clients clients;
  for (unsigned index = 0; index < layout.seeds.size(); ++index) {
    clients.push_back(std::make_shared<EtcdClient>(layout.client_addresses[index],
                                                   create_member_tls_context(layout, index), key_prefix));
  }
  return clients;
}

// A quorum that needs a long election timeout also needs several times as long for a confirmed commit.
std::chrono::milliseconds get_request_timeout_min(const std::vector<MemberStatus>& statuses) {
  std::chrono::milliseconds timeout{0};
  for (const MemberStatus& status : statuses) {
    if (status.has_joined && status.election_timeout > kElectionTimeoutMin)
      timeout = std::max(timeout, 2 * status.election_timeout);
  }
  return timeout;
}

}  // namespace

// Each part uses those before it.
struct MetadataService::Parts {
  MemberLayout layout;
  std::optional<MemberReportRegistry> report_registry;
  std::vector<std::unique_ptr<MemberSupervisor>> supervisors;
  std::optional<EtcdStore> store;
  std::jthread external_override_watch;
  std::optional<Election> election;
  std::optional<LeaderPlacer> leader_placer;
};

MetadataService::MetadataService(const MetadataOptions& options, Transport& transport)
    : parts_(std::make_unique<Parts>()) {
  const std::string& node = transport.get_address();
  if (options.key_prefix.empty()) throw Error(ErrorCode::kInvalidInput, "the etcd key prefix is empty");
  const auto own_index = std::ranges::find(options.seeds, node) - options.seeds.begin();
  Clients clients;
  if (options.external_endpoints.empty()) {
    parts_->layout = make_member_layout(options);
    parts_->report_registry.emplace(transport, options.seeds);
    clients = make_member_clients(parts_->layout, options.key_prefix);
    for (unsigned index = 0; index < options.seeds.size(); ++index) {
      if (options.seeds[index] != node) continue;
      parts_->supervisors.push_back(
          std::make_unique<MemberSupervisor>(parts_->layout, index, clients, *parts_->report_registry));
    }
    // A local member comes first.
    Clients ordered_clients = clients;
    std::ranges::rotate(ordered_clients, ordered_clients.begin() + own_index);
    parts_->store.emplace(std::move(ordered_clients), kSupervisedAgreeingMemberCount,
                          [this] { return get_request_timeout_min(get_member_statuses()); });
  } else {
    for (const std::string& url : options.external_endpoints)
      clients.push_back(make_external_client(url, options));
    parts_->store.emplace(clients, kExternalAgreeingMemberCount);
    parts_->external_override_watch = watch_external_override(options, node, *parts_->store);
  }
  const auto is_eligible = [&supervisors = parts_->supervisors, is_allowed = options.is_candidacy_allowed] {
    if (!is_allowed()) return false;
    return supervisors.empty() || std::ranges::any_of(supervisors, [](const auto& supervisor) {
             return supervisor->get_status().has_joined;
           });
  };
  parts_->election.emplace(*parts_->store,
                           ElectionOptions{.node = node,
                                           .has_lost_coordinator = options.has_lost_coordinator,
                                           .is_eligible = is_eligible,
                                           .seed_digest = compute_seed_digest(options.seeds)});
  if (!parts_->supervisors.empty() && parts_->supervisors.size() < clients.size())
    parts_->leader_placer.emplace(own_index, clients, options.seeds, *parts_->election);
}

MetadataService::~MetadataService() = default;

Election& MetadataService::get_election() { return *parts_->election; }

std::vector<MemberStatus> MetadataService::get_member_statuses() const {
  std::vector<MemberStatus> statuses;
  for (const auto& supervisor : parts_->supervisors) statuses.push_back(supervisor->get_status());
  return statuses;
}

}  // namespace roundtrip
