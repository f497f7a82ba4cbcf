#include "timeline/analysis.h"

#include <algorithm>
#include <span>

#include "query/result.h"
#include "timeline/verdict.h"

namespace needlepoint::timeline {
namespace {

Phase PhaseOf(std::vector<Nanos> times) {
  if (times.empty()) return {};
  std::ranges::sort(times);
  const auto by = [&](size_t tenths) { return times[(times.size() * tenths + 9) / 10 - 1]; };
  return {std::ssize(times), by(5), by(9), by(10)};
}

std::string SwitchName(const plan::Members& members, uint32_t id) {
  const auto& switches = members.topology.switches;
  return id < switches.size() ? query::EscapeText(switches[id].name) : fmt::format("#{}", id);
}

Nanos EndOf(const protocol::RunTimes& run) {
  Nanos sum = 0;
  for (const Nanos wait : run.waits) sum += wait;
  return sum;
}

Waits WaitsOf(const ResultTimes& result) {
  const protocol::CommitTimes& commit = result.commit;
  const Nanos committed = std::max<Nanos>(commit.committed, 0);
  const Nanos in_turn = std::clamp<Nanos>(commit.in_turn, 0, committed);
  const Nanos computed = std::clamp<Nanos>(commit.computed, 0, in_turn);
  Waits waits;
  Nanos left = computed;  // A peer's clock may differ a little.
  const size_t known = result.run ? std::min(result.run->waits.size(), waits.all.size()) : 0;
  for (size_t i = 0; i < known; ++i) {
    waits.all[i] = std::clamp<Nanos>(result.run->waits[i], 0, left);
    left -= waits.all[i];
  }
  // If there is no run, a peer has yet to report it.
  waits[result.run && result.run->node == commit.node ? Wait::kComputing : Wait::kParts] += left;
  // Only the wait for its first run is for a node to take it.
  const Nanos again = waits[Wait::kStart] - std::min(waits[Wait::kStart], result.began);
  waits[Wait::kStart] -= again;
  waits[Wait::kParts] += again;
  waits[Wait::kEarlierResult] = in_turn - computed;
  waits[Wait::kCommit] = committed - in_turn;
  return waits;
}

std::vector<ResultTimes> ResultsOf(const WindowRecords& records, const plan::Members& members) {
  std::vector<ResultTimes> results;
  absl::flat_hash_map<std::string_view, size_t> places;
  // Two nodes may each think that theirs was the commit.
  for (const protocol::CommitTimes& commit : records.commits) {
    const auto [place, is_new] = places.try_emplace(commit.query, results.size());
    if (is_new) results.push_back({commit});
    protocol::CommitTimes& first = results[place->second].commit;
    if (commit.committed < first.committed) first = commit;
  }
  for (const protocol::RunTimes& run : records.runs) {
    const auto place = places.find(run.query);
    if (place == places.end() || results[place->second].commit.node != run.maker) continue;
    ResultTimes& result = results[place->second];
    ++result.runs;
    if (!run.waits.empty()) result.began = std::min(result.began, run.waits[0]);
    if (!result.run || EndOf(run) > EndOf(*result.run)) result.run = run;
  }
  for (ResultTimes& result : results) {
    result.waits = WaitsOf(result);
    if (result.run && result.run->last)
      result.last_switch = SwitchName(members, result.run->last->switch_index);
  }
  std::ranges::sort(results, {}, [](const ResultTimes& result) {
    return std::pair<Nanos, std::string_view>(-result.commit.committed, result.commit.query);
  });
  return results;
}

Group GroupOf(std::span<const ResultTimes> results) {
  Group group;
  if (results.empty()) return group;
  for (const ResultTimes& result : results) {
    group.committed += result.commit.committed;
    group.rounds += result.run ? result.run->rounds : 0;
    for (size_t i = 0; i < kWaitKinds.size(); ++i) group.waits.all[i] += result.waits.all[i];
  }
  group.committed /= std::ssize(results);
  group.rounds /= static_cast<double>(results.size());
  for (Nanos& wait : group.waits.all) wait /= std::ssize(results);
  return group;
}

void AddResultPhases(Analysis& analysis) {
  std::vector<Nanos> first_answers;
  std::vector<Nanos> computed;
  std::vector<Nanos> committed;
  for (const ResultTimes& result : analysis.results) {
    if (result.run && result.run->first_answers.size() > 2)
      first_answers.push_back(result.run->first_answers[2]);
    computed.push_back(result.commit.computed);
    committed.push_back(result.commit.committed);
    analysis.exact += result.commit.exact ? 1 : 0;
    for (size_t i = 0; i < kWaitKinds.size(); ++i) analysis.total.all[i] += result.waits.all[i];
  }
  analysis.first_answers = PhaseOf(std::move(first_answers));
  analysis.computed = PhaseOf(std::move(computed));
  analysis.committed = PhaseOf(std::move(committed));
  const std::span<const ResultTimes> all = analysis.results;
  const size_t aside = all.size() * 2 / 5;
  analysis.typical = GroupOf(all.subspan(aside, all.size() - 2 * aside));
  analysis.slowest = GroupOf(all.first((all.size() + 99) / 100));
}

void AddSwitches(const WindowRecords& records, const plan::Members& members, Analysis& analysis) {
  std::vector<SwitchTimes>& switches = analysis.switches;
  std::vector<Nanos> sealed;
  for (const uint32_t id : members.SwitchesIn(records.window)) {
    SwitchTimes& one = switches.emplace_back(SwitchTimes{id, SwitchName(members, id)});
    const auto seal = records.seals.find(id);
    if (seal == records.seals.end()) continue;
    one.seal = seal->second;
    sealed.push_back(seal->second.sealed);
    analysis.skipped += seal->second.skipped ? 1 : 0;
  }
  analysis.sealed = PhaseOf(std::move(sealed));
  analysis.unsealed = std::ssize(switches) - analysis.sealed.count;
  for (SwitchTimes& one : switches) {
    if (one.seal) one.behind = one.seal->sealed - analysis.sealed.half;
  }
  for (const ResultTimes& result : analysis.results) {
    if (!result.run || !result.run->last) continue;
    const protocol::LastAnswer& last = *result.run->last;
    const auto one = std::ranges::lower_bound(switches, last.switch_index, {}, &SwitchTimes::id);
    if (one == switches.end() || one->id != last.switch_index) continue;
    ++one->results_held;
    one->held = std::max(one->held, last.behind);
    one->answered &= last.came;
  }
  std::ranges::sort(switches, {}, [](const SwitchTimes& one) {
    const Nanos late = one.results_held > 0 ? std::max(one.held, one.behind) : one.behind;
    return std::tuple(-late, one.seal.has_value(), one.id);
  });
}

void AddNodes(const WindowRecords& records, Analysis& analysis) {
  std::map<uint32_t, NodeTimes> nodes;
  for (const auto& [id, cpu] : records.cpu) nodes[id].cpu = cpu;
  for (const ResultTimes& result : analysis.results) {
    const protocol::CommitTimes& commit = result.commit;
    ++nodes[commit.node].results;
    nodes[commit.owner].taken_over += commit.owner != commit.node ? 1 : 0;
    for (const uint32_t id : {commit.node, commit.owner})
      nodes[id].committed = std::max(nodes[id].committed, commit.committed);
  }
  std::vector<Nanos> committed;
  for (const auto& [id, node] : nodes) {
    if (node.results > 0) committed.push_back(node.committed);
  }
  analysis.nodes_committed = PhaseOf(std::move(committed));
  for (auto& [id, node] : nodes) {
    node.id = id;
    node.behind = node.committed - analysis.nodes_committed.half;
    analysis.nodes.push_back(node);
  }
  std::ranges::sort(analysis.nodes, {}, [](const NodeTimes& node) {
    return std::tuple(-node.committed, -node.taken_over, node.id);
  });
}

}  // namespace

void Analysis::Trim(size_t limit) {
  const auto trim = [&](auto& list) {
    if (list.size() <= limit) return;
    list.resize(limit);
    list.shrink_to_fit();
    trimmed = true;
  };
  trim(switches);
  trim(nodes);
  trim(results);
}

Analysis Analyze(const WindowRecords& records, const plan::Members& members) {
  Analysis analysis{.window = records.window, .results = ResultsOf(records, members)};
  AddResultPhases(analysis);
  AddSwitches(records, members, analysis);
  AddNodes(records, analysis);
  analysis.verdict = VerdictOf(analysis);
  return analysis;
}

}  // namespace needlepoint::timeline
