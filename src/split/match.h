// Turns conditions into the rules that a switch can test, and simplifies those.
#pragma once

#include <vector>

#include "packet/packet.h"
#include "program/program.h"
#include "query/query.h"

namespace needlepoint::split {

struct Filter {
  program::Match match;               // Passes every packet that meets all the conjuncts.
  std::vector<query::Expr> residual;  // Those that it does not settle.
};

// The conjuncts' columns must be fields.
Filter MakeFilter(const std::vector<query::Expr>& conjuncts, const Topology& topology);

// Whether every packet that matches has the field.
bool Guarantees(const program::Match& match, Field field);

// Whether the expression has a value for every packet that matches. Its columns must be fields.
bool Guarantees(const program::Match& match, const query::Expr& expr);

// Drops the tests that only ask for a header which a packet with these fields must have.
program::Match Assuming(program::Match match, const std::vector<Field>& present);

// Whether the test passes for every packet that has its field, and no other.
bool OnlyTestsPresence(const program::Test& test);

// Every address that the field can hold.
std::vector<Prefix> WholeSpace(Field field);

}  // namespace needlepoint::split
