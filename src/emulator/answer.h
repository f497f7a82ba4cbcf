// Answers an Ask from a sealed table. readout.h defines what each part means.
#pragma once

#include "emulator/sealed_table.h"

namespace needlepoint::emulator {

// The view is one of the table's. `names` is ProgramLayout's.
program::Section AnswerAsk(const program::Ask& ask, const program::View& view, SealedTable& table,
                           const Topology& names);

}  // namespace needlepoint::emulator
