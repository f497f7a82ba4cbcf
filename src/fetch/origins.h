// A leaf that is keyed by `switch` or `site` has a reader for each, over only that one's switches.
#pragma once

#include <span>
#include <vector>

#include "fetch/reader.h"

namespace needlepoint::fetch {

// The switches of each of the leaf's readers.
std::vector<std::vector<uint32_t>> SwitchesByOrigin(const bounds::Leaf& leaf,
                                                    const Topology& topology);

// Adds the rows of the reader of `switches` to those of its leaf.
void AddRowsOfOrigin(const bounds::Leaf& leaf, const Topology& topology,
                     std::span<const uint32_t> switches, bounds::Relation own,
                     bounds::Relation& all);

// What the readers of one leaf want pinned, and what they report.
program::Focus FocusOf(std::span<Reader* const> readers);
void ReportAll(std::span<Reader* const> readers, LeafUsage& usage);

}  // namespace needlepoint::fetch
