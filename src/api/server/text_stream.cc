#include "api/server/text_stream.h"

#include "api/protocol/coverage_headers.h"

namespace roundtrip {

ServerResponse make_text_response(const RouteCall& call, const JobStatus& status, TextStream stream) {
  ServerResponse response{.content_type = std::move(stream.content_type),
                          .body = std::move(stream.header_line),
                          .headers = {{kJobIdHeader, status.job_id()}}};
  if (stream.row_count) response.headers.emplace_back(kRowCountHeader, std::to_string(*stream.row_count));
  response.stream_body = [&context = call.context, write_rows = std::move(stream.write_rows),
                          has_end_line = call.target.get_flag("end_line")](const BodySink& sink) {
    PreemptibleWriter writer(context.reader_memory, sink);
    const Json end = write_rows(writer);
    writer.finish();
    if (has_end_line) sink(format_json({{"end", end}}));
  };
  return response;
}

CycleTextOptions parse_cycle_options(const RequestTarget& target) {
  const std::string format = target.find_text("format").value_or("csv");
  if (format != "csv" && format != "jsonl") {
    throw Error(ErrorCode::kInvalidInput, "format must be csv or jsonl, not '{}'", format);
  }
  return {.format = format == "csv" ? CycleTextFormat::kCsv : CycleTextFormat::kJsonl,
          .cycle_count_max = target.get_integer("limit", UINT64_MAX),
          .lists_transfers = target.get_flag("transfers")};
}

}  // namespace roundtrip
