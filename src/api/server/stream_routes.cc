// The routes that stream results. A stream outlives its RouteCall, so it captures only the context by
// reference.
#include "api/protocol/api_error.h"
#include "api/protocol/coverage_headers.h"
#include "api/server/cycle_stream.h"
#include "api/server/routes.h"
#include "cluster/job_status.h"
#include "ingest/account_spelling.h"
#include "results/text_output.h"

namespace roundtrip::routes {
namespace {

constexpr const char* kCsvType = "text/csv; charset=utf-8";
// A download holds no reader share, so its buffers are as small as the pending chunk of another stream.
constexpr uint64_t kBlobChunkBytes = uint64_t{256} << 10;
// Small, so that the first matches arrive early.
constexpr PartWeightLimits kAccountSearchWeights = {.min = 1 << 20, .max = 16 << 20};

// Returns the number of cycles.
uint64_t write_cycles(ApiContext& context, const ResultSelection& selection, const CycleTextOptions& options,
                      bool reachable_only, PreemptibleWriter& writer) {
  CycleStream stream(context.node.get_blobs(), options, writer);
  if (options.account) {
    write_account_blocks(context.find_part_cluster(), selection.segments, *options.account, reachable_only,
                         stream);
  } else {
    stream.write_segments(selection.segments);
    check_cycle_count(selection, options.cycle_count_max, stream.get_cycle_count());
  }
  return stream.get_cycle_count();
}

CycleTextOptions parse_cycle_options(const RequestTarget& target) {
  const std::string format = target.find_text("format").value_or("csv");
  if (format != "csv" && format != "jsonl") {
    throw Error(ErrorCode::kInvalidInput, "format must be csv or jsonl, not '{}'", format);
  }
  return {.format = format == "csv" ? CycleTextFormat::kCsv : CycleTextFormat::kJsonl,
          .account = target.find_text("account"),
          .cycle_count_max = target.get_integer("limit", UINT64_MAX)};
}

struct TextStream {
  std::string job_id;
  std::string content_type = kCsvType;
  std::string header_line;
  std::optional<uint64_t> row_count;  // if it is known in advance
  // Decodes stored results under a share of the reader memory. Returns the number of rows.
  std::function<uint64_t(PreemptibleWriter&)> write_rows;
};

// The row count, in a header or in the last line, lets a client check the body without relying on HTTP
// framing.
ServerResponse make_text_response(const RouteCall& call, TextStream stream) {
  ServerResponse response{.content_type = std::move(stream.content_type),
                          .body = std::move(stream.header_line),
                          .headers = {{kJobIdHeader, stream.job_id}}};
  if (stream.row_count)
    response.headers.emplace_back("Roundtrip-Row-Count", std::to_string(*stream.row_count));
  response.stream_body = [&context = call.context, write_rows = std::move(stream.write_rows),
                          has_end_line = call.target.get_flag("end_line")](const BodySink& sink) {
    PreemptibleWriter writer(context.reader_memory, sink);
    const uint64_t row_count = write_rows(writer);
    writer.finish();
    if (has_end_line) sink(format_json({{"end", {{"row_count", row_count}}}}));
  };
  return response;
}

// `write_blob` writes the rows of one of `blob_count` blobs, and returns their number.
ServerResponse make_table_response(const RouteCall& call, const JobStatus& status,
                                   std::string_view header_line, uint64_t expected_row_count, int blob_count,
                                   std::function<uint64_t(int index, const TextSink& sink)> write_blob) {
  auto write_rows = [=, write_blob = std::move(write_blob)](PreemptibleWriter& writer) {
    uint64_t row_count = 0;
    writer.write_units(blob_count, [&](int index, const TextSink& sink) {
      row_count += write_blob(index, sink);
      return true;
    });
    if (row_count != expected_row_count) {
      throw Error(ErrorCode::kCorrupt, "the table decoded to {} rows; {} were expected", row_count,
                  expected_row_count);
    }
    return row_count;
  };
  return make_text_response(call, {.job_id = status.job_id(),
                                   .header_line = std::string(header_line),
                                   .row_count = expected_row_count,
                                   .write_rows = std::move(write_rows)});
}

// Returns the snapshot once the job has passed `phase`.
ResultSnapshot get_results_after(const RouteCall& call, JobPhase phase, std::string_view phase_name) {
  ResultSnapshot snapshot = call.context.client.get_results(call.subject);
  if (snapshot.status().phase() <= phase) {
    throw ApiError(ApiErrorKind::kNotFinished, "job {} has not finished its {} phase", call.subject,
                   phase_name);
  }
  return snapshot;
}

// The spelling of `account` in the results. Nothing if only the component table can decide it.
std::optional<std::string> find_unambiguous_spelling(const std::string& account, const InputSpec& spec) {
  const auto normalize = make_id_normalizer(spec);
  if (!normalize) return account;
  const std::vector<std::string> spellings = normalize(account);
  // "1.000" is then both a spelling of "1" and the normalized form of "1.000,00".
  const bool may_be_stored = spec.decimal_separator() == "." && (account + ":").find(".000:") != account.npos;
  if (spellings.size() > 1 || (may_be_stored && spellings.front() != account)) return std::nullopt;
  return spellings.front();
}

}  // namespace

void write_account_blocks(PartCluster cluster, std::span<const RangeSegment> segments,
                          const std::string& account, bool reachable_only, CycleStream& stream) {
  // The coordinator needs seconds to notice a failure, and a part is tried on only a few nodes.
  if (reachable_only) {
    if (std::vector<PartNode> nodes = probe_nodes(cluster); !nodes.empty()) cluster.nodes = std::move(nodes);
  }
  PartRequest prototype;
  prototype.set_kind(PART_FIND_ACCOUNT_BLOCKS);
  prototype.set_account(account);
  run_parts(cluster, plan_parts(cluster, prototype, segments, kAccountSearchWeights),
            [&](const PartRequest& request, const PartResult& result) {
              return stream.write_blocks(request, result);
            });
}

ServerResponse stream_cycles(const RouteCall& call) {
  CycleTextOptions options = parse_cycle_options(call.target);
  const bool reachable_only = call.target.get_flag("reachable_only");
  const ResultSnapshot snapshot = call.context.get_results(call.subject, reachable_only);
  require_stored_cycles(snapshot.status());
  options.max_length = snapshot.status().spec().max_length();
  bool is_account_unverified = false;
  if (options.account) {
    // By name, because `latest` may have moved on since the snapshot.
    const std::string& job = snapshot.status().spec().name();
    try {
      query_components({call.context, call.request, call.target, job}, [&](const JobComponents& components) {
        if (!components.table.find_component(*options.account)) throw_unknown_account(job, *options.account);
        options.account = components.table.resolve_accounts({&*options.account, 1}).front();
      });
    } catch (const Error& error) {
      if (!reachable_only || error.get_code() != ErrorCode::kUnavailable) throw;
      is_account_unverified = true;
      options.account = find_unambiguous_spelling(*options.account, snapshot.status().spec().input());
      if (!options.account) throw;
    }
  }
  ResultSelection selection = select_results(snapshot, reachable_only);
  selection.is_partial |= is_account_unverified;
  const HttpHeaders coverage_headers = format_coverage_headers(selection);
  TextStream stream{.job_id = snapshot.status().job_id(), .header_line = format_cycle_header(options)};
  if (options.format == CycleTextFormat::kJsonl) stream.content_type = "application/x-ndjson";
  if (!options.account) stream.row_count = std::min(count_cycles(selection.totals), options.cycle_count_max);
  stream.write_rows = [&context = call.context, selection = std::move(selection), options,
                       reachable_only](PreemptibleWriter& writer) {
    return write_cycles(context, selection, options, reachable_only, writer);
  };
  ServerResponse response = make_text_response(call, std::move(stream));
  response.headers.insert(response.headers.end(), coverage_headers.begin(), coverage_headers.end());
  if (options.account) response.headers.emplace_back("Roundtrip-Account", encode_percent(*options.account));
  return response;
}

ServerResponse stream_components(const RouteCall& call) {
  const ResultSnapshot snapshot = get_results_after(call, PHASE_SCC, "SCC");
  return make_table_response(
      call, snapshot.status(), kComponentCsvHeader, snapshot.status().account_count(),
      snapshot.component_table_size(),
      [&blobs = call.context.node.get_blobs(), shards = snapshot.component_table()](
          int index, const TextSink& sink) { return format_component_csv(blobs, shards[index], sink); });
}

ServerResponse stream_ranks(const RouteCall& call) {
  const ResultSnapshot snapshot = get_results_after(call, PHASE_PARTITION, "partition");
  return make_table_response(
      call, snapshot.status(), kRankCsvHeader, snapshot.status().layout().vertex_count(),
      snapshot.pieces_size(),
      [&blobs = call.context.node.get_blobs(), pieces = snapshot.pieces()](int index, const TextSink& sink) {
        return format_rank_csv(blobs, pieces[index], index, pieces.size(), sink);
      });
}

ServerResponse list_segments(const RouteCall& call) {
  const std::string format = call.target.find_text("format").value_or("json");
  if (format != "json" && format != "protobuf") {
    throw Error(ErrorCode::kInvalidInput, "format must be json or protobuf, not '{}'", format);
  }
  const bool reachable_only = call.target.get_flag("reachable_only");
  ResultSnapshot snapshot = call.context.get_results(call.subject, reachable_only);
  if (format == "protobuf") {
    if (call.target.get_flag("input_files")) call.context.client.load_input_files(snapshot);
    return {.content_type = "application/x-protobuf",
            .body = snapshot.SerializeAsString(),
            .headers = {{kByteCountHeader, std::to_string(snapshot.ByteSizeLong())}}};
  }

  const ResultSelection selection = select_results(snapshot, reachable_only);
  Json envelope = describe_coverage(selection);
  envelope["segments"] = Json::array();
  const auto describe_segment = [&](size_t index) -> Json {
    const RangeSegment& segment = selection.segments[index];
    return {{"id", segment.blob().id()},
            {"size", segment.blob().size()},
            {"checksum", format_digest(segment.blob().checksum())},
            {"replicas", segment.blob().replicas()},
            {"cycle_count", count_cycles(segment.totals())}};
  };
  return make_json_array_response(selection.segments.size(), describe_segment, envelope);
}

ServerResponse read_blob(const RouteCall& call) {
  BlobRef blob = call.context.blob_cache.find_blob(call.subject, call.target.require_text("id"), false);
  const uint64_t begin = call.target.get_integer("offset", 0, 0, blob.size());
  const uint64_t end = begin + call.target.get_integer("size", blob.size() - begin, 0, blob.size() - begin);
  auto write_range = [&context = call.context, job = call.subject, blob, begin,
                      end](const BodySink& sink) mutable {
    Buffer chunk;
    for (uint64_t offset = begin; offset < end; offset += chunk.size()) {
      chunk.resize(std::min(kBlobChunkBytes, end - offset));
      try {
        context.node.get_blobs().read_range(blob, offset, chunk);
      } catch (const Error&) {
        blob = context.blob_cache.find_blob(job, blob.id(), true);
        context.node.get_blobs().read_range(blob, offset, chunk);
      }
      sink(as_text(chunk));
    }
  };
  return {.content_type = "application/octet-stream",
          .headers = {{kByteCountHeader, std::to_string(end - begin)}},
          .stream_body = std::move(write_range)};
}

}  // namespace roundtrip::routes
