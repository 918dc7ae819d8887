// One job on a simulated cluster that loses every copy of some blobs.
#pragma once

#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {

class LossFixture : public testing::Test {
 protected:
  void reach_phase(JobPhase phase) {
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_for_phase(phase));
    cluster.sent_commands.clear();
  }

  // Kills the holders of the blob whose ID ends with `name`, and returns them.
  std::set<std::string> kill_holders(const std::string& name) {
    std::set<std::string> holders;
    for (const auto& [id, nodes] : list_copies(cluster)) {
      if (id.ends_with(name)) holders = nodes;
    }
    EXPECT_GE(holders.size(), 2) << name;
    for (const std::string& address : holders) cluster.get_node(address).is_dead = true;
    return holders;
  }

  void decommission_nodes(const std::set<std::string>& addresses) {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    for (const std::string& address : addresses) {
      request.set_node(address);
      cluster.call_coordinator(request);
    }
  }

  // Restarts the holders of the blobs whose IDs end with `name` without those blobs. Returns the holders.
  std::set<std::string> destroy_blob(const std::string& name) {
    std::set<std::string> holders;
    for (auto& [address, node] : cluster.get_nodes()) {
      if (std::erase_if(node.blobs, [&](const auto& entry) { return entry.first.ends_with(name); }) > 0)
        holders.insert(address);
    }
    EXPECT_GE(holders.size(), 2) << name;
    for (const std::string& address : holders) cluster.restart_node(address);
    return holders;
  }

  // No node keeps the piece in memory either.
  void destroy_piece() {
    destroy_blob("piece-0");
    for (auto& [address, node] : cluster.get_nodes()) cluster.restart_node(address);
  }

  bool wait_for_reason(const std::string& text) {
    return job.wait_until([&](const JobStatus& status) {
      return status.state() == JOB_STALLED && status.reason().find(text) != std::string::npos;
    });
  }

  // The programs of the first three phases that have been started, without consecutive repetitions.
  std::vector<JobPhase> list_phase_programs() const {
    std::vector<JobPhase> programs;
    for (const auto& [address, command] : cluster.sent_commands) {
      if (command.has_run_task()) programs.push_back(get_task_phase(command.run_task()));
      if (command.has_run_workers() && command.run_workers().workers(0).has_scc())
        programs.push_back(PHASE_SCC);
    }
    programs.erase(std::unique(programs.begin(), programs.end()), programs.end());
    return programs;
  }

  SimulatedCluster cluster{8};
  JobClient job{cluster};
};

}  // namespace roundtrip
