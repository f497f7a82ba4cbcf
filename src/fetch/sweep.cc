#include "fetch/sweep.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "program/slices.h"

namespace needlepoint::fetch {
namespace {

// So many switches are listed, each for at most this part of the run's tuples.
constexpr size_t kSweptSwitches = 3;
constexpr int64_t kSweepDivisor = 48;

}  // namespace

void Sweep::Plan(const ReaderSetup& setup, const ViewMap& map, program::Slices slices) {
  if (setup.hints == nullptr || setup.run->hints->named_of_more == 0 || !map.IsDivisible()) return;
  const int64_t named = setup.run->hints->named_of_more;
  int64_t entries = 0;
  for (uint32_t s = 0; s < setup.switches.size(); ++s) {
    entries = std::max<int64_t>(entries, setup.hints->At(s).entries);
    if (setup.hints->At(s).entries > named) switches_.push_back(s);
  }
  program::Slices used = 0;
  for (const program::RegionSlices& region : CutIntoSlices(map.table(), map.view()))
    used |= region.All() & slices;
  if (std::popcount(used) < 2) switches_.clear();
  if (switches_.empty()) return;

  // A turn holds about half as many keys as a run names. As the number of turns is a power of two,
  // each slice has one in any 64 windows, however that number changes.
  const uint64_t turns =
      std::bit_ceil<uint64_t>(std::min<int64_t>(2 * entries / named, std::popcount(used)));
  const auto count =
      static_cast<uint64_t>(setup.run->window / setup.run->layouts[0].query->period.windows);
  for (uint64_t rank = 0; used != 0; ++rank, used &= used - 1) {
    if (rank % turns == count % turns) turn_ |= program::SliceOf(std::countr_zero(used));
  }
  std::ranges::sort(switches_, {}, [&](uint32_t s) { return Mix(s, count); });
  switches_.resize(turn_ == 0 ? 0 : std::min(switches_.size(), kSweptSwitches));
  wanted_ = WithMargin(static_cast<double>(entries) / static_cast<double>(turns));
}

void Sweep::List(program::Ask blank, const std::vector<uint32_t>& askable, RoundBuilder& round) {
  if (round.rehearsal()) affordable_ = std::min(wanted_, round.room() / kSweepDivisor);
  blank.slices = turn_;
  blank.cutoff = 0;
  for (const uint32_t s : switches_) {
    // The grant may be smaller than the price.
    const int64_t limit = std::min(affordable_, round.room() / int64_t{kSweptSwitches + 1});
    if (limit > 0 && std::ranges::binary_search(askable, s)) round.Buy(s, blank, limit);
  }
  if (!round.rehearsal()) switches_.clear();
}

void Sweep::Absorb(uint32_t switch_index, const program::Section& section) {
  for (const program::Reading& entry : section.entries)
    found_.emplace_back(switch_index, entry.key);
}

void Sweep::Read(const program::Ask& blank,
                 const std::function<bool(uint32_t, const program::Key&)>& is_known,
                 RoundBuilder& round) {
  std::erase_if(found_, [&](const auto& one) {
    const auto& [s, key] = one;
    program::Ask* ask = is_known(s, key) ? nullptr : round.Buy(s, blank, 1);
    if (ask == nullptr || round.rehearsal()) return false;
    ask->probes.push_back({key, 0});
    return true;
  });
}

}  // namespace needlepoint::fetch
