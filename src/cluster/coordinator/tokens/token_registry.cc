#include "cluster/coordinator/tokens/token_registry.h"

#include <algorithm>
#include <charconv>

#include "base/catch_error.h"

namespace roundtrip {
namespace {

constexpr const char* kTokenKeyPrefix = "tokens/";
// No token's name has a slash.
constexpr const char* kVersionKeyPrefix = "tokens/versions/";
// Every node fetches the whole list.
constexpr size_t kTokenCountMax = 1000;

std::optional<uint64_t> parse_version(const std::string& text) {
  uint64_t version = 0;
  const char* text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, version);
  return error == std::errc() && end == text_end ? std::optional(version) : std::nullopt;
}

}  // namespace

void TokenRegistry::start_load() {
  has_started_load_ = true;
  environment_.read_prefix(kTokenKeyPrefix, [this](std::span<const KeyValue> entries) {
    token_by_name_.emplace();
    for (const KeyValue& entry : entries) {
      if (entry.key.starts_with(kVersionKeyPrefix)) {
        version_by_key_[entry.key] = parse_version(entry.value).value_or(0);
        version_ = std::max(version_, version_by_key_[entry.key]);
        continue;
      }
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
    reply.set_version(std::to_string(version_));
    environment_.confirm_writes(std::bind_front(std::move(on_reply), error, std::move(reply)));
  }
}

Transaction TokenRegistry::begin_change(const std::string& name, const std::string& expected_version) {
  const std::optional<uint64_t> version = parse_version(expected_version);
  if (!version)
    throw Error(ErrorCode::kInvalidInput, "expected_version {:?} is not a version of the token list",
                expected_version);
  const std::string key = kVersionKeyPrefix + name;
  uint64_t& name_version = version_by_key_[key];
  if (name_version > *version) {
    throw Error(ErrorCode::kConflict,
                "a token named '{}' was added or revoked after this request began, so it is unchanged", name);
  }
  name_version = ++version_;
  Transaction transaction;
  transaction.put_value(key, std::to_string(version_));
  return transaction;
}

void TokenRegistry::apply_request(const ClientRequest& request) {
  const TokenRequest& change = request.token_request();
  Transaction transaction;
  if (change.has_added_token()) {
    const NamedToken& token = change.added_token();
    if (const auto entry = token_by_name_->find(token.name()); entry != token_by_name_->end()) {
      if (entry->second.hash() == token.hash()) return;
      throw Error(ErrorCode::kConflict, "a token named '{}' exists; revoke it first", token.name());
    }
    if (token_by_name_->size() >= kTokenCountMax)
      throw Error(ErrorCode::kConflict, "the cluster has its limit of {} named tokens", kTokenCountMax);
    transaction = begin_change(token.name(), request.expected_version());
    token_by_name_->emplace(token.name(), token);
    transaction.put_value(kTokenKeyPrefix + token.name(), token.SerializeAsString());
  } else if (change.has_revoked_name()) {
    const std::string& name = change.revoked_name();
    if (!token_by_name_->contains(name))
      throw Error(ErrorCode::kNotFound, "there is no token named '{}'", name);
    transaction = begin_change(name, request.expected_version());
    token_by_name_->erase(name);
    transaction.delete_key(kTokenKeyPrefix + name);
  } else {
    return;
  }
  environment_.queue_transaction(std::move(transaction), "token_change");
}

}  // namespace roundtrip
