// Preloaded into a node, to shift its wall clock and to delay its disk and network. The file named by
// FAULT_SHIM_FILE holds a `struct Settings`, which the test may overwrite at any time. etcd is linked
// statically, so none of this applies to it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define CALL_NEXT(function, ...)                   \
  ({                                               \
    static __typeof__(function)* next;             \
    if (!next) next = dlsym(RTLD_NEXT, #function); \
    next(__VA_ARGS__);                             \
  })

struct Settings {
  int64_t clock_offset_seconds;
  int64_t sync_delay_microseconds;
  int64_t send_delay_microseconds;
  int64_t blocks_segments;
};

// A deadline below this value is on the monotonic clock, which counts from the boot.
static const time_t kWallClockSecondsMin = 500000000;
static const int64_t kPollMicroseconds = 10000;
static const struct Settings kDefaultSettings;
static const volatile struct Settings* settings = &kDefaultSettings;
static __typeof__(pthread_cond_timedwait)* next_timed_wait;

__attribute__((constructor)) static void initialize_shim(void) {
  // On x86-64, dlsym may return an older version with another layout of the condition variable.
  next_timed_wait = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!next_timed_wait) next_timed_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  const int descriptor = open(getenv("FAULT_SHIM_FILE"), O_RDONLY);
  settings = mmap(NULL, sizeof(struct Settings), PROT_READ, MAP_SHARED, descriptor, 0);
  if (settings == MAP_FAILED) abort();
  close(descriptor);
}

static void sleep_microseconds(int64_t microseconds) {
  if (microseconds > 0) usleep(microseconds);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = CALL_NEXT(clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
    now->tv_sec += settings->clock_offset_seconds;
  return result;
}

time_t time(time_t* output) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (output) *output = now.tv_sec;
  return now.tv_sec;
}

// A real clock jump moves the end of a wait on the wall clock. Such a wait therefore wakes spuriously once a
// second, and times out only when the shifted clock has reached `deadline`.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  if (deadline->tv_sec < kWallClockSecondsMin) {
    return next_timed_wait(condition, mutex, deadline);
  }
  struct timespec end;
  const int64_t offset_seconds = settings->clock_offset_seconds;
  CALL_NEXT(clock_gettime, CLOCK_REALTIME, &end);
  const int is_distant = deadline->tv_sec - offset_seconds > ++end.tv_sec;
  if (!is_distant) end = (struct timespec){deadline->tv_sec - offset_seconds, deadline->tv_nsec};
  const int result = next_timed_wait(condition, mutex, &end);
  return is_distant || offset_seconds != settings->clock_offset_seconds ? 0 : result;
}

int fsync(int descriptor) {
  sleep_microseconds(settings->sync_delay_microseconds);
  return CALL_NEXT(fsync, descriptor);
}

// A copy of a segment exists once its temporary file has been renamed.
int rename(const char* source, const char* target) {
  while (settings->blocks_segments && strstr(target, "+segment")) sleep_microseconds(kPollMicroseconds);
  return CALL_NEXT(rename, source, target);
}

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  sleep_microseconds(settings->send_delay_microseconds);
  return CALL_NEXT(send, descriptor, bytes, size, flags);
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  sleep_microseconds(settings->send_delay_microseconds);
  return CALL_NEXT(sendmsg, descriptor, message, flags);
}
