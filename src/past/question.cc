#include "past/question.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/time_format.h"
#include "bounds/operators.h"
#include "bounds/render.h"
#include "past/limits.h"
#include "past/record.h"
#include "query/windows.h"

namespace needlepoint::past {
namespace {

using View = MergedScan::View;

constexpr size_t kMostResultRows = 100'000;
constexpr int kMostKeysInDoubt = 100;  // Besides the rows, and as many as a `top` keeps.
constexpr Window kMostWindowsAhead = 1'200;

absl::Status ChooseSpans(const Request& request, const Timeline& timeline, Window now,
                         Question& question) {
  NP_RETURN_IF_ERROR(query::CheckWindows(request.query, question.window_length));
  if (request.from > now + kMostWindowsAhead || request.to > now + kMostWindowsAhead) {
    return BadInput("that is too far in the future; the cluster's time is {}",
                    FormatInstant(now * question.window_length));
  }
  if (request.from > request.to.value_or(kNever)) return BadInput("`from` is later than `to`");
  const Period period =
      request.total ? Period{} : query::PeriodOf(request.query, question.window_length);
  const Window end = timeline.stretches.empty() ? kNever : timeline.stretches.back().last;
  const Window from =
      std::max(request.from, timeline.stretches.empty() ? 0 : timeline.AtOrAfter(0));
  question.first = period.FirstOf(from);
  question.starts_late = request.from < question.first;
  question.windows = period.windows;
  // Only a count waits for a window to close that `to` does not name.
  Window last = std::min(period.LastOf(request.to.value_or(kNever)), period.LastOf(end));
  if (!request.count)
    last = std::min(last, request.to >= now ? kNever : period.LastThrough(now - 1));
  last = std::min(last, kNever - 1);
  question.spans = last < question.first ? 0 : (last - question.first) / period.windows + 1;
  question.spans = std::min(question.spans, request.count.value_or(kNever));
  if (question.spans <= 0 && request.to.value_or(kNever) < from)
    return BadInput("nothing is known before the cluster began, at {}",
                    FormatInstant(from * question.window_length));
  if (question.spans <= 0) return BadInput("{}", kNoWholeWindow);
  if (question.spans > kMostWindows / period.windows)
    return BadInput("a question may be about at most {} windows", kMostWindows);
  if (request.total) question.windows = std::exchange(question.spans, 1);
  if (question.FirstOf(question.spans) > period.LastOf(now + kMostWindowsAhead) + 1)
    return BadInput("a question may wait for at most {} windows", kMostWindowsAhead);
  return absl::OkStatus();
}

// A switch that has joined since a restore may have been a member before it too. Its recording then
// has those windows, or else it is missing from them.
void AddUndoneTerms(const std::vector<protocol::WindowSpan>& undone, Question::Switch& member) {
  std::vector<protocol::WindowSpan> known = member.terms;
  std::ranges::sort(known);
  for (protocol::WindowSpan span : undone) {
    if (std::ranges::none_of(known, [&](const auto& term) { return term.first > span.first; }))
      continue;
    for (const protocol::WindowSpan& term : known) {
      if (term.first <= span.first) {
        span.first = std::max(span.first, std::min(term.last, span.last) + 1);
      } else {
        span.last = std::min(span.last, term.first - 1);
      }
    }
    member.terms.push_back(span);
    member.addresses.emplace_back();
  }
}

// A switch that has moved has several ids, and one recording under its name. One that has joined
// since is asked too, as it may have records of a term that the plans have lost.
std::vector<Question::Switch> SwitchesOf(const plan::Members& members, const Question& question) {
  int64_t lag = 0;
  for (const Scan& scan : question.scanned.scans) lag = std::max(lag, scan.lag);
  const Window first = question.FirstOf(-lag);
  const Window last = question.FirstOf(question.spans) - 1;
  std::map<std::string, Question::Switch> by_name;
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    if (members.switches[id].terms.empty()) continue;
    const std::string& name = members.topology.switches[id].name;
    Question::Switch& member = by_name[name];
    member.name = name;
    if (members.switches[member.id].IsRemoved() || member.terms.empty() ||
        !members.switches[id].IsRemoved())
      member.id = id;
    for (const plan::Member::Term& term : members.switches[id].terms) {
      member.terms.push_back({term.first, term.last});
      member.addresses.push_back(members.switches[id].address);
    }
  }
  std::vector<Question::Switch> switches;
  for (auto& [name, member] : by_name) {
    AddUndoneTerms(question.undone, member);
    Question::Switch asked{name, member.id};
    for (size_t i = 0; i < member.terms.size(); ++i) {
      const protocol::WindowSpan term{std::max(member.terms[i].first, first),
                                      std::min(member.terms[i].last, last)};
      if (term.last < term.first) continue;
      asked.terms.push_back(term);
      asked.addresses.push_back(member.addresses[i]);
    }
    if (!asked.terms.empty() ||
        (first < question.asked_in && members.switches[member.id].Serves(question.asked_in)))
      switches.push_back(std::move(asked));
  }
  return switches;
}

bool IsSameSwitch(const Question::Switch& a, const Question::Switch& b) {
  const auto ends = [](const protocol::WindowSpan& term) {
    return std::pair(term.first, term.last);
  };
  return a.name == b.name && a.id == b.id && std::ranges::equal(a.terms, b.terms, {}, ends, ends);
}

bool IsDrainedThroughout(const std::vector<plan::Drain>& drains, const std::string& name,
                         Window first, Window last) {
  return std::ranges::any_of(drains, [&](const plan::Drain& drain) {
    return drain.name == name && drain.first <= first && last <= drain.last;
  });
}

bool HasWithheldDoubt(const bounds::Row& row) {
  return !row.IsExact() && std::ranges::count(row.doubts, kWithheldDoubt) > 0;
}

// A thin sample leaves thousands of small keys in doubt, which one entry describes as well.
void MergeSmallDoubts(const std::vector<query::Step>& steps, bounds::Relation& answer) {
  auto by = std::ranges::find(answer.columns, true, &query::Column::is_value);
  auto most = static_cast<size_t>(kMostKeysInDoubt);
  for (const query::Step& step : steps) {
    if (step.kind != query::StepKind::kTop) continue;
    most += step.limit;
    const auto ranked = std::ranges::find(answer.columns, step.on[0], &query::Column::name);
    if (ranked != answer.columns.end()) by = ranked;
  }
  most += std::ranges::count_if(answer.rows, [](const bounds::Row& row) { return row.fewest > 0; });
  if (answer.rows.size() <= most) return;
  if (by != answer.columns.end()) {
    const auto size_of = [column = by - answer.columns.begin()](const bounds::Row& row) {
      return row.cells[column].IsNumber() ? row.cells[column].high() : bounds::kHighest;
    };
    std::ranges::sort(answer.rows, std::greater(), size_of);
  }
  bounds::MergeExcess(answer.rows, most);
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Question>> Question::Make(
    Request request, const Config& config, const Timeline& timeline, Window now,
    const plan::Members& members, std::vector<plan::Drain> drains, Window plan_from,
    std::vector<protocol::WindowSpan> undone) {
  if (request.one_in < 1 || request.one_in > kSparsestRecord)
    return BadInput("`one_in` must be from 1 to {}", kSparsestRecord);
  auto question = std::make_shared<Question>();
  question->window_length = config.window_length;
  question->chance = config.sampling_chance;
  question->one_in = request.one_in;
  question->asked_in = now;
  question->undone = std::move(undone);
  question->level = members.level;
  // A plan forgets when a drain began, and has 0 instead.
  for (plan::Drain& drain : drains) drain.first = drain.first == 0 ? plan_from : drain.first;
  question->drains = std::move(drains);
  NP_RETURN_IF_ERROR(ChooseSpans(request, timeline, now, *question));
  NP_ASSIGN_OR_RETURN(question->scanned,
                      DivideIntoScans(request.query, question->windows * config.window_length));
  question->query = std::move(request.query);
  for (const Scan& scan : question->scanned.scans) question->shapes.emplace_back(scan);
  question->switches = SwitchesOf(members, *question);
  question->looks_ahead = question->FirstOf(question->spans) > now;
  return question;
}

bool Question::HoldsUnder(const plan::Members& members,
                          const std::vector<plan::Drain>& later_drains, Window plan_from) const {
  const auto goes_on = [&](const plan::Drain& drain) {
    const Window from = std::max(drain.first, plan_from);
    const Window to = std::min(drain.last, FirstOf(spans) - 1);
    return from > to || IsDrainedThroughout(later_drains, drain.name, from, to);
  };
  return std::ranges::all_of(drains, goes_on) &&
         std::ranges::equal(switches, SwitchesOf(members, *this), IsSameSwitch);
}

int64_t Question::WindowsServed(const Switch& member, int64_t span) const {
  int64_t served = 0;
  for (const protocol::WindowSpan& term : member.terms) {
    served += std::max<int64_t>(
        std::min(term.last, FirstOf(span + 1) - 1) - std::max(term.first, FirstOf(span)) + 1, 0);
  }
  return served;
}

Finding Conclude(const Question& question, int64_t span,
                 std::span<const std::span<const protocol::RecordedScan>> reports) {
  const std::vector<Scan>& scans = question.scanned.scans;
  const Nanos length = question.windows * question.window_length;
  std::set<std::string> missing, partial, drained, sampled, unchecked;
  int64_t one_in = 1;
  std::vector<MergedScan> merged;
  for (size_t i = 0; i < scans.size(); ++i) {
    MergedScan& scan = merged.emplace_back(
        question.shapes[i], question.chance / static_cast<double>(scans.size()), length);
    const int64_t own = span - scans[i].lag;
    for (size_t s = 0; s < reports.size(); ++s) {
      const std::string& name = question.switches[s].name;
      const protocol::RecordedScan none;
      const protocol::RecordedScan& reported = reports[s].empty() ? none : reports[s][i];
      if (reported.windows > 0) scan.Add(reported);
      if (reported.unchecked) unchecked.insert(name);
      if (reported.one_in > 1 || reported.lost > 0 || reported.unchecked) sampled.insert(name);
      one_in = std::max(one_in, reported.one_in);
      if (!reported.lacks_packets &&
          reported.windows >= question.WindowsServed(question.switches[s], own))
        continue;
      if (reported.windows == 0 && IsDrainedThroughout(question.drains, name, question.FirstOf(own),
                                                       question.FirstOf(own + 1) - 1)) {
        drained.insert(name);
        continue;
      }
      scan.MarkLacking();
      missing.insert(name);
      if (reported.windows > 0) partial.insert(name);
    }
  }
  const auto evaluate = [&](View view) {
    std::vector<bounds::Relation> leaves;
    for (const MergedScan& scan : merged) leaves.push_back(scan.Rows(view));
    return bounds::Evaluate(question.scanned.steps, std::move(leaves));
  };
  const auto render = [&](bounds::Relation answer) {
    MergeSmallDoubts(question.scanned.steps, answer);
    const auto reason_of = [&](const bounds::Row& row) {
      if (!missing.empty()) return query::Reason::kSwitchMissing;
      return sampled.empty() || answer.too_costly || HasWithheldDoubt(row)
                 ? query::Reason::kOverflow
                 : query::Reason::kSampled;
    };
    return bounds::Render(answer, reason_of, kMostResultRows);
  };
  bounds::Relation reported = evaluate(View::kReported);
  Finding finding{.wants_more_rows = std::ranges::any_of(reported.rows, HasWithheldDoubt)};
  finding.result = render(std::move(reported));
  query::Result& result = finding.result;
  if (!missing.empty()) {
    query::Result known = std::exchange(result, render(evaluate(View::kAll)));
    for (query::Affected& entry : result.affected)
      entry.switches = {missing.begin(), missing.end()};
    if (!result.affected.empty()) {
      result.suspects_complete = known.affected.empty();
      result.suspects = std::move(known.rows);
      result.partial = {partial.begin(), partial.end()};
    }
  }
  if (!sampled.empty()) {
    result.sampled = {.switches = std::ssize(sampled),
                      .unchecked = std::ssize(unchecked),
                      .one_in = one_in,
                      .chance = question.chance};
    // That of a list of packets would only repeat each one. If the list was thinned on request, it
    // has each sample once, while the rows have only the packets that are certain.
    const bool is_list = question.scanned.steps.size() == 1 && scans[0].lists;
    if (is_list) merged[0].ListOneIn(question.one_in);
    if (!is_list || question.one_in > 1)
      result.sampled->estimate = render(evaluate(View::kEstimate)).rows;
  }
  result.query = question.query.name;
  result.labels = question.query.labels;
  result.window = question.FirstOf(span + 1) - 1;
  result.start = question.FirstOf(span) * question.window_length;
  result.length = question.windows > 1 ? length : 0;
  result.drained = {drained.begin(), drained.end()};
  return finding;
}

}  // namespace needlepoint::past
