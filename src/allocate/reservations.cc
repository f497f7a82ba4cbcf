#include "allocate/reservations.h"

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/inspection.h"
#include "allocate/tuple_prices.h"

namespace needlepoint::allocate {
namespace {

// A fallback is run beside the whole query, so it takes no more than these fractions of that, and
// of what the nodes serve.
constexpr int64_t kFallbackFraction = 8;
constexpr int64_t kFallbacksServed = 1'024;
constexpr int64_t kFewestWindowsToLend = 10;  // In a long query's period.

int64_t MostForFallback(const AllocatedQuery& query, const Network& network) {
  const int64_t most =
      std::min(query.reservation / kFallbackFraction, ServedTuples(network) / kFallbacksServed);
  return std::min(query.reservation, FixedTuples(network) + most);
}

// The oldest first, and then the cheapest for their worth.
std::vector<AllocatedQuery*> InTurn(std::vector<AllocatedQuery>& queries) {
  std::vector<AllocatedQuery*> turns;
  turns.reserve(queries.size());
  for (AllocatedQuery& query : queries) turns.push_back(&query);
  std::ranges::stable_sort(turns, {}, [](const AllocatedQuery* one) {
    return std::pair(one->Rank(), static_cast<double>(one->expected_tuples) / WorthOf(*one));
  });
  return turns;
}

}  // namespace

int64_t Reserved(const std::vector<AllocatedQuery>& queries) {
  Ledger ledger(0, 0);
  for (const AllocatedQuery& query : queries) ledger.Hold(query.name, query.reservation);
  return -ledger.left();
}

void FallBack(AllocatedQuery& query, const Network& network) {
  const int64_t most = MostForFallback(query, network);
  query.fallback.reset();
  const std::vector<AllocatedQuery> forms = CoarserForms(query, network);
  const auto form = std::find_if(forms.begin(), forms.end() - 1, [&](const AllocatedQuery& one) {
    return one.reservation <= most;
  });
  query.fallback = plan::ThresholdsOf(form->split);
  query.reservation = form->reservation;
}

std::map<std::string, std::string> ReserveFirst(std::vector<AllocatedQuery>& queries,
                                                const Network& network) {
  // They take no room for a surge from anyone.
  const Capacity capacity = CapacityOf(network.config);
  if (Reserved(queries) <= ServedTuples(network)) return {};
  Ledger ledger(ServedTuples(network) - capacity.margin, capacity.margin);
  const int64_t even = capacity.reserved / std::ssize(queries);
  for (const AllocatedQuery& query : queries)
    ledger.Hold(query.name, std::min(even, MostForFallback(query, network)));
  std::map<std::string, std::string> whys;
  std::vector<AllocatedQuery*> unreserved;
  int64_t mostly_idle = 0;
  for (AllocatedQuery* query : InTurn(queries)) {
    const Period period = query->split.period;
    // It is then short only in the windows in which long results are due, as those go first.
    const int64_t lack = query->reservation - std::max<int64_t>(ledger.left() - capacity.margin, 0);
    if (!period.IsLong() && !query->coarse && lack > 0 && lack <= mostly_idle &&
        query->reservation - lack >= MostForFallback(*query, network)) {
      mostly_idle -= lack;
      query->reservation -= lack;
    }
    const absl::Status taken = ledger.Take(query->name, query->reservation);
    if (taken.ok() && period.windows >= kFewestWindowsToLend) mostly_idle += query->reservation;
    if (taken.ok()) continue;
    unreserved.push_back(query);
    whys[query->name] = std::string(taken.message());
  }
  ForEach(unreserved.size(), [&](size_t i) { FallBack(*unreserved[i], network); });
  return whys;
}

bool DropFallbacks(Allocation& plan, bool calm, const Network& network) {
  std::vector<AllocatedQuery>& queries = plan.queries;
  Ledger ledger = Ledger::OfUsage(queries, network);
  const auto lacks_room = [fair = FairCut(plan)](const Tap& tap) {
    return tap.late && tap.cut > fair;
  };
  bool dropped = false;
  for (AllocatedQuery* query : InTurn(queries)) {
    if (!query->fallback || query->coarse || query->on_trial || (query->IsLate() && !calm) ||
        std::ranges::any_of(query->taps, lacks_room))
      continue;
    AllocatedQuery whole = *query;
    whole.fallback.reset();
    whole.SetLate(false);
    PriceTuples(whole, network);
    if (!ledger.Take(whole.name, whole.reservation).ok()) continue;
    *query = std::move(whole);
    dropped = true;
  }
  return dropped;
}

void WithholdExcess(std::vector<AllocatedQuery>& queries, int64_t served) {
  std::map<Seniority, std::vector<AllocatedQuery*>> ranked;
  for (AllocatedQuery& query : queries) {
    if (!IsInspection(query)) ranked[query.Rank()].push_back(&query);
  }
  Ledger ledger(served, 0);
  for (const auto& [rank, group] : ranked) {
    const int64_t left = ledger.left();
    for (const AllocatedQuery* query : group) ledger.Hold(query->name, query->reservation);
    if (ledger.left() >= 0) continue;
    const double share =
        left > 0 ? static_cast<double>(left) / static_cast<double>(left - ledger.left()) : 0;
    for (AllocatedQuery* query : group) {
      const auto given = static_cast<int64_t>(share * static_cast<double>(query->reservation));
      query->withheld += query->reservation - given;
      query->reservation = given;
    }
  }
}

void RestoreWithheld(std::vector<AllocatedQuery>& queries) {
  for (AllocatedQuery& query : queries) query.reservation += std::exchange(query.withheld, 0);
}

}  // namespace needlepoint::allocate
