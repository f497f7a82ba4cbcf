// Errors that point into a source file.
#pragma once

#include <string>
#include <string_view>

#include "query/compile.h"

namespace needlepoint::query {

// A stretch of a file, which must outlive it.
struct Span {
  const SourceFile* file = nullptr;
  size_t begin = 0;
  size_t end = 0;

  std::string_view Text() const { return std::string_view(file->text).substr(begin, end - begin); }
  Span Through(const Span& last) const { return {file, begin, last.end}; }
};

// "path:line:column".
std::string Position(const Span& span);

// Bad input: the position and the problem, the line with carets under the span, then the fix.
absl::Status ErrorAt(const Span& span, std::string_view problem, std::string_view fix);

// The closest of `known` to a misspelt word, or else `fallback`.
std::string Suggest(const Span& word, const std::vector<std::string>& known,
                    std::string_view fallback);

}  // namespace needlepoint::query
