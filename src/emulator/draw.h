// The agent's part of a draw: choosing among the spills that it holds. See program::Draw.
#pragma once

#include <span>
#include <vector>

#include "emulator/sealed_table.h"

namespace needlepoint::emulator {

// Up to `limit` records, from these runs of the view's entries. Notes the others in `withheld`.
std::vector<program::Drawn> DrawFrom(SealedTable& table, const program::View& view,
                                     std::span<const SealedTable::Entries> runs,
                                     const program::Draw& draw, uint32_t limit,
                                     program::Withheld& withheld);

}  // namespace needlepoint::emulator
