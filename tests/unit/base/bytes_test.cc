#include "base/bytes.h"

#include <gmock/gmock.h>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(BytesTest, ReadsVarintsBackAndRejectsTruncatedOnes) {
  for (const uint64_t value : {uint64_t{0}, uint64_t{127}, uint64_t{128}, uint64_t{1} << 35, UINT64_MAX}) {
    Buffer buffer;
    append_varint(buffer, value);
    EXPECT_EQ(ByteReader(buffer).read_varint(), value);
    buffer.pop_back();
    EXPECT_EQ(catch_error_code([&] { ByteReader(buffer).read_varint(); }), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace roundtrip
