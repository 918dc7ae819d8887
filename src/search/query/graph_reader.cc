#include "search/query/graph_reader.h"

#include "base/compute_pool.h"

namespace roundtrip {

GraphReader::GraphReader(PartitionClient& partitions, const GraphLayout& layout)
    : partitions_(partitions),
      divider_(layout.partition_count()),
      codec_(layout.vertex_count()),
      key_bit_count_(get_key_bit_count(layout)),
      requests_(layout.partition_count()) {
  check_invariant(layout.partition_count() <= 1U << 16, "a partition index has 16 bits");
}

void GraphReader::request_rows(std::span<const Vertex> vertices, Direction direction,
                               bool wants_fingerprints) {
  const Divider divider = divider_;
  const size_t bit_count = key_bit_count_ + (fingerprint_bit_count_ > 0 ? 1 : 0);
  const uint64_t fingerprint_field = uint64_t{wants_fingerprints} << key_bit_count_;
  Request* const requests = requests_.data();
  uint16_t* partitions = request_partitions_.extend(vertices.size());
  if (has_single_partition() && !vertices.empty()) {
    std::fill_n(partitions, vertices.size(), 0);
    return requests[0].row_keys.append_keys(vertices.size(), bit_count, [=](size_t i) {
      return make_key(vertices[i], direction) | fingerprint_field;
    });
  }
  for (const Vertex vertex : vertices) {
    const uint32_t partition = divider.get_remainder(vertex);
    requests[partition].row_keys.append_key(
        make_key(divider.get_quotient(vertex), direction) | fingerprint_field, bit_count);
    *partitions++ = static_cast<uint16_t>(partition);
  }
}

void GraphReader::begin_filtered_requests() {
  for (Request& request : requests_) request.run_first_key = request.row_keys.get_count();
}

void GraphReader::end_filtered_requests(const VertexFilter& filter) {
  const bool has_fingerprints = filter.hash.vertex_mask < RowCodec(codec_).get_mask();
  for (Request& request : requests_) {
    const uint32_t end_key = request.row_keys.get_count();
    if (end_key == request.run_first_key) continue;
    Buffer& runs = request.filter_runs;
    append_varint(runs, request.run_first_key - std::exchange(request.run_end_key, end_key));
    append_varint(runs, end_key - request.run_first_key);
    append_varint(runs, 2 * (filter.words.size() + filter.probe_count) + (has_fingerprints ? 1 : 0));
    runs.append(filter.words);
  }
}

void GraphReader::request_target(Vertex source, Direction direction, uint32_t index) {
  Request& request = requests_[divider_.get_remainder(source)];
  request.edge_keys.append_key(make_key(divider_.get_quotient(source), direction), key_bit_count_);
  append_varint(request.edge_indexes, index);
}

// Empties `request`. The result is empty if it asked for nothing.
Buffer GraphReader::take_query(Request& request, QueryKind kind, const RowSelection& selection) const {
  const QueryHeader header{kind, request.row_keys.get_count(), request.edge_keys.get_count(),
                           fingerprint_bit_count_, selection};
  Buffer query;
  if (header.row_count == 0 && header.edge_count == 0) return query;
  const std::array<ByteSpan, 4> sections = {request.row_keys.get_bytes(), request.edge_keys.get_bytes(),
                                            request.edge_indexes, request.filter_runs};
  size_t size = sizeof(header);
  for (const ByteSpan section : sections) size += section.size();
  query.reserve(size);
  append_value(query, header);
  for (const ByteSpan section : sections) query.append(section);
  request = {};
  return query;
}

std::vector<Buffer> GraphReader::run_queries(QueryKind kind, const RowSelection& selection) {
  std::vector<Buffer> remote_queries(requests_.size());
  std::vector<std::pair<const GraphPartition*, Buffer>> local_queries;
  bool has_remote_query = false;
  for (uint32_t partition = 0; partition < requests_.size(); ++partition) {
    Buffer query = take_query(requests_[partition], kind, selection);
    if (query.empty()) continue;
    if (const GraphPartition* local = partitions_.find_local_partition(partition)) {
      local_queries.emplace_back(local, std::move(query));
    } else {
      remote_queries[partition] = std::move(query);
      has_remote_query = true;
    }
  }
  std::vector<Buffer> answers(requests_.size());
  std::vector<Buffer> local_answers;
  const auto answer_local_queries = [&] {
    for (const auto& [local, query] : local_queries) {
      local_answers.push_back(answer_partition_query(*local, query));
      ComputePool::run_pending_jobs();
    }
  };
  if (has_remote_query) {
    partitions_.query_partitions(remote_queries, answers, answer_local_queries);
  } else {
    answer_local_queries();
  }
  for (size_t i = 0; i < local_queries.size(); ++i)
    answers[local_queries[i].first->index] = std::move(local_answers[i]);
  return answers;
}

void GraphReader::fetch_rows(const RowSelection& selection) {
  cursors_.clear();
  for (const Buffer& answer : retained_answers_.emplace_back(run_queries(QueryKind::kRows, selection))) {
    ByteReader reader(answer);
    const auto header = answer.empty() ? RowAnswerHeader() : reader.read_value<RowAnswerHeader>();
    const ByteSpan targets = reader.read_bytes(header.target_bytes);
    const ByteSpan neighbors = reader.read_bytes(header.neighbor_bytes);
    cursors_.push_back({ByteReader(neighbors), reader, ByteReader(targets)});
  }
  fetched_partitions_.swap(request_partitions_);
  request_partitions_.clear();
  read_count_ = 0;
}

RowTotals GraphReader::read_rows(std::span<Row> rows, bool has_fingerprints) {
  check_invariant(read_count_ + rows.size() <= fetched_partitions_.size(), "a row is read after its fetch");
  const uint16_t* partition =
      fetched_partitions_.data() + std::exchange(read_count_, read_count_ + rows.size());
  Cursor* const cursors = cursors_.data();
  const RowCodec codec = get_row_codec(has_fingerprints);
  RowTotals totals;
  const auto read_row = [&](Cursor& cursor, Row& row) {
    const uint64_t length = cursor.lengths.read_varint();
    const auto size = static_cast<uint32_t>(length / 2);
    totals.neighbor_count += size;
    if (length % 2 != 0) [[unlikely]] {
      totals.has_omitted_row = true;
      row = {nullptr, size};
    } else {
      row = {cursor.neighbors.read_bytes(codec.get_row_bytes(size)).data(), size};
    }
  };
  if (has_single_partition() && !rows.empty()) {
    Cursor cursor = cursors[0];  // a copy stays in registers
    for (Row& row : rows) read_row(cursor, row);
    cursors[0] = cursor;
  } else {
    for (Row& row : rows) read_row(cursors[*partition++], row);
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
