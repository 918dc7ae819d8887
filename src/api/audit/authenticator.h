// Finds out who sent a request: the holder of one of the two tokens in the credentials, or of a named token.
// Thread-safe.
#pragma once

#include <mutex>

#include "cluster/cluster_client.h"
#include "cluster/control.pb.h"
#include "net/credentials.h"

namespace roundtrip {

// Also the users of the tokens in the credentials.
inline constexpr std::string_view kOperatorRoleName = "operator";
inline constexpr std::string_view kReadOnlyRoleName = "read-only";

// A node accepts a named token for this long after it has asked the coordinator for the list.
inline constexpr std::chrono::seconds kTokenLease{2};

struct User {
  std::string name;
  bool is_operator = false;
};

std::string generate_named_token();
// See NamedToken::hash.
std::string hash_token(std::string_view token);

class Authenticator {
 public:
  Authenticator(const Credentials& credentials, ClusterClient& client)
      : credentials_(credentials), client_(client) {}

  // `header` is the value of Authorization. Throws `unauthorized`, or kUnavailable if the token looks like a
  // named one and no coordinator answers.
  User authenticate_user(std::string_view header);

 private:
  using Clock = std::chrono::steady_clock;

  // The list of tokens, or the failure to get it.
  struct Listing {
    std::optional<User> find_user(const std::string& hash) const;

    Clock::time_point request_time;
    Clock::time_point reply_time;
    std::vector<NamedToken> tokens;
    std::optional<Error> error;
  };

  std::optional<User> find_named_user(const std::string& hash);
  std::shared_ptr<const Listing> get_listing();

  const Credentials& credentials_;
  ClusterClient& client_;
  std::mutex request_mutex_;  // held during a request, so that unknown tokens cause only one at a time
  std::mutex listing_mutex_;
  std::shared_ptr<const Listing> listing_;
};

}  // namespace roundtrip
