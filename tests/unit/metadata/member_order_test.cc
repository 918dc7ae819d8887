// The order in which an EtcdStore asks its members.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "metadata/etcd_store.h"
#include "unit/metadata/seed_cluster.h"

namespace roundtrip {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;

// Confirms each transaction, or closes its connection, which the store treats like a timeout.
class FakeMember {
 public:
  FakeMember() = default;
  ~FakeMember() {
    shutdown(acceptor_.native_handle(), SHUT_RDWR);
    thread_.join();
  }

  std::shared_ptr<EtcdClient> make_client() const {
    return std::make_shared<EtcdClient>(Address{"127.0.0.1", port_}, nullptr);
  }

  std::atomic<bool> is_answering = true;
  std::atomic<int> request_count = 0;

 private:
  void serve_requests() {
    for (boost::system::error_code error;;) {
      tcp::socket socket = acceptor_.accept(error);
      if (error) return;
      boost::beast::flat_buffer buffer;
      http::request<http::string_body> request;
      http::read(socket, buffer, request, error);
      if (error) continue;
      ++request_count;
      if (!is_answering) continue;
      http::response<http::string_body> response(http::status::ok, request.version(),
                                                 R"({"header": {"revision": "1"}, "succeeded": true})");
      response.keep_alive(false);
      response.prepare_payload();
      http::write(socket, response, error);
    }
  }

  boost::asio::io_context context_;
  tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  const uint16_t port_ = acceptor_.local_endpoint().port();
  std::jthread thread_{[this] { serve_requests(); }};
};

// An expected failure; see docs/known-issues.md. With slow disks, single requests to live members time out.
TEST(EtcdStore, KnownIssueSingleFailuresOfLiveMembersRotateTheSilentOneForward) {
  FakeMember silent_member, first_member, second_member;
  silent_member.is_answering = false;
  EtcdStore store({silent_member.make_client(), first_member.make_client(), second_member.make_client()}, 1);
  const auto try_commit = [&] {
    return store.commit_transaction(Transaction().put_value("key", "1"), kTestRequestTimeout).outcome ==
           TransactionOutcome::kCommitted;
  };
  ASSERT_FALSE(try_commit());
  for (FakeMember* member : {&first_member, &second_member}) {
    ASSERT_TRUE(try_commit());
    member->is_answering = false;
    ASSERT_FALSE(try_commit());
    member->is_answering = true;
  }
  ASSERT_EQ(silent_member.request_count, 1);
  try_commit();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silent_member.request_count, 1), "request_count");
}

}  // namespace
}  // namespace roundtrip
