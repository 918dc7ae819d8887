#include "api/server/arrow_stream.h"

#include <arrow/buffer.h>
#include <arrow/csv/api.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/writer.h>
#include <arrow/table.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <ranges>

#include "api/protocol/json.h"
#include "base/error.h"

namespace roundtrip {
namespace {

constexpr size_t kBatchTextBytes = 256 << 10;

void check_arrow_status(const arrow::Status& status) {
  if (!status.ok()) throw Error(ErrorCode::kInternal, "cannot write an Arrow stream: {}", status.ToString());
}

template <class Value>
Value take_value(arrow::Result<Value> result) {
  check_arrow_status(result.status());
  return result.MoveValueUnsafe();
}

bool is_integer_column(std::string_view name) {
  return name.starts_with("length") || name == "hop" || name == "rank" || name == "cycle_count" ||
         name == "component_size";
}

std::shared_ptr<arrow::Schema> make_schema(std::string_view header) {
  arrow::FieldVector fields;
  for (const auto part : std::views::split(header, ',')) {
    const std::string name(part.begin(), part.end());
    fields.push_back(arrow::field(name, is_integer_column(name) ? arrow::int64() : arrow::utf8()));
  }
  return arrow::schema(std::move(fields));
}

// The size of the longest prefix of `text` that ends with a line feed outside quotes.
size_t measure_whole_rows(std::string_view text) {
  bool is_quoted = std::ranges::count(text, '"') % 2 != 0;
  for (size_t size = text.size(); size > 0; --size) {
    if (text[size - 1] == '\n' && !is_quoted) return size;
    is_quoted ^= text[size - 1] == '"';
  }
  return 0;
}

class ArrowConverter {
 public:
  // `text` begins with the whole header line.
  explicit ArrowConverter(std::string text)
      : text_(std::move(text)),
        header_bytes_(text_.find('\n') + 1),
        schema_(make_schema(std::string_view(text_).substr(0, header_bytes_ - 1))),
        output_(take_value(arrow::io::BufferOutputStream::Create(0, get_pool()))) {
    arrow::ipc::IpcWriteOptions options;
    options.memory_pool = get_pool();
    options.use_threads = false;
    writer_ = take_value(arrow::ipc::MakeStreamWriter(output_, schema_, options));
  }

  // Converts only the text of earlier calls, because `text` may have the end line, which `finish` must parse.
  void append_text(std::string_view text, const BodySink& sink) {
    if (text_.size() >= kBatchTextBytes) {
      write_rows(measure_whole_rows(text_));
      flush_output(sink);
    }
    text_ += text;
  }

  void finish(const BodySink& sink) {
    write_rows(text_.rfind('\n', text_.size() - 2) + 1);
    const Json end = Json::parse(std::string_view(text_).substr(header_bytes_)).at("end");
    check_arrow_status(
        writer_->WriteRecordBatch(*take_value(arrow::RecordBatch::MakeEmpty(schema_, get_pool())),
                                  arrow::key_value_metadata({kArrowEndKey}, {end.dump()})));
    check_arrow_status(writer_->Close());
    flush_output(sink);
  }

 private:
  // The default pool would keep the memory of each stream's thread.
  static arrow::MemoryPool* get_pool() { return arrow::system_memory_pool(); }

  // Converts the first `size` bytes of `text_`, and removes them except for the header line.
  void write_rows(size_t size) {
    if (size == header_bytes_) return;
    arrow::csv::ReadOptions read_options;
    read_options.use_threads = false;
    read_options.block_size = static_cast<int32_t>(size + 1);
    arrow::csv::ParseOptions parse_options;
    parse_options.newlines_in_values = true;
    arrow::csv::ConvertOptions convert_options;
    convert_options.null_values = {""};
    convert_options.strings_can_be_null = true;
    for (const auto& field : schema_->fields()) convert_options.column_types[field->name()] = field->type();
    const auto input = std::make_shared<arrow::io::BufferReader>(
        std::make_shared<arrow::Buffer>(std::string_view(text_).substr(0, size)));
    const auto reader = take_value(arrow::csv::TableReader::Make(
        arrow::io::IOContext(get_pool()), input, read_options, parse_options, convert_options));
    check_arrow_status(writer_->WriteTable(*take_value(reader->Read())));
    text_.erase(header_bytes_, size - header_bytes_);
  }

  void flush_output(const BodySink& sink) {
    const std::shared_ptr<arrow::Buffer> bytes = take_value(output_->Finish());
    check_arrow_status(output_->Reset(0, get_pool()));
    if (bytes->size() > 0) sink(std::string_view(*bytes));
  }

  std::string text_;  // the header line, and the rows that are not converted yet
  const size_t header_bytes_;
  const std::shared_ptr<arrow::Schema> schema_;
  const std::shared_ptr<arrow::io::BufferOutputStream> output_;
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer_;
};

}  // namespace

RequestTarget make_csv_target(RequestTarget arrow_target) {
  std::erase_if(arrow_target.parameters, [](const auto& parameter) {
    return parameter.first == "format" || parameter.first == "end_line";
  });
  arrow_target.parameters.emplace_back("end_line", "true");
  return arrow_target;
}

ServerResponse convert_to_arrow(ServerResponse csv_response) {
  ServerResponse response{.content_type = "application/vnd.apache.arrow.stream",
                          .headers = std::move(csv_response.headers)};
  if (!csv_response.stream_body) {
    ArrowConverter(std::move(csv_response.body)).finish([&](std::string_view bytes) {
      response.body += bytes;
    });
    return response;
  }
  response.stream_body = [header = std::move(csv_response.body),
                          stream_text = std::move(csv_response.stream_body)](const BodySink& sink) {
    ArrowConverter converter(header);
    stream_text([&](std::string_view text) { converter.append_text(text, sink); });
    converter.finish(sink);
  };
  return response;
}

}  // namespace roundtrip
