// For the invariants of a query's computation, which must not end a stream node.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

// Like NP_CHECK, but it throws. See stream/contained.h.
#define NP_REQUIRE(condition)                                                          \
  do {                                                                                 \
    if (!(condition)) [[unlikely]] {                                                   \
      throw std::logic_error(                                                          \
          fmt::format("{}:{}: broken invariant: {}", __FILE__, __LINE__, #condition)); \
    }                                                                                  \
  } while (false)
