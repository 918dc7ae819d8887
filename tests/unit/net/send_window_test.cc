#include "net/send_window.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <deque>

namespace roundtrip {
namespace {

constexpr size_t kWindowBytes = 8000;
constexpr double kLongExpirySeconds = 1000;

// Of a local socket, the kernel counts the bytes that the other end has not read.
struct SocketPair {
  SocketPair() { EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0); }
  SocketPair(const SocketPair&) = delete;
  ~SocketPair() { std::ranges::for_each(descriptors, close); }

  int get_sender() const { return descriptors[0]; }
  void write_bytes(SendWindow& window, size_t size) const {
    EXPECT_EQ(write(get_sender(), std::string(size, 'x').data(), size), size);
    window.record_write(get_sender(), size);
  }
  void acknowledge_bytes() const {
    std::string bytes(2 * kWindowBytes, '\0');
    EXPECT_GT(read(descriptors[1], bytes.data(), bytes.size()), 0);
  }

  std::array<int, 2> descriptors{};
};

class SendWindowTest : public testing::Test {
 protected:
  boost::asio::io_context context;
  SendWindow window{context, kWindowBytes, kLongExpirySeconds};
  std::deque<SocketPair> sockets{3};
};

TEST_F(SendWindowTest, CountsTheBytesOfAllSocketsUntilTheyAreAcknowledged) {
  sockets[0].write_bytes(window, kWindowBytes / 2);
  sockets[1].write_bytes(window, kWindowBytes / 2);
  EXPECT_FALSE(window.has_room(sockets[2].get_sender()));
  sockets[1].acknowledge_bytes();
  EXPECT_TRUE(window.has_room(sockets[2].get_sender()));
}

TEST_F(SendWindowTest, KeepsHalfOfTheWindowFromOneSocket) {
  sockets[0].write_bytes(window, kWindowBytes / 2);
  EXPECT_FALSE(window.has_room(sockets[0].get_sender()));
  EXPECT_TRUE(window.has_room(sockets[1].get_sender()));
}

TEST_F(SendWindowTest, ServesWaitingSocketsInOrderAndBeforeOthers) {
  sockets[0].write_bytes(window, kWindowBytes);
  std::vector<size_t> served_indexes;
  for (const size_t index : {2, 1}) {
    window.wait_for_room(sockets[index].get_sender(), [&, index] {
      served_indexes.push_back(index);
      sockets[index].write_bytes(window, kWindowBytes);
    });
  }
  context.run_one();
  EXPECT_THAT(served_indexes, testing::IsEmpty());
  sockets[0].acknowledge_bytes();
  EXPECT_FALSE(window.has_room(sockets[0].get_sender()));
  context.run_one();
  EXPECT_THAT(served_indexes, testing::ElementsAre(2));
  window.remove_socket(sockets[2].get_sender());
  context.run();
  EXPECT_THAT(served_indexes, testing::ElementsAre(2, 1));
}

TEST_F(SendWindowTest, StopsCountingASocketThatAcknowledgesNothing) {
  SendWindow expiring_window(context, kWindowBytes, /*expiry_seconds=*/0.01);
  sockets[0].write_bytes(expiring_window, kWindowBytes);
  bool is_served = false;
  expiring_window.wait_for_room(sockets[1].get_sender(), [&] { is_served = true; });
  context.run();
  EXPECT_TRUE(is_served);
}

}  // namespace
}  // namespace roundtrip
