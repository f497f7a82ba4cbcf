#include "fetch/reader.h"

#include <algorithm>

#include "base/saturating.h"

namespace needlepoint::fetch {

using State = program::Section::State;

Reader::Reader(const ReaderSetup& setup)
    : setup_(setup),
      map_(*setup.program, *setup.view, *setup.run->topology),
      blank_{.view = setup.view->id, .window = setup.window},
      absent_(setup.switches.size()),
      summaries_(absent_.size()),
      states_(absent_.size()),
      dropped_(absent_.size()),
      is_askable_(absent_.size()),
      lost_(absent_.size()) {}

bool Reader::Reads(const program::Ask& ask) const {
  return ask.view == blank_.view && ask.window == blank_.window;
}

void Reader::Absorb(uint32_t switch_index, const program::Ask& ask,
                    const program::Section* section) {
  // Most readers have all the switches.
  if (switch_index >= switches() || switch_ids()[switch_index] != switch_index) {
    const auto place = std::ranges::lower_bound(switch_ids(), switch_index);
    if (place == switch_ids().end() || *place != switch_index) return;
    switch_index = place - switch_ids().begin();
  }
  if (ask.slices != blank_.slices && section != nullptr) TakeAsHint(switch_index, *section);
  // Another run's ask proves nothing here unless it is about the same things.
  if (ask.measure != blank_.measure || ask.slices != blank_.slices) return;
  const program::Section silence;
  const program::Section& answer = section != nullptr ? *section : silence;
  std::optional<State>& first = states_[switch_index];
  if (!first && answer.steady) steady_.push_back(switch_ids()[switch_index]);
  if (!first) first = answer.state;
  if (answer.state == State::kUnknown || answer.state != first) {
    lost_[switch_index] = true;
    return;
  }
  if (answer.state == State::kPartial) {
    uint64_t& dropped = dropped_[switch_index];
    dropped = std::max(dropped, answer.dropped.value_or(program::kUnbounded));
  }
  if (answer.sampled) sampled_.Absorb(switch_index, *answer.sampled);
  if (ask.summary || answer.summary)
    summaries_[switch_index] = answer.summary.value_or(ask.usual.value_or(Summary{}));
  Take(switch_index, ask, answer);
}

bool Reader::IsLeftOut(uint32_t s) const {
  const auto lists = [id = switch_ids()[s]](const std::vector<bool>& some) {
    return id < some.size() && some[id];
  };
  const RunSetup& run = *setup_.run;
  return (run.window == setup_.window && !run.layouts[0].query->period.IsLong() &&
          lists(run.drained)) ||
         lists(run.layouts[run.LagOf(setup_.window)].outsiders);
}

void Reader::SetReach(const std::vector<bool>& silent, const std::vector<bool>& unreachable) {
  askable_.clear();
  for (uint32_t s = 0; s < switches(); ++s) {
    const uint32_t id = switch_ids()[s];
    absent_[s] = silent[id] || states_[s] == State::kUnknown || IsLeftOut(s);
    is_askable_[s] = !absent_[s] && !unreachable[id] && !lost_[s];
    if (is_askable_[s]) askable_.push_back(s);
  }
}

std::vector<uint32_t> Reader::Missing() const {
  std::vector<uint32_t> missing;
  for (uint32_t s = 0; s < switches(); ++s) {
    if ((absent_[s] || states_[s] == State::kPartial) && !IsLeftOut(s))
      missing.push_back(switch_ids()[s]);
  }
  return missing;
}

uint64_t Reader::MostMissed(Assume assume) const {
  if (assume == Assume::kEstimates || assume == Assume::kLeast) return 0;
  if (!sampled_.IsEmpty() && !sampled_.HasEstimates()) return program::kUnbounded;
  uint64_t most = 0;
  for (uint32_t s = 0; s < switches() && assume == Assume::kNothing; ++s) {
    if (IsLeftOut(s)) continue;
    if (absent_[s] || dropped_[s] >= bounds::kMaxPacketsPerWindow - most)
      return program::kUnbounded;
    most += dropped_[s];
  }
  return most;
}

std::vector<uint32_t> Reader::AnsweredAs(State state) const {
  std::vector<uint32_t> found;
  for (uint32_t s = 0; s < switches(); ++s) {
    if (states_[s] == state && !IsLeftOut(s)) found.push_back(switch_ids()[s]);
  }
  return found;
}

void Reader::Summarize(RoundBuilder& round) {
  if (!setup_.summarize) return;
  for (const uint32_t s : askable_) {
    program::Ask* ask = round.Buy(s, blank_, 0);
    if (ask == nullptr || std::exchange(ask->summary, true)) continue;
    const ReaderHints* hints = setup_.hints;
    if (hints != nullptr && hints->view == blank_.view && hints->slices == blank_.slices)
      ask->usual = hints->At(s).summary;
  }
}

void Reader::AskWhoLacksWindow(RoundBuilder& round) {
  const RunSetup& run = *setup_.run;
  if (window() == run.window) return;
  const Hints* last = run.hints && run.hints->window == run.WindowAt(1) ? run.hints.get() : nullptr;
  for (const uint32_t s : askable_) {
    if (last == nullptr || std::ranges::binary_search(last->missing, switch_ids()[s]))
      round.Buy(s, blank_, 0);
  }
}

ReaderHints Reader::Lessons() const {
  ReaderHints hints{.view = blank_.view, .slices = blank_.slices};
  hints.switches.reserve(switches());
  for (uint32_t s = 0; s < switches(); ++s) {
    std::optional<Summary>& summary = hints.switches.emplace_back(summaries_[s]).summary;
    if (!summary && setup_.hints != nullptr) summary = setup_.hints->At(s).summary;
  }
  return hints;
}

void Reader::Report(LeafUsage& usage) {
  usage.measured = !askable_.empty() && std::ranges::all_of(askable_, [&](uint32_t s) {
    return summaries_[s].has_value();
  });
  for (const std::optional<Summary>& summary : summaries_) {
    if (!summary) continue;
    AddSaturating(usage.packets, summary->packets);
    AddSaturating(usage.cell_volume, summary->cell_volume);
    usage.busiest_packets = std::max(usage.busiest_packets, summary->packets);
    usage.busiest_spills_wanted = std::max(usage.busiest_spills_wanted, summary->spills_wanted);
    usage.busiest_entries_used = std::max(usage.busiest_entries_used, summary->entries_used);
  }
}

}  // namespace needlepoint::fetch
