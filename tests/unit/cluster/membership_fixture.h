// A membership without a coordinator, for the tests of pure placement functions.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

class IdleEnvironment : public CoordinatorEnvironment {
 public:
  double get_time_seconds() const override { return 0; }
  int64_t get_unix_time_ms() const override { return 0; }
  uint64_t generate_random_id() override { return 0; }
  void send_command(const std::string&, const NodeCommand&, double, CommandCallback) override {}
  LinkStatus get_link_status(const std::string&) override { return {}; }
  void queue_transaction(Transaction, std::string_view) override {}
  void confirm_writes(std::function<void()>) override {}
  void read_prefix(std::string, std::function<void(std::span<const KeyValue>)>) override {}
  size_t get_queued_transaction_count() const override { return 0; }
};

// The node is up, and has 1 TiB of free disk space.
inline NodeIndex add_member(Membership& membership, const std::string& address, const std::string& machine,
                            uint32_t thread_count = 1) {
  NodeInfo info;
  info.set_address(address);
  info.set_incarnation(1);
  info.set_machine(machine);
  info.set_thread_count(thread_count);
  info.set_memory_bytes(uint64_t{4} << 30);
  const NodeIndex node = membership.find_or_add_node(address);
  membership.record_heartbeat(node, info);
  membership[node].load.set_available_disk_bytes(uint64_t{1} << 40);
  return node;
}

class MembershipFixture : public testing::Test {
 protected:
  MembershipFixture() { spdlog::set_level(spdlog::level::off); }

  // Node i has the address "i" and is on the machine machines[i].
  void add_nodes(std::string_view machines, uint32_t thread_count = 1) {
    for (const char machine : machines)
      add_member(membership, std::to_string(membership.size()), std::string(1, machine), thread_count);
  }

  IdleEnvironment environment;
  Membership membership{environment};
};

}  // namespace roundtrip
