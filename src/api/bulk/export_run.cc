#include "api/bulk/export_run.h"

#include "api/protocol/job_spec_json.h"
#include "api/protocol/result_selection.h"
#include "api/protocol/status_json.h"
#include "base/crash_point.h"
#include "cluster/job_status.h"
#include "input/values/transfer_options.h"
#include "results/cycle_totals.h"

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
              ExportFormat format, std::optional<ClosedSince> closed_since)
      : cluster_(std::move(cluster)), store_(directory.get_store()), extension_(get_format_name(format)) {
    prototype_.set_directory(directory.get_location());
    prototype_.set_claim(directory.get_claim());
    prototype_.set_is_csv(format == ExportFormat::kCsv);
    prototype_.set_max_length(status.spec().max_length());
    prototype_.set_has_currency(has_currency_option(status.spec().input()));
    if (!closed_since) return;
    prototype_.set_closed_since_whole(closed_since->time.whole);
    prototype_.set_closed_since_fraction(closed_since->time.fraction);
    if (closed_since->format_period_seconds)
      prototype_.set_format_period_seconds(*closed_since->format_period_seconds);
  }

  // A table without rows still gets a file, which tells readers its columns. Returns the totals of the cycles
  // that `closed_since` has left out.
  CycleTotals write_table(PartKind kind, std::string_view table_name, std::span<const RangeSegment> inputs,
                          uint64_t expected_row_count) {
    prototype_.set_kind(kind);
    std::vector<Part> parts = plan_parts(cluster_, prototype_, inputs, kExportWeights);
    if (parts.empty()) parts.push_back({prototype_});
    for (size_t index = 0; index < parts.size(); ++index) {
      parts[index].request.set_file_name(fmt::format("{}/part-{:05}.{}", table_name, index, extension_));
    }
    std::map<std::string, PartResult> files;
    uint64_t row_count = 0;
    CycleTotals skipped_totals;
    run_parts(cluster_, parts, [&](const PartRequest&, const PartResult& result) {
      store_.check_connection();
      files[result.file_name()] = result;
      row_count += result.row_count();
      add_totals(skipped_totals, result.skipped_totals());
      return true;
    });
    expected_row_count -=
        kind == PART_EXPORT_TRANSFERS ? count_hops(skipped_totals) : count_cycles(skipped_totals);
    if (row_count != expected_row_count) {
      throw Error(ErrorCode::kCorrupt, "{} rows of {} were exported, but the job recorded {}", row_count,
                  table_name, expected_row_count);
    }
    files_.merge(files);
    return skipped_totals;
  }

  const std::map<std::string, PartResult>& get_files() const { return files_; }

 private:
  PartCluster cluster_;
  const ExportStore& store_;
  std::string_view extension_;
  PartRequest prototype_;
  std::map<std::string, PartResult> files_;
};

// `manifest` has an empty list of input files. As JSON values they would take four times their text.
std::string format_manifest(const Json& manifest, const InputSnapshot& input) {
  constexpr std::string_view kListStart = "\n  \"input_files\": [";
  constexpr size_t kEntryOverheadBytes = 64;
  const std::string envelope = format_json(manifest, 2);
  const size_t list_end = envelope.find(kListStart) + kListStart.size();
  std::string text = envelope.substr(0, list_end);
  // Growing would hold the text twice.
  text.reserve(envelope.size() + input.ByteSizeLong() + kEntryOverheadBytes * input.files_size());
  for (const FrozenFile& file : input.files()) {
    if (file.copies().empty()) continue;
    const FileCopy& copy = file.copies(0);
    Json entry = {{"path", copy.path()}, {"size", file.size()}, {"modified_ns", copy.modified_ns()}};
    if (!copy.node().empty()) entry["node"] = copy.node();
    text.append(text.size() == list_end ? "\n    " : ",\n    ").append(format_json(entry)).pop_back();
  }
  if (text.size() > list_end) text += "\n  ";
  text.append(envelope, list_end);
  return text;
}

Json build_manifest(const ResultSnapshot& snapshot, const ResultSelection& selection, ExportFormat format) {
  const JobStatus& status = snapshot.status();
  Json manifest = {{"manifest_version", kManifestVersion},
                   {"program_version", ROUNDTRIP_VERSION},
                   {"job", status.spec().name()},
                   {"job_id", status.job_id()},
                   {"state", get_state_name(status.state())},
                   {"format", get_format_name(format)}};
  manifest.update(describe_coverage(selection));
  manifest.update(describe_answer(status, selection.totals));
  manifest["rows"] = describe_rows(status.rows());
  manifest["warnings"] = status.warnings();
  manifest["specification"] = describe_job_spec(status.spec());
  manifest["input_files"] = Json::array();
  return manifest;
}

