// Finds damaged entries in the databases of etcd members, and plans the transactions that restore them.
// Members that agree are no proof, because a Raft snapshot copies a database together with its damage.
#pragma once

#include <chrono>
#include <memory>
#include <span>
#include <vector>

#include "metadata/etcd_client.h"

namespace roundtrip {

// Whether `member` has a damaged entry at `revision`, other than under `skipped_prefixes`, which are in
// ascending order. `timeout_min` raises the timeout of each read. Throws as EtcdClient::read_range does.
bool has_damaged_entry(EtcdClient& member, int64_t revision,
                       std::span<const std::string_view> skipped_prefixes,
                       std::chrono::milliseconds timeout_min = {});

// The operations that give every member the original entries of `revision`. They come from a member without
// damage; otherwise each is the newest verified or corrected copy on any member. An entry that has none is
// deleted. Throws kUnavailable if no member answers, or instead of that deletion if one does not.
std::vector<Transaction::Operation> plan_entry_repair(std::span<const std::shared_ptr<EtcdClient>> members,
                                                      int64_t revision,
                                                      std::chrono::milliseconds timeout_min);

}  // namespace roundtrip
