#include "archive/begun_by.h"

#include <charconv>

#include "base/time_format.h"

namespace needlepoint::archive {
namespace {

Window WindowOfLine(std::string_view line) {
  constexpr std::string_view kMember = R"("window":)";
  Window window = 0;
  if (const size_t member = line.find(kMember); member != std::string::npos)
    std::from_chars(line.data() + member + kMember.size(), line.data() + line.size(), window);
  return window;
}

}  // namespace

// A line's start comes before all that a user names.
bool HadBegunBy(const std::string& line, Window window, Nanos window_length) {
  constexpr std::string_view kMember = R"("start":")";
  const size_t member = line.find(kMember);
  if (member == std::string::npos) return false;
  const size_t first = member + kMember.size();
  const auto start = ParseInstant(line.substr(first, line.find('"', first) - first));
  return start && *start / window_length <= window;
}

void KeepBegunBy(Window window, bool events, Nanos window_length, HistoryPage& page) {
  const Windows lost_later = page.lost & Span(window + 1, kNever);
  page.lost -= lost_later;
  const auto ends_before_loss = [&](const std::string& line) {
    return contains(Span(window, lower(lost_later)), WindowOfLine(line));
  };
  if (!events && !lost_later.empty() && !contains(page.lost, window) &&
      std::ranges::none_of(page.lines, ends_before_loss))
    page.lost += *lost_later.begin();
  const size_t later = std::erase_if(page.lines, [&](const std::string& line) {
    return !HadBegunBy(line, window, window_length);
  });
  if (later > 0 && !events) page.next.reset();  // One query's windows do not overlap.
}

}  // namespace needlepoint::archive
