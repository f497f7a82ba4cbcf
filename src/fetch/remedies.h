// Picks what to ask next for the rows of an answer that are not exact.
#pragma once

#include <optional>
#include <vector>

#include "fetch/reader_set.h"

namespace needlepoint::fetch {

// The most useful first. Nothing if it changed a reader instead, so that the answer must be
// evaluated again. In `triage`, a row that is certain needs no more.
std::optional<std::vector<Proposal>> ChooseRemedies(const bounds::Relation& answer,
                                                    ReaderSet& readers, bool triage);

}  // namespace needlepoint::fetch
