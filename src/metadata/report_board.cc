#include "metadata/report_board.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "net/rpc.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<MemberReportRequest, MemberReport> kGetMemberReport{{300, "metadata.get_member_report"}};
constexpr std::chrono::milliseconds kReportTimeout{1000};

}  // namespace

struct ReportBoard::Published {
  const std::vector<std::string> seeds;
  MemberReports reports;
  std::mutex mutex;
};

ReportBoard::ReportBoard(Transport& transport, std::vector<std::string> seeds)
    : transport_(transport), published_(std::make_shared<Published>(seeds, MemberReports(seeds.size()))) {
  register_rpc(transport, kGetMemberReport, [published = published_](const MemberReportRequest& request) {
    if (!std::ranges::equal(request.seeds(), published->seeds)) {
      throw Error(ErrorCode::kConflict, "its seed list is {}", fmt::join(published->seeds, ","));
    }
    const std::lock_guard lock(published->mutex);
    if (request.member_index() >= published->reports.size() || !published->reports[request.member_index()]) {
      throw Error(ErrorCode::kUnavailable, "member {} has no report", request.member_index());
    }
    return *published->reports[request.member_index()];
  });
}

void ReportBoard::publish_report(unsigned member_index, std::optional<MemberReport> report) {
  const std::lock_guard lock(published_->mutex);
  published_->reports[member_index] = std::move(report);
}

ReportBoard::Collection ReportBoard::collect_reports(const std::stop_token& stop_token) {
  const std::vector<std::string>& seeds = published_->seeds;
  Collection collection{MemberReports(seeds.size())};
  std::mutex mutex;
  std::condition_variable finished;
  size_t pending_count = seeds.size();

  MemberReportRequest request;
  request.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  for (unsigned index = 0; index < seeds.size(); ++index) {
    request.set_member_index(index);
    start_rpc(transport_, seeds[index], kGetMemberReport, request, {kReportTimeout, stop_token},
              [&, index](std::optional<Error> error, MemberReport report) {
                const std::lock_guard lock(mutex);
                if (!error) {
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
  return collection;
}

}  // namespace roundtrip
