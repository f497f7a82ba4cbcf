// Packets and bits a second, which become counts of packets and bytes once the window is known.
#pragma once

#include <array>
#include <string_view>

#include "base/time.h"
#include "query/query.h"

namespace needlepoint::query {

// One of it is `amount` packets or bytes in so many seconds.
struct RateUnit {
  std::string_view name;
  int64_t amount = 1;
  int64_t seconds = 1;
};

// Null if the word is none.
const RateUnit* FindRateUnit(std::string_view word);

// Also `mbps` or `Gbit`.
bool ResemblesRateUnit(std::string_view word);

// Without kRate: each is what its rate comes to in one of the query's windows. That is rounded
// toward zero only after the arithmetic on it. Each Reach is in those windows too.
Query ForWindow(Query query, Nanos window_length);

// Whether it does arithmetic on a rate whose unit is no whole number of packets or bytes a window.
bool ComputesWithFractions(const Query& query, Nanos window_length);

}  // namespace needlepoint::query
