#include "cluster/node/seed/restore_space.h"

#include "base/catch_error.h"
#include "base/event_queue.h"
#include "cluster/memory_plan.h"
#include "metadata/backup/backup.pb.h"
#include "net/rpc.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<FreeSpaceRequest, FreeSpaceReply> kReadFreeSpaceMethod{{325, "metadata.read_free_space"}};
constexpr std::chrono::seconds kReplyTimeout{5};

// The file and then its entries are written to both etcd's log and its database.
constexpr uint64_t kDiskBytesPerFileByte = 4;
// One more file of etcd's log, and space for small transactions.
constexpr uint64_t kMarginBytes = 110 * kMebibyte;
// Like a small job, such a file may use a part of the seeds' margin.
constexpr uint64_t kUncheckedFileBytesMax = 512 << 10;

}  // namespace

FreeSpaceService::FreeSpaceService(Transport& transport, std::filesystem::path directory) {
  const auto send_free_bytes = [directory = std::move(directory)](const Responder& responder) {
    FreeSpaceReply reply;
    reply.set_free_bytes(get_posix_file_system().get_free_bytes(directory));
    responder.send_reply(encode_message(reply));
  };
  register_rpc(transport, kReadFreeSpaceMethod,
               [this, send_free_bytes](const FreeSpaceRequest&, const Responder& responder) {
                 pool_.submit_job([send_free_bytes, responder] {
                   if (const auto error = catch_error([&] { send_free_bytes(responder); }))
                     responder.send_error(*error);
                 });
               });
}

void check_restore_space(Transport& transport, std::span<const std::string> seeds, uint64_t file_bytes) {
  if (file_bytes <= kUncheckedFileBytesMax) return;
  const uint64_t required_bytes = kDiskBytesPerFileByte * file_bytes + kMarginBytes;
  // The seed, and its free bytes unless the call has failed.
  using Report = std::pair<std::string, std::optional<uint64_t>>;
  const auto reports = std::make_shared<EventQueue<Report>>();
  for (const std::string& seed : seeds) {
    start_rpc(transport, seed, kReadFreeSpaceMethod, FreeSpaceRequest(), {kReplyTimeout},
              [reports, seed](const std::optional<Error>& error, const FreeSpaceReply& reply) {
                reports->push_event({seed, error ? std::nullopt : std::optional(reply.free_bytes())});
              });
  }
  std::string shortages;
  size_t sufficient_count = 0;
  for (size_t report_count = 0; report_count < seeds.size();) {
    for (const auto& [seed, free_bytes] : reports->pop_events(kReplyTimeout)) {
      ++report_count;
      if (!free_bytes) continue;
      if (*free_bytes < required_bytes) {
        shortages +=
            fmt::format("{}{} has {} MiB", shortages.empty() ? "" : ", ", seed, *free_bytes / kMebibyte);
      } else if (++sufficient_count > seeds.size() / 2) {
        return;
      }
    }
  }
  if (shortages.empty()) return;
  throw Error(ErrorCode::kDiskFull,
              "the restore needs {} MiB of free disk space on a majority of the seeds, but {}; free space "
              "there, and repeat it",
              (required_bytes + kMebibyte - 1) / kMebibyte, shortages);
}

}  // namespace roundtrip
