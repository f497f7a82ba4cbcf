// A leaf that is keyed by `switch` or `site` has a reader for each, over only that one's switches.
#pragma once

#include <span>
#include <vector>

#include "dataflow/reader.h"

namespace needlepoint::dataflow {

// The switches of each of the leaf's readers.
std::vector<std::vector<uint32_t>> SwitchesByOrigin(const Leaf& leaf, const Topology& topology);

// Adds the rows of the reader of `switches` to those of its leaf.
void AddRowsOfOrigin(const Leaf& leaf, const Topology& topology, std::span<const uint32_t> switches,
                     Relation own, Relation& all);

// What the readers of one leaf want pinned, and what they report.
pipeline::Focus FocusOf(std::span<Reader* const> readers);
void ReportAll(std::span<Reader* const> readers, LeafUsage& usage);

}  // namespace needlepoint::dataflow
