#include "api/bulk/export_run.h"

#include "api/protocol/job_spec_json.h"
#include "api/protocol/result_selection.h"
#include "api/protocol/status_json.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

constexpr int kManifestVersion = 1;
// Files of at most about 1 GB.
constexpr PartWeightLimits kExportWeights = {.min = 1 << 20, .max = 32 << 20};

std::string_view get_format_name(ExportFormat format) {
  return format == ExportFormat::kCsv ? "csv" : "parquet";
}

class TableWriter {
 public:
  TableWriter(PartCluster cluster, const JobStatus& status, const ExportDirectory& directory,
              ExportFormat format)
      : cluster_(std::move(cluster)), extension_(get_format_name(format)) {
    prototype_.set_directory(directory.get_location());
    prototype_.set_marker_name(directory.get_marker_name());
    prototype_.set_is_csv(format == ExportFormat::kCsv);
    prototype_.set_max_length(status.spec().max_length());
  }

  // A table without rows still gets a file, which tells readers its columns.
  void write_table(PartKind kind, std::string_view table_name, std::span<const RangeSegment> inputs,
                   uint64_t expected_row_count) {
    prototype_.set_kind(kind);
    std::vector<Part> parts = plan_parts(cluster_, prototype_, inputs, kExportWeights);
    if (parts.empty()) parts.push_back({prototype_});
    for (size_t index = 0; index < parts.size(); ++index) {
      parts[index].request.set_file_name(fmt::format("{}/part-{:05}.{}", table_name, index, extension_));
    }
    std::map<std::string, PartResult> files;
    uint64_t row_count = 0;
    run_parts(cluster_, parts, [&](const PartRequest& request, const PartResult& result) {
      files[request.file_name()] = result;
      row_count += result.row_count();
      return true;
    });
    if (row_count != expected_row_count) {
      throw Error(ErrorCode::kCorrupt, "{} rows of {} were exported, but the job recorded {}", row_count,
                  table_name, expected_row_count);
    }
    files_.merge(files);
  }

  const std::map<std::string, PartResult>& get_files() const { return files_; }

 private:
  PartCluster cluster_;
  std::string_view extension_;
  PartRequest prototype_;
  std::map<std::string, PartResult> files_;
};

Json describe_input_files(const FrozenInput& input) {
  Json files = Json::array();
  for (const FrozenFile& file : input.files()) {
    if (file.copies().empty()) continue;
    const FileCopy& copy = file.copies(0);
    files.push_back({{"path", copy.path()}, {"size", file.size()}, {"modified_ns", copy.modified_ns()}});
    if (!copy.node().empty()) files.back()["node"] = copy.node();
  }
  return files;
}

Json build_manifest(const ResultSnapshot& snapshot, const ResultSelection& selection, ExportFormat format) {
  const JobStatus& status = snapshot.status();
  Json manifest = {{"manifest_version", kManifestVersion},
                   {"job", status.spec().name()},
                   {"job_id", status.job_id()},
                   {"state", get_state_name(status.state())},
                   {"format", get_format_name(format)}};
  manifest.update(describe_coverage(selection));
  manifest.update(describe_answer(status, selection.totals));
  manifest["rows"] = describe_rows(status.rows());
  manifest["warnings"] = status.warnings();
  manifest["specification"] = describe_job_spec(status.spec());
  manifest["input_files"] = describe_input_files(snapshot.input());
  return manifest;
}

}  // namespace

ExportFormat parse_export_format(std::string_view name) {
  for (const ExportFormat format : {ExportFormat::kParquet, ExportFormat::kCsv}) {
    if (name == get_format_name(format)) return format;
  }
  throw Error(ErrorCode::kInvalidInput, "format must be parquet or csv, not '{}'", name);
}

Json export_results(const PartCluster& cluster, const ResultSnapshot& snapshot,
                    const ExportDirectory& directory, ExportFormat format, bool reachable_only) {
  const JobStatus& status = snapshot.status();
  ResultSelection selection = select_results(snapshot, reachable_only);
  std::vector<PartNode> nodes = probe_nodes(cluster, directory.get_location(), directory.get_marker_name());
  if (nodes.empty()) throw Error(ErrorCode::kUnavailable, "no node sees {}", directory.get_location());

  TableWriter writer({cluster.executor, std::move(nodes)}, status, directory, format);
  if (!status.spec().count_only()) {
    writer.write_table(PART_EXPORT_CYCLES, kCyclesDirectoryName, selection.segments,
                       count_cycles(selection.totals));
  }
  const bool has_components = try_read_components(snapshot, reachable_only, selection, [&] {
    writer.write_table(PART_EXPORT_COMPONENTS, kComponentsDirectoryName, list_component_inputs(snapshot),
                       status.account_count());
  });

  Json manifest = build_manifest(snapshot, selection, format);
  manifest["has_components"] = has_components;
  manifest["files"] = Json::array();
  std::map<std::string, uint64_t> sizes_by_name;
  for (const auto& [name, file] : writer.get_files()) {
    manifest["files"].push_back(
        {{"path", name}, {"row_count", file.row_count()}, {"size", file.file_bytes()}});
    sizes_by_name[name] = file.file_bytes();
  }
  directory.publish_files(sizes_by_name, format_json(manifest, 2), !selection.is_partial);
  return manifest;
}

}  // namespace roundtrip
