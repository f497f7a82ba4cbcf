#include "allocate/yielding.h"

#include <algorithm>

#include "allocate/lending.h"
#include "allocate/search.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

struct Yield {
  Tap* tap = nullptr;
  Room kept;  // Before, like the next.
  double kept_spare = 0;
  double share = 0;  // That it keeps afterwards.
  int64_t bits = 0;

  void Give() const {
    tap->kept = {.spills = kept.spills};
    tap->kept_spare = 0;
    KeepRegisters(share, *tap);
  }
  void Undo() const {
    tap->kept = kept;
    tap->kept_spare = kept_spare;
  }
};

int64_t BitsKept(const Tap& tap, const Network& network) {
  const program::Prices prices = program::PricesOf(tap.source.shape, network.config.limits);
  return prices.cell * tap.kept.cells + prices.pin * tap.kept.pins +
         prices.cache_slot * tap.kept.cache_slots;
}

// The smallest first. A long table's room cannot be taken before its period ends.
std::vector<Yield> YieldsOf(std::vector<AllocatedQuery>& queries, double share,
                            const Network& network) {
  std::vector<Yield> yields;
  for (AllocatedQuery& query : queries) {
    if (!query.yields || !query.long_tables.empty()) continue;
    for (Tap& tap : query.taps) {
      if (tap.kept_spare <= share + kRoundingError) continue;
      Yield yield{&tap, tap.kept, tap.kept_spare, share, BitsKept(tap, network)};
      yield.Give();
      yield.bits -= BitsKept(tap, network);
      yield.Undo();
      yields.push_back(yield);
    }
  }
  std::ranges::stable_sort(yields, {}, &Yield::bits);
  return yields;
}

}  // namespace

bool YieldUntil(const std::function<bool()>& fits, uint8_t cut, const Network& network,
                std::vector<AllocatedQuery>& queries) {
  const std::vector<Yield> yields = YieldsOf(queries, SpareShare(cut), network);
  const auto spare = [&](size_t count) {
    for (size_t i = 0; i < yields.size(); ++i) i < count ? yields[i].Undo() : yields[i].Give();
  };
  const auto fits_sparing = [&](size_t count) {
    spare(count);
    return fits();
  };
  if (yields.empty() || !fits_sparing(0)) {
    spare(yields.size());
    return false;
  }
  spare(MostThatFit(yields.size() - 1, fits_sparing));
  return true;
}

}  // namespace needlepoint::allocate
