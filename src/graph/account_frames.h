// A sequence of accounts in a frame stream, as shards and pieces store it. Each frame is one encoded
// AccountList. The number of accounts is stored elsewhere.
#pragma once

#include <functional>

#include "graph/account.h"
#include "graph/frame_stream.h"

namespace roundtrip {

class AccountFrameWriter {
 public:
  explicit AccountFrameWriter(FrameWriter frames) : frames_(frames) {}

  void append_account(AccountView account) {
    accounts_.push_back(account);
    if (accounts_.get_memory_bytes() >= kFrameBytes) write_frame();
  }
  // Writes the last frame, and returns the number of accounts in all frames.
  uint64_t finish();

 private:
  static constexpr size_t kFrameBytes = size_t{128} << 10;

  void write_frame();

  FrameWriter frames_;
  AccountList accounts_;
  Buffer frame_;
  uint64_t written_count_ = 0;
};

// Receives consecutive runs of accounts; `first_index` is the index of accounts[0].
using AccountRunVisitor = std::function<void(uint32_t first_index, const AccountList& accounts)>;

// Both throw kCorrupt unless a frame ends after exactly `account_count` accounts.
void scan_account_frames(FrameReader& reader, uint64_t account_count, const AccountRunVisitor& visit);
AccountList read_account_frames(FrameReader& reader, uint64_t account_count);

}  // namespace roundtrip
