#include "input/parquet/parquet_text_column.h"

#include <parquet/exception.h>

#include <algorithm>

namespace roundtrip {

arrow::Status ParquetTextColumn::read_texts(std::span<std::string_view> texts) {
  BEGIN_PARQUET_CATCH_EXCEPTIONS
  copies_.clear();
  while (!texts.empty()) {
    while (unread_count_ == 0) open_next_row_group();
    const size_t count = read_page_texts(texts.first(std::min<size_t>(texts.size(), unread_count_)));
    if (count == 0) {
      return arrow::Status::Invalid("the column ", reader_->descr()->path()->ToDotString(), " has ",
                                    unread_count_, " values fewer than the footer states");
    }
    unread_count_ -= static_cast<int64_t>(count);
    // The next page replaces this one.
    if (count < texts.size()) copy_texts(texts.first(count));
    texts = texts.subspan(count);
  }
  return arrow::Status::OK();
  END_PARQUET_CATCH_EXCEPTIONS
}

void ParquetTextColumn::open_next_row_group() {
  reader_.reset();
  const auto group = file_.RowGroup(row_groups_.at(opened_group_count_++));
  reader_ = group->Column(column_index_);
  unread_count_ = group->metadata()->num_rows();
}

size_t ParquetTextColumn::read_page_texts(std::span<std::string_view> texts) {
  definition_levels_.resize(texts.size());
  values_.resize(texts.size());
  int64_t value_count = 0;
  const int64_t count = static_cast<parquet::ByteArrayReader&>(*reader_).ReadBatch(
      std::ssize(texts), definition_levels_.data(), /*rep_levels=*/nullptr, values_.data(), &value_count);
  const parquet::ByteArray* value = values_.data();
  if (value_count == count) {
    for (int64_t index = 0; index < count; ++index) texts[index] = std::string_view(value[index]);
    return count;
  }
  const int16_t defined_level = reader_->descr()->max_definition_level();
  if (std::count(definition_levels_.begin(), definition_levels_.begin() + count, defined_level) !=
      value_count)
    throw parquet::ParquetException("a page has ", value_count, " values, which differs from its levels");
  for (int64_t index = 0; index < count; ++index)
    texts[index] =
        definition_levels_[index] == defined_level ? std::string_view(*value++) : std::string_view();
  return count;
}

void ParquetTextColumn::copy_texts(std::span<std::string_view> texts) {
  int64_t size = 0;
  for (const std::string_view text : texts) size += std::ssize(text);
  PARQUET_ASSIGN_OR_THROW(copies_.emplace_back(), arrow::AllocateBuffer(size, &pool_));
  char* output = copies_.back()->mutable_data_as<char>();
  for (std::string_view& text : texts) {
    const char* copy = std::exchange(output, std::ranges::copy(text, output).out);
    text = {copy, text.size()};
  }
}

}  // namespace roundtrip
