#include "api/questions/query_parts.h"

#include "index/block_counts.h"
#include "index/cycle_page.h"
#include "results/block_stream.h"

namespace roundtrip {
namespace {

// A reply exceeds `bytes_max` by the rows of at most this many cycles.
constexpr size_t kSliceCycleCountMax = 32;
constexpr size_t kReadBytesMax = size_t{512} << 10;

// Returns false to stop.
using LocatedBlockVisitor = std::function<bool(const BlockLocation& location, ByteSpan block)>;

// Small blocks are read together, because each read waits for another thread or node.
void visit_listed_blocks(BlobSource& blobs, const PartRequest& request, const LocatedBlockVisitor& visit) {
  const auto get_position = [](const BlockLocation& location) {
    return std::pair(location.input_index(), location.offset());
  };
  Buffer bytes;
  std::vector<RangeRead> reads;
  for (auto next = std::ranges::lower_bound(request.blocks(), get_position(request.start().block()), {},
                                            get_position);
       next != request.blocks().end();) {
    const auto first = next;
    size_t size = next++->size();
    for (; next != request.blocks().end() && size + next->size() <= kReadBytesMax; ++next)
      size += next->size();
    bytes.resize(size);
    reads.clear();
    for (size_t offset = 0; const BlockLocation& location : std::ranges::subrange(first, next)) {
      reads.push_back(
          {&request.inputs().at(static_cast<int>(location.input_index())).blob(), location.offset(),
           std::span(bytes).subspan(std::exchange(offset, offset + location.size()), location.size())});
    }
    blobs.read_ranges(reads);
    for (auto location = first; const RangeRead& read : reads) {
      if (!visit(*location++, read.output)) return;
    }
  }
}

// Visits the listed blocks or, if none is listed, those of all inputs; from that of `request.start()` on.
void visit_part_blocks(BlobSource& blobs, const PartRequest& request, const LocatedBlockVisitor& visit) {
  if (!request.blocks().empty()) return visit_listed_blocks(blobs, request, visit);
  const BlockLocation& start = request.start().block();
  BlockLocation location = start;
  const auto visit_next_block = [&](ByteSpan next_block) {
    location.set_size(next_block.size());
    const bool should_continue = visit(location, next_block);
    location.set_offset(location.offset() + next_block.size());
    return should_continue;
  };
  for (int index = static_cast<int>(start.input_index()); index < request.inputs_size(); ++index) {
    location.set_input_index(index);
    if (!visit_blocks(blobs, request.inputs(index).blob(), visit_next_block, location.offset())) return;
    location.set_offset(0);
  }
}

// Collects the matches of a part in a reply of about `bytes_max`, and sets the reply's continuation.
class MatchCollector {
 public:
  MatchCollector(BlobSource& blobs, const PartRequest& request)
      : blobs_(blobs), request_(request), query_(request.query()) {}
  virtual ~MatchCollector() = default;

  PartResult collect_matches() {
    ListPosition position = request_.start();
    visit_part_blocks(blobs_, request_, [&](const BlockLocation& location, ByteSpan block) {
      *position.mutable_block() = location;
      // A reply preferably ends between two blocks, because its continuation would decode a block again.
      if (get_byte_count() > request_.bytes_max() / 2 || !collect_block(block, position)) {
        *result_.mutable_continuation() = position;
        return false;
      }
      position.Clear();
      return true;
    });
    result_.set_rows(extract_rows());
    return std::move(result_);
  }

 protected:
  // The range of the lengths that the reply still needs. The first must be the same for a continuation.
  virtual std::pair<unsigned, unsigned> get_lengths() const { return {1, kCycleLengthMax}; }
  virtual void add_matches(const MatchedCycles& cycles, BlockQuery& query) = 0;
  virtual size_t get_byte_count() const = 0;
  virtual std::string extract_rows() = 0;

  const PartRequest& get_request() const { return request_; }

