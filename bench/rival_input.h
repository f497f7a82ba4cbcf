// A scenario's packets and queries, in forms that a SQL engine can take.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "packet/source.h"
#include "query/query.h"

namespace needlepoint {

// A CSV file with a header, and a column for each field that the queries read. Addresses are
// integers, and an absent value is empty.
absl::Status WritePacketsAsCsv(const std::vector<PacketBatch>& batches, const Topology& topology,
                               const std::vector<query::Query>& queries,
                               const std::filesystem::path& file);

// The query's steps.
nlohmann::json QueryAsJson(const query::Query& query);

}  // namespace needlepoint
