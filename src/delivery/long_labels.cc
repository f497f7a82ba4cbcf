#include "delivery/long_labels.h"

#include <nlohmann/json.hpp>

#include "base/wire.h"
#include "query/limits.h"

namespace needlepoint::delivery {
namespace {

// They come before all that a user names.
size_t StartOfLabels(std::string_view event) {
  constexpr std::string_view kMember = R"("labels":)";
  const size_t member = event.find(kMember);
  return member == std::string_view::npos ? event.size() : member + kMember.size();
}

}  // namespace

size_t LongLabels::Bytes() const {
  size_t bytes = 0;
  for (const auto& [number, labels] : by_number) bytes += labels.size();
  return bytes;
}

void LongLabels::Add(const LongLabels& others) {
  for (const auto& [number, labels] : others.by_number) by_number.try_emplace(number, labels);
}

std::string LongLabels::Shorten(const std::string& labels) {
  if (labels.size() <= query::kMaxLabelBytes) return labels;
  for (const auto& [number, known] : by_number) {
    if (known == labels) return number;
  }
  const auto [entry, added] = by_number.emplace(std::to_string(HashBytes(labels)), labels);
  return added ? entry->first : labels;
}

std::string LongLabels::Restore(const std::string& shortened) const {
  const auto found = by_number.find(shortened);
  return found == by_number.end() ? shortened : found->second;
}

void LongLabels::ShortenIn(std::string& event) {
  if (event.size() <= query::kMaxLabelBytes) return;
  const size_t first = StartOfLabels(event);
  const auto replace = [&](const std::string& labels) {
    if (event.compare(first, labels.size(), labels) != 0) return false;
    event.replace(first, labels.size(), Shorten(labels)).shrink_to_fit();
    return true;
  };
  for (const auto& [number, labels] : by_number) {
    if (replace(labels)) return;
  }
  const auto parsed = nlohmann::ordered_json::parse(event, nullptr, /*allow_exceptions=*/false);
  if (parsed.contains("labels")) replace(parsed["labels"].dump());
}

std::string LongLabels::RestoreIn(std::string event) const {
  if (empty()) return event;
  const size_t first = StartOfLabels(event);
  const auto found = by_number.find(event.substr(first, event.find_first_of(",}", first) - first));
  if (found != by_number.end()) event.replace(first, found->first.size(), found->second);
  return event;
}

}  // namespace needlepoint::delivery
