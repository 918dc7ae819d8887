// On every node: keeps the newest position of the metadata that a coordinator has sent, in one file of 512
// bytes that is overwritten in place. The file is a checked block (checked_block.h) with a LoggedPosition.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>

#include "base/blocking_pool.h"
#include "metadata/metadata.pb.h"
#include "metadata/position/position.pb.h"
#include "net/rpc.h"

namespace roundtrip {

// Each returns the witness's durable position, which is empty if its file is absent or damaged.
inline constexpr RpcMethod<PositionWrite, LoggedPosition> kWritePositionMethod{
    {323, "metadata.write_position", TrafficClass::kControl, Delivery::kRepeatable}};
inline constexpr RpcMethod<PositionRead, LoggedPosition> kReadPositionMethod{
    {324, "metadata.read_position", TrafficClass::kControl, Delivery::kRepeatable}};

class PositionWitness {
 public:
  // Registers its handlers, so the transport must stop before this object is destroyed. `accept_term` throws
  // unless the node may obey that coordinator.
  PositionWitness(Transport& transport, std::filesystem::path path,
                  std::function<void(const CoordinatorTerm&)> accept_term);

 private:
  // Answers with the position after `change`, which runs on the pool's thread.
  void submit_request(const Responder& responder, std::function<void()> change);
  void write_position(const LoggedPosition& position);

  const std::filesystem::path path_;
  std::optional<LoggedPosition> position_;  // read by the first request
  bool is_directory_synced_ = false;
  std::atomic<unsigned> request_count_ = 0;
  std::once_flag pool_flag_;
  std::optional<BlockingPool> pool_;  // only a witness needs its thread
};

}  // namespace roundtrip
