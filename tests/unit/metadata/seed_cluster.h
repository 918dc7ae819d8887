// Seed nodes in this process, each with a MetadataService and real etcd processes.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"
#include "metadata/metadata_service.h"
#include "metadata/supervisor/member_layout.h"
#include "net/transport.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {

using Values = std::map<std::string, std::string>;

inline constexpr std::chrono::milliseconds kTestRequestTimeout{10000};

class SeedCluster {
 public:
  struct Options {
    // By member index, the node that supervises the member.
    std::vector<unsigned> member_nodes = {0, 1, 2};
    bool uses_tls = false;
    // Starts etcd through a shell script, which set_etcd_failure controls.
    bool wraps_etcd = false;
  };

  // Starts no node. The loopback address is unique to this process, so parallel runs share no port.
  explicit SeedCluster(const Options& options);
  SeedCluster() : SeedCluster(Options()) {}

  const MetadataOptions& get_options() const { return options_; }
  // For the nodes that start afterwards.
  void set_location(std::string location) { options_.location = std::move(location); }
  const MemberLayout& get_layout() const { return layout_; }
  std::filesystem::path get_member_directory(unsigned member_index) const;
  std::filesystem::path get_data_directory(unsigned member_index) const;
  std::shared_ptr<EtcdClient> make_client(unsigned member_index) const;

  void start_node(unsigned node_index);
  void start_nodes(const std::vector<unsigned>& node_indexes);
  // Kills the node's etcd processes.
  void stop_node(unsigned node_index);
  // Starts every stopped node, and waits until every member is part of the quorum.
  void start_all_nodes();
  void stop_all_nodes();

  // The member's node must be running.
  MemberStatus get_status(unsigned member_index) const;
  void wait_for_reason(unsigned member_index, const std::string& text) const;
  void wait_until_joined(unsigned member_index) const;

  // Returns a running node's handle after it has confirmed its epoch.
  std::shared_ptr<FencedStore> wait_for_coordinator();
  unsigned get_node_index(const CoordinatorTerm& term) const;
  // Every node must be running.
  unsigned find_raft_leader() const;
  // These follow the coordinator through elections. The keys are under "test/".
  void write_value(const std::string& key, const std::string& value);
  Values read_values();
  // Waits until the member's own copy has `value` for `key`.
  void wait_for_member_value(unsigned member_index, const std::string& key, const std::string& value) const;

  // While `script` is not empty, every start of the member runs it in the member's directory instead of etcd.
  // Requires Options::wraps_etcd.
  void set_etcd_failure(unsigned member_index, const std::string& script) const;

  // For a stopped member.
  void save_disk(unsigned member_index) const;
  void restore_disk(unsigned member_index) const;
  void wipe_disk(unsigned member_index) const;

 private:
  struct Node {
    std::string address;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<MetadataService> service;
  };

  TemporaryDirectory directory_;
  const std::vector<unsigned> member_nodes_;
  MetadataOptions options_;
  MemberLayout layout_;
  std::vector<Node> nodes_;
};

// Flips one bit in every occurrence of `text` in the file, and returns their number.
size_t flip_bit_in_text(const std::filesystem::path& path, const std::string& text);

}  // namespace roundtrip
