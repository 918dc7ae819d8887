// usage: packet_delay DEVICE DELAY_MICROSECONDS
//
// Creates the TUN device DEVICE, and returns each packet that is routed to it after the delay. For each line
// of the standard input it prints the bytes so far, and the packets so far in each size class. It exits when
// the standard input ends.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr int kQueueCount = 16;
// The size of virtio_net_hdr, with which the kernel skips the checksums.
constexpr size_t kOffloadHeaderSize = 10;
constexpr size_t kPacketSizeMax = 65536 + kOffloadHeaderSize;
// The first class has the acknowledgments.
constexpr std::array<size_t, 4> kSizeClassEnds{100, 4000, 16000, 48000};

std::atomic<uint64_t> byte_count;
std::array<std::atomic<uint64_t>, kSizeClassEnds.size() + 1> packet_counts;

struct Packet {
  std::vector<char> buffer;
  size_t size;
  Clock::time_point due_time;
};

int open_queue(const std::string& device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) != 0 ||
      ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM) != 0) {
    std::perror("cannot create the TUN device");
    std::_Exit(1);
  }
  return descriptor;
}

void count_packet(size_t size) {
  byte_count += size;
  ++packet_counts[std::ranges::upper_bound(kSizeClassEnds, size) - kSizeClassEnds.begin()];
}

[[noreturn]] void forward_packets(int descriptor, std::chrono::microseconds delay) {
  std::deque<Packet> packets;
  std::vector<std::vector<char>> free_buffers;
  while (true) {
    for (; !packets.empty() && packets.front().due_time <= Clock::now(); packets.pop_front()) {
      if (write(descriptor, packets.front().buffer.data(), packets.front().size) < 0)
        std::perror("cannot return a packet");
      free_buffers.push_back(std::move(packets.front().buffer));
    }
    if (free_buffers.empty()) free_buffers.emplace_back(kPacketSizeMax);
    if (const ssize_t size = read(descriptor, free_buffers.back().data(), kPacketSizeMax); size > 0) {
      count_packet(size - kOffloadHeaderSize);
      packets.emplace_back(std::move(free_buffers.back()), size, Clock::now() + delay);
      free_buffers.pop_back();
      continue;
    }
    const std::chrono::nanoseconds wait_time =
        packets.empty() ? delay : packets.front().due_time - Clock::now();
    const timespec timeout{0, std::max<long>(wait_time.count(), 0)};
    pollfd event{descriptor, POLLIN, 0};
    ppoll(&event, 1, packets.empty() ? nullptr : &timeout, nullptr);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::chrono::microseconds delay(argument_count == 3 ? std::atoi(arguments[2]) : -1);
  if (delay.count() < 0 || delay >= std::chrono::seconds(1)) {
    std::cerr << "usage: packet_delay DEVICE DELAY_MICROSECONDS, with a delay below one second\n";
    return 2;
  }
  for (int index = 0; index < kQueueCount; ++index)
    std::thread(forward_packets, open_queue(arguments[1]), delay).detach();
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << byte_count;
    for (const std::atomic<uint64_t>& count : packet_counts) std::cout << ' ' << count;
    std::cout << std::endl;
  }
  std::_Exit(0);
}
