// The patterns of one path component, as in a shell with a UTF-8 locale. fnmatch matches bytes in the C
// locale, and in some versions of glibc also in a UTF-8 locale.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace roundtrip {

inline constexpr const char* kGlobCharacters = "*?[";

// Supports *, ?, [...] with ranges, negation and classes, and \ as the escape character. A byte that is not
// valid UTF-8 is one character.
bool matches_glob(std::string_view pattern, std::string_view name);

// Returns the pattern that matches only `path`. A component without a glob character is unchanged.
std::string escape_glob(std::string_view path);
// Returns the name from which escape_glob makes the component `pattern`, if there is one.
std::optional<std::string> try_unescape_glob(std::string_view pattern);

}  // namespace roundtrip
