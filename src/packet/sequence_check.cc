#include "packet/sequence_check.h"

#include <algorithm>
#include <utility>

namespace needlepoint {

void SequenceNumbers::Add(uint64_t session, Run run) {
  if (sessions.size() == kMostTunnelSessions && !sessions.contains(session)) {
    overflowed = true;
    return;
  }
  std::vector<Run>& runs = sessions[session];
  // Some senders give every frame the number 0.
  const auto is_zero = [](Run one) { return one.first == 0 && one.count == 1; };
  if (runs.size() == 1 && is_zero(runs[0]) && is_zero(run)) return;
  if (!runs.empty() && runs.back().first + runs.back().count == run.first) {
    runs.back().count += run.count;
  } else {
    runs.push_back(run);
  }
}

void SequenceNumbers::Add(const SequenceNumbers& other) {
  overflowed |= other.overflowed;
  for (const auto& [session, runs] : other.sessions) {
    for (const Run run : runs) Add(session, run);
  }
}

SequenceCheck::Span SequenceCheck::Session::SpanOf(SequenceNumbers::Run run) const {
  const int64_t begin = static_cast<int32_t>(run.first - next);
  return {begin, begin + run.count};
}

bool SequenceCheck::Session::IsInAHole(Span span) const {
  const auto hole = std::ranges::lower_bound(holes, span.end, {}, &Span::end);
  return hole != holes.end() && hole->begin <= span.begin;
}

SequenceCheck::Loss SequenceCheck::Session::Advance(Window window, const Runs& runs) {
  const Window heard_before = std::exchange(last_heard, window);
  if (next == 1 && runs.size() == 1 && runs[0].first == 0 && runs[0].count == 1) return {};
  std::vector<Span> spans;
  for (const SequenceNumbers::Run run : runs) spans.push_back(SpanOf(run));
  std::ranges::sort(spans, {}, &Span::begin);

  Loss loss = {.since = window};
  std::vector<Span> new_holes;
  int64_t reached = 0;
  for (const Span span : spans) {
    if (span.begin < reached && !IsInAHole(span)) {
      next = runs.back().first + runs.back().count;
      holes.clear();
      return {.is_uncounted = true, .since = heard_before};
    }
    if (span.begin > reached) {
      new_holes.push_back({reached, span.begin});
      loss.frames += span.begin - reached;
      if (reached == 0) loss.since = heard_before;
    }
    reached = std::max(reached, span.end);
  }
  next += reached;
  for (Span& hole : new_holes) hole = {hole.begin - reached, hole.end - reached};
  holes = std::move(new_holes);
  return loss;
}

SequenceCheck::Loss SequenceCheck::Check(Window window, const SequenceNumbers& numbers,
                                         const SequenceNumbers& coming) {
  Loss all;
  for (const auto& [id, runs] : numbers.sessions) {
    const auto [entry, is_new] = sessions_.try_emplace(id, Session{runs[0].first, window});
    Session& session = entry->second;
    if (is_new) {
      const auto begin_of = [&](SequenceNumbers::Run run) { return session.SpanOf(run).begin; };
      session.next = std::ranges::min(runs, {}, begin_of).first;
    }
    Loss loss = session.Advance(window, runs);
    if (const auto later = coming.sessions.find(id); later != coming.sessions.end()) {
      for (const SequenceNumbers::Run run : later->second) {
        if (session.IsInAHole(session.SpanOf(run)))
          loss.frames -= std::min<uint64_t>(loss.frames, run.count);
      }
    }
    if (loss.frames == 0 && !loss.is_uncounted) continue;
    all = {all.frames + loss.frames, all.is_uncounted || loss.is_uncounted,
           std::min(all.since, loss.since)};
  }
  if (numbers.overflowed || sessions_.size() > kMostTunnelSessions) {
    absl::erase_if(sessions_,
                   [&](const auto& one) { return !numbers.sessions.contains(one.first); });
    all = {all.frames, true, std::min(all.since, window)};
  }
  return all;
}

}  // namespace needlepoint
