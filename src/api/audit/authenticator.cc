#include "api/audit/authenticator.h"

#include <fmt/ranges.h>
#include <openssl/rand.h>

#include "api/bulk/sha256.h"
#include "api/protocol/api_error.h"
#include "base/catch_error.h"

namespace roundtrip {
namespace {

// Any other invalid token is refused without the coordinator.
constexpr std::string_view kNamedTokenPrefix = "rt_";

}  // namespace

std::string generate_named_token() {
  std::array<unsigned char, 32> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1)
    throw Error(ErrorCode::kInternal, "no random bytes are available");
  return fmt::format("{}{:02x}", kNamedTokenPrefix, fmt::join(bytes, ""));
}

std::string hash_token(std::string_view token) { return Sha256().append(token).finish(); }

User Authenticator::authenticate_user(std::string_view header) {
  constexpr std::string_view kScheme = "bearer ";
  const auto to_lower = [](unsigned char letter) { return std::tolower(letter); };
  if (!std::ranges::equal(header.substr(0, kScheme.size()), kScheme, {}, to_lower)) {
    throw ApiError(ApiErrorKind::kUnauthorized, "the request has no header 'Authorization: Bearer TOKEN'");
  }
  const std::string_view token = header.substr(kScheme.size());
  if (is_same_secret(token, credentials_.operator_token)) return {std::string(kOperatorRoleName), true};
  if (is_same_secret(token, credentials_.read_only_token)) return {std::string(kReadOnlyRoleName), false};
  if (token.starts_with(kNamedTokenPrefix)) {
    if (std::optional<User> user = find_named_user(hash_token(token))) return *std::move(user);
  }
  throw ApiError(ApiErrorKind::kUnauthorized, "the token is not valid for this cluster");
}

std::optional<User> Authenticator::Listing::find_user(const std::string& hash) const {
  const auto token = std::ranges::find(tokens, hash, &NamedToken::hash);
  return token == tokens.end() ? std::nullopt : std::optional(User{token->name(), token->is_operator()});
}

std::shared_ptr<const Authenticator::Listing> Authenticator::get_listing() {
  const std::lock_guard lock(listing_mutex_);
  return listing_;
}

// Only a list that was requested after this call began can show that a token does not exist.
std::optional<User> Authenticator::find_named_user(const std::string& hash) {
  const Clock::time_point start_time = Clock::now();
  std::shared_ptr<const Listing> listing = get_listing();
  if (listing && start_time < listing->request_time + kTokenLease) {
    if (std::optional<User> user = listing->find_user(hash)) return user;
  }
  const std::lock_guard request_lock(request_mutex_);
  listing = get_listing();
  // The callers that have waited for a failed request share its error, or each would wait for its own
  // timeout.
  if (!listing || (listing->error ? listing->reply_time : listing->request_time) < start_time) {
    Listing fetched{.request_time = Clock::now()};
    fetched.error = catch_error([&] { fetched.tokens = client_.send_token_request({}); });
    fetched.reply_time = Clock::now();
    const std::lock_guard lock(listing_mutex_);
    listing = listing_ = std::make_shared<const Listing>(std::move(fetched));
  }
  if (listing->error)
    throw Error(ErrorCode::kUnavailable, "cannot check a named token: {}", listing->error->what());
  return listing->find_user(hash);
}

}  // namespace roundtrip
