#include "cluster/coordinator/tokens/token_registry.h"

#include "base/catch_error.h"

namespace roundtrip {
namespace {

constexpr const char* kTokenKeyPrefix = "tokens/";
// Every node fetches the whole list.
constexpr size_t kTokenCountMax = 1000;

}  // namespace

void TokenRegistry::start_load() {
  has_started_load_ = true;
  environment_.read_prefix(kTokenKeyPrefix, [this](std::span<const KeyValue> entries) {
    token_by_name_.emplace();
    for (const KeyValue& entry : entries) {
      // A damaged entry admits nobody, and its name can be added again.
      NamedToken token;
      if (token.ParseFromString(entry.value) && entry.key == kTokenKeyPrefix + token.name())
        (*token_by_name_)[token.name()] = token;
    }
  });
}

void TokenRegistry::answer_requests(const std::optional<Error>& halt_error) {
  if (requests_.empty()) return;
  if (!has_started_load_) start_load();
  if (!token_by_name_) return;
  for (auto& [request, on_reply] : std::exchange(requests_, {})) {
    const std::optional<Error> error = halt_error ? Error(ErrorCode::kUnavailable, "{}", halt_error->what())
                                                  : catch_error([&] { apply_request(request); });
    ClientReply reply;
    for (const auto& [name, token] : *token_by_name_) *reply.add_tokens() = token;
    environment_.confirm_writes(std::bind_front(std::move(on_reply), error, std::move(reply)));
  }
}

void TokenRegistry::apply_request(const TokenRequest& request) {
  Transaction transaction;
  if (request.has_added_token()) {
    const NamedToken& token = request.added_token();
    if (const auto entry = token_by_name_->find(token.name()); entry != token_by_name_->end()) {
      if (entry->second.hash() == token.hash()) return;
      throw Error(ErrorCode::kConflict, "a token named '{}' exists; revoke it first", token.name());
    }
    if (token_by_name_->size() >= kTokenCountMax)
      throw Error(ErrorCode::kConflict, "the cluster has its limit of {} named tokens", kTokenCountMax);
    token_by_name_->emplace(token.name(), token);
    transaction.put_value(kTokenKeyPrefix + token.name(), token.SerializeAsString());
  } else if (request.has_revoked_name()) {
    if (token_by_name_->erase(request.revoked_name()) == 0)
      throw Error(ErrorCode::kNotFound, "there is no token named '{}'", request.revoked_name());
    transaction.delete_key(kTokenKeyPrefix + request.revoked_name());
  } else {
    return;
  }
  environment_.queue_transaction(std::move(transaction), "token_change");
}

}  // namespace roundtrip
