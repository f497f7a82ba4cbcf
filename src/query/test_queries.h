// For tests: queries from text that is known to be valid.
#pragma once

#include <string>
#include <vector>

#include "base/must.h"
#include "query/compile.h"

namespace needlepoint::query {

inline std::vector<Query> CompileText(const std::string& text) {
  return Must(Compile({{"test.npq", text}}));
}

inline Query CompileBody(const std::string& body, const std::string& name = "q") {
  return CompileText(fmt::format("query {} {{ {} }}", name, body)).front();
}

// The body may use the table `t`.
inline Query CompileWithTable(const std::string& body, const std::string& csv,
                              const std::string& name = "q") {
  const std::string text =
      fmt::format("table t from \"t.csv\" by prefix; query {} {{ {} }}", name, body);
  return Must(Compile({WithTable({"test.npq", text}, "t.csv", csv)})).front();
}

}  // namespace needlepoint::query
