#include "timeline/json.h"

#include <algorithm>
#include <cmath>

#include "base/time_format.h"

namespace needlepoint::timeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<std::string_view, kCauses> kCauseNames = {
    "switches", "budget", "computing", "other_runs", "takeover", "store"};

double ToHundredths(double value) { return std::round(100 * value) / 100; }

Json Ms(Nanos time, bool known = true) {
  return known ? Json(ToHundredths(static_cast<double>(time) / kMillisecond)) : Json();
}

Json WaitsJson(const Waits& waits) {
  Json json;
  for (size_t i = 0; i < kWaitKinds.size(); ++i) json[kWaitKinds[i].name] = Ms(waits.all[i]);
  return json;
}

Json GroupJson(const Group& group) {
  Json causes;
  for (size_t i = 0; i < kCauses; ++i)
    causes[kCauseNames[i]] = Ms(group.waits.For(static_cast<Cause>(i)));
  return {{"committed_ms", Ms(group.committed)},
          {"rounds", ToHundredths(group.rounds)},
          {"cause", kCauseNames[static_cast<size_t>(group.waits.MainCause())]},
          {"causes_ms", std::move(causes)},
          {"waits_ms", WaitsJson(group.waits)}};
}

Json SwitchJson(const SwitchTimes& one) {
  const bool known = one.seal.has_value();
  const protocol::SealTimes seal = one.seal.value_or(protocol::SealTimes{});
  return {{"name", one.name},
          {"counted_ms", Ms(seal.counted, known)},
          {"sealed_ms", Ms(seal.sealed, known)},
          {"behind_ms", Ms(one.behind, known)},
          {"skipped", known ? Json(seal.skipped) : Json()},
          {"packets", known ? Json(seal.packets) : Json()},
          {"cpu_ms", Ms(seal.cpu, seal.cpu > 0)},
          {"preparing_ms", Ms(seal.preparing, known)},
          {"reading_ms", Ms(seal.reading, known)},
          {"results_held", one.results_held},
          {"held_ms", Ms(one.held)}};
}

Json NodeJson(const NodeTimes& node) {
  const bool known = node.results + node.taken_over > 0;
  return {{"node", node.id},
          {"results", node.results},
          {"taken_over", node.taken_over},
          {"committed_ms", Ms(node.committed, known)},
          {"behind_ms", Ms(node.behind, known)},
          {"cpu_ms", Ms(node.cpu, node.cpu > 0)}};
}

Json ResultJson(const ResultTimes& result) {
  static const protocol::RunTimes kNoRun;
  const protocol::RunTimes& run = result.run ? *result.run : kNoRun;
  Json first_answers = {nullptr, nullptr, nullptr};
  for (size_t i = 0; i < std::min(run.first_answers.size(), first_answers.size()); ++i)
    first_answers[i] = Ms(run.first_answers[i]);
  return {{"query", result.commit.query},
          {"node", result.commit.node},
          {"exact", result.commit.exact},
          {"runs", result.runs},
          {"run_node", result.run ? Json(run.node) : Json()},
          {"rounds", run.rounds},
          {"questions", run.questions},
          {"asked_ms", Ms(run.asked, run.rounds > 0)},
          {"first_answers_ms", std::move(first_answers)},
          {"computed_ms", Ms(result.commit.computed)},
          {"committed_ms", Ms(result.commit.committed)},
          {"last_switch", run.last ? Json(result.last_switch) : Json()},
          {"last_switch_behind_ms", run.last ? Ms(run.last->behind) : Json()},
          {"last_switch_answered", run.last ? Json(run.last->came) : Json()},
          {"waits_ms", WaitsJson(result.waits)}};
}

Json ListJson(const auto& items, const auto& to_json) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(to_json(item));
  return list;
}

}  // namespace

std::array<std::pair<std::string_view, const Phase*>, 5> PhasesOf(const Analysis& analysis) {
  return {{{"sealed", &analysis.sealed},
           {"first_answers", &analysis.first_answers},
           {"computed", &analysis.computed},
           {"committed", &analysis.committed},
           {"nodes_committed", &analysis.nodes_committed}}};
}

Json SummaryJson(const Analysis& analysis, Nanos window_length) {
  const bool has_results = analysis.committed.count > 0;
  return {{"window", analysis.window},
          {"close", FormatInstant((analysis.window + 1) * window_length)},
          {"verdict", analysis.verdict},
          {"result_count", analysis.committed.count},
          {"exact_count", analysis.exact},
          {"typical", has_results ? GroupJson(analysis.typical) : Json()},
          {"slowest", has_results ? GroupJson(analysis.slowest) : Json()}};
}

Json DetailJson(const Analysis& analysis, Nanos window_length, bool is_final) {
  Json json = SummaryJson(analysis, window_length);
  json["final"] = is_final;
  for (const auto& [name, phase] : PhasesOf(analysis)) {
    const bool known = phase->count > 0;
    json["phases"][name] = {{"count", phase->count},
                            {"half_ms", Ms(phase->half, known)},
                            {"ninety_ms", Ms(phase->ninety, known)},
                            {"last_ms", Ms(phase->last, known)}};
  }
  json["trimmed"] = analysis.trimmed;
  json["switches"] = ListJson(analysis.switches, SwitchJson);
  json["nodes"] = ListJson(analysis.nodes, NodeJson);
  json["results"] = ListJson(analysis.results, ResultJson);
  return json;
}

}  // namespace needlepoint::timeline
