// Clients' large jobs have threads of their own, so that they never queue before alerts or plans.
// Readers' are apart from the operators'. See Environment::OffloadApart.
#pragma once

#include "api/http.h"

namespace needlepoint::api {

inline constexpr size_t kAlertCountingLane = 10;  // The archive and the feeds have the first ones.

inline size_t AlertListingLane(const control::Caller& caller) { return IsReader(caller) ? 11 : 12; }
inline size_t TableReadingLane(const control::Caller& caller) { return IsReader(caller) ? 13 : 14; }

}  // namespace needlepoint::api
