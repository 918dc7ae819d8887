// Preloaded into a node, to shift its wall clock, to delay its disk and network, and to break the disk at FAULT_DISK_DIRECTORY. The file named by
// FAULT_SHIM_FILE holds a `struct Settings`, which the test may overwrite at any time. etcd is linked
// statically, so none of this applies to it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define CALL_NEXT(function, ...)                   \
  ({                                               \
    static __typeof__(function)* next;             \
    if (!next) next = dlsym(RTLD_NEXT, #function); \
    next(__VA_ARGS__);                             \
  })

enum DiskFault { kHealthyDisk, kDeadDisk, kReadOnlyDisk, kHungDisk, kHungInput, kMissingInput };

struct Settings {
  int64_t clock_offset_seconds;
  int64_t sync_delay_microseconds;
  int64_t send_delay_microseconds;
  int64_t blocks_segments;
  int64_t disk_fault;
  // `blocks_segments` exempts the calls that began before this time of the monotonic clock.
  int64_t segment_release_nanoseconds;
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

// Blocks while the disk of `path` hangs. Returns whether the access fails, and then sets errno.
static int apply_disk_fault(const char* path, int is_write) {
  if (settings->disk_fault == kHealthyDisk) return 0;
  if (strstr(path, "/disks/input/")) {
    while (settings->disk_fault == kHungInput) sleep_microseconds(kPollMicroseconds);
    errno = ENOENT;
    return settings->disk_fault == kMissingInput;
  }
  const char* directory = getenv("FAULT_DISK_DIRECTORY");
  if (strncmp(path, directory, strlen(directory)) != 0) return 0;
  while (settings->disk_fault == kHungDisk) sleep_microseconds(kPollMicroseconds);
  const int64_t fault = settings->disk_fault;
  if (fault != kDeadDisk && !(fault == kReadOnlyDisk && is_write)) return 0;
  errno = fault == kDeadDisk ? EIO : EROFS;
  return 1;
}

static int apply_disk_fault_to_descriptor(int descriptor, int is_write) {
  if (settings->disk_fault == kHealthyDisk) return 0;
  char link[32];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof(path) - 1) > 0 && apply_disk_fault(path, is_write);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = flags & (O_CREAT | O_TMPFILE) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return apply_disk_fault(path, (flags & O_ACCMODE) != O_RDONLY) ? -1 : CALL_NEXT(open, path, flags, mode);
}

// Arrow opens the input files with this name.
int open64(const char* path, int flags, ...) __attribute__((alias("open")));

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  return apply_disk_fault_to_descriptor(descriptor, 0) ? -1 : CALL_NEXT(pread, descriptor, bytes, size, offset);
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return apply_disk_fault_to_descriptor(descriptor, 1) ? -1 : CALL_NEXT(write, descriptor, bytes, size);
}

int mkdir(const char* path, mode_t mode) { return apply_disk_fault(path, 1) ? -1 : CALL_NEXT(mkdir, path, mode); }

int unlink(const char* path) { return apply_disk_fault(path, 1) ? -1 : CALL_NEXT(unlink, path); }

int fsync(int descriptor) {
  if (apply_disk_fault_to_descriptor(descriptor, 1)) return -1;
  sleep_microseconds(settings->sync_delay_microseconds);
  return CALL_NEXT(fsync, descriptor);
}

// A copy of a segment exists once its temporary file has been renamed.
int rename(const char* source, const char* target) {
  struct timespec start;
  clock_gettime(CLOCK_MONOTONIC, &start);
  const int64_t start_nanoseconds = start.tv_sec * INT64_C(1000000000) + start.tv_nsec;
  while (settings->blocks_segments && start_nanoseconds >= settings->segment_release_nanoseconds &&
         strstr(target, "+segment")) {
    sleep_microseconds(kPollMicroseconds);
  }
  return apply_disk_fault(source, 1) ? -1 : CALL_NEXT(rename, source, target);
}

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  sleep_microseconds(settings->send_delay_microseconds);
  return CALL_NEXT(send, descriptor, bytes, size, flags);
}

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  sleep_microseconds(settings->send_delay_microseconds);
  return CALL_NEXT(sendmsg, descriptor, message, flags);
}
