#include "metadata/position/position_reader.h"

#include <charconv>
#include <future>
#include <utility>

#include "metadata/etcd_client.h"
#include "metadata/position/position_witness.h"
#include "metadata/repair/etcd_log.h"
#include "metadata/repair/etcd_log.pb.h"
#include "metadata/stored_value.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kReadTimeout{3000};

}  // namespace

LogPositions read_log_positions(const std::filesystem::path& log_directory, const std::string& key_prefix) {
  LogPositions log;
  const std::string receipt_key = key_prefix + kReceiptKey;
  const std::string record_key = key_prefix + kPositionRecordKey;
  visit_log_requests(log_directory, [&](const etcd::Request& request) {
    for (const etcd::Request::Operation& operation : request.transaction().operations()) {
      const etcd::Request::Put& put = operation.put();
      if (uint64_t id = 0; put.key() == receipt_key) {
        std::from_chars(put.value().data(), put.value().data() + put.value().size(), id, 16);
        log.receipt_ids.push_back(id);
      }
      if (PositionRecord record;
          put.key() == record_key &&
          record.ParseFromString(decode_stored_entry({put.key(), put.value()}).value) &&
          std::pair(record.epoch(), record.sequence()) >
              std::pair(log.record.epoch(), log.record.sequence())) {
        log.record = std::move(record);
      }
    }
  });
  return log.record.format_version() == kPositionRecordVersion ? log : LogPositions();
}

std::map<std::string, LoggedPosition> collect_logged_positions(Transport& transport,
                                                               const PositionRecord& record,
                                                               const std::stop_token& stop_token) {
  using Reply = std::optional<LoggedPosition>;
  std::map<std::string, std::future<Reply>> replies;
  for (const PositionRecord::WitnessList& list : record.lists()) {
    for (const std::string& address : list.addresses()) {
      const auto reply = std::make_shared<std::promise<Reply>>();
      if (!replies.emplace(address, reply->get_future()).second) continue;
      start_rpc(transport, address, kReadPositionMethod, {}, {kReadTimeout, stop_token},
                [reply](const std::optional<Error>& error, LoggedPosition position) {
                  reply->set_value(error ? Reply() : std::move(position));
                });
    }
  }
  std::map<std::string, LoggedPosition> positions;
  for (auto& [address, reply] : replies) {
    if (Reply position = reply.get()) positions[address] = std::move(*position);
  }
  return positions;
}

}  // namespace roundtrip
