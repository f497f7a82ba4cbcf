#include "traffic/scenario_files.h"

#include <algorithm>
#include <set>

#include "base/file.h"
#include "base/parallel.h"
#include "capture/pcap_writer.h"
#include "packet/timeline.h"

namespace needlepoint::traffic {
namespace {

namespace fs = std::filesystem;

constexpr double kBytesPerPacket = 75;  // Its record and headers, on average.

fs::path CaptureName(const Topology::Switch& at) { return at.name + ".pcap"; }

// Returns the bytes that replacing the captures in `folder` frees.
absl::StatusOr<uintmax_t> CheckReplaceable(const Traffic& traffic, const fs::path& folder) {
  if (!fs::is_directory(folder)) return 0;
  std::set<fs::path> names;
  if (CountWindows(traffic.timeline) > 0) {
    for (const Topology::Switch& at : traffic.topology.switches) names.insert(CaptureName(at));
  }
  uintmax_t bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (!names.contains(entry.path().filename()) || !entry.is_regular_file()) {
      return BadInput("{} is not part of this scenario; move it, or pick another folder",
                      entry.path().string());
    }
    bytes += entry.file_size();
  }
  return bytes;
}

// The lane that is furthest behind goes next, which keeps the file nearly in time order.
absl::Status CopyLanes(Lanes& lanes, Nanos end, PcapWriter& writer) {
  const auto batch = std::make_unique<PacketBatch>();
  std::vector<Nanos> reached(lanes.size());
  while (true) {
    const auto behind = std::ranges::min_element(reached);
    if (*behind == end) return absl::OkStatus();
    NP_RETURN_IF_ERROR(lanes[behind - reached.begin()]->Read(end, *batch));
    NP_RETURN_IF_ERROR(writer.Write(*batch));
    *behind = batch->size == 0 ? end : batch->times[batch->size - 1];
  }
}

absl::Status WriteCaptures(const Traffic& traffic, const fs::path& folder) {
  if (CountWindows(traffic.timeline) == 0) return absl::OkStatus();
  NP_RETURN_IF_ERROR(MakeFolder(folder));
  const auto& switches = traffic.topology.switches;
  const Nanos end = (traffic.timeline.stretches.back().last + 1) * traffic.window_length;
  return ParallelFor(switches.size(), CoreCount(), [&](size_t i, size_t) -> absl::Status {
    NP_ASSIGN_OR_RETURN(Lanes lanes, traffic.open(i));
    NP_ASSIGN_OR_RETURN(const auto writer, PcapWriter::Create(folder / CaptureName(switches[i])));
    NP_RETURN_IF_ERROR(CopyLanes(lanes, end, *writer));
    return writer->Close();
  });
}

}  // namespace

query::TableTexts TableFilesOf(const Scenario& scenario) {
  const query::SourceFile queries = scenario.Queries();
  query::TableTexts files;
  for (const std::string& written : query::TablePathsIn(queries)) {
    const auto table = queries.tables->find(query::PathOfTable(queries, written));
    if (table != queries.tables->end() && fs::path(written).is_relative())
      files[written] = table->second;
  }
  return files;
}

absl::Status WriteScenarioQueries(const Scenario& scenario, const fs::path& folder) {
  const query::SourceFile queries = scenario.Queries();
  NP_RETURN_IF_ERROR(query::Compile({queries}).status());
  const query::TableTexts tables = TableFilesOf(scenario);
  for (const auto& [written, text] : tables) {
    if (*fs::path(written).lexically_normal().begin() == "..") {
      return BadInput("the table {} would lie outside {}; put it beside the queries that name it",
                      written, folder.string());
    }
  }
  NP_RETURN_IF_ERROR(MakeFolder(folder));
  for (const auto& [written, text] : tables) {
    NP_RETURN_IF_ERROR(MakeFolder((folder / written).parent_path()));
    NP_RETURN_IF_ERROR(ReplaceFile(folder / written, *text));
  }
  return ReplaceFile(folder / "queries.npq", queries.text);
}

absl::Status WriteScenarioFiles(const Scenario& scenario, const fs::path& folder) {
  const auto parts = {std::pair(scenario.traffic(), folder / "traces"),
                      std::pair(scenario.training(), folder / "train")};
  NP_RETURN_IF_ERROR(MakeFolder(folder));
  double room = fs::space(folder).available;
  double packets = 0;
  for (const auto& [traffic, path] : parts) {
    NP_ASSIGN_OR_RETURN(const uintmax_t freed, CheckReplaceable(traffic, path));
    room += freed;
    packets += scenario.PacketsPerWindow() * CountWindows(traffic.timeline);
  }
  if (packets * kBytesPerPacket > room) {
    return BadInput(
        "the scenario's {:.3g} packets need about {:.1f} GB, but {} has room for {:.1f} GB; "
        "write fewer windows, or run the scenario without files",
        packets, packets * kBytesPerPacket / 1e9, folder.string(), room / 1e9);
  }
  NP_RETURN_IF_ERROR(WriteScenarioQueries(scenario, folder));
  NP_RETURN_IF_ERROR(ReplaceFile(folder / "config.toml", FormatConfig(scenario.config())));
  for (const auto& [traffic, path] : parts) NP_RETURN_IF_ERROR(WriteCaptures(traffic, path));
  return absl::OkStatus();
}

}  // namespace needlepoint::traffic
