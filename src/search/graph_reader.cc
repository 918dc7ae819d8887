#include "search/graph_reader.h"

#include "base/compute_pool.h"

namespace roundtrip {

GraphReader::GraphReader(PartitionClient& partitions, const GraphLayout& layout)
    : partitions_(partitions),
      divider_(layout.partition_count()),
      key_width_(get_key_width(layout)),
      vertex_width_(VertexCodec(layout.vertex_count()).get_width()),
      queries_(layout.partition_count()),
      filter_runs_(layout.partition_count()),
      run_offsets_(layout.partition_count()) {
  for (Buffer& query : queries_) query.resize(sizeof(QueryHeader));
}

void GraphReader::begin_filtered_requests() {
  std::ranges::transform(queries_, run_offsets_.begin(), &Buffer::size);
}

void GraphReader::end_filtered_requests(ByteSpan words) {
  for (size_t partition = 0; partition < queries_.size(); ++partition) {
    const size_t offset = run_offsets_[partition];
    if (queries_[partition].size() == offset) continue;
    Buffer& runs = filter_runs_[partition];
    append_varint(runs, (offset - sizeof(QueryHeader)) / key_width_);
    append_varint(runs, (queries_[partition].size() - offset) / key_width_);
    append_varint(runs, words.size());
    runs.append(words);
  }
}

std::vector<Buffer> GraphReader::run_queries(QueryKind kind, const RowSelection& selection) {
  std::vector<std::pair<const GraphPartition*, Buffer>> local_queries;
  bool has_remote_query = false;
  for (uint32_t partition = 0; partition < queries_.size(); ++partition) {
    Buffer& query = queries_[partition];
    store_unaligned(query.data(),
                    QueryHeader{kind, static_cast<uint32_t>(query.size() - sizeof(QueryHeader)), selection});
    query.append(filter_runs_[partition]);
    filter_runs_[partition].clear();
    if (query.size() == sizeof(QueryHeader)) {
      query.clear();
    } else if (const GraphPartition* local = partitions_.find_local_partition(partition)) {
      local_queries.emplace_back(local, std::move(query));
    } else {
      has_remote_query = true;
    }
  }
  std::vector<Buffer> answers(queries_.size());
  std::vector<Buffer> local_answers;
  const auto answer_local_queries = [&] {
    for (const auto& [local, query] : local_queries) {
      local_answers.push_back(answer_partition_query(*local, query));
      ComputePool::run_pending_jobs();
    }
  };
  if (has_remote_query) {
    partitions_.query_partitions(queries_, answers, answer_local_queries);
  } else {
    answer_local_queries();
  }
  for (size_t i = 0; i < local_queries.size(); ++i) {
    auto& [local, query] = local_queries[i];
    answers[local->index] = std::move(local_answers[i]);
    queries_[local->index] = std::move(query);
  }
  for (Buffer& query : queries_) query.resize(sizeof(QueryHeader));
  return answers;
}

void GraphReader::fetch_rows(const RowSelection& selection, Array<Row>& rows) {
  struct Cursor {
    ByteReader neighbors;
    ByteReader lengths;
  };
  std::vector<Cursor> cursors;
  for (const Buffer& answer : retained_answers_.emplace_back(run_queries(QueryKind::kRows, selection))) {
    ByteReader reader(answer);
    const ByteSpan neighbors = reader.read_bytes(answer.empty() ? 0 : reader.read_value<uint32_t>());
    cursors.push_back({ByteReader(neighbors), reader});
  }
  Row* row = rows.extend(request_partitions_.size());
  for (const uint32_t partition : request_partitions_) {
    Cursor& cursor = cursors[partition];
    const uint64_t length = cursor.lengths.read_varint();
    const auto size = static_cast<uint32_t>(length / 2);
    *row++ = {length % 2 != 0 ? nullptr : cursor.neighbors.read_bytes(size_t{size} * vertex_width_).data(),
              size};
  }
  request_partitions_.clear();
}

void GraphReader::fetch_accounts(std::span<const Vertex> vertices, AccountList& accounts) {
  for (const Vertex vertex : vertices) request_row(vertex, kForward);
  std::vector<AccountList> lists;
  for (const Buffer& answer : run_queries(QueryKind::kAccounts, {})) {
    ByteReader reader(answer);
    lists.push_back(answer.empty() ? AccountList() : AccountList::read_encoded(reader));
  }
  std::vector<size_t> used_counts(lists.size());
  accounts.clear();
  for (const uint32_t partition : request_partitions_) {
    if (used_counts[partition] == lists[partition].size()) {
      throw Error(ErrorCode::kCorrupt, "partition {} answered with too few accounts", partition);
    }
    accounts.push_back(lists[partition][used_counts[partition]++]);
  }
  request_partitions_.clear();
}

}  // namespace roundtrip
