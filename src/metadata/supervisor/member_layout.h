// Where the supervised etcd members listen, and how they are run. Every seed derives the same addresses.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_service.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace roundtrip {

struct MemberLayout {
  // Each by member index.
  std::vector<std::string> seeds;
  std::vector<Address> client_addresses;
  std::vector<Address> peer_addresses;

  std::string listen_ip;
  std::optional<Credentials> credentials;
  std::filesystem::path etcd_program;
  std::filesystem::path directory;
  std::string location;
  std::string key_prefix;
};

// Throws kInvalidInput.
MemberLayout make_member_layout(const MetadataOptions& options);

// DNS names that the certificate of `seed` must have beside its host, since credentials may be shared and an
// address may lead to another machine. Both ends of a connection between members require the first, which
// only members of the same seeds and timeline have. A client recognizes the member that it has called by the
// second.
struct CertificateNames {
  std::string timeline_name;
  std::string seed_name;
};
// Without a `timeline_id`, timeline_name is a wildcard for a node's own certificate: its supervisors read the
// membership from the peer port of a member on any timeline.
CertificateNames make_certificate_names(std::span<const std::string> seeds, const std::string& seed,
                                        std::optional<uint64_t> timeline_id = std::nullopt);

// Beside the member's data directory.
inline constexpr const char* kPeerCertificateFileName = "peer.pem";

// For connections to the member `member_index`, and to no other. Null without credentials.
TlsContext create_member_tls_context(const MemberLayout& layout, unsigned member_index);

std::string format_etcd_url(const MemberLayout& layout, const Address& address);

// The command line of one member. With a `bootstrap_token` it forms a new cluster; otherwise it continues
// from `data_directory`, or, if that is empty, takes its identity from a running member. That needs the
// `member_indexes` of the current membership; empty means all.
std::vector<std::string> make_etcd_command(const MemberLayout& layout, unsigned member_index,
                                           const std::filesystem::path& data_directory, uint64_t timeline_id,
                                           std::optional<uint64_t> bootstrap_token,
                                           std::span<const unsigned> member_indexes);

}  // namespace roundtrip