 private:
  // Advances `position`. Returns false if the reply became full before the end of `block`.
  bool collect_block(ByteSpan block, ListPosition& position) {
    const auto [min_length, max_length] = get_lengths();
    if (position.max_length() == 0) position.set_max_length(max_length);
    bool needs_location =
        request_.counts_cycles() && position.checkpoint() == 0 && position.cycle_count() == 0;
    uint64_t checkpoint = position.checkpoint();
    uint64_t skipped_count = position.cycle_count();  // that an earlier reply had, and that are still to come
    const auto add_slices = [&](const MatchedCycles& cycles) {
      if (checkpoint != position.checkpoint()) position.set_cycle_count(0);
      position.set_checkpoint(checkpoint);
      size_t index = std::min<uint64_t>(cycles.get_count(), skipped_count);
      skipped_count -= index;
      for (size_t count = 0; index < cycles.get_count(); index += count) {
        if (get_byte_count() > request_.bytes_max()) return false;
        if (std::exchange(needs_location, false)) *result_.add_blocks() = position.block();
        count = std::min(kSliceCycleCountMax, cycles.get_count() - index);
        add_matches(cycles.get_slice(index, count), query_);
        add_cycles(*result_.mutable_totals(), cycles.length, count, /*digest=*/0);
        position.set_cycle_count(position.cycle_count() + count);
      }
      return true;
    };
    return query_.visit_matches(block, min_length, position.max_length(), checkpoint, add_slices);
  }

  BlobSource& blobs_;
  const PartRequest& request_;
  BlockQuery query_;
  PartResult result_;
};

class RowCollector : public MatchCollector {
 public:
  using MatchCollector::MatchCollector;

 private:
  void add_matches(const MatchedCycles& cycles, BlockQuery& query) override {
    query.append_rows(cycles, rows_);
  }
  size_t get_byte_count() const override { return rows_.size(); }
  std::string extract_rows() override { return std::move(rows_); }

  std::string rows_;
};

class PageCollector : public MatchCollector {
 public:
  PageCollector(BlobSource& blobs, const PartRequest& request)
      : MatchCollector(blobs, request),
        page_(request.after_key(), request.last_key(), request.cycle_count_max()) {}

 private:
  std::pair<unsigned, unsigned> get_lengths() const override {
    if (get_request().counts_cycles()) return MatchCollector::get_lengths();
    return {page_.get_min_length(), std::min(page_.get_max_length(), get_request().max_length())};
  }
  void add_matches(const MatchedCycles& cycles, BlockQuery& query) override {
    page_.add_cycles(cycles, query);
  }
  size_t get_byte_count() const override { return page_.get_byte_count(); }
  std::string extract_rows() override { return page_.extract_records(); }

  CyclePage page_;
};

}  // namespace

PartResult select_first_cycles(BlobSource& blobs, const PartRequest& request) {
  return PageCollector(blobs, request).collect_matches();
}

PartResult list_matching_cycles(BlobSource& blobs, const PartRequest& request) {
  return RowCollector(blobs, request).collect_matches();
}

PartResult count_account_cycles(BlobSource& blobs, const PartRequest& request) {
  const unsigned max_length = request.query().max_length();
  AccountCountTable table(max_length);
  AccountHashInterval hashes{request.hash_first(), request.hash_last()};
  const auto mark_accounts = [&](const AccountList& accounts, std::span<uint8_t> is_marked) {
    for (size_t index = 0; index < accounts.size(); ++index)
      is_marked[index] = hashes.contains(accounts[index].compute_hash());
  };
  visit_part_blocks(blobs, request, [&](const BlockLocation&, ByteSpan block) {
    BlockReader reader(block, {mark_accounts});
    apply_closed_since(request.query(), reader);
    const Array<uint8_t> scores(reader.get_accounts().size(), 0);
    const BlockCounts counts(reader, max_length, scores);
    for (size_t index = 0; index < reader.get_accounts().size(); ++index) {
      CountRow row{reader.get_accounts()[index]};
      if (!hashes.contains(row.account.compute_hash()) || counts.read_cells(index, row.counts) == 0) continue;
      for (uint64_t& cell : row.counts) cell >>= BlockCounts::kScoreBits;
      table.add_row(row);
      table.limit_memory(request.bytes_max(), hashes);
    }
    return true;
  });
  Buffer rows;
  for (uint32_t index = 0; index < table.size(); ++index) table.get_row(index).append_encoded(rows);
  PartResult result;
  result.set_rows(as_text(rows));
  result.set_hash_last(hashes.last);
  return result;
}

}  // namespace roundtrip
