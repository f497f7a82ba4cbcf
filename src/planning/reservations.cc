#include "planning/reservations.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "planning/budget.h"
#include "planning/chooser.h"
#include "planning/coarse_forms.h"
#include "planning/for_each.h"
#include "planning/tuple_prices.h"

namespace needlepoint::planning {
namespace {

// Each query may take this fraction of what is left of the room for surges.
constexpr int64_t kModestFraction = 512;
// A fallback is run beside the whole query, so it takes no more than this fraction of that.
constexpr int64_t kFallbackFraction = 8;

// Gives the query the finest fallback that takes at most so many tuples, or else its coarsest.
void FallBack(PlannedQuery& query, int64_t most, const Network& network) {
  most = std::min(most, FixedTuples(network) + query.reservation / kFallbackFraction);
  const std::vector<PlannedQuery> forms = CoarserForms(query, network);
  const auto form = std::find_if(forms.begin(), forms.end() - 1,
                                 [&](const PlannedQuery& one) { return one.reservation <= most; });
  query.fallback = ThresholdsOf(*form);
  query.reservation = form->reservation;
}

std::vector<size_t> CheapestFirst(std::vector<size_t> indexes,
                                  const std::vector<PlannedQuery>& queries) {
  std::ranges::stable_sort(indexes, {}, [&](size_t i) {
    return static_cast<double>(queries[i].expected_tuples) / WorthOf(queries[i]);
  });
  return indexes;
}

}  // namespace

int64_t Reserved(const std::vector<PlannedQuery>& queries) {
  std::map<std::string_view, int64_t> largest;  // Two versions never run at once.
  for (const PlannedQuery& query : queries)
    largest[query.name] = std::max(largest[query.name], query.reservation);
  int64_t sum = 0;
  for (const auto& [name, tuples] : largest) sum += tuples;
  return sum;
}

int64_t TuplesToReserve(const std::vector<PlannedQuery>& queries, const Config& config) {
  return CapacityOf(config).reserved - Reserved(queries);
}

std::vector<std::string> Reserve(std::span<const size_t> newcomers,
                                 std::vector<PlannedQuery>& queries, const Network& network) {
  const Capacity capacity = CapacityOf(network.config);
  std::vector<std::string> whys(queries.size());
  if (network.IsBaseline() || Reserved(queries) <= capacity.reserved) return whys;

  std::vector<int64_t> prices(queries.size());
  for (const size_t i : newcomers) prices[i] = std::exchange(queries[i].reservation, 0);
  int64_t taken = Reserved(queries);
  const auto modest = [&] { return (capacity.served - taken) / kModestFraction; };
  std::vector<size_t> unreserved;
  for (const size_t i : CheapestFirst({newcomers.begin(), newcomers.end()}, queries)) {
    // A new version has what its predecessor had.
    int64_t more = queries[i].reservation = prices[i];
    for (const PlannedQuery& other : queries) {
      if (other.name == queries[i].name && &other != &queries[i])
        more = std::min(more, std::max<int64_t>(prices[i] - other.reservation, 0));
    }
    const int64_t left = std::max(capacity.reserved - taken, FixedTuples(network) + modest());
    if (more <= std::min(left, capacity.served - taken)) {
      taken += more;
      continue;
    }
    unreserved.push_back(i);
    whys[i] = fmt::format("it needs {} tuples a window, and {} are left of the stream budget",
                          prices[i], std::max<int64_t>(left, 0));
  }
  ForEach(unreserved.size(), [&](size_t n) {
    FallBack(queries[unreserved[n]], FixedTuples(network) + modest(), network);
  });
  for (const size_t i : unreserved) {
    int64_t& tuples = queries[i].reservation;
    tuples = std::min(tuples, std::max<int64_t>(capacity.served - taken, 0));
    taken += tuples;
  }
  return whys;
}

bool DropFallbacks(std::vector<PlannedQuery>& queries, const Network& network) {
  std::vector<size_t> waiting;
  int64_t left = TuplesToReserve(queries, network.config);
  for (size_t i = 0; i < queries.size(); ++i) {
    const PlannedQuery& query = queries[i];
    if (query.fallback) {
      waiting.push_back(i);
    } else {
      left -= std::max<int64_t>(query.expected_tuples - query.reservation, 0);
    }
  }
  bool dropped = false;
  for (const size_t i : CheapestFirst(std::move(waiting), queries)) {
    PlannedQuery whole = queries[i];
    whole.fallback.reset();
    PriceTuples(whole, network);
    const int64_t more = whole.reservation - queries[i].reservation;
    if (more > left) continue;
    left -= more;
    queries[i] = std::move(whole);
    dropped = true;
  }
  return dropped;
}

}  // namespace needlepoint::planning
