#include "metadata/supervisor/leader_placer.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "base/sleep.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{250};
// Among five members, there may be none that reaches all others.
constexpr uint64_t kChecksBetweenTransfers = 20;

}  // namespace

LeaderPlacer::LeaderPlacer(unsigned member_index, std::vector<std::shared_ptr<EtcdClient>> clients,
                           std::vector<std::string> seeds, const Election& election)
    : member_index_(member_index),
      clients_(std::move(clients)),
      seeds_(std::move(seeds)),
      election_(election),
      thread_([this](const std::stop_token& stop_token) {
        for (; sleep_unless_stopped(kCheckInterval, stop_token); ++check_count_)
          catch_error([this] { check_leader(); });
      }) {}

void LeaderPlacer::check_leader() {
  const EtcdStatus own = clients_[member_index_]->fetch_status(kRequestTimeoutMin);
  if (own.leader_id == 0 || own.leader_id == own.member_id) return;
  std::optional<size_t> leader_index;
  size_t agreeing_count = 1;
  bool has_leaderless_member = false;
  for (size_t index = 0; index < clients_.size(); ++index) {
    EtcdStatus other;
    if (index == member_index_ ||
        catch_error([&] { other = clients_[index]->fetch_status(kRequestTimeoutMin); }))
      continue;
    if (other.member_id == own.leader_id && other.leader_id == own.leader_id) leader_index = index;
    agreeing_count += other.leader_id == own.leader_id ? 1 : 0;
    has_leaderless_member |= other.leader_id == 0;
  }
  if (!leader_index) return;
  EtcdClient& leader = *clients_[*leader_index];
  const std::optional<CoordinatorTerm> term = election_.get_observed_term();
  if (has_leaderless_member) {
    if (try_take_leadership(leader, own.member_id, "another member has no leader"))
      next_transfer_check_ = check_count_ + kChecksBetweenTransfers;
  } else if (agreeing_count == clients_.size() && term && term->epoch() != relieved_epoch_ &&
             term->node() == seeds_[*leader_index] && term->node() != seeds_[member_index_] &&
             try_take_leadership(leader, own.member_id, "the leader is on the coordinator's node")) {
    relieved_epoch_ = term->epoch();
  }
}

bool LeaderPlacer::try_take_leadership(EtcdClient& leader, uint64_t own_id, std::string_view reason) {
  // A single finding may be an election in progress.
  const bool is_repeated = std::exchange(last_finding_check_, check_count_) == check_count_ - 1;
  if (!is_repeated || check_count_ < next_transfer_check_) return false;
  spdlog::info("metadata.leadership_requested member={} reason={:?}", member_index_, reason);
  leader.transfer_leadership(own_id, kRequestTimeoutMin);
  return true;
}

}  // namespace roundtrip
