#include "results/accounts/account_packing.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/divider.h"

namespace roundtrip {
namespace {

constexpr uint8_t kGroupedListTag = 0xFF;  // in place of the width byte of AccountList::append_encoded
constexpr size_t kGroupCountMax = 256;
// Bounds what a few malformed bytes can make a reader allocate. A writer's lists are far smaller.
constexpr uint64_t kTextBytesMax = uint64_t{1} << 28;

constexpr uint64_t kLowBits = 0x0101010101010101;
constexpr uint64_t kLowHalves = 0x0F * kLowBits;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kCopyBytes = 16;

// Holds one ID, and the bytes that copy_padded may touch after it.
using IdBuffer = std::array<uint8_t, kAccountIdBytesMax + 2 * kCopyBytes>;

enum RunKind : uint8_t { kCommon, kDigits, kOther, kRunKindCount };
constexpr unsigned kRunKindBits = 2;

// These two convert eight characters at a time. The value of a character that is no digit is arbitrary.
uint64_t parse_digits(uint64_t characters) {
  return ((characters & kLowHalves) + (characters >> 6 & kLowBits) * 9) & kLowHalves;
}
uint64_t format_digits(uint64_t values, uint8_t letter) {
  return values + '0' * kLowBits + ((values + 6 * kLowBits) >> 4 & kLowBits) * (letter - '0' - 10);
}

// Reads and writes up to kCopyBytes - 1 further bytes.
void copy_padded(const uint8_t* source, size_t size, uint8_t* target) {
  for (size_t offset = 0; offset < size; offset += kCopyBytes)
    std::memcpy(target + offset, source + offset, kCopyBytes);
}

void check_format(bool condition, const char* violation) {
  if (!condition) throw Error(ErrorCode::kCorrupt, "malformed account list: {}", violation);
}

// The form of the IDs of one group.
struct IdPattern {
  struct Run {
    RunKind kind;
    uint32_t offset;       // in the ID
    uint32_t kind_offset;  // among the ID's characters of this kind
    uint32_t size;
  };

  void add_characters(RunKind kind, uint32_t size) {
    if (runs.empty() || runs.back().kind != kind) runs.push_back({kind, length, sizes[kind], 0});
    runs.back().size += size;
    sizes[kind] += size;
    length += size;
  }
  size_t get_digit_bytes() const { return (sizes[kDigits] + 1) / 2; }
  size_t get_record_bytes() const { return get_digit_bytes() + sizes[kOther]; }

