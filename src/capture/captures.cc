#include "capture/captures.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/file.h"
#include "base/parallel.h"
#include "capture/capture_source.h"
#include "capture/lookalikes.h"
#include "capture/saved_index.h"
#include "capture/shared_packets.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxIndexBytes = 1 << 30;

void Warn(const fs::path& path, const CaptureIndex& index) {
  for (const std::string& warning : index.warnings) spdlog::warn("{}: {}", path.string(), warning);
}

absl::StatusOr<Lanes> Replay(std::shared_ptr<const CaptureIndex> index, uint32_t switch_index,
                             uint32_t site_index) {
  Lanes lanes(1);
  NP_ASSIGN_OR_RETURN(lanes[0], ReplayCapture(std::move(index), switch_index, site_index));
  return lanes;
}

// Lost windows get their results, as they are not known to be empty. Of a very long loss, only
// those at its ends do. Returns the others.
std::vector<Timeline::Stretch> AddLostWindows(const WindowSet& lost, std::set<Window>& replayed) {
  constexpr int64_t kMostLostWindows = 10'000;
  constexpr int64_t kLostWindowsAtAnEnd = 100;
  if (replayed.empty()) return {};
  std::vector<Timeline::Stretch> skipped;
  const WindowSet::interval_type all(*replayed.begin(), *replayed.rbegin());
  for (const auto& stretch : lost& all) {
    const Window first = stretch.lower();
    const Window last = stretch.upper();
    const int64_t kept = last - first < kMostLostWindows ? kMostLostWindows : kLostWindowsAtAnEnd;
    for (int64_t i = 0; i < kept && i <= last - first; ++i) replayed.insert({first + i, last - i});
    if (first + kept <= last - kept) skipped.push_back({first + kept, last - kept});
  }
  return skipped;
}

absl::StatusOr<CaptureIndex> LoadOrMakeIndex(const fs::path& file, std::vector<CapturePiece> pieces,
                                             Nanos window_length, const CaptureRules& rules,
                                             const CaptureExtent& known) {
  std::optional<CaptureIndex> saved =
      DecodeIndex(ReadFile(file, kMaxIndexBytes).value_or(""), pieces, window_length, rules);
  if (saved && saved->extent == known) return *std::move(saved);
  return IndexCapture(std::move(pieces), window_length, rules, known);
}

// Also lists its pieces.
absl::StatusOr<PacketSample> SampleCapture(Capture& capture, const Config& config) {
  NP_ASSIGN_OR_RETURN(capture.pieces, ListPieces(capture.path));
  NP_ASSIGN_OR_RETURN(CaptureIndex index,
                      IndexCapture(capture.pieces, config.window_length,
                                   CaptureRules::Of(config, capture.switch_name)));
  return std::move(index.sample);
}

}  // namespace

absl::Status CheckNeedsNoCapture(const Config& config, const std::string& switch_name,
                                 const std::vector<LiveInterface>& interfaces) {
  if (config.captures.contains(switch_name)) {
    return BadInput("[captures] names `{}`, which reads no capture: remove it", switch_name);
  }
  const std::vector<uint32_t> core_ports = CaptureRules::Of(config, switch_name).core_ports;
  if (interfaces.empty()) return CheckPortsAreBelow(1, "core_ports", core_ports, switch_name);
  for (const int64_t port : core_ports) {
    if (std::ranges::count(interfaces, port, &LiveInterface::in_port) > 0) continue;
    return BadInput(
        "[core_ports] names port {} of `{}`, but none of its interfaces has that `in_port`", port,
        switch_name);
  }
  return absl::OkStatus();
}

