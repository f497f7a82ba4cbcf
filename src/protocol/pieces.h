// An answer that is larger than a credit travels in pieces. A piece proves nothing by itself.
#pragma once

#include <vector>

#include "program/readout.h"

namespace needlepoint::protocol {

// Moves so many of the section's tuples, which must be fewer than all, to a new one. The header
// stays behind.
program::Section TakePiece(program::Section& section, int64_t tuples);

// Adds the next piece of an answer to those before it.
void AddPiece(std::vector<program::Section>& answer, program::Section piece);

}  // namespace needlepoint::protocol
