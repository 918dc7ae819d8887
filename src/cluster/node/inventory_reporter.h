// Turns the changes of a node's blobs into the inventory updates of its heartbeats. See inventory_group.h.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/control.pb.h"

namespace roundtrip {

class InventoryReporter {
 public:
  // Returns the sorted IDs of one job's blobs.
  using BlobLister = std::function<std::vector<std::string>(const std::string& job_id)>;

  // Lists only the jobs whose digest or groups have changed. `epoch` is the addressed coordinator's.
  InventoryUpdate make_update(const std::map<std::string, uint64_t, std::less<>>& digest_by_job,
                              const BlobLister& list_blobs, bool is_full, uint64_t epoch);
  void apply_reply(const HeartbeatReply& reply);
  // Whether the coordinator waits for the IDs of blobs that this node has.
  bool has_unlisted_group() const;

 private:
  // As last reported.
  struct JobInventory {
    uint64_t digest = 0;
    std::array<uint64_t, 2> group_versions{};
    std::vector<std::string> listed_ids;
    bool has_unlisted_ids = false;
  };

  std::array<uint64_t, 2> get_group_versions(const std::string& job_id) const;
  void list_changes(std::vector<std::string> ids, bool lists_all, JobInventory& reported,
                    InventoryUpdate& update) const;
  void report_job(const std::string& job_id, uint64_t digest, const BlobLister& list_blobs,
                  JobInventory& reported, InventoryUpdate& update) const;

  InventoryScope scope_;
  uint64_t listed_version_ = 0;  // the latest scope whose IDs are all listed
  uint64_t scope_epoch_ = 0;
  uint64_t sequence_ = 0;
  std::map<std::string, JobInventory> inventory_by_job_;
};

}  // namespace roundtrip
