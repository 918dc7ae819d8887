// The named API tokens. Each is a NamedToken under the key tokens/NAME, which has the hash of the token but
// not the token itself. They are read from the metadata store when a request first needs them.
//
// The version of the list is the number of its changes. The key tokens/versions/NAME has the version after
// the last change of NAME. It outlasts a revocation, so that a delayed request cannot undo one.
#pragma once

#include "cluster/coordinator/history/job_loader.h"

namespace roundtrip {

class TokenRegistry {
 public:
  explicit TokenRegistry(CoordinatorEnvironment& environment) : environment_(environment) {}

  void queue_request(ClientRequest request, ClientCallback on_reply) {
    requests_.emplace_back(std::move(request), std::move(on_reply));
  }
  // Each reply has all tokens and the version, and is sent once its change has committed.
  void answer_requests(const std::optional<Error>& halt_error);

 private:
  void start_load();
  // A repeated request succeeds without a second effect, except that a repeated revocation throws kNotFound.
  void apply_request(const ClientRequest& request);
  // Advances the version for a change of `name`, and returns the transaction that stores it. Throws kConflict
  // if `name` has changed since `expected_version`.
  Transaction begin_change(const std::string& name, const std::string& expected_version);

  CoordinatorEnvironment& environment_;
  std::vector<std::pair<ClientRequest, ClientCallback>> requests_;
  bool has_started_load_ = false;
  std::optional<std::map<std::string, NamedToken>> token_by_name_;
  std::map<std::string, uint64_t> version_by_key_;
  uint64_t version_ = 0;
};

}  // namespace roundtrip
