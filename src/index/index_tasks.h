// The programs of the stages of index_stages.h.
//
//   record = account block:varint length_mask:varint cell:varint*
//
// A record is what index.postings sends to the shard of `account`. `block` counts the blocks of the sending
// task. It has one cell of BlockCounts for each bit of the mask.
#pragma once

#include "pipeline/task.h"

namespace roundtrip {

// The channels of index.postings. The only channel of index.shards has the rows of each shard's top accounts.
inline constexpr uint32_t kPostingChannel = 0;
inline constexpr uint32_t kBlockTableChannel = 1;
inline constexpr uint32_t kExcerptChannel = 2;

// A task of index.shards sorts its postings as 64-bit keys, which limits these two.
inline constexpr unsigned kPassAccountBits = 22;
inline constexpr unsigned kBlockNumberBits = 30;

std::string run_scale_task(TaskContext& context);
std::string run_postings_task(TaskContext& context);
std::string run_shard_task(TaskContext& context);
std::string run_root_task(TaskContext& context);

}  // namespace roundtrip
