// Publishes the reports of this node's supervisors, and collects those of all members. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "metadata/supervisor/start_rule.h"

namespace roundtrip {

class Transport;

class MemberReportRegistry {
 public:
  MemberReportRegistry(Transport& transport, std::vector<std::string> seeds);

  Transport& get_transport() const { return transport_; }

  // Every collection that asks after this call returns sees `report`. No value makes the member pending.
  void publish_report(unsigned member_index, std::optional<MemberReport> report);

  struct Collection {
    MemberReports reports;
    // Members without a report whose node answers.
    std::vector<unsigned> pending_indexes;
    std::string refusal;  // the error of a seed that has another configuration, if any
  };
  // Asks all members in parallel, and waits for each up to a timeout.
  Collection collect_reports(const std::stop_token& stop_token);

  // Whether `report` comes from this process, and not from another one with the same address.
  bool is_own_report(const MemberReport& report) const;
  // How many other members reach this process at the address of `member_index`. Of two processes with one
  // address, at most one is reached by a quorum while the DNS records stay the same.
  size_t count_address_confirmations(unsigned member_index, const std::stop_token& stop_token);
  // Whether no member that answers reaches `member_index`.
  bool is_unreachable_for_all(unsigned member_index, const std::stop_token& stop_token);

  // The page is empty until that member's supervisor has called serve_log_page, so the caller repeats the
  // request. Throws as call_rpc does.
  LogPage fetch_log_page(const LogPageRequest& request, const std::stop_token& stop_token);
  // Calls `read_page` with the first index of a pending request for this member and `stop_id`, if there is
  // one.
  void serve_log_page(unsigned member_index, uint64_t stop_id,
                      const std::function<LogPage(uint64_t)>& read_page);

 private:
  struct Published;

  // With a `relayed_index`, each member returns the report that it gets from that member, and not its own.
  Collection request_reports(std::optional<unsigned> relayed_index, const std::stop_token& stop_token);

  Transport& transport_;
  // Shared with the RPC handler, which outlives this object.
  std::shared_ptr<Published> published_;
};

}  // namespace roundtrip
