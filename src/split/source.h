// What a leaf asks the switches to count, before any room is found for it.
#pragma once

#include <optional>
#include <vector>

#include "program/program.h"

namespace needlepoint::split {

struct Source {
  program::Table shape;  // Without regions or seats. It has routes only if it has region keys.
  // Only packets whose `scope_field` lies in `scope` count. The scope is kept out of the match, so
  // that sources which differ only in scope can share a table. It is sorted and disjoint. Without
  // an address to route by there is neither.
  std::optional<Field> scope_field;
  std::vector<Prefix> scope;
};

// Moves the best address test of the shape's match into the scope. Without one, the scope is all
// the addresses of one of its keys.
Source MakeSource(program::Table shape);

// The key that holds enough of the scope's field to tell whether it is in the scope.
std::optional<uint32_t> ScopedKey(const Source& source);

// The same packets, with a scope that this key can be tested against. None if it has another.
std::optional<Source> ScopedByKey(Source source, uint32_t key);

// For a part of its scope that is not empty.
Source WithScope(Source source, std::vector<Prefix> scope);

bool IsNetworkWide(const Source& source);

// Whether the match takes only what opens or probes a connection, where pairs hardly repeat.
bool OnlyOpens(const program::Table& shape);

// The fields that a packet must have to be counted.
std::vector<Field> CountedFields(const program::Table& shape);

}  // namespace needlepoint::split
