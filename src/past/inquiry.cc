#include "past/inquiry.h"

#include <algorithm>
#include <utility>

#include "past/limits.h"
#include "query/table.h"

namespace needlepoint::past {
namespace {

using State = protocol::RecordingReport::State;

constexpr size_t kConcludingLane = 1'000'000;  // A planner's other work has the first ones.
constexpr Nanos kTick = 50 * kMillisecond;

constexpr int64_t kMostCellsInRound = 1'000'000;
constexpr int64_t kMostTuplesInReport = 40'000;  // It is coded on the roles' own threads.
constexpr int64_t kFirstRowsPerWindow = 64;
constexpr int64_t kMostFirstRows = 4'096;
constexpr int64_t kDeepening = 8;
constexpr int64_t kMostWindowsInRound = 64;
constexpr size_t kMostHeldBytes = 4 << 20;  // Of results that the client has not taken.

constexpr size_t kMostTableBytesInFlight = 32 << 20;
constexpr Nanos kTablePatience = 30 * kSecond;
constexpr Nanos kSilentPatience = 300 * kMillisecond;

}  // namespace

Inquiry::Inquiry(std::shared_ptr<const Question> question, runtime::Environment& environment,
                 std::shared_ptr<Allowance> allowance, std::function<void()> yield)
    : question_(std::move(question)),
      environment_(environment),
      allowance_(std::move(allowance)),
      yield_(std::move(yield)),
      fingerprint_(question_->scanned.Fingerprint()),
      sources_(question_->switches.size()) {
  int64_t cells = 1;
  for (const Scan& scan : question_->scanned.scans) cells += 1 + std::ssize(scan.grouping.columns);
  most_rows_ = kMostCellsInRound / cells;
  for (const query::TableRef& table : question_->query.tables)
    table_bytes_ += table->packed().size();
  const int64_t rows = std::min({kFirstRowsPerWindow * question_->windows, kMostFirstRows,
                                 most_rows_ / 2 / std::max<int64_t>(std::ssize(sources_), 1)});
  for (size_t s = 0; s < sources_.size(); ++s) {
    sources_[s].rows = std::max<int64_t>(rows, 1);
    places_[question_->switches[s].id] = s;
  }
}

Inquiry::~Inquiry() {
  for (const Source& source : sources_) allowance_->Settle(source.credit, 0, 0);
}

void Inquiry::Start() { Tick(); }

void Inquiry::Tick() {
  Step();
  if (IsDone()) return;
  environment_.After(kTick, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->Tick();
  });
}

void Inquiry::Release(int64_t first) {
  for (; first_held_ < first && !lines_.empty(); ++first_held_) {
    held_bytes_ -= lines_.front().size();
    lines_.pop_front();
  }
}

Inquiry::Progress Inquiry::progress() const {
  int64_t read = 0;
  for (const Source& source : sources_) read += source.windows_read;
  return {question_->spans * question_->windows,
          next_span_ * question_->windows + read / std::max<int64_t>(std::ssize(sources_), 1),
          tuples_, awaits_budget_};
}

// Its credit is to fit in half of the allowance, which may shrink.
int64_t Inquiry::MostRowsOfSwitch() const {
  const int64_t credit = std::min(allowance_->PerSecond() / 2, kMostTuplesInReport);
  return (credit - 1) / std::max<int64_t>(std::ssize(question_->shapes), 1) - 1;
}

bool Inquiry::BeginRound() {
  const Window closed =
      environment_.Now() / question_->window_length - question_->FirstOf(next_span_);
  if (IsDone() || held_bytes_ > kMostHeldBytes || closed < question_->windows) return false;
  const int64_t most = MostRowsOfSwitch();
  awaits_budget_ = most < 1;
  if (awaits_budget_) return false;
  int64_t all = 1;
  int64_t largest = 1;
  for (Source& source : sources_) {
    source = {std::min(source.rows, most), source.is_silent, Source::Stage::kToAsk};
    all += source.rows;
    largest = std::max(largest, source.rows);
  }
  round_spans_ = std::min({usual_spans_, kMostWindowsInRound / question_->windows, most_rows_ / all,
                           (most + 1) / (largest + 1), question_->spans - next_span_,
                           closed / question_->windows});
  round_spans_ = std::max<int64_t>(round_spans_, 1);
  round_id_ = environment_.Random();
  reports_.assign(sources_.size(), {});
  return true;
}

