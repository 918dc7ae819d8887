// The directories, ports and options of a local cluster, which are stored in DIR/cluster.json:
//
//   DIR/credentials/   shared by the nodes and the clients
//   DIR/node-N/        the data directory of node N, with its log node.log
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace roundtrip {

// Zero or empty means unspecified.
struct NodeResources {
  unsigned thread_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  std::string etcd_path;
  std::optional<unsigned> drain_timeout_seconds;
  std::optional<unsigned> dead_timeout_seconds;
};

inline constexpr unsigned kLocalMetadataMemberCount = 3;
inline constexpr std::string_view kNodeDirectoryPrefix = "node-";

struct ClusterLayout {
  std::filesystem::path directory;  // canonical
  unsigned node_count = 0;
  // The first nodes are the seeds. Their number is fixed at the first start.
  unsigned seed_node_count = 0;
  std::vector<uint16_t> port_blocks;  // see cli/local/port_reservation.h
  NodeResources resources;

  size_t get_required_block_count() const;
  std::filesystem::path get_credentials_directory() const { return directory / "credentials"; }
  std::filesystem::path get_node_directory(unsigned index) const;
  std::filesystem::path get_log_path(unsigned index) const { return get_node_directory(index) / "node.log"; }
  std::string get_peer_address(unsigned index) const;
  std::string get_endpoint(unsigned index) const;
};

// Returns nothing if no cluster has been started in `directory`.
std::optional<ClusterLayout> read_cluster_layout(const std::filesystem::path& directory);
void write_cluster_layout(const ClusterLayout& layout);

[[noreturn]] void throw_no_cluster(const std::filesystem::path& directory);

}  // namespace roundtrip
