#include "cli/termination.h"

#include <semaphore.h>

#include <atomic>
#include <csignal>

#include "base/error.h"
#include "base/sleep.h"

namespace roundtrip {
namespace {

std::atomic<int> recorded_signal = 0;
std::atomic<bool> is_interrupted = false;
sem_t wake_semaphore;

void record_signal(int signal_number) {
  if (signal_number != SIGTERM) is_interrupted = true;
  recorded_signal = signal_number;
  sem_post(&wake_semaphore);
}

}  // namespace

void intercept_termination_signals() {
  sem_init(&wake_semaphore, 0, 0);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal_number, record_signal) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  std::signal(SIGPIPE, SIG_IGN);
}

int wait_for_termination_signal(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [] { sem_post(&wake_semaphore); });
  while (recorded_signal == 0 && !stop_token.stop_requested()) sem_wait(&wake_semaphore);
  return recorded_signal;
}

bool has_termination_signal() { return recorded_signal != 0; }

bool has_interrupt_signal() { return is_interrupted; }

bool poll_termination_signal(const std::stop_token& stop_token) {
  constexpr std::chrono::milliseconds kPollInterval{10};
  while (!has_termination_signal()) {
    if (!sleep_unless_stopped(kPollInterval, stop_token)) return false;
  }
  return true;
}

void throw_if_terminated() {
  if (recorded_signal != 0) throw Error(ErrorCode::kAborted, "received signal {}", recorded_signal.load());
}

void raise_termination_signal() {
  if (recorded_signal == 0) return;
  std::signal(recorded_signal, SIG_DFL);
  std::raise(recorded_signal);
}

}  // namespace roundtrip
