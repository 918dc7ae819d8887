// The routes that back up and restore the metadata. They ask the elected seed directly, because no
// coordinator serves while the metadata is lost.
#include <spdlog/spdlog.h>

#include <thread>

#include "api/server/routes.h"
#include "base/wall_clock.h"
#include "cluster/node/seed/backup_service.h"
#include "cluster/node/seed/restore_space.h"
#include "metadata/backup/backup_file.h"

namespace roundtrip::routes {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr std::chrono::seconds kPageTimeout{60};
// The seed reads and verifies the whole upload.
constexpr std::chrono::hours kRestoreTimeout{1};
constexpr uint64_t kFileBytesMax = uint64_t{1} << 50;

// `seeds` is rotated so that the seed that has answered comes first.
template <class Request, class Reply>
Reply call_elected_seed(Node& node, std::vector<std::string>& seeds, const RpcMethod<Request, Reply>& method,
                        const Request& request, std::chrono::milliseconds timeout) {
  const Clock::time_point deadline = Clock::now() + kCoordinatorCallTimeout;
  while (true) {
    std::string failures;
    for (size_t count = 0; count < seeds.size(); ++count, std::ranges::rotate(seeds, seeds.begin() + 1)) {
      try {
        return call_rpc(node.get_transport(), seeds.front(), method, request, {timeout});
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kAborted) throw;
        failures += fmt::format("; {}", error.what());
      }
    }
    if (Clock::now() > deadline)
      throw Error(ErrorCode::kUnavailable, "no seed serves the metadata{}", failures);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace

ServerResponse stream_backup(const RouteCall& call) {
  ServerResponse response{.content_type = "application/x-ndjson"};
  response.stream_body = [&node = call.context.node,
                          has_end_line = call.target.get_flag("end_line")](const BodySink& sink) {
    std::vector<std::string> seeds = node.get_seeds();
    BackupWriter writer;
    BackupPage page = call_elected_seed(node, seeds, kReadBackupPageMethod, BackupCursor(), kPageTimeout);
    sink(writer.format_header({page.cluster_id(), page.epoch(), read_unix_time_ms()}));
    while (true) {
      std::string lines;
      for (const BackupPage::Entry& entry : page.entries())
        lines += writer.format_entry(entry.key(), entry.value());
      sink(lines);
      if (!page.has_next_cursor()) break;
      page = call_elected_seed(node, seeds, kReadBackupPageMethod, page.next_cursor(), kPageTimeout);
    }
    sink(writer.format_trailer());
    if (has_end_line) sink(format_json({{"end", {{"row_count", writer.get_entry_count()}}}}));
  };
  return response;
}

ServerResponse upload_backup(const RouteCall& call) {
  RestorePart part;
  part.mutable_upload()->set_id(call.target.find_text("upload").value_or(""));
  part.mutable_upload()->set_size_bytes(call.target.get_integer("offset", 0));
  part.set_contents(call.request.body);
  std::vector<std::string> seeds = call.context.node.get_seeds();
  const uint64_t file_bytes = call.target.get_integer("file_bytes", part.contents().size(), 0, kFileBytesMax);
  if (part.upload().id().empty()) check_restore_space(call.context.node.get_transport(), seeds, file_bytes);
  const RestoreUpload upload =
      call_elected_seed(call.context.node, seeds, kStoreRestorePartMethod, part, kPageTimeout);
  return make_json_response({{"upload", upload.id()}, {"size_bytes", upload.size_bytes()}});
}

ServerResponse restore_backup(const RouteCall& call) {
  RestoreRequest request;
  request.set_upload_id(call.target.require_text("upload"));
  request.set_overwrite(call.target.get_flag("overwrite"));
  std::vector<std::string> seeds = call.context.node.get_seeds();
  const RestoreReply reply =
      call_elected_seed(call.context.node, seeds, kRequestRestoreMethod, request, kRestoreTimeout);
  spdlog::warn("restore_requested entry_count={} client={}", reply.entry_count(),
               call.request.client_address);
  return make_json_response({{"entry_count", reply.entry_count()}, {"unix_time_ms", reply.unix_time_ms()}});
}

}  // namespace roundtrip::routes
