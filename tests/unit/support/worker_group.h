// Runs a phase's program on a group of worker threads in this process.
#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "exchange/endpoint.h"
#include "exchange/worker_context.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {

struct WorkerGroupOptions {
  uint32_t worker_count = 1;
  size_t memory_bytes = size_t{256} << 20;
  // Small values give many batches and frequent waits for credit.
  size_t buffer_bytes = size_t{4} << 20;
  std::stop_token stop_token;
  std::chrono::milliseconds probe_delay = EndpointOptions().probe_delay;
  // If set, receives every packet on its sender's thread, and decides whether and how often to deliver it.
  std::function<void(Packet, const PacketSender& deliver)> intercept_packet;
};

struct WorkerGroupTotals {
  uint64_t spilled_bytes = 0;
  uint64_t packet_count = 0;
  uint64_t packet_bytes = 0;  // the bodies of packets between different workers
};

// Calls `program` once on each worker's thread; `blobs` is usually a MemoryBlobs. If a worker throws, the
// others are cancelled and the first exception is rethrown.
inline WorkerGroupTotals run_worker_group(const WorkerGroupOptions& options, BlobAccess& blobs,
                                          const std::function<void(WorkerContext&)>& program) {
  const TemporaryDirectory directory;
  std::deque<Mailbox> mailboxes(options.worker_count);
  WorkerCounters counters;
  std::atomic<uint64_t> packet_count = 0;
  std::atomic<uint64_t> packet_bytes = 0;
  std::once_flag error_flag;
  std::exception_ptr first_error;

  std::stop_source stop_source;
  const std::stop_callback abort_workers(stop_source.get_token(), [&] {
    for (Mailbox& mailbox : mailboxes) mailbox.abort("the attempt was cancelled");
  });
  const std::stop_callback forward_stop(options.stop_token, [&] { stop_source.request_stop(); });
  const PacketSender deliver = [&](Packet packet) {
    ++packet_count;
    packet_bytes += packet.body.size();
    Mailbox& mailbox = mailboxes[packet.header.destination];
    mailbox.push_packet(std::move(packet));
  };
  const PacketSender intercept = [&](Packet packet) { options.intercept_packet(std::move(packet), deliver); };

  const auto run_worker = [&](uint32_t index) {
    try {
      Endpoint endpoint(
          {index, options.worker_count, options.worker_count, options.buffer_bytes, options.probe_delay},
          mailboxes[index], options.intercept_packet ? intercept : deliver);
      Exchange exchange(endpoint);
      WorkerContext context{{blobs, options.memory_bytes, directory.get_path() / std::to_string(index),
                             stop_source.get_token(), counters},
                            exchange};
      std::filesystem::create_directories(context.spill_directory);
      program(context);
      endpoint.send_probes();
    } catch (...) {
      std::call_once(error_flag, [&] { first_error = std::current_exception(); });
      stop_source.request_stop();
    }
  };
  {
    std::vector<std::jthread> threads;
    for (uint32_t index = 0; index < options.worker_count; ++index) threads.emplace_back(run_worker, index);
  }
  if (first_error) std::rethrow_exception(first_error);
  return {counters.spilled_bytes, packet_count, packet_bytes};
}

}  // namespace roundtrip
