#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/leave_timeouts.h"
#include "net/address.h"
#include "net/credentials.h"

namespace roundtrip {

inline constexpr uint64_t kNodeMemoryBytesMin = uint64_t{128} << 20;

struct NodeOptions {
  std::filesystem::path data_directory;
  // The peer addresses of the nodes that supervise the metadata members, equal on all nodes. A node that is
  // listed more than once supervises several members.
  std::vector<std::string> seeds;
  Address listen_address;
  // Defaults to the seed that resolves to `listen_address`, or else to `listen_address`. A wildcard becomes
  // the local address of the route to the first seed.
  std::optional<Address> advertised_address;
  // Peers use mutual TLS unless `listen_address` is a loopback address; metadata members always do.
  Credentials credentials;
  // The port and scheme of the HTTP API, from which NodeInfo::api_endpoint is built with the advertised host.
  uint16_t api_port = 0;
  std::string api_scheme = "http";
  unsigned thread_count = 1;
  // Confines the workers and the peer traffic, but not the API, the coordinator or etcd. Empty means any.
  std::vector<unsigned> cores;
  // Bounds the peak resident size of the process, with the exceptions in docs/internals/cluster.md.
  uint64_t memory_bytes = uint64_t{512} << 20;
  // Bounds the bytes in the blob store, beside the free space of its file system.
  uint64_t disk_bytes = UINT64_MAX;
  // Each stored copy is verified once per period.
  std::chrono::seconds scrub_period = std::chrono::hours(6);
  // The most search attempts whose workers are released while their segments are being synced.
  unsigned syncing_attempt_count_max = 256;
  // Before a job's search, a blob without a reachable holder for this long is computed again.
  std::chrono::seconds dead_timeout = kDefaultDeadTimeout;
  // Empty searches beside this program and on PATH.
  std::filesystem::path etcd_path;
  // Client URLs of an etcd cluster that someone else operates. The seeds then supervise no member.
  std::vector<std::string> etcd_endpoints;
  // Commits a blob with one copy. Only for a cluster of one node, which saves nothing safely.
  bool is_single_copy = false;
  // The failure domain. By default, nodes that advertise one host or share a network stack are one, and so
  // are all loopback addresses.
  std::string machine;
  // See LocalStoreOptions::on_close.
  std::function<void()> on_store_close = [] {};
  // The first heartbeat waits for this, because a new disk counts as new only in the process that sends it.
  std::function<bool()> is_start_complete = [] { return true; };
};

}  // namespace roundtrip
