// Narrows the rows that stand for a band's unnamed keys to that band's own prefixes.
//
// Those lie among the other bands', and are too many to send. So a part gives a few wide prefixes,
// which would put every band's keys in doubt, and the owner takes the real ones from the program.
#pragma once

#include <span>
#include <vector>

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// Notes in the finished rows of a band which one they are of.
void MarkBand(uint32_t leaf, std::vector<bounds::Row>& rows);

struct RowsOfPart {
  program::Slices slices = 0;
  std::span<const bounds::Row> rows;
};

// The rows of all parts, side by side. They stay as they are if the query has no bands, if nearly
// all of an IP version's prefixes are in doubt, or if those would not fit in `max_rows`.
std::vector<bounds::Row> WithinTheirBands(const RunSetup& setup, std::span<const RowsOfPart> parts,
                                          size_t max_rows);

}  // namespace needlepoint::fetch
