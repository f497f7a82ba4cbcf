// Tells networks that lack their lengths from a list of hosts.
#pragma once

#include <span>

#include "query/table.h"

namespace needlepoint::query {

// Whether it begins a network of the usual length.
bool IsRound(const Prefix& address);

// Whether these addresses begin networks, by what another of the table's
// `columns` holds, which is a length, a mask or a range's end.
bool BeginNetworks(const TableColumn& addresses, std::span<const TableColumn> columns);

}  // namespace needlepoint::query
