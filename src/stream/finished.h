// A run's result, in the form in which it is stored.
#pragma once

#include <absl/functional/function_ref.h>

#include "fetch/assemble.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

inline constexpr size_t kMaxRows = 100'000;

struct Finished {
  Window Last() const { return pending.window + repeats.count * repeats.period; }
  size_t Bytes() const { return line.bytes.size() + (puts.empty() ? 0 : puts[0].value.size()); }

  Pending pending;
  store::PackedLine line;
  fetch::Usage usage;
  size_t rows = 0;
  // Kept only for a query with a fallback, until its two runs are merged.
  std::shared_ptr<const query::Result> result;
  store::Repeats
      repeats;  // With these, `line` is that of the last window, and not the pending one.
  fetch::KeptWindow kept;
  std::vector<store::Operation> puts;  // In place of that, once the Keeper has had it.
  std::optional<store::Experience> experience;
  bool exact = false;             // As the line says. `usage` goes only by the rows.
  std::vector<uint64_t> keys;     // See HashKeys.
  std::vector<uint32_t> missing;  // The switches that it names for its own window.
  bool yields = false;            // Until the deadline, it leaves the commit to a better result.
};

// Sets all that says which result it is.
void NameResult(const Pending& pending, Nanos window_length, query::Result& result);

using FormatFunction = absl::FunctionRef<std::string(const query::Result&)>;

// Has the result made with fewer and fewer rows, and gives the line of the first that fits.
store::PackedLine CutToFit(absl::FunctionRef<query::Result&(size_t max_rows)> make,
                           FormatFunction format);

// Cuts the result down, if need be, until it fits in the store.
Finished FinishResult(const fetch::RunSetup& setup, std::span<const fetch::Findings> parts,
                      const Pending& pending, Nanos window_length);

// Of two results for one window, the one with more rows, and with it the rows whose keys only the
// other names. A row that is listed is certain, so those lie within its affected keys. Suspects
// that can raise alerts are merged too.
Finished MergeResults(Finished whole, Finished fallback);

}  // namespace needlepoint::stream
