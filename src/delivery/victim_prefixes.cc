#include "delivery/victim_prefixes.h"

namespace needlepoint::delivery {
namespace {

Prefix NetAround(const Prefix& prefix) { return prefix.Truncated(NetLength(prefix.v6)); }

Prefix Enclosing(Prefix first, const Prefix& second) {
  while (!first.Contains(second)) first = first.Truncated(first.length - 1);
  return first;
}

// Whether the two together fill a prefix, if each stands for its whole net.
bool Join(const Prefix& first, const Prefix& second) {
  const Prefix low = NetAround(first);
  const Prefix high = NetAround(second);
  return low.Contains(high) || (low.length == high.length && low.length > 0 &&
                                low.Truncated(low.length - 1).Contains(high));
}

std::vector<Prefix> ListedIn(const std::string& text, const std::string& column) {
  std::vector<Prefix> prefixes;
  const Json lists = text.empty() ? Json() : Json::parse(text, nullptr, false);
  if (!lists.contains(column)) return prefixes;
  for (const Json& listed : lists[column]) {
    if (const auto prefix =
            listed.is_string() ? ParsePrefix(listed.get<std::string>()) : std::nullopt)
      prefixes.push_back(*prefix);
  }
  return prefixes;
}

}  // namespace

std::vector<Prefix> FewestPrefixes(std::vector<Prefix> victims) {
  std::ranges::sort(victims);
  std::vector<Prefix> fewest;
  for (Prefix next : victims) {
    for (; !fewest.empty() && Join(fewest.back(), next); fewest.pop_back())
      next = Enclosing(fewest.back(), next);
    fewest.push_back(next);
  }
  return fewest;
}

PrefixList ExtendPrefixes(const std::string& earlier, const Victims& victims, size_t room) {
  std::vector<Prefix> all = ListedIn(earlier, victims.column);
  const std::vector<Prefix> known = all;
  PrefixList list{earlier};
  size_t bytes = known.empty() ? Json(victims.column).dump().size() + sizeof("{:[]}") : 0;
  for (const Prefix& prefix : victims.prefixes) {
    const auto after = std::ranges::upper_bound(known, prefix);
    if (after != known.begin() && std::prev(after)->Contains(prefix)) continue;
    bytes += FormatPrefix(prefix).size() + sizeof(R"("")");
    bytes <= room ? all.push_back(prefix) : void(++list.left_out);
  }
  if (all.size() == known.size()) return list;
  Json lists;
  for (const Prefix& prefix : FewestPrefixes(std::move(all)))
    lists[victims.column].push_back(FormatPrefix(prefix));
  list.text = lists.dump();
  return list;
}

}  // namespace needlepoint::delivery
