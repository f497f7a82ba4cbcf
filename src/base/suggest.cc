#include "base/suggest.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace needlepoint {
namespace {

constexpr size_t kMaxWordBytes = 128;

// Insertions, deletions, changes and swaps of neighbours, ignoring case.
size_t EditDistance(std::string_view a, std::string_view b) {
  const auto same = [&](size_t i, size_t j) {
    return std::tolower(static_cast<uint8_t>(a[i])) == std::tolower(static_cast<uint8_t>(b[j]));
  };
  std::vector<size_t> older(b.size() + 1);
  std::vector<size_t> old(b.size() + 1);
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (size_t i = 0; i < a.size(); ++i) {
    older.swap(old);
    old.swap(row);
    row[0] = i + 1;
    for (size_t j = 0; j < b.size(); ++j) {
      row[j + 1] = std::min({old[j + 1] + 1, row[j] + 1, old[j] + (same(i, j) ? 0 : 1)});
      if (i > 0 && j > 0 && same(i, j - 1) && same(i - 1, j)) {
        row[j + 1] = std::min(row[j + 1], older[j - 1] + 1);
      }
    }
  }
  return row.back();
}

}  // namespace

std::string DidYouMean(std::string_view word, const std::vector<std::string>& known) {
  if (word.size() > kMaxWordBytes) return "";
  const size_t tolerance = std::max<size_t>(1, word.size() / 3);
  const std::string* best = nullptr;
  size_t best_distance = tolerance + 2;
  for (const std::string& name : known) {
    size_t distance = EditDistance(word, name);
    if (distance > tolerance) {
      // A part of a longer name ranks below every typing slip.
      if (word.size() < 3 || name.find(word) == std::string::npos) continue;
      distance = tolerance + 1;
    }
    if (distance < best_distance) {
      best = &name;
      best_distance = distance;
    }
  }
  return best == nullptr ? "" : fmt::format("did you mean `{}`?", *best);
}

std::string DescribeUnknown(std::string_view what, std::string_view word,
                            const std::vector<std::string>& known) {
  std::string hint = DidYouMean(word, known);
  if (hint.empty()) hint = fmt::format("use one of: {}", fmt::join(known, ", "));
  return fmt::format("unknown {} `{}`; {}", what, word, hint);
}

}  // namespace needlepoint
