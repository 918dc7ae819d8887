#include "metadata/supervisor/member_layout.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "base/error.h"
#include "net/seed_digest.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFixedEtcdFlags[] = {
    // A Raft election costs only latency, since the coordinator's epoch does not depend on Raft's leader.
    "--heartbeat-interval=50",
    "--pre-vote=true",
    // A member is replaced while it is stopped, and possibly while another of five is down.
    "--strict-reconfig-check=false",
    // These bound the log in memory and on disk.
    "--snapshot-count=5000",
    "--max-snapshots=2",
    "--max-wals=2",
    // Every five minutes, superseded values older than this many revisions are freed for reuse.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=20000",
    "--quota-backend-bytes=8589934592",
    "--logger=zap",
    "--log-outputs=stderr",
};

bool is_executable(const fs::path& path) {
  return fs::is_regular_file(path) && access(path.c_str(), X_OK) == 0;
}

fs::path find_etcd_program(const fs::path& configured_path) {
  if (!configured_path.empty()) {
    if (is_executable(configured_path)) return fs::absolute(configured_path);
    throw Error(ErrorCode::kInvalidInput, "the etcd program {} is not an executable file",
                configured_path.string());
  }
  const fs::path program_directory = fs::read_symlink("/proc/self/exe").parent_path();
  std::vector<fs::path> directories = {program_directory, program_directory.parent_path() / "libexec"};
  const char* search_path = std::getenv("PATH");
  std::istringstream stream(search_path ? search_path : "");
  for (std::string directory; std::getline(stream, directory, ':');) {
    if (directory.starts_with('/')) directories.emplace_back(directory);
  }
  for (const fs::path& directory : directories) {
    if (is_executable(directory / "etcd")) return directory / "etcd";
  }
  throw Error(ErrorCode::kInvalidInput, "no etcd program is in {}, in {} or on PATH", directories[0].string(),
              directories[1].string());
}

// etcd binds only IP addresses.
std::string resolve_ip_address(const std::string& host) {
  addrinfo* addresses = nullptr;
  char text[NI_MAXHOST];
  int error = getaddrinfo(host.c_str(), nullptr, nullptr, &addresses);
  if (error == 0) {
    error = getnameinfo(addresses->ai_addr, addresses->ai_addrlen, text, sizeof(text), nullptr, 0,
                        NI_NUMERICHOST);
    freeaddrinfo(addresses);
  }
  if (error != 0) {
    throw Error(ErrorCode::kUnavailable, "cannot resolve the listen host '{}': {}", host,
                gai_strerror(error));
  }
  return text;
}

void validate_distinct_ports(const MemberLayout& layout) {
  std::vector<Address> used_addresses;
  for (const std::string& seed : layout.seeds) used_addresses.push_back(parse_address(seed));
  for (size_t index = 0; index < layout.seeds.size(); ++index) {
    for (const Address& address : {layout.client_addresses[index], layout.peer_addresses[index]}) {
      if (std::ranges::count(used_addresses, address) > 0) {
        throw Error(
            ErrorCode::kInvalidInput,
            "the seed {} needs {} for etcd, and so does another seed: space their ports further apart",
            layout.seeds[index], format_address(address));
      }
      used_addresses.push_back(address);
    }
  }
}

std::vector<std::string> make_tls_flags(const Credentials& credentials, const fs::path& peer_certificate_path,
                                        const CertificateNames& names) {
  // The source address of a peer's connection need not match the name in its certificate.
  std::vector<std::string> flags = {"--experimental-peer-skip-client-san-verification",
                                    "--peer-cert-allowed-hostname=" + names.timeline_name,
                                    "--cert-file=" + credentials.certificate_path.string(),
                                    "--peer-cert-file=" + peer_certificate_path.string()};
  for (const char* prefix : {"--", "--peer-"}) {
    flags.push_back(fmt::format("{}client-cert-auth", prefix));
    flags.push_back(fmt::format("{}trusted-ca-file={}", prefix, credentials.ca_certificate_path.string()));
    flags.push_back(fmt::format("{}key-file={}", prefix, credentials.key_path.string()));
  }
  return flags;
}

}  // namespace

