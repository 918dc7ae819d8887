#include "cluster/node/identity/incarnation_guard.h"

#include "cluster/control_methods.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<EmptyMessage, NodeInfo> kGetNodeInfoMethod{
    {460, "cluster.get_node_info", TrafficClass::kControl, Delivery::kRepeatable}};
// Long enough for the transport to find a relay.
constexpr std::chrono::milliseconds kCallTimeout{2500};

}  // namespace

void register_incarnation_handler(Transport& transport, const NodeInfo& info) {
  register_rpc(transport, kGetNodeInfoMethod, [info](const EmptyMessage&) { return info; });
}

void IncarnationGuard::verify_incarnation(const std::string& address, uint64_t incarnation,
                                          std::function<void(std::optional<Error>)> on_result) {
  std::unique_lock lock(mutex_);
  const bool is_known =
      incarnation_by_address_.try_emplace(address, incarnation).first->second == incarnation;
  lock.unlock();
  if (is_known) return on_result(std::nullopt);
  start_rpc(
      transport_, address, kGetNodeInfoMethod, EmptyMessage(), {kCallTimeout},
      [=, this, on_result = std::move(on_result)](const std::optional<Error>& error, const NodeInfo& info) {
        const uint64_t current_incarnation = error ? incarnation : info.incarnation();
        {
          const std::lock_guard reply_lock(mutex_);
          incarnation_by_address_[address] = current_incarnation;
        }
        if (current_incarnation == incarnation) return on_result(std::nullopt);
        on_result(Error(ErrorCode::kConflict,
                        "the address {} leads to another process, with pid {} and the data directory {:?}; "
                        "stop the machine that was replaced, or correct the DNS record or --advertise",
                        address, info.pid(), info.data_directory()));
      });
}

}  // namespace roundtrip