void Inquiry::Step() {
  if (is_concluding_ || (round_spans_ == 0 && !BeginRound())) return;
  const Nanos now = environment_.Steady();
  const int64_t allowed = allowance_->PerSecond();
  int64_t free = allowed - allowance_->Held(now);
  bool is_over = true;
  awaits_budget_ = false;
  for (size_t s = 0; s < sources_.size(); ++s) {
    Source& source = sources_[s];
    if (source.stage == Source::Stage::kToAsk) {
      const int64_t scans = round_spans_ * std::ssize(question_->shapes);
      // If the allowance has shrunk, the switch withholds more.
      if (const int64_t most = (allowed - 1) / std::max<int64_t>(scans, 1) - 1; most > 0)
        source.rows = std::min(source.rows, most);
      const int64_t credit = 1 + scans * (1 + source.rows);
      awaits_budget_ |= credit > free;
      if (credit <= free) {
        free -= credit;
        allowance_->Grant(source.credit = credit);
        source.stage = Source::Stage::kAsked;
        source.give_up = now + (source.is_silent ? kSilentPatience : kLongestSilence);
        Ask(s, now);
      }
    } else if (source.stage == Source::Stage::kAsked && now >= source.give_up) {
      source.is_silent = true;
      Finish(s, 0);
    } else if (source.stage == Source::Stage::kAsked &&
               (source.lacks_tables || now - source.asked >= kAskPeriod)) {
      Ask(s, now);
    }
    is_over &= source.stage == Source::Stage::kOver;
  }
  if (is_over) EndRound();
}

void Inquiry::Ask(size_t s, Nanos now) {
  Source& source = sources_[s];
  const Question::Switch& member = question_->switches[s];
  protocol::AskRecording ask{.id = round_id_,
                             .query = question_->query.text,
                             .fingerprint = fingerprint_,
                             .first = question_->FirstOf(next_span_),
                             .windows = question_->windows,
                             .spans = round_spans_,
                             .terms = member.terms,
                             .rows = source.rows,
                             .one_in = question_->one_in};
  if (question_->level >= protocol::kVerdictLevel) ask.addresses = member.addresses;
  for (const query::TableRef& table : question_->query.tables) ask.tables.push_back(table.id());
  if (source.lacks_tables) {
    source.give_up = now + kTablePatience;
    const auto is_getting_them = [](const Source& other) {
      return other.stage == Source::Stage::kAsked && other.tables_sent != -kNever;
    };
    if (std::ranges::count_if(sources_, is_getting_them) * table_bytes_ > kMostTableBytesInFlight)
      return;
    for (const query::TableRef& table : question_->query.tables)
      ask.packed_tables[table.id()] = table->packed();
    source.lacks_tables = false;
    source.tables_sent = now;
  }
  source.asked = now;
  environment_.Send({protocol::Role::kSwitch, member.id}, std::move(ask));
}

void Inquiry::Finish(size_t s, int64_t tuples) {
  Source& source = sources_[s];
  source.stage = Source::Stage::kOver;
  source.windows_read = round_spans_ * question_->windows;
  allowance_->Settle(std::exchange(source.credit, 0), tuples, environment_.Steady());
  tuples_ += tuples;
}

void Inquiry::Receive(uint32_t from, protocol::RecordingReport& report) {
  const auto place = places_.find(from);
  if (place == places_.end()) return;
  const size_t s = place->second;
  Source& source = sources_[s];
  source.is_silent = false;
  if (report.id != round_id_ || source.stage != Source::Stage::kAsked) return;
  const Nanos now = environment_.Steady();
  if (report.state == State::kWorking || report.state == State::kLacksTables) {
    allowance_->Settle(0, 1, now);
    ++tuples_;
    if (report.state == State::kWorking) {
      source.give_up = now + kLongestSilence;
      source.windows_read =
          std::clamp<int64_t>(report.windows_read, 0, round_spans_ * question_->windows);
      source.tables_sent = -kNever;
    }
    // Once they are sent, it may still answer an earlier repeat.
    source.lacks_tables = report.state == State::kLacksTables && source.tables_sent == -kNever;
    return;
  }
  int64_t tuples = 1;
  for (const protocol::RecordedScan& scan : report.scans) tuples += 1 + std::ssize(scan.groups);
  if (report.state == State::kDone) reports_[s] = std::move(report.scans);
  Finish(s, tuples);
  const auto is_asked = [](const Source& other) { return other.stage == Source::Stage::kAsked; };
  if (std::ranges::none_of(sources_, is_asked)) Step();
}

