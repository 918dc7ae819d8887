#include "cluster/node/command_table.h"

namespace roundtrip {
namespace {

constexpr size_t kRetainedReplyBytesMax = size_t{1} << 20;

}  // namespace

bool CommandTable::try_start_command(CommandOrder order, const Responder& responder) {
  const std::lock_guard lock(mutex_);
  if (order <= forgotten_order_max_ && !commands_.contains(order)) {
    throw Error(ErrorCode::kUnavailable,
                "command {} of epoch {} arrived over {} s after a later command had ended", order.second,
                order.first, kReplyRetentionSeconds);
  }
  const auto [entry, is_new] = commands_.try_emplace(order);
  Command& command = entry->second;
  if (command.has_ended && !command.reply)
    throw Error(ErrorCode::kUnavailable, "the reply to command {} of epoch {} was lost", order.second,
                order.first);
  command.reply ? responder.send_reply(*command.reply) : command.responders.push_back(responder);
  return is_new;
}

void CommandTable::finish_command(CommandOrder order, OutgoingMessage reply, double now) {
  const std::lock_guard lock(mutex_);
  Command& command = commands_.at(order);
  for (const Responder& responder : std::exchange(command.responders, {})) responder.send_reply(reply);
  command.has_ended = true;
  if (reply.header.size() <= kRetainedReplyBytesMax) command.reply = std::move(reply);
  finish_times_.emplace_back(now, order);
  for (; finish_times_.front().first < now - kReplyRetentionSeconds; finish_times_.pop_front()) {
    commands_.erase(finish_times_.front().second);
    forgotten_order_max_ = std::max(forgotten_order_max_, finish_times_.front().second);
  }
}

void CommandTable::fail_running_commands(const Error& error) {
  const std::lock_guard lock(mutex_);
  for (auto& [order, command] : commands_) {
    for (const Responder& responder : std::exchange(command.responders, {})) responder.send_error(error);
  }
}

}  // namespace roundtrip
