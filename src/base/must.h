// For tests, whose set-up cannot go on after a failure.
#pragma once

#include "base/status.h"

namespace needlepoint {

// The value, or an abort that shows the error.
template <typename T>
T Must(absl::StatusOr<T> result) {
  if (!result.ok()) fmt::print(stderr, "{}\n", result.status().ToString());
  NP_CHECK(result.ok());
  return *std::move(result);
}

}  // namespace needlepoint
