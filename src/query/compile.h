// From .npq text to checked queries. Errors show file, line, a caret and a likely fix.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::query {

struct SourceFile {
  std::string path;
  std::string text;
};

// A .npq file, or every one under a folder, in name order.
absl::StatusOr<std::vector<SourceFile>> ReadSources(const std::filesystem::path& path);

// The files of queries/, as built into the program.
const std::vector<SourceFile>& StockSources();

// The files share their constants and templates, and may use the stock templates.
absl::StatusOr<std::vector<Query>> Compile(const std::vector<SourceFile>& files);

// For a text that was accepted before, maybe by an earlier release. It keeps its meaning, though
// Compile would refuse how a number in it is typed.
absl::StatusOr<std::vector<Query>> CompileStored(const SourceFile& file);

// How many windows back the query reads through `previous`.
int Lookback(const Query& query);

}  // namespace needlepoint::query
