// Answers an Ask from a sealed table. readout.h defines what each part means.
#pragma once

#include "pipeline/sealed_table.h"

namespace needlepoint::pipeline {

// The view is one of the table's. `names` is ProgramLayout's.
Section AnswerAsk(const Ask& ask, const View& view, SealedTable& table, const Topology& names);

}  // namespace needlepoint::pipeline
