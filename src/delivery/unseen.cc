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

enum class DoubtKind : uint8_t { kExcused, kRefining, kLasting };

// With a switch missing, every entry has that reason, and the suspects tell of any other.
DoubtKind KindOf(const ResultView& result, const Json& entry) {
  const Json reason = entry.value("reason", Json());
  if (reason == "refining") return DoubtKind::kRefining;
  if (result.SuspectsAreComplete() && (reason == "switch_missing" || reason == "sampled"))
    return DoubtKind::kExcused;
  const bool has_found =
      !result.rows().empty() || !result.Suspects().empty() || result.SuspectsAreCutShort();
  if (reason != "switch_missing" || has_found) return DoubtKind::kLasting;
  return result.json().contains("suspects") ? DoubtKind::kRefining : DoubtKind::kExcused;
}

bool MeetsAny(const Json& patterns, const Json& other) {
  return std::ranges::any_of(
      patterns, [&](const Json& one) { return AllHold(one, other) || AllHold(other, one); });
}

}  // namespace

LastDoubts DoubtsOf(const ResultView& result) {
  LastDoubts doubts;
  std::vector<const Json*> refining;
  for (const Json& entry : result.json()["affected"]) {
    if (KindOf(result, entry) == DoubtKind::kRefining) refining.push_back(&entry["keys"]);
    const Json reason = entry.value("reason", Json());
    doubts.lacked_room |= reason == "throttled" || reason == "overflow" || reason == "coarse";
  }
  doubts.refining = ShortCover(refining);
  return doubts;
}

Unseen FindUnseen(const ResultView& result, const Json& before,
                  const std::function<bool(const std::string&)>& has_alert) {
  std::vector<const Json*> patterns;
  bool is_repeated = false;
  for (const Json& entry : result.json()["affected"]) {
    const DoubtKind kind = KindOf(result, entry);
    const Json& keys = entry["keys"];
    if (kind == DoubtKind::kExcused || (kind == DoubtKind::kRefining && !MeetsAny(before, keys)))
      continue;
    if (keys.size() == result.json()["keys"].size() && has_alert(result.KeyOf(keys).dump()))
      continue;
    patterns.push_back(&keys);
    is_repeated = is_repeated || MeetsAny(before, keys);
  }
  return {patterns.size(), ShortCover(patterns), is_repeated};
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