bool Inquiry::Deepen(const std::vector<bool>& withheld) {
  int64_t room = most_rows_;
  for (const Source& source : sources_) room -= source.rows;
  const int64_t each = room / std::max<int64_t>(std::ranges::count(withheld, true), 1);
  const int64_t most = MostRowsOfSwitch();
  bool has_grown = false;
  for (size_t s = 0; s < sources_.size(); ++s) {
    int64_t& rows = sources_[s].rows;
    const int64_t more = std::min({rows * kDeepening, rows + each, most});
    if (!withheld[s] || more <= rows + rows / 2) continue;
    rows = more;
    has_grown = true;
  }
  return has_grown;
}

void Inquiry::EndRound() {
  is_concluding_ = true;
  std::vector<int64_t> rows;
  for (const Source& source : sources_) rows.push_back(source.rows);
  const auto found = std::make_shared<std::vector<Conclusion>>();
  const auto conclude = [question = question_, first = next_span_, spans = round_spans_, rows,
                         found, yield = yield_,
                         reports = std::make_shared<Reports>(std::move(reports_))] {
    if (yield) yield();
    *found = ConcludeRound(*question, first, spans, rows, *reports);
  };
  environment_.OffloadApart(kConcludingLane, conclude, [weak = weak_from_this(), found] {
    if (const auto self = weak.lock()) self->Take(std::move(*found));
  });
}

std::vector<Inquiry::Conclusion> Inquiry::ConcludeRound(const Question& question, int64_t first,
                                                        int64_t spans,
                                                        const std::vector<int64_t>& rows,
                                                        Reports& reports) {
  const std::vector<Scan>& scans = question.scanned.scans;
  for (size_t s = 0; s < reports.size(); ++s) {
    bool fits = reports[s].size() == spans * scans.size();
    for (size_t i = 0; fits && i < reports[s].size(); ++i)
      fits = Fits(scans[i % scans.size()], reports[s][i], rows[s]);
    if (!fits) reports[s].clear();
  }
  std::vector<Conclusion> found;
  size_t bytes = 0;
  for (int64_t span = 0; span < spans && bytes <= kMostHeldBytes; ++span) {
    std::vector<std::span<const protocol::RecordedScan>> own(reports.size());
    std::vector<bool> withheld(reports.size());
    for (size_t s = 0; s < reports.size(); ++s) {
      if (!reports[s].empty())
        own[s] = std::span(reports[s]).subspan(span * scans.size(), scans.size());
      withheld[s] = std::ranges::any_of(
          own[s], [](const auto& scan) { return scan.withheld[0] > scan.slack[0]; });
    }
    const Finding finding = Conclude(question, first + span, own);
    if (!finding.wants_more_rows) withheld.clear();
    bytes +=
        found.emplace_back(Conclusion{query::FormatResult(finding.result), std::move(withheld)})
            .line.size();
  }
  return found;
}

void Inquiry::Take(std::vector<Conclusion> found) {
  is_concluding_ = false;
  round_spans_ = 0;
  usual_spans_ = std::min(usual_spans_ * kDeepening, kMostWindowsInRound);
  for (Source& source : sources_) source.windows_read = 0;
  for (Conclusion& one : found) {
    if (!one.withheld.empty() && Deepen(one.withheld)) {
      usual_spans_ = 1;
      break;
    }
    held_bytes_ += lines_.emplace_back(std::move(one.line)).size();
    ++next_span_;
  }
  Step();
  if (on_change_) std::exchange(on_change_, nullptr)();
}

}  // namespace needlepoint::past
