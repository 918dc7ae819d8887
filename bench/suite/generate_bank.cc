// Writes a regional graph as a bank stores it: Snappy-compressed Parquet with five columns, in which each
// edge has 3 to 10 transfers, 5.2 on average. The transfers are shuffled over all files, and their times
// ascend through 30 days. `regional_answer NAME ID_FORMAT` computes the answer.
//
// Each edge has 10 slots, of which its transfers occupy the first. A file has a range of a permutation of all
// slots, so it is written without generating the other files.
//
// Usage: generate_bank NAME ID_FORMAT OUTPUT_DIRECTORY [FIRST_PART PART_STRIDE]
#include <arrow/api.h>
#include <arrow/io/file.h>
#include <parquet/arrow/writer.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <filesystem>

#include "account_formats.h"
#include "graph_model.h"

namespace {

constexpr uint64_t kTransferCountMin = 3;
constexpr uint64_t kSlotsPerEdge = 10;
constexpr int64_t kRowGroupRowCount = 1 << 18;
constexpr int64_t kFirstTimeMicroseconds = 1'767'225'600'000'000;  // 2026-01-01
constexpr double kPeriodMicroseconds = 30 * 86'400e6;

void check_status(const arrow::Status& status) {
  if (!status.ok()) status.Abort();
}

// A bijection of the integers below `count`.
uint64_t permute_index(uint64_t index, uint64_t count) {
  const int bit_count = std::bit_width(count);
  const uint64_t mask = (uint64_t{1} << bit_count) - 1;
  do {
    for (const uint64_t factor : {0xBF58476D1CE4E5B9ULL, 0x94D049BB133111EBULL, 0x9E3779B97F4A7C15ULL}) {
      index = (index * factor + 1) & mask;
      index ^= index >> (bit_count / 2);
    }
  } while (index >= count);
  return index;
}

// Gives random access to the edges of visit_edges, for a regional workload.
class EdgeTable {
 public:
  explicit EdgeTable(const Workload& workload) : workload_(workload), seed_(hash_account(workload.base)) {}

  uint64_t count_edges() const { return count_base_edges() * workload_.tile_count; }

  // Returns the account numbers of the source and the target.
  std::pair<uint64_t, uint64_t> get_edge(uint64_t index) const {
    const uint64_t tile = index / count_base_edges();
    const auto [source, target] = get_base_edge(index % count_base_edges());
    return {get_tile_account(workload_, source, tile),
            get_tile_account(workload_, target, tile + get_region_shift(workload_, source, target))};
  }

 private:
  uint64_t count_base_edges() const {
    return workload_.edge_count + workload_.hub_out_degree + workload_.hub_in_degree;
  }

  std::pair<uint64_t, uint64_t> get_base_edge(uint64_t index) const {
    const uint64_t part_count = workload_.part_count;
    const uint64_t hub = workload_.vertex_count;
    if (index < workload_.edge_count) {
      Random random(seed_ + index % part_count);
      random.skip_draws(index / part_count * kDrawsPerPowerLawEdge);
      return draw_power_law_edge(workload_, random);
    }
    index -= workload_.edge_count;
    if (index < workload_.hub_out_degree) return {hub, get_hub_target(workload_, index)};
    index -= workload_.hub_out_degree;
    const uint64_t part = index % part_count;
    Random random(seed_ + part);
    random.skip_draws((workload_.edge_count - part + part_count - 1) / part_count * kDrawsPerPowerLawEdge +
                      index / part_count);
    return {random.draw_below(hub), hub};
  }

  const Workload& workload_;
  uint64_t seed_;
};

uint64_t count_transfers(uint64_t edge_index) {
  const uint64_t fraction = mix_bits(edge_index + 1) >> 48;
  return kTransferCountMin + (fraction * fraction * (kSlotsPerEdge - kTransferCountMin + 1) >> 32);
}

class PartWriter {
 public:
  PartWriter(const std::string& path, IdFormat format) : format_(format) {
    const auto id_type = format == IdFormat::kInteger ? arrow::int64() : arrow::utf8();
    const auto schema = arrow::schema({{"transfer_id", arrow::int64()},
                                       {"timestamp", arrow::timestamp(arrow::TimeUnit::MICRO, "UTC")},
                                       {"source", id_type},
                                       {"target", id_type},
                                       {"amount", arrow::float64()}});
    rows_ = arrow::RecordBatchBuilder::Make(schema, arrow::default_memory_pool()).ValueOrDie();
    file_ = arrow::io::FileOutputStream::Open(path).ValueOrDie();
    parquet::WriterProperties::Builder properties;
    properties.compression(parquet::Compression::SNAPPY);
    for (const char* column : {"transfer_id", "timestamp", "amount"})
      properties.disable_dictionary(column)->encoding(column, parquet::Encoding::PLAIN);
    writer_ =
        parquet::arrow::FileWriter::Open(*schema, arrow::default_memory_pool(), file_, properties.build())
            .ValueOrDie();
  }

