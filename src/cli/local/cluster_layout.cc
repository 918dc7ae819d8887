#include "cli/local/cluster_layout.h"

#include "base/error.h"
#include "cli/files.h"
#include "cli/local/port_reservation.h"

namespace roundtrip {
namespace {

constexpr const char* kLayoutFileName = "cluster.json";
constexpr std::string_view kLayoutFormat = "roundtrip-local-cluster";

// A node has a peer port and an API port. A seed also has two ports for each of up to three etcd members.
constexpr unsigned kPortsPerNode = 2;
constexpr unsigned kPortsPerSeed = 8;
static_assert(kPortsPerBlock % kPortsPerNode == 0 && kPortsPerBlock % kPortsPerSeed == 0);

// In the concatenation of the cluster's blocks.
unsigned get_port_offset(unsigned node_index) {
  const unsigned seed_count = std::min(node_index, kLocalMetadataMemberCount);
  return seed_count * kPortsPerSeed + (node_index - seed_count) * kPortsPerNode;
}

unsigned get_peer_port(const ClusterLayout& layout, unsigned node_index) {
  const unsigned offset = get_port_offset(node_index);
  return layout.port_blocks.at(offset / kPortsPerBlock) + offset % kPortsPerBlock;
}

std::optional<unsigned> find_seconds(const Json& settings, const char* key) {
  const Json value = settings.value(key, Json());
  return value.is_null() ? std::nullopt : std::optional(value.get<unsigned>());
}

Json format_seconds(std::optional<unsigned> seconds) { return seconds ? Json(*seconds) : Json(); }

}  // namespace

size_t ClusterLayout::get_required_block_count() const {
  return (get_port_offset(node_count) + kPortsPerBlock - 1) / kPortsPerBlock;
}

std::filesystem::path ClusterLayout::get_node_directory(unsigned index) const {
  return directory / fmt::format("{}{}", kNodeDirectoryPrefix, index);
}

std::string ClusterLayout::get_peer_address(unsigned index) const {
  return fmt::format("127.0.0.1:{}", get_peer_port(*this, index));
}

std::string ClusterLayout::get_endpoint(unsigned index) const {
  return fmt::format("http://127.0.0.1:{}", get_peer_port(*this, index) + 1);
}

std::optional<ClusterLayout> read_cluster_layout(const std::filesystem::path& directory) {
  const std::optional<Json> settings = read_settings_file(directory / kLayoutFileName, kLayoutFormat);
  if (!settings) return std::nullopt;
  return ClusterLayout{.directory = canonical(directory),
                       .node_count = settings->at("nodes"),
                       .seed_node_count = settings->at("seed_nodes"),
                       .port_blocks = settings->at("port_blocks"),
                       .resources = {.thread_count = settings->at("threads"),
                                     .memory_bytes = settings->at("node_memory"),
                                     .disk_bytes = settings->at("node_disk"),
                                     .etcd_path = settings->at("etcd"),
                                     .drain_timeout_seconds = find_seconds(*settings, "drain_timeout"),
                                     .dead_timeout_seconds = find_seconds(*settings, "dead_timeout")}};
}

void write_cluster_layout(const ClusterLayout& layout) {
  write_settings_file(layout.directory / kLayoutFileName, kLayoutFormat,
                      {{"nodes", layout.node_count},
                       {"seed_nodes", layout.seed_node_count},
                       {"port_blocks", layout.port_blocks},
                       {"threads", layout.resources.thread_count},
                       {"node_memory", layout.resources.memory_bytes},
                       {"node_disk", layout.resources.disk_bytes},
                       {"etcd", layout.resources.etcd_path},
                       {"drain_timeout", format_seconds(layout.resources.drain_timeout_seconds)},
                       {"dead_timeout", format_seconds(layout.resources.dead_timeout_seconds)}});
}

void throw_no_cluster(const std::filesystem::path& directory) {
  throw Error(ErrorCode::kUnavailable,
              "no cluster has been started in {0}; run `roundtrip cluster start --data-dir {0}`",
              directory.string());
}

}  // namespace roundtrip