MemberLayout make_member_layout(const MetadataOptions& options) {
  if (options.seeds.size() != 3 && options.seeds.size() != 5) {
    throw Error(ErrorCode::kInvalidInput, "the seed list has {} entries; it must have 3 or 5",
                options.seeds.size());
  }
  MemberLayout layout{.seeds = options.seeds,
                      .credentials = options.credentials,
                      .directory = options.directory,
                      .location = options.location,
                      .key_prefix = options.key_prefix};
  bool is_loopback = is_loopback_host(options.listen_host);
  for (auto seed = options.seeds.begin(); seed != options.seeds.end(); ++seed) {
    const Address address = parse_address(*seed);
    const auto client_port = address.port + kFirstMemberPortOffset +
                             kPortsPerMember * std::count(options.seeds.begin(), seed, *seed);
    if (address.port == 0 || client_port >= UINT16_MAX) {
      throw Error(ErrorCode::kInvalidInput, "etcd's ports cannot be derived from the port of the seed {}",
                  *seed);
    }
    layout.client_addresses.push_back({address.host, static_cast<uint16_t>(client_port)});
    layout.peer_addresses.push_back({address.host, static_cast<uint16_t>(client_port + 1)});
    is_loopback = is_loopback && is_loopback_host(address.host);
  }
  if (!is_loopback && !options.credentials) {
    throw Error(ErrorCode::kInvalidInput,
                "etcd needs cluster credentials on any address other than loopback");
  }
  validate_distinct_ports(layout);
  layout.listen_ip = resolve_ip_address(options.listen_host);
  layout.etcd_program = find_etcd_program(options.etcd_program);
  return layout;
}

CertificateNames make_certificate_names(std::span<const std::string> seeds, const std::string& seed,
                                        std::optional<uint64_t> timeline_id) {
  const std::string cluster_name = fmt::format("seeds-{:016x}.roundtrip.invalid", compute_seed_digest(seeds));
  const std::string timeline_label = timeline_id ? fmt::format("{:016x}", *timeline_id) : "*";
  return {fmt::format("{}.timeline.{}", timeline_label, cluster_name),
          fmt::format("seed-{:016x}.{}", compute_seed_digest({&seed, 1}), cluster_name)};
}

TlsContext create_member_tls_context(const MemberLayout& layout, unsigned member_index) {
  if (!layout.credentials) return nullptr;
  TlsContext context = create_mutual_tls_context(*layout.credentials);
  require_certificate_name(context,
                           make_certificate_names(layout.seeds, layout.seeds[member_index]).seed_name);
  return context;
}

std::string format_etcd_url(const MemberLayout& layout, const Address& address) {
  return fmt::format("{}://{}", layout.credentials ? "https" : "http", format_address(address));
}

std::vector<std::string> make_etcd_command(const MemberLayout& layout, unsigned member_index,
                                           const fs::path& data_directory, uint64_t timeline_id,
                                           std::optional<uint64_t> bootstrap_token,
                                           std::span<const unsigned> member_indexes) {
  const auto format_url = [&](const Address& address) { return format_etcd_url(layout, address); };
  std::vector<std::string> members;
  for (unsigned index = 0; index < layout.seeds.size(); ++index) {
    if (member_indexes.empty() || index == member_index || std::ranges::count(member_indexes, index) > 0)
      members.push_back(fmt::format("member-{}={}", index, format_url(layout.peer_addresses[index])));
  }
  const Address& client = layout.client_addresses[member_index];
  const Address& peer = layout.peer_addresses[member_index];
  std::vector<std::string> command = {
      layout.etcd_program.string(),
      fmt::format("--name=member-{}", member_index),
      "--data-dir=" + data_directory.string(),
      "--listen-client-urls=" + format_url({layout.listen_ip, client.port}),
      "--advertise-client-urls=" + format_url(client),
      "--listen-peer-urls=" + format_url({layout.listen_ip, peer.port}),
      "--initial-advertise-peer-urls=" + format_url(peer),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", bootstrap_token ? "new" : "existing"),
      fmt::format("--initial-cluster-token={:016x}", bootstrap_token.value_or(0)),
  };
  std::ranges::copy(kFixedEtcdFlags, std::back_inserter(command));
  if (layout.credentials) {
    const CertificateNames names =
        make_certificate_names(layout.seeds, layout.seeds[member_index], timeline_id);
    const fs::path peer_certificate_path = data_directory.parent_path() / kPeerCertificateFileName;
    std::ranges::move(make_tls_flags(*layout.credentials, peer_certificate_path, names),
                      std::back_inserter(command));
  }
  return command;
}

}  // namespace roundtrip