  void append_transfer(int64_t id, int64_t time, std::pair<uint64_t, uint64_t> edge) {
    check_status(rows_->GetFieldAs<arrow::Int64Builder>(0)->Append(id));
    check_status(rows_->GetFieldAs<arrow::TimestampBuilder>(1)->Append(time));
    append_account(2, edge.first);
    append_account(3, edge.second);
    check_status(rows_->GetFieldAs<arrow::DoubleBuilder>(4)->Append((1 + mix_bits(id) % 1'000'000) / 100.0));
    if (rows_->GetField(0)->length() == kRowGroupRowCount) write_row_group();
  }

  void finish() {
    if (rows_->GetField(0)->length() > 0) write_row_group();
    check_status(writer_->Close());
    check_status(file_->Close());
  }

 private:
  void append_account(int column, uint64_t account) {
    if (format_ == IdFormat::kInteger)
      return check_status(rows_->GetFieldAs<arrow::Int64Builder>(column)->Append(account));
    char text[kIdBytesMax];
    const char* end = write_account(account, format_, text);
    check_status(rows_->GetFieldAs<arrow::StringBuilder>(column)->Append(text, end - text));
  }

  void write_row_group() {
    const auto table = arrow::Table::FromRecordBatches({rows_->Flush().ValueOrDie()}).ValueOrDie();
    check_status(writer_->WriteTable(*table, kRowGroupRowCount));
  }

  IdFormat format_;
  std::unique_ptr<arrow::RecordBatchBuilder> rows_;
  std::shared_ptr<arrow::io::FileOutputStream> file_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
};

void write_part(const Workload& workload, IdFormat format, const std::string& directory, int part) {
  const EdgeTable edges(workload);
  const uint64_t slot_count = edges.count_edges() * kSlotsPerEdge;
  const uint64_t part_count = static_cast<uint64_t>(workload.part_count) * workload.tile_count;
  PartWriter writer(directory + "/part-" + std::to_string(100000 + part).substr(1) + ".parquet", format);
  for (uint64_t index = slot_count * part / part_count; index < slot_count * (part + 1) / part_count;
       ++index) {
    const uint64_t slot = permute_index(index, slot_count);
    if (slot % kSlotsPerEdge >= count_transfers(slot / kSlotsPerEdge)) continue;
    const auto offset = static_cast<int64_t>(kPeriodMicroseconds * index / slot_count);
    writer.append_transfer(index, kFirstTimeMicroseconds + offset, edges.get_edge(slot / kSlotsPerEdge));
  }
  writer.finish();
}

}  // namespace

int main(int argc, char** argv) {
  const bool has_valid_count = argc == 4 || argc == 6;
  const auto workload = std::ranges::find(kWorkloads, has_valid_count ? argv[1] : "", &Workload::name);
  const auto format = try_parse_id_format(has_valid_count ? argv[2] : "");
  if (workload == kWorkloads.end() || !workload->is_regional || !format) {
    std::fputs(
        "usage: generate_bank regional-SIZE integer|iban|uuid|hex OUTPUT_DIRECTORY [FIRST_PART "
        "PART_STRIDE]\n",
        stderr);
    return 2;
  }
  const int first_part = argc == 6 ? std::stoi(argv[4]) : 0;
  const int part_stride = argc == 6 ? std::stoi(argv[5]) : 1;
  const int part_count = workload->part_count * workload->tile_count;
  std::filesystem::create_directories(argv[3]);
#pragma omp parallel for schedule(dynamic)
  for (int part = first_part; part < part_count; part += part_stride)
    write_part(*workload, *format, argv[3], part);
  return 0;
}
