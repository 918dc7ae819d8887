// The outputs of results/text_output.h that have one line per account.
#include "graph/graph_piece.h"
#include "results/component_table.h"
#include "results/text_fields.h"
#include "results/text_output.h"

namespace roundtrip {

uint64_t format_component_csv(BlobSource& blobs, const BlobRef& shard, const TextSink& sink) {
  Text text;
  uint64_t row_count = 0;
  visit_component_rows(blobs, shard, [&](std::span<const ComponentRow> rows) {
    for (const ComponentRow& row : rows) {
      append_csv_field(text, row.account);
      text.push_back(',');
      append_csv_field(text, row.label);
      text.push_back(',');
      append_decimal(text, row.component_size);
      text.push_back('\n');
      flush_text(text, sink, kTextFlushBytes);
    }
    row_count += rows.size();
  });
  flush_text(text, sink);
  return row_count;
}

uint64_t format_rank_csv(BlobSource& blobs, const BlobRef& piece, uint32_t piece_index, uint32_t piece_count,
                         const TextSink& sink) {
  Text text;
  uint64_t entry = 0;
  PieceReader(blobs, piece).scan_accounts([&](uint32_t, const AccountList& accounts) {
    for (size_t index = 0; index < accounts.size(); ++index, ++entry) {
      append_csv_field(text, accounts[index]);
      text.push_back(',');
      append_decimal(text, entry * piece_count + piece_index);
      text.push_back('\n');
      flush_text(text, sink, kTextFlushBytes);
    }
  });
  flush_text(text, sink);
  return entry;
}

}  // namespace roundtrip
