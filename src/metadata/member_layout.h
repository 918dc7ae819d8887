// Where the supervised etcd members listen, and how they are run. Every seed derives the same addresses.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_service.h"
#include "net/address.h"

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
};

// Throws kInvalidInput.
MemberLayout make_member_layout(const MetadataOptions& options);

// The command line of one member. With a `bootstrap_token` it forms a new cluster; otherwise it continues
// from `data_directory`, or, if that is empty, takes its identity from a running member.
std::vector<std::string> make_etcd_command(const MemberLayout& layout, unsigned member_index,
                                           const std::filesystem::path& data_directory,
                                           std::optional<uint64_t> bootstrap_token);

}  // namespace roundtrip
