// Writes the parts of payment_model.h with the columns `id`, `src`, `dst`, `time` and `amount`.
#include <arrow/api.h>
#include <arrow/io/interfaces.h>
#include <fmt/compile.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>

#include "base/error.h"
#include "generator/part_files.h"
#include "generator/payment_model.h"

namespace roundtrip {
namespace {

constexpr size_t kLineBytesMax = 128;

// An IBAN has room for only ten digits of an account number.
uint64_t get_id_number(uint64_t account, GeneratedIdFormat format) {
  return format == GeneratedIdFormat::kInteger ? get_account_number(account) : account;
}

// Times are Unix seconds.
void write_csv(std::span<const Payment> payments, GeneratedIdFormat format, arrow::io::OutputStream& file) {
  std::string text = "id,src,dst,time,amount\n";
  for (const Payment& payment : payments) {
    char line[kLineBytesMax];
    char* end = fmt::format_to(line, FMT_COMPILE("{},"), payment.id);
    for (const uint64_t account : {payment.source, payment.target}) {
      end = write_account_id(end, get_id_number(account, format), format);
      *end++ = ',';
    }
    end = fmt::format_to(end, FMT_COMPILE("{},{}.{:02}\n"), payment.unix_seconds, payment.cents / 100,
                         payment.cents % 100);
    text.append(line, end);
  }
  PARQUET_THROW_NOT_OK(file.Write(text));
}

// Times are timestamps, and amounts decimals.
void write_parquet(std::span<const Payment> payments, GeneratedIdFormat format,
                   const std::shared_ptr<arrow::io::OutputStream>& file) {
  const auto schema = arrow::schema({
      arrow::field("id", arrow::int64(), false),
      arrow::field("src", get_account_id_type(format), false),
      arrow::field("dst", get_account_id_type(format), false),
      arrow::field("time", arrow::timestamp(arrow::TimeUnit::MILLI, "UTC"), false),
      arrow::field("amount", arrow::decimal128(18, 2), false),
  });
  PARQUET_ASSIGN_OR_THROW(auto builder,
                          arrow::RecordBatchBuilder::Make(schema, arrow::default_memory_pool()));
  for (const Payment& payment : payments) {
    PARQUET_THROW_NOT_OK(
        builder->GetFieldAs<arrow::Int64Builder>(0)->Append(static_cast<int64_t>(payment.id)));
    append_account_id(*builder->GetField(1), get_id_number(payment.source, format), format);
    append_account_id(*builder->GetField(2), get_id_number(payment.target, format), format);
    PARQUET_THROW_NOT_OK(
        builder->GetFieldAs<arrow::TimestampBuilder>(3)->Append(payment.unix_seconds * 1000));
    PARQUET_THROW_NOT_OK(builder->GetFieldAs<arrow::Decimal128Builder>(4)->Append(payment.cents));
  }
  PARQUET_ASSIGN_OR_THROW(auto batch, builder->Flush());
  const auto writer = open_parquet_writer(*schema, file);
  PARQUET_THROW_NOT_OK(writer->WriteTable(*arrow::Table::Make(schema, batch->columns())));
  PARQUET_THROW_NOT_OK(writer->Close());
}

std::vector<std::string> format_ring(std::span<const uint64_t> accounts, GeneratedIdFormat format) {
  std::vector<std::string> ids;
  for (const uint64_t account : accounts) {
    char text[kIdBytesMax];
    ids.emplace_back(text, write_account_id(text, get_id_number(account, format), format));
  }
  return ids;
}

}  // namespace

GeneratorSummary generate_payments(const PaymentGeneratorOptions& options,
                                   const std::filesystem::path& output_directory) {
  constexpr uint64_t kPaymentCountMax = kPartCountMax * kPaymentsPerPart;
  if (options.payment_count == 0 || options.payment_count > kPaymentCountMax) {
    throw Error(ErrorCode::kInvalidInput, "payment count must be between 1 and {}, got {}", kPaymentCountMax,
                options.payment_count);
  }
  const PaymentModelOptions model{options.seed,
                                  static_cast<uint32_t>((options.payment_count - 1) / kPaymentsPerPart + 1)};
  const PartFileOptions& files = options.files;
  std::vector<std::vector<std::string>> rings(model.part_count);
  GeneratorSummary summary =
      write_part_files(files, model.part_count, output_directory, [&](uint32_t part, const auto& file) {
        const PaymentPart drawn = draw_payment_part(model, part);
        if (files.file_format == GeneratedFileFormat::kCsv) {
          write_csv(drawn.payments, files.id_format, *file);
        } else {
          write_parquet(drawn.payments, files.id_format, file);
        }
        rings[part] = format_ring(drawn.ring_accounts, files.id_format);
        return drawn.payments.size();
      });
  std::erase_if(rings, [](const auto& ring) { return ring.empty(); });
  summary.planted_rings = std::move(rings);
  return summary;
}

}  // namespace roundtrip
