#include "metadata/supervisor/member_report_registry.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>

#include "base/random_id.h"
#include "net/rpc.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<MemberReportRequest, MemberReport> kGetMemberReport{{300, "metadata.get_member_report"}};
constexpr RpcMethod<MemberReportRequest, MemberReport> kRelayMemberReport{
    {301, "metadata.relay_member_report"}};
constexpr RpcMethod<LogPageRequest, LogPage> kGetLogPage{{302, "metadata.get_log_page"}};
constexpr std::chrono::milliseconds kReportTimeout{1000};
constexpr std::chrono::milliseconds kLogPageTimeout{10000};

// An I/O thread must not read files, so the supervisor fills `page` between two equal requests.
struct RequestedPage {
  uint64_t stop_id = 0;
  uint64_t first_index = 0;
  std::optional<LogPage> page;
};

}  // namespace

struct MemberReportRegistry::Published {
  const std::vector<std::string> seeds;
  MemberReports reports;
  std::mutex mutex;
  const uint64_t incarnation = generate_random_id();
  std::map<unsigned, RequestedPage> requested_page_by_member;
};

MemberReportRegistry::MemberReportRegistry(Transport& transport, std::vector<std::string> seeds)
    : transport_(transport), published_(std::make_shared<Published>(seeds, MemberReports(seeds.size()))) {
  register_rpc(transport, kGetMemberReport, [published = published_](const MemberReportRequest& request) {
    if (!std::ranges::equal(request.seeds(), published->seeds)) {
      throw Error(ErrorCode::kConflict, "its seed list is {}", fmt::join(published->seeds, ","));
    }
    const std::lock_guard lock(published->mutex);
    MemberReport pending_report;
    pending_report.set_is_pending(true);
    return published->reports.at(request.member_index()).value_or(pending_report);
  });
  register_rpc(transport, kGetLogPage, [published = published_](const LogPageRequest& request) {
    const std::lock_guard lock(published->mutex);
    RequestedPage& requested = published->requested_page_by_member[request.member_index()];
    if (requested.stop_id != request.stop_id() || requested.first_index != request.first_index())
      requested = {request.stop_id(), request.first_index()};
    if (!requested.page) return LogPage();
    LogPage page = std::move(*requested.page);
    published->requested_page_by_member.erase(request.member_index());
    return page;
  });
  register_rpc(
      transport, kRelayMemberReport,
      [&transport, published = published_](const MemberReportRequest& request, const Responder& responder) {
        start_rpc(transport, published->seeds.at(request.member_index()), kGetMemberReport, request,
                  {kReportTimeout},
                  [responder](const std::optional<Error>& error, const MemberReport& report) {
                    if (error) return responder.send_error(*error);
                    responder.send_reply(encode_message(report));
                  });
      });
}

void MemberReportRegistry::publish_report(unsigned member_index, std::optional<MemberReport> report) {
  if (report) report->set_incarnation(published_->incarnation);
  const std::lock_guard lock(published_->mutex);
  published_->reports[member_index] = std::move(report);
}

MemberReportRegistry::Collection MemberReportRegistry::collect_reports(const std::stop_token& stop_token) {
  return request_reports(std::nullopt, stop_token);
}

bool MemberReportRegistry::is_own_report(const MemberReport& report) const {
  return report.incarnation() == published_->incarnation;
}

size_t MemberReportRegistry::count_address_confirmations(unsigned member_index,
                                                         const std::stop_token& stop_token) {
  MemberReports reports = request_reports(member_index, stop_token).reports;
  reports[member_index].reset();
  return std::ranges::count_if(reports,
                               [this](const auto& report) { return report && is_own_report(*report); });
}

bool MemberReportRegistry::is_unreachable_for_all(unsigned member_index, const std::stop_token& stop_token) {
  const Collection collection = request_reports(member_index, stop_token);
  return collection.pending_indexes.empty() &&
         std::ranges::none_of(collection.reports, &std::optional<MemberReport>::has_value);
}

LogPage MemberReportRegistry::fetch_log_page(const LogPageRequest& request,
                                             const std::stop_token& stop_token) {
  return call_rpc(transport_, published_->seeds[request.member_index()], kGetLogPage, request,
                  {kLogPageTimeout, stop_token});
}

void MemberReportRegistry::serve_log_page(unsigned member_index, uint64_t stop_id,
                                          const std::function<LogPage(uint64_t)>& read_page) {
  std::unique_lock lock(published_->mutex);
  const RequestedPage& requested = published_->requested_page_by_member[member_index];
  if (requested.stop_id != stop_id || requested.page) return;
  const uint64_t first_index = requested.first_index;
  lock.unlock();
  LogPage page = read_page(first_index);
  lock.lock();
  published_->requested_page_by_member[member_index] = {stop_id, first_index, std::move(page)};
}

MemberReportRegistry::Collection MemberReportRegistry::request_reports(std::optional<unsigned> relayed_index,
                                                                       const std::stop_token& stop_token) {
  const std::vector<std::string>& seeds = published_->seeds;
  Collection collection{MemberReports(seeds.size())};
  std::mutex mutex;
  std::condition_variable finished;
  size_t pending_count = seeds.size();

  MemberReportRequest request;
  request.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  for (unsigned index = 0; index < seeds.size(); ++index) {
    request.set_member_index(relayed_index.value_or(index));
    start_rpc(transport_, seeds[index], relayed_index ? kRelayMemberReport : kGetMemberReport, request,
              {kReportTimeout, stop_token}, [&, index](std::optional<Error> error, MemberReport report) {
                const std::lock_guard lock(mutex);
                if (!error && report.is_pending()) {
                  collection.pending_indexes.push_back(index);
                } else if (!error) {
                  collection.reports[index] = std::move(report);
                } else if (error->get_code() != ErrorCode::kUnavailable &&
                           error->get_code() != ErrorCode::kAborted) {
                  collection.refusal = fmt::format("{} refuses this node: {}", seeds[index], error->what());
                }
                if (--pending_count == 0) finished.notify_one();
              });
  }
  std::unique_lock lock(mutex);
  finished.wait(lock, [&] { return pending_count == 0; });
  std::ranges::sort(collection.pending_indexes);
  return collection;
}

}  // namespace roundtrip