  std::vector<Run> runs;
  std::array<uint32_t, kRunKindCount> sizes{};
  uint32_t length = 0;
  uint8_t letter = 'a';
};

// The text is padded, as the memory of an Array is.
const uint8_t* get_text(const AccountList& accounts, uint32_t index) {
  return as_bytes(accounts[index].get_non_integer()).data();
}

IdPattern derive_pattern(const AccountList& accounts, std::span<const uint32_t> members, size_t length) {
  constexpr std::array<uint8_t, 2> kLetters = {'a', 'A'};
  // A byte is 0 while all IDs agree with the first at its offset, or have a digit of that letter case there.
  const size_t word_count = divide_rounding_up(length, kWordBytes);
  std::vector<uint64_t> differences(word_count);
  std::array<std::vector<uint64_t>, 2> mismatches = {differences, differences};
  const uint8_t* const first_text = get_text(accounts, members[0]);
  for (const uint32_t member : members) {
    const uint8_t* const text = get_text(accounts, member);
    for (size_t word = 0; word < word_count; ++word) {
      const auto characters = load_unaligned<uint64_t>(text + word * kWordBytes);
      differences[word] |= characters ^ load_unaligned<uint64_t>(first_text + word * kWordBytes);
      for (size_t i = 0; i < kLetters.size(); ++i)
        mismatches[i][word] |= characters ^ format_digits(parse_digits(characters), kLetters[i]);
    }
  }
  std::array<IdPattern, 2> patterns;
  for (size_t i = 0; i < kLetters.size(); ++i) {
    patterns[i].letter = kLetters[i];
    for (size_t offset = 0; offset < length; ++offset) {
      const auto is_zero = [offset](const std::vector<uint64_t>& words) {
        return static_cast<uint8_t>(words[offset / kWordBytes] >> offset % kWordBytes * 8) == 0;
      };
      patterns[i].add_characters(is_zero(differences)     ? kCommon
                                 : is_zero(mismatches[i]) ? kDigits
                                                          : kOther,
                                 1);
    }
  }
  return patterns[patterns[1].sizes[kDigits] > patterns[0].sizes[kDigits]];
}

void pack_text_group(const AccountList& accounts, std::span<const uint32_t> members, size_t length,
                     Buffer& buffer) {
  const IdPattern pattern = derive_pattern(accounts, members, length);
  buffer.push_back(pattern.letter);
  for (const IdPattern::Run& run : pattern.runs) {
    append_varint(buffer, run.size << kRunKindBits | run.kind);
    if (run.kind == kCommon) buffer.append({get_text(accounts, members[0]) + run.offset, run.size});
  }
  const size_t digit_bytes = pattern.get_digit_bytes();
  const size_t record_bytes = pattern.get_record_bytes();
  uint8_t* record = buffer.extend(members.size() * record_bytes);
  IdBuffer digits{};
  for (const uint32_t member : members) {
    const uint8_t* const text = get_text(accounts, member);
    for (const IdPattern::Run& run : pattern.runs) {
      if (run.kind == kDigits) copy_padded(text + run.offset, run.size, &digits[run.kind_offset]);
    }
    digits[pattern.sizes[kDigits]] = '0';
    for (size_t offset = 0; offset < digit_bytes; offset += kWordBytes) {
      store_unaligned(record + offset,
                      parse_digits(load_unaligned<uint64_t>(&digits[offset])) |
                          parse_digits(load_unaligned<uint64_t>(&digits[digit_bytes + offset])) << 4);
    }
    for (const IdPattern::Run& run : pattern.runs) {
      if (run.kind == kOther)
        copy_padded(text + run.offset, run.size, record + digit_bytes + run.kind_offset);
    }
    record += record_bytes;
  }
}

// Decodes the accounts of one group, one at a time.
class GroupReader {
 public:
  GroupReader(ByteReader& reader, uint64_t member_count) {
    const uint64_t length = reader.read_varint();
    if (length == 0) {
      // A plain list, so that lists do not nest.
      integers_.append_decoded(reader);
      check_format(integers_.size() == member_count, "a group has the wrong number of integers");
      return;
    }
    check_format(length <= kAccountIdBytesMax, "an ID is too long");
    pattern_.letter = reader.read_value<uint8_t>();
    check_format(pattern_.letter == 'a' || pattern_.letter == 'A', "a group has an unknown letter case");
    while (pattern_.length < length) {
      const uint64_t tag = reader.read_varint();
      const uint64_t kind = tag % (1U << kRunKindBits);
      const uint64_t size = tag >> kRunKindBits;
      check_format(kind < kRunKindCount && size <= length - pattern_.length, "a run is out of range");
      if (kind == kCommon) common_.append(reader.read_bytes(size));
      pattern_.add_characters(static_cast<RunKind>(kind), size);
    }
    records_ = reader.read_bytes(member_count * pattern_.get_record_bytes());
  }

  size_t get_length() const { return pattern_.length; }

