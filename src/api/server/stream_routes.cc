// The routes that stream results. A stream outlives its RouteCall, so it captures only the context by
// reference.
#include "api/protocol/api_error.h"
#include "api/protocol/coverage_headers.h"
#include "api/server/cycle_stream.h"
#include "api/server/routes.h"
#include "cluster/job_status.h"
#include "results/text_output.h"

namespace roundtrip::routes {
namespace {

constexpr const char* kCsvType = "text/csv; charset=utf-8";
constexpr uint64_t kBlobChunkBytes = uint64_t{1} << 20;
// Small, so that the first matches arrive early.
constexpr PartWeightLimits kAccountSearchWeights = {.min = 1 << 20, .max = 16 << 20};

// The nodes that store the segments find the blocks with the account; only those blocks travel.
void write_account_blocks(ApiContext& context, std::span<const RangeSegment> segments,
                          const std::string& account, CycleStream& stream) {
  const PartCluster cluster = context.find_part_cluster();
  PartRequest prototype;
  prototype.set_kind(PART_FIND_ACCOUNT_BLOCKS);
  prototype.set_account(account);
  run_parts(cluster, plan_parts(cluster, prototype, segments, kAccountSearchWeights),
            [&](const PartRequest& request, const PartResult& result) {
              return stream.write_blocks(request, result);
            });
}

void write_cycles(ApiContext& context, const ResultSelection& selection, const CycleTextOptions& options,
                  PreemptibleWriter& writer) {
  CycleStream stream(context.node.get_blobs(), options, writer);
  if (options.account) return write_account_blocks(context, selection.segments, *options.account, stream);
  stream.write_segments(selection.segments);
  check_cycle_count(selection, options.cycle_count_max, stream.get_cycle_count());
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

ServerResponse make_stream_response(ApiContext& context, std::string content_type,
                                    std::string_view header_line,
                                    std::function<void(const BodySink&)> write_body) {
  return {.content_type = std::move(content_type),
          .body = std::string(header_line),
          .stream_body = [&context, write_body = std::move(write_body)](const BodySink& sink) {
            context.run_stream([&] { write_body(sink); });
          }};
}

// For the streams that decode stored results, and so need a share of the reader memory.
ServerResponse make_text_response(ApiContext& context, std::string content_type, std::string_view header_line,
                                  std::function<void(PreemptibleWriter&)> write_lines) {
  return make_stream_response(context, std::move(content_type), header_line,
                              [&context, write_lines = std::move(write_lines)](const BodySink& sink) {
                                PreemptibleWriter writer(context.reader_memory, sink);
                                write_lines(writer);
                                writer.finish();
                              });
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

}  // namespace

ServerResponse stream_cycles(const RouteCall& call) {
  CycleTextOptions options = parse_cycle_options(call.target);
  const bool reachable_only = call.target.get_flag("reachable_only");
  const ResultSnapshot snapshot = call.context.get_results(call.subject, reachable_only);
  require_stored_cycles(snapshot.status());
  options.max_length = snapshot.status().spec().max_length();
  if (options.account) {
    // By name, because `latest` may have moved on since the snapshot.
    const std::string& job = snapshot.status().spec().name();
    query_components({call.context, call.request, call.target, job}, [&](const JobComponents& components) {
      if (!components.table.find_component(*options.account)) throw_unknown_account(job, *options.account);
    });
  }
  ResultSelection selection = select_results(snapshot, reachable_only);
  HttpHeaders headers = format_coverage_headers(selection);
  ServerResponse response = make_text_response(
      call.context, options.format == CycleTextFormat::kCsv ? kCsvType : "application/x-ndjson",
      format_cycle_header(options),
      [&context = call.context, selection = std::move(selection), options](PreemptibleWriter& writer) {
        write_cycles(context, selection, options, writer);
      });
  response.headers = std::move(headers);
  return response;
}

ServerResponse stream_components(const RouteCall& call) {
  const ResultSnapshot snapshot = get_results_after(call, PHASE_SCC, "SCC");
  return make_text_response(call.context, kCsvType, kComponentCsvHeader,
                            [&blobs = call.context.node.get_blobs(),
                             shards = snapshot.component_table()](PreemptibleWriter& writer) {
                              writer.write_units(shards.size(), [&](int index, const TextSink& sink) {
                                format_component_csv(blobs, shards[index], sink);
                                return true;
                              });
                            });
}

ServerResponse stream_ranks(const RouteCall& call) {
  const ResultSnapshot snapshot = get_results_after(call, PHASE_PARTITION, "partition");
  return make_text_response(
      call.context, kCsvType, kRankCsvHeader,
      [&blobs = call.context.node.get_blobs(), pieces = snapshot.pieces()](PreemptibleWriter& writer) {
        writer.write_units(pieces.size(), [&](int index, const TextSink& sink) {
          format_rank_csv(blobs, pieces[index], index, pieces.size(), sink);
          return true;
        });
      });
}

ServerResponse list_segments(const RouteCall& call) {
  const std::string format = call.target.find_text("format").value_or("json");
  if (format != "json" && format != "protobuf") {
    throw Error(ErrorCode::kInvalidInput, "format must be json or protobuf, not '{}'", format);
  }
  const bool reachable_only = call.target.get_flag("reachable_only");
  const ResultSnapshot snapshot = call.context.get_results(call.subject, reachable_only);
  if (format == "protobuf")
    return {.content_type = "application/x-protobuf", .body = snapshot.SerializeAsString()};

  const ResultSelection selection = select_results(snapshot, reachable_only);
  Json document = describe_coverage(selection);
  Json& segments = document["segments"] = Json::array();
  for (const RangeSegment& segment : selection.segments) {
    segments.push_back({{"id", segment.blob().id()},
                        {"size", segment.blob().size()},
                        {"checksum", format_digest(segment.blob().checksum())},
                        {"replicas", segment.blob().replicas()},
                        {"cycle_count", count_cycles(segment.totals())}});
  }
  return make_json_response(document);
}

ServerResponse read_blob(const RouteCall& call) {
  BlobRef blob = call.context.blob_cache.find_blob(call.subject, call.target.require_text("id"), false);
  const uint64_t begin = call.target.get_integer("offset", 0, 0, blob.size());
  const uint64_t end = begin + call.target.get_integer("size", blob.size() - begin, 0, blob.size() - begin);
  return make_stream_response(
      call.context, "application/octet-stream", {},
      [&context = call.context, job = call.subject, blob, begin, end](const BodySink& sink) mutable {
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
      });
}

}  // namespace roundtrip::routes
