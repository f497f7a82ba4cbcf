#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "query/compile.h"
#include "query/csv_rows.h"
#include "query/limits.h"
#include "query/parser.h"

namespace needlepoint::query {
namespace {

namespace fs = std::filesystem;

// Skips hidden entries, such as .git and editors' lock files. Follows links, or `--prune` would
// remove the queries of a linked folder. For the same reason a broken link is an error.
absl::StatusOr<std::vector<fs::path>> FindQueryFiles(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  std::set<fs::path> linked = {fs::canonical(folder, error)};  // So that a cycle of links ends.
  constexpr auto kFollow = fs::directory_options::follow_directory_symlink;
  for (fs::recursive_directory_iterator entry(folder, kFollow, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with('.')) {
      entry.disable_recursion_pending();
    } else if (std::error_code broken; !fs::exists(entry->status(broken))) {
      return BadInput("{}: {}", entry->path().string(), broken.message());
    } else if (std::error_code ignored;
               entry->is_symlink(ignored) && entry->is_directory(ignored)) {
      if (!linked.insert(fs::canonical(*entry, ignored)).second) entry.disable_recursion_pending();
    } else if (std::error_code ignored;
               absl::EqualsIgnoreCase(entry->path().extension().string(), ".npq") &&
               !entry->is_directory(ignored)) {
      paths.push_back(entry->path());
    }
  }
  if (error) return BadInput("{}: {}", folder.string(), error.message());
  if (paths.empty()) return BadInput("{}: no .npq files in this folder", folder.string());
  std::ranges::sort(paths);
  std::set<fs::path> files;  // Several links may lead to one.
  std::erase_if(paths, [&](const fs::path& path) {
    return !files.insert(fs::weakly_canonical(path, error)).second && !error;
  });
  return paths;
}

// None if it does not parse: Compile will say why.
std::vector<syntax::Constant> TablesDeclaredIn(const SourceFile& clean) {
  std::vector<syntax::Constant> tables = Parse(clean).value_or(syntax::File{}).constants;
  std::erase_if(tables, [](const syntax::Constant& one) { return one.table_keys.empty(); });
  return tables;
}

}  // namespace

std::string PathOfTable(const SourceFile& file, const std::string& written) {
  // What comes through a pipe lies in no folder.
  if (file.path == "/dev/stdin" || file.path.starts_with("/dev/fd/")) return written;
  return fs::path(file.path).parent_path() / written;
}

SourceFile WithTable(SourceFile file, const std::string& written, std::string text) {
  file.tables = std::make_shared<const TableTexts>(TableTexts{
      {PathOfTable(file, written), std::make_shared<const std::string>(std::move(text))}});
  return file;
}

absl::Status ReadTables(std::vector<SourceFile>& files) {
  std::map<fs::path, std::shared_ptr<const std::string>> texts;
  const auto by_path = std::make_shared<TableTexts>();
  size_t bytes = 0;
  for (SourceFile& file : files) {
    file.tables = by_path;
    const SourceFile clean = Cleaned(file);
    for (const syntax::Constant& constant : TablesDeclaredIn(clean)) {
      const auto& written = std::get<std::string>(constant.term.value);
      const std::string path = PathOfTable(file, written);
      if (written.starts_with(kTableIdPrefix)) continue;
      std::error_code missing;
      std::shared_ptr<const std::string>& text = texts[fs::canonical(path, missing)];
      if (text == nullptr || missing) {
        const absl::StatusOr<std::string> read = ReadFile(path, kMaxTableBytes);
        if (!read.ok()) {
          return ErrorAt(constant.term.span, std::string(read.status().message()),
                         "name a CSV file, by its path from this file's folder");
        }
        NP_ASSIGN_OR_RETURN(std::string utf8, AsUtf8(path, *read));
        NP_RETURN_IF_ERROR(CheckTableSize(path, bytes += utf8.size()));
        text = std::make_shared<const std::string>(std::move(utf8));
      }
      (*by_path)[path] = text;
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> TablePathsIn(const SourceFile& file) {
  std::vector<std::string> paths;
  const SourceFile clean = Cleaned(file);
  for (const syntax::Constant& table : TablesDeclaredIn(clean)) {
    const auto& written = std::get<std::string>(table.term.value);
    if (!written.starts_with(kTableIdPrefix)) paths.push_back(written);
  }
  return paths;
}

bool NeedStoredTables(const std::vector<SourceFile>& files) {
  bool has_query = false;
  bool has_hash = false;
  for (const SourceFile& file : files) {
    const SourceFile clean = Cleaned(file);
    has_query |= !Parse(clean).value_or(syntax::File{}).queries.empty();
    for (const syntax::Constant& table : TablesDeclaredIn(clean)) {
      has_hash |= std::get<std::string>(table.term.value).starts_with(kTableIdPrefix);
    }
  }
  return has_query && has_hash;
}

std::vector<SourceFile> DeclarationsOfTables(const Query& query,
                                             const std::vector<SourceFile>& files) {
  const SourceFile own{.text = query.text};
  std::set<std::string_view> names;
  for (const syntax::Constant& table : TablesDeclaredIn(own)) names.insert(table.name.Text());
  std::vector<SourceFile> declarations;
  for (const SourceFile& file : files) {
    const SourceFile clean = Cleaned(file);
    for (const syntax::Constant& table : TablesDeclaredIn(clean)) {
      if (names.erase(table.name.Text()) == 0) continue;
      declarations.push_back({file.path, std::string(table.whole.Text()), file.tables});
    }
  }
  return declarations;
}

absl::StatusOr<std::vector<SourceFile>> ReadSources(const fs::path& path) {
  std::vector<fs::path> paths = {path};
  if (std::error_code ignored; fs::is_directory(path, ignored)) {
    NP_ASSIGN_OR_RETURN(paths, FindQueryFiles(path));
  }
  std::vector<SourceFile> files;
  size_t bytes = 0;
  for (const fs::path& file : paths) {
    NP_ASSIGN_OR_RETURN(std::string text, ReadFile(file, kMaxSourceBytes));
    bytes += text.size();
    NP_RETURN_IF_ERROR(CheckSourceSize(file.string(), bytes));
    files.push_back({file.string(), std::move(text)});
  }
  // A failed copy must not pass for a wish to run no queries.
  if (bytes == 0) return BadInput("{}: it is empty", path.string());
  NP_RETURN_IF_ERROR(ReadTables(files));
  return files;
}

}  // namespace needlepoint::query