  // The result points into `buffers`.
  AccountView read_account(std::array<IdBuffer, 3>& buffers) {
    if (pattern_.length == 0) return integers_[next_index_++];
    auto& [record, digits, text] = buffers;
    const size_t digit_bytes = pattern_.get_digit_bytes();
    const ByteSpan rest = records_.subspan(next_index_++ * pattern_.get_record_bytes());
    const uint8_t* source = rest.data();
    if (rest.size() < pattern_.get_record_bytes() + kCopyBytes) {
      std::ranges::copy(rest, record.begin());
      source = record.data();
    }
    for (const unsigned half : {0, 1}) {
      for (size_t offset = 0; offset < digit_bytes; offset += kWordBytes) {
        const uint64_t values = load_unaligned<uint64_t>(source + offset) >> 4 * half & kLowHalves;
        store_unaligned(&digits[half * digit_bytes + offset], format_digits(values, pattern_.letter));
      }
    }
    const std::array<const uint8_t*, kRunKindCount> sources = {common_.data(), digits.data(),
                                                               source + digit_bytes};
    for (const IdPattern::Run& run : pattern_.runs)
      copy_padded(sources[run.kind] + run.kind_offset, run.size, &text[run.offset]);
    return AccountView::from_non_integer(as_text({text.data(), pattern_.length}));
  }

 private:
  AccountList integers_;
  IdPattern pattern_;
  Buffer common_;
  ByteSpan records_;
  size_t next_index_ = 0;
};

}  // namespace

void pack_accounts(const AccountList& accounts, Buffer& buffer) {
  if (accounts.get_memory_bytes() == accounts.size() * sizeof(uint64_t))  // it has no text
    return accounts.append_encoded(buffer);
  constexpr uint16_t kNoGroup = UINT16_MAX;
  std::vector<uint16_t> groups_by_length(kAccountIdBytesMax + 1, kNoGroup);  // integers have the length 0
  std::vector<std::pair<size_t, Array<uint32_t>>> groups;                    // the length and the members
  Buffer group_indexes(accounts.size());
  for (uint32_t index = 0; index < accounts.size(); ++index) {
    const size_t length = accounts[index].is_integer() ? 0 : accounts[index].get_non_integer().size();
    uint16_t& group = groups_by_length[length];
    if (group == kNoGroup) {
      if (groups.size() == kGroupCountMax) return accounts.append_encoded(buffer);
      group = groups.size();
      groups.emplace_back(length, Array<uint32_t>());
    }
    groups[group].second.push_back(index);
    group_indexes[index] = group;
  }
  append_varint(buffer, accounts.size());
  buffer.push_back(kGroupedListTag);
  append_varint(buffer, groups.size());
  if (groups.size() > 1) buffer.append(group_indexes);
  for (const auto& [length, members] : groups) {
    append_varint(buffer, length);
    if (length > 0) {
      pack_text_group(accounts, members, length, buffer);
    } else {
      AccountList integers;
      integers.append_selected(accounts, members);
      integers.append_encoded(buffer);
    }
  }
}

void unpack_accounts(ByteReader& reader, AccountList& accounts) {
  const ByteReader list_start = reader;
  const uint64_t count = reader.read_varint();
  if (reader.read_value<uint8_t>() != kGroupedListTag) return accounts.append_decoded(reader = list_start);
  const uint64_t group_count = reader.read_varint();
  check_format(count <= kTextBytesMax / sizeof(uint64_t) && group_count >= 1 && group_count <= kGroupCountMax,
               "a count is out of range");
  const ByteSpan group_indexes = reader.read_bytes(group_count > 1 ? count : 0);
  std::vector<uint64_t> member_counts(group_count, group_count == 1 ? count : 0);
  for (const uint8_t group : group_indexes) {
    check_format(group < group_count, "a group index is out of range");
    ++member_counts[group];
  }
  std::vector<GroupReader> groups;
  uint64_t text_bytes = 0;
  for (const uint64_t member_count : member_counts)
    text_bytes += member_count * groups.emplace_back(reader, member_count).get_length();
  check_format(text_bytes <= kTextBytesMax, "the IDs are too large in total");
  std::array<IdBuffer, 3> buffers{};
  for (uint64_t index = 0; index < count; ++index)
    accounts.push_back(groups[group_count > 1 ? group_indexes[index] : 0].read_account(buffers));
}

}  // namespace roundtrip
