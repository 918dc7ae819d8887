// The standard error of one etcd process. etcd writes it to memory, and the supervisor moves it to the log
// file, so that the cause of an exit is known even if the disk is full. Unlike a pipe, it never blocks etcd
// while the node is paused. Not thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace roundtrip {

class EtcdOutput {
 public:
  // Throws kUnavailable.
  explicit EtcdOutput(std::filesystem::path log_path);
  EtcdOutput(const EtcdOutput&) = delete;
  // Flushes the output.
  ~EtcdOutput();

  int get_descriptor() const { return descriptor_; }
  // Appends the new output to the log file, as far as the disk takes it, and frees its memory. A large log
  // file is first copied to its path plus ".1" and emptied.
  void flush_output();
  // The end of the output that has been flushed, whether or not the disk took it.
  std::string_view get_tail() const { return tail_; }

 private:
  void rotate_log() const;

  const std::filesystem::path log_path_;
  const int descriptor_;
  int64_t flushed_bytes_ = 0;
  std::string tail_;
};

}  // namespace roundtrip
