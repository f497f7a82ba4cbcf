#include "query/scope.h"

#include "query/limits.h"

namespace needlepoint::query {

absl::Status Scope::Charge(const Span& where, size_t count) {
  terms += count;
  definitions.terms += count;
  if (terms > kMaxTermsPerQuery) {
    return ErrorAt(where, fmt::format("a query may expand to at most {} terms", kMaxTermsPerQuery),
                   "test a large set once, in a `let`, or split the query");
  }
  if (definitions.terms > kMaxTermsInAll) {
    return ErrorAt(where, fmt::format("the files may expand to at most {} terms", kMaxTermsInAll),
                   "add the queries in smaller batches");
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
