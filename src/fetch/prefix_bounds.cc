#include "fetch/prefix_bounds.h"

#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>

#include <algorithm>

#include "program/resources.h"
#include "program/zoom_rows.h"

namespace needlepoint::fetch {
namespace {

constexpr uint32_t kFirstPrefixes = 4;       // From each switch.
constexpr int64_t kPrefixBudgetDivisor = 8;  // Naming keys needs the rest.
// Where the mean switch has more over its cutoff, the flood is too wide for them to clear anything.
constexpr int64_t kMostPrefixes = 32;
constexpr size_t kMostZoomsAsked = 64;

}  // namespace

PrefixBounds::PrefixBounds(const program::Program& program, const ViewMap& map, uint8_t measure,
                           size_t switches)
    : map_(map),
      column_(program::PrefixKeyOf(map.table())),
      has_row_(column_ && program::PrefixRowOf(program, map.view().table) != nullptr &&
               program::VotingMeasure(map.table()) == measure),
      has_blocks_(column_ && program::LendableTo(program, map.view().table) > 0 &&
                  !program::HasIpv6Keys(map.table())),
      switches_(switches) {}

void PrefixBounds::Ask(const program::Ask& blank, std::span<const uint32_t> askable,
                       std::span<const uint64_t> cutoffs, RoundBuilder& round) {
  const auto wanted = [&](uint32_t s) {
    return at_.empty() || at_[s].cutoff == program::kUnbounded ? kFirstPrefixes : at_[s].finer;
  };
  int64_t price = 0;
  for (const uint32_t s : askable) price += wanted(s) > 0 ? 1 + int64_t{wanted(s)} : 0;
  if (price > kMostPrefixes * std::ssize(askable)) return;
  if (round.rehearsal()) affordable_ = price <= round.room() / kPrefixBudgetDivisor;
  if (!affordable_ || price > round.room()) return;
  for (const uint32_t s : askable) {
    if (program::Ask* ask = wanted(s) > 0 ? round.Buy(s, blank, wanted(s)) : nullptr)
      ask->by_prefix = {cutoffs[s], wanted(s)};
  }
  if (!round.rehearsal()) ++rounds_;
}

void PrefixBounds::Absorb(uint32_t s, const program::Ask& ask, const program::Section& section) {
  const uint32_t finer = section.withheld ? section.withheld->prefixes : 0;
  if (!has_row_ || !ask.by_prefix || (finer > 0 && section.prefixes.empty())) return;
  at_.resize(switches_);
  at_[s] = {ask.by_prefix->cutoff, section.prefixes, finer};
  settled_for_.reset();
}

// Walks down the tree of all prefixes that were named, with each switch's bound on the keys there.
void PrefixBounds::Settle(const std::vector<bool>& absent, std::optional<int64_t> quiet) {
  if (at_.empty() || settled_for_ == std::pair(absent, quiet)) return;
  settled_for_ = {absent, quiet};
  in_doubt_.reset();
  struct Named {
    Prefix prefix;
    uint32_t s;
    uint64_t most;
  };
  std::vector<Named> all;
  std::vector<uint64_t> most(switches_);
  absl::uint128 sum = 0;
  for (uint32_t s = 0; s < switches_; ++s) {
    if (absent[s]) continue;
    sum += most[s] = at_[s].cutoff;
    for (const auto& [prefix, count] : at_[s].over) all.push_back({prefix, s, count});
  }
  if (!quiet || *quiet < 0 || sum > *quiet) return;
  std::ranges::sort(all, {}, &Named::prefix);
  std::vector<Prefix> over;
  std::vector<Named> above;  // With the bounds that they replaced.
  for (const auto& [prefix, s, count] : all) {
    for (; !above.empty() && !above.back().prefix.Contains(prefix); above.pop_back()) {
      const Named& left = above.back();
      sum -= std::exchange(most[left.s], left.most) - left.most;
    }
    above.push_back({prefix, s, std::exchange(most[s], std::max(most[s], count))});
    sum += most[s] - above.back().most;
    if (sum > *quiet) over.push_back(prefix);
  }
  in_doubt_ = program::Outermost(std::move(over));
}

bool PrefixBounds::Clears(const program::Key& key) const {
  return in_doubt_ && column_ &&
         program::Overlap(program::AddressIn(map_.table().keys, key, *column_), *in_doubt_).empty();
}

PrefixBounds::Patterns PrefixBounds::Narrow(Patterns patterns, size_t most) const {
  if (!in_doubt_ || !column_) return patterns;
  const Prefix all = Prefix::All(program::HasIpv6Keys(map_.table()));
  Patterns narrow;
  for (const std::vector<bounds::Bound>& pattern : patterns) {
    for (const Prefix& part :
         program::Overlap(pattern[*column_].enclosing().value_or(all), *in_doubt_))
      narrow.emplace_back(pattern)[*column_] = bounds::Bound::Within(part);
  }
  return narrow.size() <= patterns.size() + most ? narrow : patterns;
}

std::vector<Prefix> PrefixBounds::ZoomsFor(std::span<const program::Key* const> unsettled) const {
  std::vector<Prefix> zooms = in_doubt_.value_or(std::vector<Prefix>{});
  absl::flat_hash_set<Prefix> seen(zooms.begin(), zooms.end());
  for (size_t i = 0; has_blocks_ && column_ && i < unsettled.size(); ++i) {
    const Prefix net = program::AddressIn(map_.table().keys, *unsettled[i], *column_)
                           .Truncated(program::kNetLength);
    if (seen.insert(net).second) zooms.push_back(net);
  }
  zooms.resize(std::min(zooms.size(), kMostZoomsAsked));
  return zooms;
}

}  // namespace needlepoint::fetch
