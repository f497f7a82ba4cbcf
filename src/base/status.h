// Expected failures travel as absl::Status; broken invariants abort.
// kInvalidArgument means bad input (exit status 2), kResourceExhausted a refusal (exit status 3).
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/format.h"

#define NP_CHECK(condition)                                                                \
  do {                                                                                     \
    if (!(condition)) [[unlikely]] {                                                       \
      fmt::print(stderr, "{}:{}: broken invariant: {}\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                        \
    }                                                                                      \
  } while (false)

#define NP_RETURN_IF_ERROR(expression)                                            \
  do {                                                                            \
    if (absl::Status np_status = (expression); !np_status.ok()) return np_status; \
  } while (false)

#define NP_JOIN_EXPANDED(a, b) a##b
#define NP_JOIN(a, b) NP_JOIN_EXPANDED(a, b)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` is a declaration.
#define NP_ASSIGN_OR_RETURN(target, expression)                                         \
  auto NP_JOIN(np_result, __LINE__) = (expression);                                     \
  if (!NP_JOIN(np_result, __LINE__).ok()) return NP_JOIN(np_result, __LINE__).status(); \
  target = *std::move(NP_JOIN(np_result, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)

namespace needlepoint {

template <typename... Args>
absl::Status BadInput(fmt::format_string<Args...> format, Args&&... args) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
absl::Status OverLimit(fmt::format_string<Args...> format, Args&&... args) {
  return absl::ResourceExhaustedError(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace needlepoint
