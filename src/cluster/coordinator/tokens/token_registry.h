// The named API tokens. Each is a NamedToken under the key tokens/NAME, which has the hash of the token but
// not the token itself. They are read from the metadata store when a request first needs them.
#pragma once

#include "cluster/coordinator/history/job_loader.h"

namespace roundtrip {

class TokenRegistry {
 public:
  explicit TokenRegistry(CoordinatorEnvironment& environment) : environment_(environment) {}

  void queue_request(TokenRequest request, ClientCallback on_reply) {
    requests_.emplace_back(std::move(request), std::move(on_reply));
  }
  // Each reply lists all tokens, and is sent once its change has committed.
  void answer_requests(const std::optional<Error>& halt_error);

 private:
  void start_load();
  // A repeated request succeeds without a second effect, except that a repeated revocation throws kNotFound.
  void apply_request(const TokenRequest& request);

  CoordinatorEnvironment& environment_;
  std::vector<std::pair<TokenRequest, ClientCallback>> requests_;
  bool has_started_load_ = false;
  std::optional<std::map<std::string, NamedToken>> token_by_name_;
};

}  // namespace roundtrip
