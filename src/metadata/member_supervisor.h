// Keeps one etcd member running, on a thread of its own. A member cannot tell whether its disk is current, so
// every start needs a permission: from a live quorum (admission.h), or from a comparison of all logs
// (start_rule.h).
//
// A supervisor withdraws its stop_id before the last check of any permission. Hence, if two collections in a
// row show the same stop_id for every member, then between them no member ran or held a permission.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "metadata/admission.h"
#include "metadata/election_timeout.h"
#include "metadata/etcd_member.h"
#include "metadata/etcd_membership.h"
#include "metadata/member_audit.h"
#include "metadata/report_board.h"

namespace roundtrip {

class MemberSupervisor {
 public:
  // `clients` has one entry per member. `layout` and `board` must outlive this object.
  MemberSupervisor(const MemberLayout& layout, unsigned member_index,
                   std::vector<std::shared_ptr<EtcdClient>> clients, ReportBoard& board);

  MemberStatus get_status() const;

 private:
  void supervise_member(const std::stop_token& stop_token);

  // While stopped.
  void wait_until_started();
  void publish_stopped_state();
  bool try_start(Admission& admission);
  void record_transfer_progress(const LogSummary& receiver_log);
  void advance_log_transfer(const MemberReports& reports, const LogTransfer& transfer);
  bool confirm_reports(const MemberReports& reports);
  bool try_start_as_planner(const MemberReports& reports, StartPlan plan);
  bool try_start_under_plan();
  bool try_start_by_admission(const MemberReports& reports, Admission& admission);
  bool confirm_permission(const std::function<bool()>& is_permitted);
  void take_new_member_id(EtcdMembership& membership);
  void remove_unresolvable_members(const MemberReports& reports, EtcdMembership& membership);
  void start_planned_member(const StartPlan& plan);
  bool has_log_of_cluster(uint64_t etcd_cluster_id) const;
  // A member without a log gets an empty one if `empty_log_member_id` is not 0.
  void start_member(const StartPlan* plan, uint64_t etcd_cluster_id, std::span<const unsigned> member_indexes,
                    uint64_t empty_log_member_id = 0);
  std::string describe_obstacles(const ReportBoard::Collection& collection) const;

  // While running.
  void watch_until_stopped();
  bool check_health();
  void reject_data(std::string_view difference, int64_t revision);
  void apply_override(EtcdClient& client);
  void adapt_election_timeout(const EtcdStatus& status);
  void restart_member();
  bool is_stop_needed();

  ReportBoard::Collection collect_reports();
  void publish_report();
  void set_wait_reason(std::string reason);

  const MemberLayout& layout_;
  const unsigned member_index_;
  const std::vector<std::shared_ptr<EtcdClient>> clients_;
  ReportBoard& board_;

  // Only the supervisor's thread uses these.
  std::stop_token stop_token_;
  EtcdMember member_;
  MemberAudit audit_;
  MemberReport report_;
  std::chrono::steady_clock::time_point stopped_state_time_;  // when `report_` got its log
  // Why etcd last ended by itself, and how often it has since it was last part of a quorum.
  std::string exit_cause_;
  unsigned exit_count_ = 0;
  bool has_joined_ = false;
  ElectionTimeout election_timeout_{member_index_};
  std::chrono::steady_clock::time_point start_time_;   // of the process
  std::chrono::steady_clock::time_point leader_time_;  // when the process last had a leader, or started
  // Since when the override has been present while a member is unreachable.
  std::optional<std::chrono::steady_clock::time_point> override_time_;
  bool is_address_unconfirmed_ = false;  // at the last attempt to take a new member ID
  uint64_t last_copied_index_ = 0;       // the next page of a log transfer starts with this entry
  // The end of the receiver's log in a transfer, and when the transfer counts as stalled unless that changes.
  uint64_t receiver_last_index_ = 0;
  std::chrono::steady_clock::time_point transfer_deadline_;

  mutable std::mutex mutex_;
  MemberStatus status_;
  std::chrono::steady_clock::time_point wait_start_time_;  // when `status_` last got a wait_reason after none
  std::jthread thread_;
};

}  // namespace roundtrip
