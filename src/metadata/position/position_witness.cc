#include "metadata/position/position_witness.h"

#include <utility>

#include "base/catch_error.h"
#include "metadata/checked_block.h"
#include "net/credential_file.h"

namespace roundtrip {
namespace {

constexpr BlockFormat kFormat{.magic = "RTPOSITN", .version = 1, .size_bytes = 512};
// Bounds the queue behind a disk that hangs.
constexpr unsigned kRequestCountMax = 8;

}  // namespace

PositionWitness::PositionWitness(Transport& transport, std::filesystem::path path,
                                 std::function<void(const CoordinatorTerm&)> accept_term)
    : path_(std::move(path)) {
  register_rpc(
      transport, kWritePositionMethod,
      [this, accept_term = std::move(accept_term)](const PositionWrite& write, const Responder& responder) {
        accept_term(write.term());
        submit_request(responder, [this, position = write.position()] { write_position(position); });
      });
  register_rpc(transport, kReadPositionMethod,
               [this](const PositionRead&, const Responder& responder) { submit_request(responder, [] {}); });
}

void PositionWitness::submit_request(const Responder& responder, std::function<void()> change) {
  std::call_once(pool_flag_, [this] { pool_.emplace(1); });
  if (++request_count_ > kRequestCountMax) {
    --request_count_;
    throw Error(ErrorCode::kUnavailable, "{} requests are waiting for {}", kRequestCountMax, path_.string());
  }
  pool_->submit_job([this, responder, change = std::move(change)] {
    const std::optional<Error> error = catch_error([&] {
      if (!position_) {
        LoggedPosition stored;
        position_ = try_read_checked_block(path_, kFormat, stored) ? stored : LoggedPosition();
      }
      change();
      responder.send_reply(encode_message(*position_));
    });
    if (error) responder.send_error(*error);
    --request_count_;
  });
}

void PositionWitness::write_position(const LoggedPosition& position) {
  // Requests may overtake one another. An equal position is written again, because the file may not have been
  // synced before this process read it.
  if (position.cluster_id() == position_->cluster_id() &&
      std::pair(position.epoch(), position.revision()) <
          std::pair(position_->epoch(), position_->revision())) {
    throw Error(ErrorCode::kConflict, "revision {} of epoch {} is logged already", position_->revision(),
                position_->epoch());
  }
  overwrite_private_file(path_, encode_checked_block(kFormat, position));
  if (!is_directory_synced_) sync_directory(path_.parent_path());
  is_directory_synced_ = true;
  position_ = position;
}

}  // namespace roundtrip