absl::StatusOr<Traffic> OpenCaptures(const fs::path& path, const Config& config, CaptureUse use,
                                     std::vector<IndexedCapture>* indexed) {
  NP_ASSIGN_OR_RETURN(const std::vector<Capture> captures, ListCaptures(path));
  NP_RETURN_IF_ERROR(CheckOtherFiles(path, captures));
  std::vector<std::string> names;
  std::ranges::transform(captures, std::back_inserter(names), &Capture::switch_name);
  std::vector<std::shared_ptr<const CaptureIndex>> indexes(captures.size());
  std::vector<std::string> saved(captures.size());
  std::vector<PacketSample> samples(captures.size());
  NP_RETURN_IF_ERROR(ParallelFor(captures.size(), CoreCount(), [&](size_t i, size_t /*thread*/) {
    NP_ASSIGN_OR_RETURN(CaptureIndex index, IndexCapture(captures[i].pieces, config.window_length,
                                                         CaptureRules::Of(config, names[i])));
    if (indexed != nullptr) saved[i] = EncodeIndex(index);
    samples[i] = std::exchange(index.sample, {});
    index.doubtful = {};  // Only a switch leaves them out.
    indexes[i] = std::make_shared<CaptureIndex>(std::move(index));
    return absl::OkStatus();
  }));

  std::set<Window> occupied;
  WindowSet lost;
  std::vector<CaptureExtent> found;
  for (size_t i = 0; i < captures.size(); ++i) {
    if (captures[i].pieces.size() > 1) {
      spdlog::info("reading {} files as the switch \"{}\"", captures[i].pieces.size(), names[i]);
    }
    if (use == CaptureUse::kReplay) NP_RETURN_IF_ERROR(indexes[i]->countable);
    Warn(captures[i].path, *indexes[i]);
    occupied.merge(indexes[i]->WindowsWithPackets());
    lost += indexes[i]->lacking;
    found.push_back(indexes[i]->extent);
    if (indexed != nullptr) indexed->push_back({found[i], std::move(saved[i]), indexes[i]});
  }
  std::vector<Timeline::Stretch> skipped;
  if (use == CaptureUse::kReplay) {
    NP_RETURN_IF_ERROR(CheckShareNoPackets(captures, samples, config));
    skipped = AddLostWindows(lost, occupied);
    for (const std::string& warning : FindLookalikes(captures, found)) spdlog::warn(warning);
  }
  Traffic traffic = {
      MakeTopology(config, names), config.window_length, ReplayTimeline(occupied), {}};
  traffic.timeline.lost = std::move(skipped);
  traffic.open = [indexes = std::move(indexes), switches = traffic.topology.switches](uint32_t i) {
    return Replay(indexes[i], i, switches[i].site);
  };
  return traffic;
}

bool IsIndexOutdated(const fs::path& path, const Config& config, const std::string& switch_name,
                     const fs::path& index_file) {
  const absl::StatusOr<std::string> saved = ReadFile(index_file, kMaxIndexBytes);
  const absl::StatusOr<std::vector<CapturePiece>> pieces = ListPieces(path);
  return saved.ok() && pieces.ok() &&
         !DecodeIndex(*saved, *pieces, config.window_length, CaptureRules::Of(config, switch_name));
}

absl::StatusOr<CaptureExtent> SurveyAddedCapture(const fs::path& path, const Config& config,
                                                 const std::string& switch_name,
                                                 const Timeline& timeline) {
  NP_ASSIGN_OR_RETURN(std::vector<CapturePiece> pieces, ListPieces(path));
  NP_ASSIGN_OR_RETURN(
      const CaptureIndex index,
      IndexCapture(std::move(pieces), config.window_length, CaptureRules::Of(config, switch_name)));
  for (const Window window : index.WindowsWithPackets()) {
    const Window next = timeline.AtOrAfter(window);
    if (next == window || next == kNever || window < timeline.stretches[0].first) continue;
    return BadInput(
        "{} has packets in window {}, which this replay skips, as its other captures pause until "
        "window {}: start a new cluster with all the captures",
        path.string(), window, next);
  }
  if (index.extent.unread_files > 0) {
    spdlog::warn("{} has other pieces beside it, which are not read: `FOLDER/NAME*` names them all",
                 path.string());
  }
  return index.extent;
}

absl::Status CheckAddsOtherPackets(Capture added, std::vector<Capture> others,
                                   const Config& config) {
  if (others.empty()) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const PacketSample sample, SampleCapture(added, config));
  return ParallelFor(others.size(), CoreCount(), [&](size_t i, size_t /*thread*/) {
    const absl::StatusOr<PacketSample> theirs = SampleCapture(others[i], config);
    if (!theirs.ok()) return absl::OkStatus();
    return CheckShareNoPackets({others[i], added}, {*theirs, sample}, config);
  });
}

absl::StatusOr<Lanes> OpenCapture(const fs::path& path, const Config& config,
                                  const std::string& switch_name, CaptureExtent& known,
                                  const fs::path& index_file) {
  NP_ASSIGN_OR_RETURN(std::vector<CapturePiece> pieces, ListPieces(path));
  NP_ASSIGN_OR_RETURN(CaptureIndex index,
                      LoadOrMakeIndex(index_file, std::move(pieces), config.window_length,
                                      CaptureRules::Of(config, switch_name), known));
  NP_RETURN_IF_ERROR(index.countable);
  Warn(path, index);
  if (index.counts_nothing) index.runs = {CaptureIndex::Run()};
  if (const CaptureExtent& now = index.extent; known.packets == 0) {
    known = now;
  } else if (now.packets > 0) {
    known = {std::min(known.first, now.first), std::max(known.last, now.last),
             std::max(known.packets, now.packets), known.unread_files};
  }
  return Replay(std::make_shared<CaptureIndex>(std::move(index)), 0, 0);
}

}  // namespace needlepoint
