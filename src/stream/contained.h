// Keeps a query whose computation throws from ending the process. The query is stored, so each
// node that took it over would end in the same way.
#pragma once

#include "stream/finished.h"
#include "stream/run_setup.h"

namespace needlepoint::stream {

// The findings of a whole query whose computation has failed: every key is in doubt.
fetch::Findings FailedFindings(const fetch::RunSetup& setup);

// Once one of its runs has thrown, that asks for nothing more, and ends with FailedFindings.
RunFactory Contained(RunFactory make_run);

// fetch::NothingFound and FinishResult, which fall back on FailedFindings.
fetch::Findings ContainedNothingFound(const fetch::RunSetup& setup);
Finished ContainedResult(const fetch::RunSetup& setup, std::span<const fetch::Findings> parts,
                         const Pending& pending, Nanos window_length);

// For work that only hastens an alert.
void Contain(Window window, absl::FunctionRef<void()> work);

// A result whose rows are those of the whole query that QueryRun::Proved shows to be certain.
query::Result ContainedProof(const fetch::RunSetup& setup, const fetch::Findings& proved,
                             size_t max_rows);

}  // namespace needlepoint::stream
