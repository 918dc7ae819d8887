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
      run_offsets_(layout.partition_count()),
      run_end_offsets_(layout.partition_count(), sizeof(QueryHeader)) {
  check_invariant(layout.partition_count() <= 1U << 16, "a partition index has 16 bits");
  for (Buffer& query : queries_) query.resize(sizeof(QueryHeader));
}

void GraphReader::request_rows(std::span<const Vertex> vertices, Direction direction) {
  const Divider divider = divider_;
  const size_t key_width = key_width_;
  Buffer* const queries = queries_.data();
  uint16_t* partitions = request_partitions_.extend(vertices.size());
  for (const Vertex vertex : vertices) {
    const uint32_t partition = divider.get_remainder(vertex);
    store_unaligned(queries[partition].extend(key_width),
                    2 * uint64_t{divider.get_quotient(vertex)} + direction);
    *partitions++ = static_cast<uint16_t>(partition);
  }
}

void GraphReader::begin_filtered_requests() {
  std::ranges::transform(queries_, run_offsets_.begin(), &Buffer::size);
}

void GraphReader::end_filtered_requests(const VertexFilter& filter) {
  for (size_t partition = 0; partition < queries_.size(); ++partition) {
    const size_t offset = run_offsets_[partition];
    if (queries_[partition].size() == offset) continue;
    Buffer& runs = filter_runs_[partition];
    append_varint(
        runs, (offset - std::exchange(run_end_offsets_[partition], queries_[partition].size())) / key_width_);
    append_varint(runs, (queries_[partition].size() - offset) / key_width_);
    append_varint(runs, filter.words.size() + filter.probe_count);
    runs.append(filter.words);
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
    run_end_offsets_[partition] = sizeof(QueryHeader);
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

void GraphReader::fetch_rows(const RowSelection& selection) {
  cursors_.clear();
  for (const Buffer& answer : retained_answers_.emplace_back(run_queries(QueryKind::kRows, selection))) {
    ByteReader reader(answer);
    const ByteSpan neighbors = reader.read_bytes(answer.empty() ? 0 : reader.read_value<uint32_t>());
    cursors_.push_back({ByteReader(neighbors), reader});
  }
  fetched_partitions_.swap(request_partitions_);
  request_partitions_.clear();
  read_count_ = 0;
}

RowTotals GraphReader::read_rows(std::span<Row> rows) {
  check_invariant(read_count_ + rows.size() <= fetched_partitions_.size(), "a row is read after its fetch");
  const uint16_t* partition =
      fetched_partitions_.data() + std::exchange(read_count_, read_count_ + rows.size());
  Cursor* const cursors = cursors_.data();
  const size_t vertex_width = vertex_width_;
  RowTotals totals;
  for (Row& row : rows) {
    Cursor& cursor = cursors[*partition++];
    const uint64_t length = cursor.lengths.read_varint();
    const auto size = static_cast<uint32_t>(length / 2);
    totals.neighbor_count += size;
    if (length % 2 != 0) [[unlikely]] {
      totals.has_omitted_row = true;
      row = {nullptr, size};
    } else {
      row = {cursor.neighbors.read_bytes(size * vertex_width).data(), size};
    }
  }
  return totals;
}

void GraphReader::fetch_rows(const RowSelection& selection, Array<Row>& rows) {
  fetch_rows(selection);
  read_rows({rows.extend(fetched_partitions_.size()), fetched_partitions_.size()});
}

size_t GraphReader::get_retained_bytes() const {
  size_t bytes = 0;
  for (const std::vector<Buffer>& answers : retained_answers_) {
    for (const Buffer& answer : answers) bytes += answer.size();
  }
  return bytes;
}

void GraphReader::fetch_accounts(std::span<const Vertex> vertices, AccountList& accounts) {
  request_rows(vertices, kForward);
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
