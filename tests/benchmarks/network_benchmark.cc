// Measures the transport and the exchange between node processes on loopback. CPU time is that of all nodes,
// kernel included, so a byte is charged for being sent and for being received.
//
//   network_benchmark rpc --nodes 8 --bytes 200000 [--tls]     calls with replies of that size, all to all
//   network_benchmark shuffle --nodes 8                        one round of 8-byte records, all to all
//   network_benchmark rounds --nodes 32 --count 2000           rounds with one record per worker
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "base/hash.h"
#include "exchange/exchange_service.h"

namespace roundtrip {
namespace {

constexpr Method kFetch{1, "benchmark.fetch", TrafficClass::kBulk};
constexpr uint32_t kNodeCountMax = 1024;

struct Settings {
  std::string workload;
  uint32_t node_count = 8;
  uint32_t thread_count = 1;
  uint64_t count = 0;
  size_t reply_bytes = 200000;
  size_t buffer_bytes = GroupMembership().buffer_bytes;
  bool uses_tls = false;
};

// Mapped into every node.
struct SharedState {
  std::array<std::atomic<uint16_t>, kNodeCountMax> ports;
  std::atomic<uint32_t> started_count;
  std::atomic<uint32_t> finished_count;
  std::atomic<uint64_t> cpu_microseconds;
  std::atomic<uint64_t> sent_bytes;
  std::atomic<uint64_t> peak_resident_kib;
};

void wait_for_count(const std::atomic<uint32_t>& count, uint32_t expected) {
  while (count < expected) std::this_thread::sleep_for(std::chrono::milliseconds(2));
}

uint64_t get_cpu_microseconds() { return std::clock() * (1000000 / CLOCKS_PER_SEC); }

void run_calls(const Settings& settings, Transport& transport, const GroupMembership& membership) {
  const std::vector<std::string>& addresses = membership.worker_addresses;
  for (uint64_t i = 0, call_count = 0; call_count < settings.count; ++i) {
    const std::string& peer =
        addresses[mix_bits(i * addresses.size() + membership.worker_index) % addresses.size()];
    if (peer == transport.get_address()) continue;
    check_invariant(transport.call(peer, kFetch, {}).body.size() == settings.reply_bytes,
                    "the reply is whole");
    ++call_count;
  }
}

void run_rounds(Exchange& exchange, uint64_t round_count, uint64_t record_count) {
  const uint32_t worker_count = exchange.get_worker_count();
  uint64_t difference = 0;
  uint64_t value = exchange.get_worker_index();
  for (uint64_t i = 0; i < round_count; ++i) {
    uint64_t sent_sum = 0;
    Round round(exchange, {[&](uint32_t, ByteSpan batch) {
                  uint64_t sum = 0;
                  for (size_t offset = 0; offset < batch.size(); offset += 8)
                    sum += load_unaligned<uint64_t>(&batch[offset]);
                  difference -= sum;
                }});
    for (uint64_t j = 0; j < record_count; ++j) {
      value += 0x9E3779B97F4A7C15;
      sent_sum += value;
      round.send(select_bucket(mix_bits(value), worker_count), value);
    }
    round.finish();
    difference += sent_sum;
  }
  check_invariant(exchange.reduce_all(difference, Reduction::kSum) == 0, "every record arrives once");
}

void run_node(const Settings& settings, const TransportOptions& options, uint32_t node_index,
              SharedState& shared) {
  Transport transport(options);
  ExchangeService service(transport);
  const Payload reply(Buffer(settings.reply_bytes, 1));
  transport.register_handler(kFetch,
                             [&](Message, const Responder& responder) { responder.send_reply({"", reply}); });
  shared.ports[node_index] = transport.get_listen_port();
  ++shared.started_count;
  wait_for_count(shared.started_count, settings.node_count);

  GroupMembership membership{.attempt_id = "benchmark", .buffer_bytes = settings.buffer_bytes};
  for (uint32_t i = 0; i < settings.node_count * settings.thread_count; ++i) {
    membership.worker_addresses.push_back(
        format_address({"127.0.0.1", shared.ports[i / settings.thread_count]}));
  }
  const uint64_t start_microseconds = get_cpu_microseconds();
  std::vector<std::jthread> workers;
  for (uint32_t i = 0; i < settings.thread_count; ++i) {
    membership.worker_index = node_index * settings.thread_count + i;
    workers.emplace_back([&, membership] {
      if (settings.workload == "rpc") return run_calls(settings, transport, membership);
      service.run_worker(membership, {}, [&](Exchange& exchange) {
        settings.workload == "rounds" ? run_rounds(exchange, settings.count, 1)
                                      : run_rounds(exchange, 1, settings.count);
      });
    });
  }
  workers.clear();
  ++shared.finished_count;
  wait_for_count(shared.finished_count, settings.node_count);
  shared.cpu_microseconds += get_cpu_microseconds() - start_microseconds;
  for (const MethodTraffic& traffic : transport.get_traffic()) shared.sent_bytes += traffic.sent_bytes;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  shared.peak_resident_kib += usage.ru_maxrss;
}

int run_benchmark(const Settings& settings) {
  TransportOptions options{.io_thread_count = select_io_thread_count(settings.thread_count)};
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("roundtrip-benchmark-{}", getpid());
  if (settings.uses_tls) {
    create_credentials(directory);
    options.tls_credentials = load_credentials(directory);
  }
  SharedState& shared =
      *new (mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
          SharedState();
  for (uint32_t i = 0; i < settings.node_count; ++i) {
    if (fork() != 0) continue;
    run_node(settings, options, i, shared);
    _exit(0);
  }
  wait_for_count(shared.started_count, settings.node_count);
  const auto start = std::chrono::steady_clock::now();
  int status = 0;
  while (status == 0 && wait(&status) > 0) {
  }
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  shared.finished_count = settings.node_count;  // releases the other nodes if one failed
  std::filesystem::remove_all(directory);
  if (status != 0) return 1;

  const double cpu_ns = 1e3 * shared.cpu_microseconds;
  const double item_count = 1.0 * settings.count * settings.node_count * settings.thread_count;
  fmt::print(
      "seconds={:.2f} gb_per_second={:.2f} cpu_ns_per_byte={:.3f} cpu_ns_per_item={:.2f} "
      "mean_peak_rss_mib={}\n",
      seconds, shared.sent_bytes / seconds / 1e9, cpu_ns / shared.sent_bytes, cpu_ns / item_count,
      shared.peak_resident_kib / settings.node_count / 1024);
  return 0;
}

}  // namespace
}  // namespace roundtrip

int main(int argument_count, char** arguments) {
  roundtrip::Settings settings;
  CLI::App parser("Measures the transport and the exchange on loopback");
  parser.add_option("workload", settings.workload)
      ->required()
      ->check(CLI::IsMember({"rpc", "shuffle", "rounds"}));
  parser.add_option("--nodes", settings.node_count)->check(CLI::Range(1u, roundtrip::kNodeCountMax));
  parser.add_option("--threads", settings.thread_count, "Workers per node")->check(CLI::PositiveNumber);
  parser.add_option("--count", settings.count, "Calls, records or rounds per worker");
  parser.add_option("--bytes", settings.reply_bytes, "The size of a reply");
  parser.add_option("--buffer-bytes", settings.buffer_bytes, "The exchange budget of a worker");
  parser.add_flag("--tls", settings.uses_tls);
  CLI11_PARSE(parser, argument_count, arguments);
  if (settings.workload == "rpc" && settings.node_count < 2) {
    return parser.exit(CLI::ValidationError("--nodes", "rpc needs at least 2"));
  }
  if (settings.count == 0) settings.count = settings.workload == "shuffle" ? 100000000 : 2000;
  return roundtrip::run_benchmark(settings);
}
