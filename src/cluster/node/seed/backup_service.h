// On a seed: serves the requests of a backup and a restore while the seed is elected. A restore is also
// accepted while the seed refuses to coordinate, because its metadata is lost.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/blocking_pool.h"
#include "metadata/backup/backup.pb.h"
#include "metadata/election.h"
#include "net/rpc.h"

namespace roundtrip {

// A seed that is not elected fails them with kUnavailable.
inline constexpr RpcMethod<BackupCursor, BackupPage> kReadBackupPageMethod{
    {320, "metadata.read_backup_page", TrafficClass::kBulk}};
inline constexpr RpcMethod<RestorePart, RestoreUpload> kStoreRestorePartMethod{
    {321, "metadata.store_restore_part", TrafficClass::kBulk}};
inline constexpr RpcMethod<RestoreRequest, RestoreReply> kRequestRestoreMethod{
    {322, "metadata.request_restore"}};

class BackupService {
 public:
  // Registers its handlers. `require_coordinator` throws unless this seed serves as the coordinator.
  // `election` must be valid until `stop`, and this object until the transport has stopped.
  BackupService(Transport& transport, Election& election, std::function<void()> require_coordinator);

  // Fails the requests in progress, and all later ones.
  void stop();

 private:
  template <class Request, class Reply, class Handler>
  void register_store_rpc(Transport& transport, const RpcMethod<Request, Reply>& method, Handler handler);

  Election& election_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  std::optional<BlockingPool> pool_;  // from the first request to the stop
};

}  // namespace roundtrip