ExportFormat parse_export_format(std::string_view name) {
  for (const ExportFormat format : {ExportFormat::kParquet, ExportFormat::kCsv}) {
    if (name == get_format_name(format)) return format;
  }
  throw Error(ErrorCode::kInvalidInput, "format must be parquet or csv, not '{}'", name);
}

std::string write_export(const PartCluster& cluster, const ResultSnapshot& snapshot,
                         const ExportDirectory& directory, const ExportSettings& settings) {
  const JobStatus& status = snapshot.status();
  ResultSelection selection = select_results(snapshot, settings.reachable_only, !settings.components_only);
  const std::optional<ClosedSince> closed_since = parse_closed_since(status, settings.closed_since);
  const bool has_transfers = status.spec().input().has_time_order() && !settings.components_only;
  const auto check_client = [&] { directory.get_store().check_connection(); };
  std::vector<PartNode> nodes = probe_writers({cluster.executor, cluster.nodes, check_client},
                                              directory.get_store(), directory.get_claim());
  if (nodes.empty())
    throw Error(ErrorCode::kUnavailable, "no node can write to {}", directory.get_location());
  directory.take_ownership(settings.overwrite, !selection.is_partial);

  TableWriter writer({cluster.executor, std::move(nodes), check_client}, status, directory, settings.format,
                     closed_since);
  if (has_transfers) {
    writer.write_table(PART_EXPORT_TRANSFERS, kTransfersDirectoryName, selection.segments,
                       count_hops(selection.totals));
  }
  if (!settings.components_only) {
    // The manifest describes the exported cycles.
    subtract_totals(selection.totals, writer.write_table(PART_EXPORT_CYCLES, kCyclesDirectoryName,
                                                         selection.segments, count_cycles(selection.totals)));
  }
  const bool has_components = try_read_components(snapshot, settings.reachable_only, selection, [&] {
    writer.write_table(PART_EXPORT_COMPONENTS, kComponentsDirectoryName, list_component_inputs(snapshot),
                       status.account_count());
  });

  // With `reachable_only`, the caller may have been unable to read the list.
  const bool lacks_exclusions =
      snapshot.has_excluded_accounts() && status.spec().input().excluded_accounts().empty();
  selection.is_partial |= lacks_exclusions;
  Json manifest = build_manifest(snapshot, selection, settings.format);
  if (lacks_exclusions) {
    manifest["warnings"].push_back(fmt::format(
        "the specification omits the job's {} excluded accounts, because their list is unreachable",
        status.excluded_account_count()));
  }
  manifest["export_id"] = compute_export_id(directory.get_claim());
  manifest["has_cycles"] = !settings.components_only;
  manifest["has_components"] = has_components;
  manifest["has_transfers"] = has_transfers;
  if (settings.closed_since) manifest["closed_since"] = *settings.closed_since;
  manifest["files"] = Json::array();
  std::vector<StagedFile> parts;
  for (const auto& [name, file] : writer.get_files()) {
    manifest["files"].push_back({{"path", name},
                                 {"row_count", file.row_count()},
                                 {"size", file.file_bytes()},
                                 {"sha256", file.file_sha256()}});
    parts.push_back({name, file.file_bytes(), file.staging_id()});
  }
  hit_crash_point("export.after_parts");
  std::string text = format_manifest(manifest, snapshot.input());
  directory.commit_export(settings.overwrite, parts, text, !selection.is_partial);
  return text;
}

}  // namespace

ExportSettings parse_export_settings(const Json& body) {
  ExportSettings settings{.format = parse_export_format(body.value("format", "parquet")),
                          .overwrite = body.value("overwrite", false),
                          .reachable_only = body.value("reachable_only", false),
                          .components_only = body.value("components_only", false)};
  if (const Json time = body.value("closed_since", Json()); !time.is_null())
    settings.closed_since = time.is_string() ? time.get<std::string>() : time.dump();
  if (settings.closed_since && settings.components_only)
    throw Error(ErrorCode::kInvalidInput,
                "--closed-since selects cycles, which --components-only leaves out");
  return settings;
}

void check_exportable(bool count_only, bool components_only) {
  if (!count_only || components_only) return;
  throw Error(ErrorCode::kInvalidInput,
              "a --count-only job stores no cycles to export; --components-only exports its components");
}

std::string export_results(const PartCluster& cluster, const ResultSnapshot& snapshot,
                           const ExportDirectory& directory, const ExportSettings& settings) {
  check_exportable(snapshot.status().spec().count_only(), settings.components_only);
  try {
    return write_export(cluster, snapshot, directory, settings);
  } catch (const Error&) {
    // A revoked claim is the cause of whichever operation failed.
    directory.get_store().check_claim(directory.get_claim());
    throw;
  }
}

}  // namespace roundtrip
