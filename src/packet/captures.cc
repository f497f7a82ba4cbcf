#include "packet/captures.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/parallel.h"
#include "packet/capture_source.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

// These cannot be read. To pass over such a capture would leave out its switch's packets.
constexpr std::array kOtherCompressions = {".bz2", ".lz4", ".xz", ".zip", ".zst", ".7z"};

bool HasCaptureExtension(const fs::path& name) {
  return name.extension() == ".pcap" || name.extension() == ".pcapng";
}

fs::path UncompressedName(const fs::path& path) {
  return path.extension() == ".gz" ? path.stem() : path.filename();
}

CaptureFile Named(const fs::path& path) {
  const fs::path name = UncompressedName(path);
  return {HasCaptureExtension(name) ? name.stem() : name, path};
}

bool IsHidden(const fs::path& path) { return path.filename().string().starts_with('.'); }

// A file with a capture's name is listed whatever it holds, so that damage is not passed over.
bool IsCapture(const fs::directory_entry& entry) {
  std::error_code ignored;
  if (IsHidden(entry) || entry.is_directory(ignored)) return false;
  const bool packed = std::ranges::count(kOtherCompressions, entry.path().extension()) > 0;
  return HasCaptureExtension(packed ? entry.path().stem() : UncompressedName(entry)) ||
         (entry.is_regular_file(ignored) && CaptureReader::StartsLikeCapture(entry));
}

// An archive, a subfolder or another format may hold packets that the user expects to be counted.
void WarnOfOthers(const fs::path& folder, const std::vector<CaptureFile>& captures) {
  std::set<fs::path> others;
  std::error_code not_a_folder;
  for (const fs::path& path : fs::directory_iterator(folder, not_a_folder)) {
    if (!IsHidden(path)) others.insert(path);
  }
  for (const CaptureFile& capture : captures) others.erase(capture.path);
  if (others.empty()) return;
  spdlog::warn("not a pcap or pcapng file, so left out: {}{}", others.begin()->string(),
               others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : "");
}

absl::StatusOr<Lanes> Replay(std::shared_ptr<const CaptureIndex> index, uint32_t switch_index,
                             uint32_t site_index) {
  Lanes lanes(1);
  NP_ASSIGN_OR_RETURN(lanes[0], ReplayCapture(std::move(index), switch_index, site_index));
  return lanes;
}

}  // namespace

absl::StatusOr<std::vector<CaptureFile>> ListCaptures(const fs::path& path) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) return std::vector{Named(path)};
  if (fs::is_other(path, error)) {
    return BadInput("{} is a pipe or a device, but a capture is read twice: save it to a file",
                    path.string());
  }
  std::vector<CaptureFile> files;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (IsCapture(*entry)) files.push_back(Named(*entry));
  }
  if (error) return BadInput("cannot read {}: {}", path.string(), error.message());
  if (files.empty()) return BadInput("{} holds no pcap or pcapng file", path.string());

  std::ranges::sort(files, {}, &CaptureFile::switch_name);
  const auto twin = std::ranges::adjacent_find(files, {}, &CaptureFile::switch_name);
  if (twin != files.end()) {
    return BadInput("{} and {} would both be the switch \"{}\"; rename one", twin[0].path.string(),
                    twin[1].path.string(), twin->switch_name);
  }
  return files;
}

absl::StatusOr<Traffic> OpenCaptures(const fs::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology) {
  NP_ASSIGN_OR_RETURN(const std::vector<CaptureFile> files, ListCaptures(path));
  WarnOfOthers(path, files);
  std::vector<std::shared_ptr<const CaptureIndex>> indexes(files.size());
  NP_RETURN_IF_ERROR(ParallelFor(files.size(), CoreCount(), [&](size_t i, size_t /*thread*/) {
    NP_ASSIGN_OR_RETURN(indexes[i], IndexCapture(files[i].path, window_length));
    return absl::OkStatus();
  }));

  std::vector<std::string> names;
  std::set<Window> occupied;
  for (size_t i = 0; i < files.size(); ++i) {
    names.push_back(files[i].switch_name);
    for (const auto& [window, span] : indexes[i]->windows) occupied.insert(window);
  }
  Traffic traffic = {make_topology(names), window_length, ReplayTimeline(occupied), {}};
  NP_CHECK(traffic.topology.switches.size() == files.size());
  traffic.open = [indexes = std::move(indexes), switches = traffic.topology.switches](uint32_t i) {
    return Replay(indexes[i], i, switches[i].site);
  };
  return traffic;
}

absl::StatusOr<Lanes> OpenCapture(const fs::path& file, Nanos window_length, uint32_t switch_index,
                                  uint32_t site_index) {
  NP_ASSIGN_OR_RETURN(auto index, IndexCapture(file, window_length));
  return Replay(std::move(index), switch_index, site_index);
}

}  // namespace needlepoint
