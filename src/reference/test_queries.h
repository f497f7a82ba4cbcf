// Queries for the tests of this folder.
#pragma once

#include <gtest/gtest.h>

#include <string>

#include "query/compile.h"

namespace needlepoint::reference {

inline query::Query Compiled(const std::string& body, const std::string& name = "q") {
  const auto queries = query::Compile({{"test.npq", "query " + name + " {" + body + "}"}});
  EXPECT_TRUE(queries.ok()) << queries.status();
  return queries->at(0);
}

}  // namespace needlepoint::reference
