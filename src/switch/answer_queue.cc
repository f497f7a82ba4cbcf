#include "switch/answer_queue.h"

#include <algorithm>
#include <span>

#include "protocol/pieces.h"

namespace needlepoint::switches {
namespace {

using program::Section;
using Progress = protocol::Report::Progress;

constexpr int64_t kLeastCutRecords = 3;  // With less room, an answer waits for the next pull.
constexpr size_t kMostMirroredBytes = 48 << 20;  // Over one full section, and under one message.

std::vector<Section> AnswerAll(std::span<program::Ask> asks, uint32_t spare,
                               AnswerQueue::Answerer answer) {
  std::vector<Section> sections;
  for (uint32_t index = 0; index < asks.size(); ++index) {
    program::Ask& ask = asks[index];
    const uint32_t limit = std::exchange(ask.limit, std::max(ask.limit, ask.limit + spare));
    std::optional<Section> section = answer(ask);
    if (std::exchange(ask.limit, limit) > limit && section && section->withheld)
      section = answer(ask);
    if (!section) continue;
    section->ask = index;
    sections.push_back(*std::move(section));
  }
  return sections;
}

// Each ask leaves room for the headers of all.
std::vector<Section> AnswerWithin(std::span<program::Ask> asks, int64_t room,
                                  AnswerQueue::Answerer answer) {
  room -= std::ssize(asks);
  return AnswerAll(asks, 0, [&](program::Ask ask) {
    ask.limit = std::min<int64_t>(ask.limit, room);
    std::optional<Section> section = answer(ask);
    room += 1 - (section ? section->Tuples() : 0);
    return section;
  });
}

int64_t TuplesOf(std::span<const Section> sections) {
  int64_t tuples = 0;
  for (const Section& section : sections) tuples += section.Tuples();
  return tuples;
}

// A report as it fills up.
class Filling {
 public:
  explicit Filling(protocol::Report& report) : report_(report) {}

  int64_t tuples() const { return tuples_; }

  // Moves from the front of an answer until the report holds `credit` tuples.
  void Add(std::vector<Section>& answer, uint32_t first_ask, int64_t credit) {
    auto next = answer.begin();
    while (next != answer.end() && tuples_ < credit &&
           mirrored_bytes_ + next->mirrored.rows.size() <= kMostMirroredBytes) {
      const int64_t room = credit - tuples_;
      Section& sent = report_.sections.emplace_back(
          next->Tuples() <= room ? std::move(*next++) : protocol::TakePiece(*next, room));
      sent.ask += first_ask;
      tuples_ += sent.Tuples();
      mirrored_bytes_ += sent.mirrored.rows.size();
    }
    answer.erase(answer.begin(), next);
  }

 private:
  protocol::Report& report_;
  int64_t tuples_ = 0;
  size_t mirrored_bytes_ = 0;
};

}  // namespace

void AnswerQueue::Serve(protocol::Pull& pull, Nanos now, Answerer answer,
                        protocol::Report& report) {
  Filling filling(report);
  std::span<program::Ask> asks = pull.asks;
  uint32_t end_ask = 0;
  for (const protocol::Turn& turn : pull.turns) {
    const uint32_t first_ask = std::exchange(end_ask, end_ask + turn.asks);
    std::optional<Queued> rest;
    if (turn.ticket != 0) {
      rest = Take(turn.ticket);
    } else if (turn.asks <= asks.size()) {
      const auto own = std::exchange(asks, asks.subspan(turn.asks)).first(turn.asks);
      rest = {AnswerAll(own, turn.spare, answer)};
      if (turn.may_cut) std::ranges::move(own, std::back_inserter(rest->asks));
    }
    if (!rest) {
      report.turns.push_back(Progress::kForgotten);
      continue;
    }
    const int64_t room = turn.credit - filling.tuples();
    if (!turn.may_cut || TuplesOf(rest->sections) <= room) rest->asks.clear();
    if (!rest->asks.empty() && room >= std::ssize(rest->asks) + kLeastCutRecords)
      rest = {AnswerWithin(rest->asks, room, answer)};
    if (rest->asks.empty()) filling.Add(rest->sections, first_ask, turn.credit);
    report.turns.push_back(rest->sections.empty() ? Progress::kFinished : Progress::kQueued);
    rest->since = now;
    if (!rest->sections.empty()) Keep(*std::move(rest), report);
  }
  Trim(now);
}

void AnswerQueue::Keep(Queued queued, protocol::Report& report) {
  if (report.first_ticket == 0) report.first_ticket = next_ticket_;
  report.queued_tuples += TuplesOf(queued.sections);
  int64_t items = TuplesOf(queued.sections);
  for (const program::Ask& ask : queued.asks) items += ask.Items();
  for (const Section& section : queued.sections) {
    items -= section.mirrored.count;
    queued.bytes += int64_t{sizeof(Section)} + std::ssize(section.mirrored.rows);
  }
  queued.bytes += items * int64_t{sizeof(program::Reading)};
  bytes_ += queued.bytes;
  queued_.emplace(next_ticket_++, std::move(queued));
}

std::optional<AnswerQueue::Queued> AnswerQueue::Take(uint64_t ticket) {
  auto found = queued_.extract(ticket);
  if (!found) return std::nullopt;
  bytes_ -= found.mapped().bytes;
  return std::move(found.mapped());
}

// The newest may stay whatever its size, or it could never be sent.
void AnswerQueue::Trim(Nanos now) {
  while (!queued_.empty() && ((bytes_ > max_bytes_ && queued_.size() > 1) ||
                              now - queued_.begin()->second.since > kLongestWait)) {
    Take(queued_.begin()->first);
  }
}

}  // namespace needlepoint::switches
