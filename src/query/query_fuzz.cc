#include "base/wire.h"
#include "query/alert_grouping.h"
#include "query/compile.h"
#include "query/result.h"

// Any bytes compile or give an error, and a query's own text compiles to the same query.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace query = needlepoint::query;
  namespace wire = needlepoint::wire;
  const std::string text(data, size);
  query::ParseResult(text, {{"a", needlepoint::Type::kAddress}, {"n"}}).IgnoreError();
  query::CheckGrouping(text, {query::Step{.columns = {{"a", needlepoint::Type::kAddress}, {"n"}}}})
      .IgnoreError();
  const auto queries = query::Compile({{"fuzz.npq", text}});
  if (!queries.ok()) return 0;
  for (const query::Query& first : *queries) {
    const auto again = query::Compile({{"again.npq", first.text}});
    NP_CHECK(again.ok() && again->size() == 1);
    NP_CHECK(wire::Encode(again->front()) == wire::Encode(first));
  }
  return 0;
}
