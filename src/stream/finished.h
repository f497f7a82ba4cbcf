// A run's result, in the form in which it is stored.
#pragma once

#include "dataflow/assemble.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

inline constexpr size_t kMaxRows = 100'000;

struct Finished {
  Pending pending;
  store::PackedLine line;
  dataflow::Usage usage;
  size_t rows = 0;
};

// Cuts the result down, if need be, until it fits in the store.
Finished FinishResult(const dataflow::RunSetup& setup, std::span<const dataflow::Findings> parts,
                      const Pending& pending, Nanos window_length);

}  // namespace needlepoint::stream
