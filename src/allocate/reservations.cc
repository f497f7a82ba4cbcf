#include "allocate/reservations.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "allocate/budget.h"
#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/tuple_prices.h"

namespace needlepoint::allocate {
namespace {

// Each query may take this fraction of what is left of the room for surges.
constexpr int64_t kModestFraction = 512;
// A fallback is run beside the whole query, so it takes no more than this fraction of that.
constexpr int64_t kFallbackFraction = 8;
// Reservations drift, so late queries leave this fraction of what may be reserved to the others.
constexpr int64_t kSlackFraction = 8;

// Gives the query the finest fallback that takes at most so many tuples, or else its coarsest.
void FallBack(AllocatedQuery& query, int64_t most, const Network& network) {
  most = std::min(most, FixedTuples(network) + query.reservation / kFallbackFraction);
  const std::vector<AllocatedQuery> forms = CoarserForms(query, network);
  const auto form = std::find_if(forms.begin(), forms.end() - 1, [&](const AllocatedQuery& one) {
    return one.reservation <= most;
  });
  query.fallback = plan::ThresholdsOf(form->split);
  query.reservation = form->reservation;
}

std::vector<size_t> CheapestFirst(std::vector<size_t> indexes,
                                  const std::vector<AllocatedQuery>& queries) {
  std::ranges::stable_sort(indexes, {}, [&](size_t i) {
    return static_cast<double>(queries[i].expected_tuples) / WorthOf(queries[i]);
  });
  return indexes;
}

// The most that a small query or a fallback takes, when so many tuples are reserved.
int64_t SmallPrice(int64_t taken, const Network& network) {
  return FixedTuples(network) + (CapacityOf(network.config).served - taken) / kModestFraction;
}

absl::Status TooDear(int64_t price, int64_t left) {
  return OverLimit("it needs {} tuples a window, and {} are left of the stream budget", price,
                   std::max<int64_t>(left, 0));
}

// `taken` is what the other queries have reserved.
void FallBackAll(std::span<const size_t> indexes, int64_t taken,
                 std::vector<AllocatedQuery>& queries, const Network& network) {
  const int64_t most = SmallPrice(taken, network);
  ForEach(indexes.size(), [&](size_t n) { FallBack(queries[indexes[n]], most, network); });
  for (const size_t i : indexes) {
    int64_t& tuples = queries[i].reservation;
    tuples = std::min(tuples, std::max<int64_t>(CapacityOf(network.config).served - taken, 0));
    taken += tuples;
  }
}

// By name, as two versions never run at once.
std::map<std::string, int64_t> HeldBy(const std::vector<AllocatedQuery>& queries,
                                      const auto& counts) {
  std::map<std::string, int64_t> held;
  for (const AllocatedQuery& query : queries) {
    if (counts(query)) held[query.name] = std::max(held[query.name], query.reservation);
  }
  return held;
}

int64_t Sum(const std::map<std::string, int64_t>& held) {
  int64_t sum = 0;
  for (const auto& [name, tuples] : held) sum += tuples;
  return sum;
}

bool IsEarly(const AllocatedQuery& query) { return !query.IsLate(); }

}  // namespace

int64_t Reserved(const std::vector<AllocatedQuery>& queries) {
  return Sum(HeldBy(queries, [](const AllocatedQuery&) { return true; }));
}

int64_t TuplesToReserve(const std::vector<AllocatedQuery>& queries, const Config& config) {
  return CapacityOf(config).reserved - Sum(HeldBy(queries, IsEarly));
}

std::vector<std::string> ReserveFirst(std::vector<AllocatedQuery>& queries,
                                      const Network& network) {
  const Capacity capacity = CapacityOf(network.config);
  std::vector<std::string> whys(queries.size());
  // The first queries take no room for a surge from anyone.
  if (network.IsBaseline() || Reserved(queries) <= capacity.served) return whys;

  std::vector<size_t> all(queries.size());
  std::iota(all.begin(), all.end(), 0);
  int64_t taken = 0;
  std::vector<size_t> unreserved;
  for (const size_t i : CheapestFirst(std::move(all), queries)) {
    const int64_t price = queries[i].reservation;
    const int64_t left = std::max(capacity.reserved - taken, SmallPrice(taken, network));
    if (price <= std::min(left, capacity.served - taken)) {
      taken += price;
      continue;
    }
    unreserved.push_back(i);
    whys[i] = std::string(TooDear(price, left).message());
  }
  FallBackAll(unreserved, taken, queries, network);
  return whys;
}

Bookings::Bookings(const std::vector<AllocatedQuery>& running, const Network& network)
    : network_(network), held_(HeldBy(running, IsEarly)), taken_(Sum(held_)) {}

absl::Status Bookings::Book(const std::string& name, int64_t tuples, bool coarse) {
  // A new version has what its predecessor had.
  const int64_t more = tuples - held_[name];
  if (network_.IsBaseline() || more <= 0) return absl::OkStatus();
  if (coarse) return OverLimit("only a coarse form of it fits");
  const Capacity capacity = CapacityOf(network_.config);
  const bool small = more <= SmallPrice(taken_, network_);
  const int64_t left = (small ? capacity.small : capacity.reserved) - taken_;
  if (more > left) return TooDear(tuples, left);
  held_[name] += more;
  taken_ += more;
  return absl::OkStatus();
}

void GiveFallbacks(std::vector<AllocatedQuery>& queries, const Network& network) {
  const auto waits = [](const AllocatedQuery& query) { return query.IsLate() && !query.fallback; };
  std::vector<size_t> waiting;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (waits(queries[i])) waiting.push_back(i);
  }
  FallBackAll(waiting, Sum(HeldBy(queries, std::not_fn(waits))), queries, network);
}

bool DropFallbacks(std::vector<AllocatedQuery>& queries, bool calm, const Network& network) {
  const int64_t slack = CapacityOf(network.config).reserved / kSlackFraction;
  std::vector<size_t> waiting;
  int64_t left = TuplesToReserve(queries, network.config);
  for (size_t i = 0; i < queries.size(); ++i) {
    const AllocatedQuery& query = queries[i];
    if (query.fallback) {
      if (!query.IsLate() || (calm && !query.coarse)) waiting.push_back(i);
    } else {
      left -= std::max<int64_t>(query.expected_tuples - query.reservation, 0);
    }
  }
  bool dropped = false;
  for (const size_t i : CheapestFirst(std::move(waiting), queries)) {
    AllocatedQuery whole = queries[i];
    whole.fallback.reset();
    whole.SetLate(false);
    PriceTuples(whole, network);
    const bool late = queries[i].IsLate();
    const int64_t more = whole.reservation - (late ? 0 : queries[i].reservation);
    if (more > left - (late ? slack : 0)) continue;
    left -= more;
    queries[i] = std::move(whole);
    dropped = true;
  }
  return dropped;
}

}  // namespace needlepoint::allocate
