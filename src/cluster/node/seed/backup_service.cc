#include "cluster/node/seed/backup_service.h"

#include <array>

#include "base/catch_error.h"
#include "cluster/coordinator/state/job_keys.h"
#include "metadata/backup/backup_store.h"

namespace roundtrip {

template <class Request, class Reply, class Handler>
void BackupService::register_store_rpc(Transport& transport, const RpcMethod<Request, Reply>& method,
                                       Handler handler) {
  register_rpc(transport, method, [this, &transport, handler](Request request, const Responder& responder) {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<FencedStore> store = stop_source_.stop_requested() ? nullptr : election_.get_handle();
    if (!store) throw Error(ErrorCode::kUnavailable, "{} is not the coordinator", transport.get_address());
    if (!pool_) pool_.emplace(1);
    pool_->submit_job([this, handler, store = std::move(store), request = std::move(request), responder] {
      const std::stop_callback on_stop(stop_source_.get_token(), [&store] { store->depose(); });
      if (const auto error =
              catch_error([&] { responder.send_reply(encode_message(handler(*store, request))); }))
        responder.send_error(*error);
    });
  });
}

BackupService::BackupService(Transport& transport, Election& election,
                             std::function<void()> require_coordinator)
    : election_(election) {
  register_store_rpc(
      transport, kReadBackupPageMethod,
      [require = std::move(require_coordinator)](FencedStore& store, const BackupCursor& cursor) {
        // A scheduled backup must not replace a good file by metadata that went backward.
        require();
        return read_backup_page(store, cursor);
      });
  register_store_rpc(transport, kStoreRestorePartMethod, &store_restore_part);
  register_store_rpc(transport, kRequestRestoreMethod, [](FencedStore& store, const RestoreRequest& request) {
    return request_restore(store, request, std::array{kHistoryKeyPrefix, kJobKeyPrefix});
  });
}

void BackupService::stop() {
  const std::lock_guard lock(mutex_);
  stop_source_.request_stop();
  pool_.reset();
}

}  // namespace roundtrip
