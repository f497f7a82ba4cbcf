#include "cli/output_file.h"

#include "base/file.h"
#include "capture/captures.h"
#include "query/compile.h"

namespace needlepoint::cli {
namespace {

absl::StatusOr<std::vector<std::string>> ListInputFiles(const deploy::InputOptions& inputs) {
  std::vector<std::string> files = {inputs.scenario, inputs.config};
  if (!inputs.queries.empty()) {
    NP_ASSIGN_OR_RETURN(const auto sources, query::ReadSources(inputs.queries));
    for (const query::SourceFile& source : sources) files.push_back(source.path);
    for (const auto& [path, text] : *sources[0].tables) files.push_back(path);
  }
  for (const std::string& folder : {inputs.traces, inputs.train}) {
    if (folder.empty()) continue;
    NP_ASSIGN_OR_RETURN(const auto captures, ListCaptures(folder));
    for (const Capture& capture : captures) {
      for (const CapturePiece& piece : capture.pieces) files.push_back(piece.path);
    }
  }
  return files;
}

}  // namespace

absl::Status CheckNotAnInput(const std::string& path, const deploy::InputOptions& inputs) {
  std::error_code absent;
  if (!std::filesystem::is_regular_file(path, absent)) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const std::vector<std::string> files, ListInputFiles(inputs));
  for (const std::string& file : files) {
    if (std::filesystem::equivalent(path, file, absent)) {
      return BadInput("{} is one of the inputs: write to another file", path);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckApart(const std::string& output, const std::string& other) {
  namespace fs = std::filesystem;
  if (output.empty() || other.empty()) return absl::OkStatus();
  std::error_code absent;
  const bool device = fs::is_other(output, absent);  // Such as /dev/null, or a pipe.
  const auto resolve = [&](const fs::path& path) {
    return fs::weakly_canonical(fs::absolute(path), absent);
  };
  if (device || resolve(output) != resolve(other)) return absl::OkStatus();
  return BadInput("{} is named twice: write to another file", output);
}

absl::Status OpenOutput(const std::string& path, std::ofstream& file) {
  if (path.empty()) return absl::OkStatus();
  file.open(path);
  return file ? absl::OkStatus()
              : absl::InvalidArgumentError(SystemError("cannot write " + path).message());
}

}  // namespace needlepoint::cli
