// A run's result, in the form in which it is stored.
#pragma once

#include "dataflow/query_run.h"
#include "stream/debt_book.h"

namespace needlepoint::stream {

inline constexpr size_t kMaxRows = 100'000;

struct Finished {
  Debt debt;
  store::PackedLine line;
  std::vector<pipeline::Focus> focus;
  dataflow::Usage usage;
  std::shared_ptr<const dataflow::Hints> hints;  // For the next window's run.
};

// Cuts the result down, if need be, until it fits in the store.
Finished FinishRun(dataflow::QueryRun& run, const Debt& debt, Nanos window_length,
                   std::optional<query::Reason> stopped);

}  // namespace needlepoint::stream
