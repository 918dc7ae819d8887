#include "graph/account_frames.h"

namespace roundtrip {

void AccountFrameWriter::write_frame() {
  frame_.clear();
  accounts_.append_encoded(frame_);
  frames_.write_frame(frame_);
  written_count_ += accounts_.size();
  accounts_.clear();
}

uint64_t AccountFrameWriter::finish() {
  if (accounts_.size() > 0) write_frame();
  return written_count_;
}

void scan_account_frames(FrameReader& reader, uint64_t account_count, const AccountRunVisitor& visit) {
  for (uint64_t first_index = 0; first_index < account_count;) {
    ByteReader frame(reader.read_frame());
    const AccountList accounts = AccountList::read_encoded(frame);
    if (accounts.size() > account_count - first_index) {
      throw Error(ErrorCode::kCorrupt, "blob {} has more than {} accounts", reader.get_blob().id(),
                  account_count);
    }
    visit(static_cast<uint32_t>(first_index), accounts);
    first_index += accounts.size();
  }
}

AccountList read_account_frames(FrameReader& reader, uint64_t account_count) {
  AccountList accounts;
  scan_account_frames(reader, account_count, [&](uint32_t, const AccountList& run) {
    for (size_t i = 0; i < run.size(); ++i) accounts.push_back(run[i]);
  });
  return accounts;
}

}  // namespace roundtrip
