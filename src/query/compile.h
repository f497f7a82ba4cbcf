// From .npq text to checked queries. Errors show file, line, a caret and a likely fix.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::query {

// The texts of CSV files in UTF-8, by PathOfTable.
using TableTexts = std::map<std::string, std::shared_ptr<const std::string>>;

struct SourceFile {
  std::string path;
  std::string text;
  std::shared_ptr<const TableTexts> tables;  // May be null. Files that came together share it.
};

// Where the table lies that the file names by this path.
std::string PathOfTable(const SourceFile& file, const std::string& written);

// The file with one table, which it names by the path `written`.
SourceFile WithTable(SourceFile file, const std::string& written, std::string text);

// Reads the tables that the files declare.
absl::Status ReadTables(std::vector<SourceFile>& files);

// The paths by which the file names its tables' files, as they are written.
std::vector<std::string> TablePathsIn(const SourceFile& file);

// Whether they have a query, and a table that only a cluster can find by its hash.
bool NeedStoredTables(const std::vector<SourceFile>& files);

// Files that declare only the query's tables. After those, its text compiles in any process.
std::vector<SourceFile> DeclarationsOfTables(const Query& query,
                                             const std::vector<SourceFile>& files);

// A .npq file, or every one under a folder, in name order, with their tables.
absl::StatusOr<std::vector<SourceFile>> ReadSources(const std::filesystem::path& path);

// The files of queries/, as built into the program.
const std::vector<SourceFile>& StockSources();

// Without a byte order mark or carriage returns.
SourceFile Cleaned(const SourceFile& file);

// The files share their constants, tables and templates, and may use the stock templates.
absl::StatusOr<std::vector<Query>> Compile(const std::vector<SourceFile>& files);

// For a text that was accepted before, maybe by an earlier release. It keeps its meaning, though
// Compile would refuse how a number in it is typed, its label `group_alerts_by`, or an empty table.
absl::StatusOr<std::vector<Query>> CompileAllStored(const std::vector<SourceFile>& files);
absl::StatusOr<std::vector<Query>> CompileStored(const SourceFile& file);

// What the files' queries give as `every`. It is quicker than compiling, and skips a bad file.
std::set<Nanos> WindowLengthsIn(const std::vector<SourceFile>& files);

// How many of its own windows back the query reads through `previous`.
int Lookback(const Query& query);

}  // namespace needlepoint::query
