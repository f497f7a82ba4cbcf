// Fills an archive with days of results, for bench/history.py.
//
//   archive_bench RESULTS DAYS SEGMENT
//
// RESULTS are the lines of a run, in window order. They are repeated at later windows, and raise
// alerts as they would in a cluster. No segment has a line twice, so repeating them saves no space.
// SEGMENT is the first file of a stopped planner's archive, and the new files take its place.
#include <chrono>
#include <fstream>

#include "archive/archiver.h"
#include "delivery/alerts.h"

namespace needlepoint::archive {
namespace {

using delivery::Record;
using delivery::SharedRecord;

struct Sample {
  std::vector<Record> results;
  std::vector<Record> events;
};

Sample ReadSample(const char* path) {
  Sample sample;
  std::map<std::string, delivery::QueryAlerts> alerts;
  std::ifstream in(path);
  for (std::string line; std::getline(in, line);) {
    const delivery::ResultView view = delivery::ResultView::Parse(line).value();
    Record record{.window = view.json()["window"], .query = view.json()["query"], .lines = {line}};
    sample.results.push_back(record);
    record.lines =
        delivery::AdvanceAlerts({}, record.query, record.window, view, alerts[record.query]);
    if (!record.lines.empty()) sample.events.push_back(record);
  }
  return sample;
}

// Those of the windows in `from`, moved to begin at `to`. Revisions cost space too, so each window
// has as many as a cluster of 64 stream nodes would use.
std::vector<SharedRecord> Moved(const std::vector<Record>& records, Span from, Window to) {
  constexpr uint64_t kRevisionsPerWindow = 200;
  std::vector<SharedRecord> moved;
  for (const Record& record : records) {
    if (record.window < from.lower() || record.window >= from.upper()) continue;
    auto copy = std::make_shared<Record>(record);
    copy->window += to - from.lower();
    copy->revision =
        1 + (copy->window - to) * kRevisionsPerWindow + Mix(to, moved.size()) % kRevisionsPerWindow;
    for (std::string& line : copy->lines) {
      line = store::Repeats{0, Config().window_length}.MoveLine(std::move(line), record.window,
                                                                copy->window);
    }
    moved.push_back(std::move(copy));
  }
  return moved;
}

void Fill(const Sample& sample, double days, const std::filesystem::path& replaced) {
  const Nanos length = Config().window_length;
  const SegmentId old = SegmentId::Parse(replaced.filename()).value();
  const std::shared_ptr<Disk> disk = OpenFolder(replaced.parent_path(), 0);
  disk->Remove(replaced.filename());
  const auto [oldest, newest] = std::ranges::minmax(sample.results, {}, &Record::window);
  const Window sampled = newest.window + 1 - oldest.window;
  const Window span = std::min(kSegmentWindows, sampled);
  const auto count = static_cast<int64_t>(days * 86'400 * kSecond) / length / span;
  size_t results = 0;
  size_t bytes = 0;
  std::chrono::duration<double> spent{};
  for (int64_t i = 0; i < count; ++i) {
    const Window first = old.end - (count - i) * span;
    const Window from = oldest.window + i % (sampled / span) * span;
    const auto moved = Moved(sample.results, {from, from + span}, first);
    const auto events = Moved(sample.events, {from, from + span}, first);
    const auto began = std::chrono::steady_clock::now();
    const Segment segment =
        MakeSegment(i == 0 ? old.first : first, first + span, old.lineage, length, moved, events);
    NP_CHECK(disk->Write(segment.id.FileName(), segment.bytes).ok());
    spent += std::chrono::steady_clock::now() - began;
    results += moved.size();
    bytes += segment.bytes.size();
  }
  fmt::print("{}\n", nlohmann::json{{"segments", count},
                                    {"results", results},
                                    {"bytes", bytes},
                                    {"seconds", spent.count()},
                                    {"end", old.end}}
                         .dump());
}

}  // namespace
}  // namespace needlepoint::archive

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: archive_bench RESULTS DAYS SEGMENT\n");
    return 2;
  }
  needlepoint::archive::Fill(needlepoint::archive::ReadSample(argv[1]), std::stod(argv[2]),
                             argv[3]);
}
