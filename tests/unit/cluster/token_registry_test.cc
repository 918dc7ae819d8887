// Changes of named tokens that reach the coordinator late or twice.
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "base/catch_error.h"
#include "unit/cluster/simulated_cluster.h"

namespace roundtrip {
namespace {

using Hashes = std::vector<std::string>;

class TokenRegistryTest : public testing::Test {
 protected:
  ClientReply list_tokens() {
    ClientRequest request;
    request.mutable_token_request();
    return cluster.call_coordinator(request);
  }

  Hashes list_hashes() {
    Hashes hashes;
    const ClientReply reply = list_tokens();
    for (const NamedToken& token : reply.tokens()) hashes.push_back(token.hash());
    return hashes;
  }

  ClientRequest bind_addition(const std::string& name, const std::string& hash) {
    ClientRequest request;
    request.set_expected_version(list_tokens().version());
    NamedToken& token = *request.mutable_token_request()->mutable_added_token();
    token.set_name(name);
    token.set_hash(hash);
    return request;
  }

  ClientRequest bind_revocation(const std::string& name) {
    ClientRequest request;
    request.set_expected_version(list_tokens().version());
    request.mutable_token_request()->set_revoked_name(name);
    return request;
  }

  // The failover shows that the check needs only stored state.
  std::optional<ErrorCode> deliver_request(const ClientRequest& request) {
    cluster.replace_coordinator();
    const std::optional<Error> error = catch_error([&] { cluster.call_coordinator(request); });
    return error ? std::optional(error->get_code()) : std::nullopt;
  }

  SimulatedCluster cluster{4};
};

TEST_F(TokenRegistryTest, DuplicateAdditionDoesNotRestoreARevokedToken) {
  const ClientRequest addition = bind_addition("ann", "first");
  EXPECT_EQ(deliver_request(addition), std::nullopt);
  EXPECT_EQ(deliver_request(addition), std::nullopt) << "an immediate repetition succeeds";
  EXPECT_EQ(deliver_request(bind_revocation("ann")), std::nullopt);
  EXPECT_EQ(deliver_request(addition), ErrorCode::kConflict);
  EXPECT_EQ(list_hashes(), Hashes{});
}

TEST_F(TokenRegistryTest, DuplicateRevocationKeepsTheNextTokenOfTheName) {
  EXPECT_EQ(deliver_request(bind_addition("ann", "first")), std::nullopt);
  const ClientRequest revocation = bind_revocation("ann");
  EXPECT_EQ(deliver_request(revocation), std::nullopt);
  EXPECT_EQ(deliver_request(revocation), ErrorCode::kNotFound);
  EXPECT_EQ(deliver_request(bind_addition("ann", "second")), std::nullopt);
  EXPECT_EQ(deliver_request(revocation), ErrorCode::kConflict);
  EXPECT_EQ(list_hashes(), Hashes{"second"});
}

TEST_F(TokenRegistryTest, ConcurrentChangesOfOtherNamesDoNotConflict) {
  EXPECT_EQ(deliver_request(bind_addition("ann", "first")), std::nullopt);
  const std::vector<ClientRequest> requests = {bind_addition("bob", "second"), bind_revocation("ann"),
                                               bind_addition("versions", "third")};
  for (const ClientRequest& request : requests) EXPECT_EQ(deliver_request(request), std::nullopt);
  cluster.replace_coordinator();
  EXPECT_EQ(list_hashes(), (Hashes{"second", "third"}));
}

TEST_F(TokenRegistryTest, ChangeWithoutAVersionIsRefused) {
  ClientRequest addition = bind_addition("ann", "first");
  addition.clear_expected_version();
  EXPECT_EQ(deliver_request(addition), ErrorCode::kInvalidInput);
  EXPECT_EQ(list_hashes(), Hashes{});
}

}  // namespace
}  // namespace roundtrip
