#include "timeline/verdict.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace needlepoint::timeline {
namespace {

constexpr std::array<std::string_view, kCauses> kCausePhrases = {
    "waiting for switches",   "waiting for the budget",        "computing",
    "waiting for other runs", "waiting for a node to take it", "waiting for the store"};
constexpr size_t kNamesInASentence = 3;
// A switch is named if results waited for it for this fraction of the typical one's time.
constexpr Nanos kNotableFraction = 5;

std::string InMs(Nanos time) {
  return fmt::format("{} ms", (time + kMillisecond / 2) / kMillisecond);
}

std::string ResultCount(int64_t count) {
  return fmt::format("{} result{}", count, count == 1 ? "" : "s");
}

std::string Spent(const Group& group) {
  const Cause cause = group.waits.MainCause();
  return fmt::format("{}, {} of it {}", InMs(group.committed), InMs(group.waits.For(cause)),
                     kCausePhrases[static_cast<size_t>(cause)]);
}

std::string NameSwitches(const Analysis& analysis, int64_t count, const auto& test) {
  std::vector<std::string> names;
  for (const SwitchTimes& one : analysis.switches) {
    if (names.size() < kNamesInASentence && test(one)) names.push_back(one.name);
  }
  const int64_t more = count - std::ssize(names);
  return absl::StrJoin(names, ", ") + (more > 0 ? fmt::format(" and {} more", more) : "");
}

std::string LastSwitchSentence(const SwitchTimes& last) {
  std::string why = last.answered ? "" : ", and it did not always answer";
  if (last.seal && last.behind > last.held / 2) {
    why += fmt::format(". It sealed {} after the median switch", InMs(last.behind));
  } else if (last.seal) {
    why += ". It sealed with the others, so the delay was in answering or on the way";
  }
  return fmt::format("Switch {} was last: {} waited up to {} for it{}.", last.name,
                     ResultCount(last.results_held), InMs(last.held), why);
}

}  // namespace

std::string VerdictOf(const Analysis& analysis) {
  std::vector<std::string> sentences;
  sentences.push_back(analysis.results.empty()
                          ? "No node has reported a result."
                          : fmt::format("The typical result took {}. The slowest 1% took {}.",
                                        Spent(analysis.typical), Spent(analysis.slowest)));
  const auto last = std::ranges::max_element(analysis.switches, {}, &SwitchTimes::held);
  if (last != analysis.switches.end() && kNotableFraction * last->held > analysis.typical.committed)
    sentences.push_back(LastSwitchSentence(*last));
  // In a replay without a clock, no switch tells of its seals.
  if (analysis.unsealed > 0 && analysis.sealed.count > 0) {
    const auto is_unsealed = [](const SwitchTimes& one) { return !one.seal; };
    sentences.push_back(fmt::format("No seal was reported by {}.",
                                    NameSwitches(analysis, analysis.unsealed, is_unsealed)));
  }
  if (analysis.skipped > 0) {
    const auto skipped = [](const SwitchTimes& one) { return one.seal && one.seal->skipped; };
    sentences.push_back(fmt::format("Packets were skipped at {}.",
                                    NameSwitches(analysis, analysis.skipped, skipped)));
  }
  const auto lost = std::ranges::max_element(analysis.nodes, {}, &NodeTimes::taken_over);
  if (lost != analysis.nodes.end() && lost->taken_over > 0) {
    sentences.push_back(fmt::format("Other nodes took over {} of stream node {}.",
                                    ResultCount(lost->taken_over), lost->id));
  }
  return absl::StrJoin(sentences, " ");
}

}  // namespace needlepoint::timeline
