#include "input/files/glob_pattern.h"

#include <utf8proc.h>

#include <array>
#include <cwctype>
#include <ranges>

namespace roundtrip {
namespace {

// Surrogates, which valid UTF-8 cannot encode, stand for the invalid bytes.
constexpr char32_t kInvalidByteBase = 0xDC00;
constexpr std::array<std::pair<char, std::string_view>, 4> kEscapes{
    {{'*', "[*]"}, {'?', "[?]"}, {'[', "[[]"}, {'\\', "[\\\\]"}}};

// Removes the first character of `text`, which is not empty.
char32_t take_character(std::string_view& text) {
  const auto* bytes = reinterpret_cast<const utf8proc_uint8_t*>(text.data());
  utf8proc_int32_t code_point = 0;
  const utf8proc_ssize_t size = utf8proc_iterate(bytes, std::ssize(text), &code_point);
  text.remove_prefix(size > 0 ? size : 1);
  return size > 0 ? code_point : kInvalidByteBase + bytes[0];
}

char32_t take_literal(std::string_view& pattern) {
  if (pattern.size() > 1 && pattern.front() == '\\') pattern.remove_prefix(1);
  return take_character(pattern);
}

// Returns an ASCII character of the same classes.
wint_t get_class_representative(char32_t character) {
  if (character < 0x80) return character;
  const std::string_view category = utf8proc_category_string(character);
  if (category == "Lu") return 'Z';
  if (category.starts_with('L') || category == "Nd") return 'z';
  if (category.starts_with('Z')) return ' ';
  return category.starts_with('C') ? '\x01' : '!';
}

// Removes the bracket expression at the start of `pattern`, and returns whether it contains `character`.
// Returns nothing if it is not closed.
std::optional<bool> take_bracket_expression(std::string_view& pattern, char32_t character) {
  std::string_view rest = pattern.substr(1);
  const bool is_negated = rest.starts_with('!') || rest.starts_with('^');
  rest.remove_prefix(is_negated ? 1 : 0);
  bool is_contained = false;
  for (bool is_first = true; is_first || !rest.starts_with(']'); is_first = false) {
    if (rest.empty()) return std::nullopt;
    if (const size_t end = rest.find(":]", 2); rest.starts_with("[:") && end != std::string_view::npos) {
      const std::string class_name(rest.substr(2, end - 2));
      is_contained |=
          std::iswctype(get_class_representative(character), std::wctype(class_name.c_str())) != 0;
      rest.remove_prefix(end + 2);
      continue;
    }
    const char32_t first = take_literal(rest);
    char32_t last = first;
    if (rest.size() > 1 && rest[0] == '-' && rest[1] != ']') {
      rest.remove_prefix(1);
      last = take_literal(rest);
    }
    is_contained |= first <= character && character <= last;
  }
  pattern = rest.substr(1);
  return is_contained != is_negated;
}

// Removes the first element of `pattern`, which is not *, and returns whether it matches `character`.
bool take_element(std::string_view& pattern, char32_t character) {
  if (pattern.starts_with('?')) {
    pattern.remove_prefix(1);
    return true;
  }
  if (pattern.starts_with('[')) {
    if (const std::optional<bool> is_match = take_bracket_expression(pattern, character)) return *is_match;
  }
  return take_literal(pattern) == character;
}

bool has_glob_character(std::string_view text) {
  return text.find_first_of(kGlobCharacters) != std::string_view::npos;
}

}  // namespace

bool matches_glob(std::string_view pattern, std::string_view name) {
  // What follows the last *, in the pattern and in the name. After a mismatch, the * takes one more
  // character.
  std::optional<std::pair<std::string_view, std::string_view>> restart;
  while (!name.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      restart.emplace(pattern, name);
    } else if (pattern.empty() || !take_element(pattern, take_character(name))) {
      if (!restart) return false;
      take_character(restart->second);
      std::tie(pattern, name) = *restart;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

std::string escape_glob(std::string_view path) {
  std::string pattern;
  for (const auto part : std::views::split(path, '/')) {
    const std::string_view name(part.begin(), part.end());
    const bool needs_escapes = has_glob_character(name);
    for (const char character : name) {
      const auto* escape =
          std::ranges::find(kEscapes, character, [](const auto& entry) { return entry.first; });
      pattern += needs_escapes && escape != kEscapes.end() ? escape->second : std::string_view(&character, 1);
    }
    pattern += '/';
  }
  if (!pattern.empty()) pattern.pop_back();
  return pattern;
}

std::optional<std::string> try_unescape_glob(std::string_view pattern) {
  if (!has_glob_character(pattern)) return std::string(pattern);
  std::string name;
  for (std::string_view rest = pattern; !rest.empty();) {
    const auto* escape =
        std::ranges::find_if(kEscapes, [&](const auto& entry) { return rest.starts_with(entry.second); });
    name += escape != kEscapes.end() ? escape->first : rest.front();
    rest.remove_prefix(escape != kEscapes.end() ? escape->second.size() : 1);
  }
  return escape_glob(name) == pattern ? std::optional(name) : std::nullopt;
}

}  // namespace roundtrip
