#include "delivery/unseen.h"

#include <algorithm>
#include <array>

#include "packet/prefix.h"

namespace needlepoint::delivery {
namespace {

struct Detail {
  int v4_length;
  int v6_length;
  bool other_columns;
};
constexpr std::array<Detail, 5> kDetails = {
    {{32, 128, true}, {32, 128, false}, {24, 48, false}, {16, 32, false}, {8, 16, false}}};

Json Widened(const Json& pattern, const Detail& detail) {
  Json wider = Json::object();
  for (const auto& [column, cell] : pattern.items()) {
    const std::optional<Prefix> prefix =
        cell.is_string() ? ParsePrefix(cell.get_ref<const std::string&>()) : std::nullopt;
    const int length = prefix && prefix->v6 ? detail.v6_length : detail.v4_length;
    if (prefix && prefix->length > length) {
      wider[column] = FormatPrefix(prefix->Truncated(length));
    } else if (prefix || detail.other_columns) {
      wider[column] = cell;
    }
  }
  return wider;
}

bool Covers(const Json& patterns, const Json& inner) {
  return std::ranges::any_of(patterns, [&](const Json& outer) { return AllHold(outer, inner); });
}

// Nothing if it is too long.
std::optional<Json> ListIn(const Detail& detail, const std::vector<const Json*>& patterns) {
  Json list = Json::array();
  std::set<std::string> met;
  for (const Json* pattern : patterns) {
    Json wider = Widened(*pattern, detail);
    if (!met.insert(wider.dump()).second || Covers(list, wider)) continue;
    std::erase_if(list.get_ref<Json::array_t&>(),
                  [&](const Json& listed) { return AllHold(wider, listed); });
    list.push_back(std::move(wider));
    if (list.size() > kMaxUnseenPatterns || list.dump().size() > kMaxUnseenBytes)
      return std::nullopt;
  }
  return std::make_optional(std::move(list));
}

}  // namespace

Unseen FindUnseen(const ResultView& result,
                  const std::function<bool(const std::string&)>& has_alert) {
  // With none of these, it may have heard from no switch at all.
  const bool has_found =
      !result.rows().empty() || !result.Suspects().empty() || result.SuspectsAreCutShort();
  std::vector<const Json*> patterns;
  for (const Json& entry : result.json()["affected"]) {
    const Json reason = entry.value("reason", Json());
    if (reason == "refining" || (reason == "switch_missing" && !has_found)) continue;
    if (result.SuspectsAreComplete() && (reason == "switch_missing" || reason == "sampled"))
      continue;
    const bool is_one_key = entry["keys"].size() == result.json()["keys"].size();
    if (!is_one_key || !has_alert(result.KeyOf(entry["keys"]).dump()))
      patterns.push_back(&entry["keys"]);
  }
  return {patterns.size(), ShortCover(patterns)};
}

bool NamesOnlySome(const ResultView& result) {
  const auto is_throttled = [](const Json& entry) {
    return entry.value("reason", Json()) == "throttled";
  };
  return !result.SuspectsAreComplete() &&
         (!result.Suspects().empty() || result.SuspectsAreCutShort() ||
          std::ranges::any_of(result.json()["affected"], is_throttled));
}

Json ShortCover(const std::vector<const Json*>& patterns) {
  for (const Detail& detail : kDetails) {
    if (std::optional<Json> list = ListIn(detail, patterns)) return *std::move(list);
  }
  return Json::array({Json::object()});
}

bool CoversAll(const Json& outer, const Json& inner) {
  return std::ranges::all_of(inner, [&](const Json& pattern) { return Covers(outer, pattern); });
}

}  // namespace needlepoint::delivery
