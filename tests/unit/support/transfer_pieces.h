// Builds the pieces of a time-ordered job from a list of transfers.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "graph/graph_partition.h"

namespace roundtrip {

struct TestTransfer {
  auto operator<=>(const TestTransfer&) const = default;

  Vertex source;
  Vertex target;
  Transfer transfer;
  std::string details;
  bool has_predecessor = true;
  bool has_successor = true;
};

// `transfers` differ in source, target, time or amount. Returns the piece's memory bytes.
inline uint64_t write_transfer_piece(const GraphLayout& layout, uint32_t piece_index,
                                     std::span<const TestTransfer> transfers,
                                     const std::function<std::string(Vertex)>& get_account,
                                     BlobWriter& blob) {
  AccountList accounts;
  for (Vertex vertex = piece_index; vertex < layout.vertex_count(); vertex += layout.piece_count())
    accounts.push_back(AccountView::parse_text(get_account(vertex)));
  const TransferRule rule(layout.transfers().rule());
  TransferPieceWriter writer(blob, layout, piece_index, accounts);
  for (const Direction direction : {kBackward, kForward}) {
    struct Item {
      uint32_t row;
      RowEntry entry;
      std::string_view details;
    };
    std::vector<Item> items;
    for (const TestTransfer& transfer : transfers) {
      const bool is_forward = direction == kForward;
      const Vertex vertex = is_forward ? transfer.source : transfer.target;
      if (vertex % layout.piece_count() != piece_index) continue;
      items.push_back({vertex / layout.piece_count(),
                       {transfer.transfer, is_forward ? transfer.target : transfer.source,
                        is_forward ? transfer.has_successor : transfer.has_predecessor},
                       transfer.details});
    }
    std::ranges::sort(items, {}, [&](const Item& item) {
      return std::pair(item.row, get_row_order_key(rule, item.entry));
    });
    for (const auto& [row, entry, details] : items) {
      direction == kForward ? writer.append_out_entry(row, entry)
                            : writer.append_in_entry(row, entry, as_bytes(details));
    }
  }
  return writer.finish();
}

}  // namespace roundtrip
