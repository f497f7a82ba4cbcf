// Runs trials, and judges every result against the reference evaluator.
#pragma once

#include "property/trial.h"

namespace needlepoint::property {

// How often each thing happened, to show that the trials reach it.
using Tally = std::map<std::string, int64_t>;

// The first broken promise, if any, is the error.
absl::Status RunTrial(const Trial& trial, Tally& tally);

// A smaller trial that fails too.
Trial Shrink(Trial failing);

}  // namespace needlepoint::property
