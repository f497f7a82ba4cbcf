// Which counts are refined by prefix. Their rows are added to a program that already fits, mostly
// in its last stage.
#pragma once

#include "allocate/sharing.h"

namespace needlepoint::allocate {

// The rows that a finished program's tables want. It seats the tables around the host rows.
program::ZoomRows MakeRoomToZoom(const std::vector<SharedTable>& shared, const Network& network,
                                 program::Program& program);

// The program with as many of those rows as fit.
program::Program LendZoomRows(const std::vector<SharedTable>& shared, const Network& network,
                              program::ZoomRows wanted, program::Program program);

// How many host rows fit beside a program that has its seats.
size_t HostRowsBeside(const std::vector<SharedTable>& shared, const Network& network,
                      const program::Program& program);
// Whether so many do, if it has any use for them.
absl::Status CheckHostRows(size_t rows, const std::vector<SharedTable>& shared,
                           const Network& network, const program::Program& program);

}  // namespace needlepoint::allocate
