#include "query/diagnostic.h"

#include <algorithm>

#include "base/suggest.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

constexpr size_t kContextBytes = 100;  // Shown either side of the caret.

size_t LineStart(const Span& span) {
  return std::string_view(span.file->text).substr(0, span.begin).rfind('\n') + 1;
}

size_t LineNumber(const Span& span) {
  return std::ranges::count(std::string_view(span.file->text).substr(0, span.begin), '\n') + 1;
}

// Safe to print on a terminal, and one column wide for each character.
std::string Printable(std::string_view text) {
  std::string shown(text);
  std::ranges::replace_if(
      shown, [](uint8_t c) { return c < ' ' || c == 0x7f; }, ' ');
  // Text that is only ASCII is shown as typed, with its own escapes.
  return std::ranges::all_of(shown, [](uint8_t c) { return c < 0x80; }) ? shown : EscapeText(shown);
}

size_t Characters(std::string_view text) {
  return std::ranges::count_if(text, [](uint8_t c) { return (c & 0xc0) != 0x80; });
}

}  // namespace

std::string Position(const Span& span) {
  const Span before{span.file, LineStart(span), span.begin};
  return fmt::format("{}:{}:{}", span.file->path, LineNumber(span), Characters(before.Text()) + 1);
}

absl::Status ErrorAt(const Span& span, std::string_view problem, std::string_view fix) {
  const std::string& text = span.file->text;
  const size_t first = std::max(LineStart(span), span.begin - std::min(span.begin, kContextBytes));
  const size_t last =
      std::min({text.find('\n', span.begin), text.size(), span.begin + kContextBytes});
  const size_t marked_end = std::min(span.end, last);
  const std::string before = Printable(Span{span.file, first, span.begin}.Text());
  const std::string marked = Printable(Span{span.file, span.begin, marked_end}.Text());
  const std::string after = Printable(Span{span.file, marked_end, last}.Text());
  return BadInput("{}: {}\n{:>5} | {}{}{}\n      | {}{}\n  fix: {}", Position(span), problem,
                  LineNumber(span), before, marked, after, std::string(Characters(before), ' '),
                  std::string(std::max<size_t>(1, Characters(marked)), '^'), fix);
}

std::string Suggest(const Span& word, const std::vector<std::string>& known,
                    std::string_view fallback) {
  const std::string suggestion = DidYouMean(word.Text(), known);
  return suggestion.empty() ? std::string(fallback) : suggestion;
}

}  // namespace needlepoint::query
