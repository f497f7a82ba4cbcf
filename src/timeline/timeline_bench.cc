// timeline_bench [SWITCHES NODES QUERIES]: what timelines cost a stream node and a planner.
#include <unistd.h>

#include <ranges>

#include "base/process.h"
#include "protocol/codec.h"
#include "timeline/json.h"
#include "timeline/run_timer.h"

namespace needlepoint::timeline {
namespace {

constexpr Nanos kWindowLength = 3 * kSecond;
constexpr Window kFirst = 600'000'000;
constexpr int kWindows = 150;  // Enough to fill the board.
constexpr int kRounds = 2;

struct Stopwatch {
  void Time(const auto& work) {
    const Nanos before = ResourceUseOf(getpid()).cpu;
    work();
    spent += ResourceUseOf(getpid()).cpu - before;
  }
  double MsPerWindow() const { return static_cast<double>(spent) / kMillisecond / kWindows; }

  Nanos spent = 0;
};

protocol::RunTimes TimeRun(uint32_t switches) {
  RunTimer timer(0, kSecond);
  Nanos now = 0;
  for (int round = 0; round < kRounds; ++round) {
    timer.BeginRound(now);
    for (uint32_t index = 0; index < switches; ++index) timer.Asked(index);
    timer.WaitForRound(now);
    for (uint32_t index = 0; index < switches; ++index) timer.Heard(now += 50'000, index);
  }
  return timer.End(now);
}

std::string ReportOf(Window window, uint32_t node, const plan::Members& members, uint32_t queries) {
  protocol::TimelineReport report;
  for (uint32_t query = node; query < queries; query += members.streams.size()) {
    protocol::RunTimes& run = report.runs.emplace_back(TimeRun(members.switches.size()));
    run.window = window;
    run.query = fmt::format("new_tcp_connections_{}", query);
    run.maker = run.node = node;
    const Nanos time = kSecond + query;
    report.commits.push_back({window, run.query, node, node, true, time, time, time});
  }
  return protocol::EncodeMessage(protocol::UsageReport{.window = window, .timeline = report});
}

void Measure(uint32_t switches, uint32_t nodes, uint32_t queries) {
  Topology topology;
  for (uint32_t i = 0; i < switches; ++i)
    topology.switches.push_back({fmt::format("switch-{}", i)});
  const plan::Members members = plan::FirstMembers(topology, nodes);
  const int64_t memory_before = ResourceUseOf(getpid()).peak_memory_bytes;
  Analysis last;
  Board board(kWindowLength, [&](const WindowRecords& all) { last = Analyze(all, members); });
  Stopwatch streams;
  Stopwatch planner;
  size_t bytes = 0;
  for (Window window = kFirst; window < kFirst + kWindows; ++window) {
    std::vector<std::pair<protocol::NodeId, std::string>> mail;
    streams.Time([&] {
      for (uint32_t node = 0; node < nodes; ++node)
        mail.push_back({{protocol::Role::kStream, node}, ReportOf(window, node, members, queries)});
    });
    const protocol::SealTimes seal{window, 0,       kSecond, kSecond, 60'000'000,
                                   false,  kSecond, kSecond, kSecond};
    for (uint32_t index = 0; index < switches; ++index) {
      mail.push_back({{protocol::Role::kSwitch, index},
                      protocol::EncodeMessage(protocol::WatchPlans{.seals = {{seal}}})});
    }
    planner.Time([&] {
      board.Advance(window * kWindowLength);
      for (const auto& [from, message] : mail) {
        board.Hear(from, *protocol::DecodeMessage(message));
        bytes += message.size();
      }
    });
  }
  const int64_t memory = ResourceUseOf(getpid()).peak_memory_bytes - memory_before;
  const auto kept = std::ranges::count_if(std::views::iota(kFirst, kFirst + kWindows),
                                          [&](Window one) { return board.Find(one) != nullptr; });
  Stopwatch reader;
  size_t json_bytes = 0;
  reader.Time([&] { json_bytes = DetailJson(last, kWindowLength, true).dump().size(); });
  fmt::print("a window: {:.2f} ms at each stream node; {:.2f} ms and {} kB at each planner\n",
             streams.MsPerWindow() / nodes, planner.MsPerWindow(), bytes / kWindows / 1'000);
  fmt::print("a planner holds {} windows in {} MB, and writes one's {} kB of JSON in {} ms\n", kept,
             memory / 1'000'000, json_bytes / 1'000, reader.spent / kMillisecond);
}

}  // namespace
}  // namespace needlepoint::timeline

int main(int count, char** arguments) {
  const auto given = [&](int place, uint32_t usual) {
    return place < count ? static_cast<uint32_t>(std::stoul(arguments[place])) : usual;
  };
  needlepoint::timeline::Measure(given(1, 2'000), given(2, 128), given(3, 2'000));
}
