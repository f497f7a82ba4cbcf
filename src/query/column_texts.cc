#include "query/column_texts.h"

#include <absl/hash/hash.h>
#include <absl/strings/string_view.h>

namespace needlepoint::query {

void ColumnTexts::Encode(std::vector<uint32_t>& codes) {
  constexpr size_t kCellsFetchedAhead = 8;
  std::vector<Sought> cells(waiting_.places.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    const std::string_view text = waiting_[i];
    cells[i] = {absl::HashOf(absl::string_view(text.data(), text.size())), text, &known_};
  }
  auto repeat = repeats_.begin();
  const auto repeat_before = [&](size_t cell) {
    if (repeat != repeats_.end() && repeat->first == cell)
      codes.resize(codes.size() + repeat++->second, uint32_t{codes.back()});
  };
  for (size_t i = 0; i < cells.size(); ++i) {
    repeat_before(i);
    if (i + kCellsFetchedAhead < cells.size()) entries_.prefetch(cells[i + kCellsFetchedAhead]);
    const auto add = [&](const auto& make) {
      make(Entry{cells[i].hash, static_cast<uint32_t>(size())});
      known_.Add(waiting_.places[i].line, cells[i].text);
    };
    codes.push_back(cells[i].text.empty() ? 0 : entries_.lazy_emplace(cells[i], add)->code);
  }
  repeat_before(cells.size());
  repeats_.clear();
  waiting_.bytes.clear();
  waiting_.places.clear();
}

}  // namespace needlepoint::query
