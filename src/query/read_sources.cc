#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "query/compile.h"
#include "query/limits.h"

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

}  // namespace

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
  return files;
}

}  // namespace needlepoint::query
