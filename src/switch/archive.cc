#include "switch/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "program/limits.h"
#include "query/limits.h"

namespace needlepoint::switches {
namespace {

constexpr int64_t kAboutAsLarge = 4;
constexpr Nanos kLongestWait = 86'400 * kSecond;
constexpr Nanos kClockReportGap = 200 * kMillisecond;
// A pull that is no later than the first has met a slow link, if the clock was right within the
// second.
constexpr Nanos kMostLateness = 2 * kSecond;
constexpr Nanos kClockTrust = 30 * kSecond;

}  // namespace

void Archive::Add(Window window, Sealed sealed, Nanos swapped, Nanos read_time) {
  for (const emulator::LongSnapshot& table : sealed.snapshot->LongSnapshots())
    AddLong(window, table, sealed.long_samples);
  const int64_t bytes = sealed.snapshot->Bytes();
  NP_CHECK(snapshots_.try_emplace(window, Held{std::move(sealed), bytes}).second);
  bytes_ += bytes;
  if (snapshots_.size() > kMaxSnapshots) ReleaseBefore(snapshots_.begin()->first + 1);
  // The program was checked to leave memory for kSnapshotsHeld.
  while (bytes_ > memory_bytes_ && std::ssize(snapshots_) > program::kSnapshotsHeld) FreeMemory();
  const Nanos left = read_time - std::max<Nanos>(environment_.Now() - swapped, 0);
  if (left <= 0) return;
  being_read_.emplace(window, RegisterReader(swapped));
  environment_.After(left, [this, window] {
    being_read_.erase(window);
    AnswerWaiting();
  });
}

// The windows that `previous` can reach lose only their largest tables, so that one query's flood
// does not take another's past.
void Archive::FreeMemory() {
  if (std::ssize(snapshots_) <= program::kSnapshotsHeld + query::kMaxLookbackWindows) {
    const auto newer = std::prev(snapshots_.end(), program::kSnapshotsHeld);
    int64_t largest = 0;
    for (auto held = snapshots_.begin(); held != newer; ++held) {
      largest = std::max(largest, held->second.sealed.snapshot->LargestTableBytes());
    }
    // Of those that are about as large, the oldest is the least likely to be needed.
    for (auto held = snapshots_.begin(); held != newer && largest > 0; ++held) {
      auto& [sealed, bytes] = held->second;
      if (sealed.snapshot->LargestTableBytes() * kAboutAsLarge < largest) continue;
      sealed.snapshot->DropLargestTable();
      bytes_ -= std::exchange(bytes, sealed.snapshot->Bytes());
      bytes_ += bytes;
      return;
    }
  }
  spdlog::debug("dropping window {} unreleased, for lack of memory", snapshots_.begin()->first);
  ReleaseBefore(snapshots_.begin()->first + 1);
}

void Archive::ExpectFrom(Window window) {
  expected_ = window;
  queue_.Trim(environment_.Steady());
  AnswerWaiting();
}

bool Archive::IsReady(Window window) const {
  return window < expected_ && (being_read_.empty() || window < being_read_.begin()->first);
}

void Archive::SetTime(Nanos time) {
  if (carried_time_.Confirm(time)) last_read_ = std::numeric_limits<Window>::min();
}

void Archive::Answer(protocol::NodeId from, protocol::Pull pull) {
  if (!pull.packed_asks.empty())
    pull.asks = KeysOf(from).UnpackAsks(std::exchange(pull.packed_asks, {}));
  if (pull.time_agreed) carried_time_.Confirm(pull.sent);
  if (const Nanos now = environment_.Now(); now < pull.earliest || now > pull.expires) {
    return AnswerUntimely(from, std::move(pull));
  }
  if (IsRepeat(from, pull)) return;
  if (IsReady(pull.window)) {
    if (ready_.size() < kMaxWaitingPulls) Enqueue({from, std::move(pull)});
    return;
  }
  if (waiting_.size() == kMaxWaitingPulls || pull.expires < pull.sent) return;
  // This clock may be behind the sender's, so the wait is also timed apart from both.
  const uint64_t lifetime = static_cast<uint64_t>(pull.expires) - static_cast<uint64_t>(pull.sent);
  const uint64_t left = static_cast<uint64_t>(pull.expires) - environment_.Now();
  environment_.After(std::min<uint64_t>({lifetime, left, kLongestWait}),
                     [this, arrival = arrivals_] { Expire(arrival); });
  const emulator::Snapshot* snapshot = BeingRead(pull.window);
  waiting_.emplace(arrivals_, Waiting{from, std::move(pull), environment_.Now()});
  if (snapshot != nullptr) LineUp(arrivals_, RunsFor(*snapshot, waiting_.at(arrivals_).pull.asks));
  ++arrivals_;
}

// Silence would look like a cut. After a pause the credit has lapsed, and the excuse is stale.
void Archive::Expire(uint64_t arrival) {
  const auto expired = waiting_.extract(arrival);
  if (!expired) return;
  const protocol::Pull& pull = expired.mapped().pull;
  const Nanos now = environment_.Now();
  if (!pull.wants_excuse || now - kClockReportGap > pull.expires) return;
  environment_.Send(expired.mapped().from, protocol::Report{.id = pull.id,
                                                            .clock = now,
                                                            .only_clock = true,
                                                            .carried_time = carried_time_.Now(),
                                                            .unsealed = true});
}

// A credit serves once.
bool Archive::IsRepeat(protocol::NodeId from, const protocol::Pull& pull) {
  if (pull.turns.empty()) return false;
  if (served_[0].size() == kMaxWaitingPulls) served_[1] = std::exchange(served_[0], {});
  const std::pair name(from.index, pull.id);
  return served_[1].contains(name) || !served_[0].insert(name).second;
}

// Silence would look like this switch's failure, though the sender's clock may be the wrong one.
// Pulls that piled up during a pause get one report in all, as their credits have lapsed.
void Archive::AnswerUntimely(protocol::NodeId to, protocol::Pull pull) {
  if (!told_clock_.insert(to).second) return;
  environment_.After(kClockReportGap, [this, to] { told_clock_.erase(to); });
  // Sending its asks again would only slow the link further, so their answers are queued.
  const Nanos now = environment_.Now();
  if (now > pull.expires && now - kMostLateness <= pull.expires && IsReady(pull.window) &&
      carried_time_.AgreedWithin(kClockTrust) && !IsRepeat(to, pull)) {
    for (protocol::Turn& turn : pull.turns) turn.credit = 0;
    pull.expires = now + kClockReportGap;
    return Reply(to, pull);
  }
  environment_.Send(to, protocol::Report{.id = pull.id,
                                         .clock = environment_.Now(),
                                         .only_clock = true,
                                         .carried_time = carried_time_.Now()});
}

void Archive::AnswerWaiting() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto at = next++;
    if (!IsReady(at->second.pull.window)) continue;
    Enqueue(std::move(at->second));
    waiting_.erase(at);
  }
  LineUpWaiting();
}

const emulator::Snapshot* Archive::BeingRead(Window window) const {
  const auto held = snapshots_.find(window);
  const bool is_first = !being_read_.empty() && being_read_.begin()->first == window;
  return is_first && window < expected_ && held != snapshots_.end()
             ? held->second.sealed.snapshot.get()
             : nullptr;
}

// The nodes with the least share of the reading go first. That is the same order at every switch,
// so they have all their answers early. One node's pulls keep their order, from which it tells that
// one was lost.
void Archive::LineUpWaiting() {
  const emulator::Snapshot* snapshot =
      being_read_.empty() ? nullptr : BeingRead(being_read_.begin()->first);
  if (snapshot == nullptr) return;
  std::vector<std::pair<protocol::NodeId, uint64_t>> arrivals;
  std::map<uint64_t, RegisterRuns> runs;  // By arrival.
  std::map<protocol::NodeId, RegisterRuns> needs;
  for (const auto& [arrival, waiting] : waiting_) {
    if (waiting.in_line || BeingRead(waiting.pull.window) == nullptr) continue;
    arrivals.emplace_back(waiting.from, arrival);
    const RegisterRuns& own = runs[arrival] = RunsFor(*snapshot, waiting.pull.asks);
    needs[waiting.from].insert(own.begin(), own.end());
  }
  const std::map<protocol::NodeId, Nanos> shares = ShareOut(needs);
  std::ranges::sort(arrivals, {},
                    [&](const auto& one) { return std::pair(shares.at(one.first), one); });
  for (const auto& [from, arrival] : arrivals) LineUp(arrival, runs[arrival]);
}

void Archive::LineUp(uint64_t arrival, const RegisterRuns& runs) {
  Waiting& waiting = waiting_.at(arrival);
  waiting.in_line = true;
  line_.push_back(arrival);
  const Nanos due = being_read_.at(waiting.pull.window).Read(runs, waiting.arrived);
  environment_.After(std::clamp<Nanos>(due - environment_.Now(), 0, kLongestWait), [this] {
    if (auto first = waiting_.extract(line_.front())) Enqueue(std::move(first.mapped()));
    line_.pop_front();
  });
}

void Archive::Enqueue(Waiting ready) {
  if (ready_.empty()) environment_.After(0, [this] { AnswerNext(); });
  ready_.push_back(std::move(ready));
}

void Archive::AnswerNext() {
  Reply(ready_.front().from, ready_.front().pull);
  ready_.pop_front();
  if (!ready_.empty()) environment_.After(0, [this] { AnswerNext(); });
}

std::optional<program::Section> Archive::SectionFor(const program::Ask& ask) {
  if (!ask.looks.empty()) {
    const auto& [window, preview] = preview_;
    return preview && window == ask.window ? preview->Answer(ask) : std::nullopt;
  }
  emulator::Snapshot* const snapshot = SnapshotFor(ask);
  if (snapshot == nullptr) return program::Section{.state = program::Section::State::kUnknown};
  last_read_ = std::max(last_read_, ask.window);
  std::optional<program::Section> section = snapshot->Answer(ask);
  if (section && section->state == program::Section::State::kPartial && !section->sampled) {
    const HeldLong* held = LongTableFor(ask);
    if ((held != nullptr ? held->table.first : ask.window) >= steady_since_) section->steady = true;
    if (held == nullptr) last_partial_ = std::max<std::optional<Window>>(last_partial_, ask.window);
  }
  return section;
}

const Archive::HeldLong* Archive::LongTableFor(const program::Ask& ask) const {
  for (auto [held, end] = long_.equal_range(ask.window); held != end; ++held) {
    if (held->second.table.Has(ask.view)) return &held->second;
  }
  return nullptr;
}

emulator::Snapshot* Archive::SnapshotFor(const program::Ask& ask) const {
  if (const HeldLong* held = LongTableFor(ask)) return held->table.snapshot.get();
  const auto held = snapshots_.find(ask.window);
  return held == snapshots_.end() ? nullptr : held->second.sealed.snapshot.get();
}

void Archive::AttachLongSamples(const protocol::Pull& pull, protocol::Report& report) const {
  auto known = pull.has_long_samples.value_or(std::vector<protocol::WindowSpan>());
  for (const program::Ask& ask : pull.asks) {
    const HeldLong* held = LongTableFor(ask);
    if (held == nullptr || held->sample.marks.empty() ||
        std::ranges::count(known, held->sample.span) > 0)
      continue;
    known.push_back(held->sample.span);
    if (!report.long_samples) report.long_samples.emplace();
    report.long_samples->push_back(held->sample);
  }
}

void Archive::Reply(protocol::NodeId to, protocol::Pull& pull) {
  if (environment_.Now() > pull.expires) return;
  protocol::Report report{.id = pull.id, .window = pull.window};
  recounted_ = std::max(recounted_, pull.recounted);
  if (recounted_ > expected_) recounted_.reset();  // The time has gone back.
  report.recounted = recounted_;
  report.link_down_since = link_down_since_;
  report.holds_from = snapshots_.empty() ? expected_ : snapshots_.begin()->first;
  if (const auto held = snapshots_.find(pull.window); held != snapshots_.end()) {
    report.plan_from = held->second.sealed.plan_from;
    report.counting_since = held->second.sealed.counting_since;
    if (const auto& sample = held->second.sealed.sample; !sample.empty() && !pull.has_sample)
      report.sample = sample;
  } else {
    report.counting_since = environment_.Now();
  }
  AttachLongSamples(pull, report);
  queue_.Serve(pull, environment_.Steady(), std::bind_front(&Archive::SectionFor, this), report);
  report.lacks_keys = keys_.contains(to) && KeysOf(to).TakeLack();
  report.clock = environment_.Now();
  report.carried_time = carried_time_.Now();
  if (report.clock <= pull.expires) environment_.Send(to, std::move(report));
}

void Archive::Erase(Snapshots::iterator first, Snapshots::iterator end) {
  for (; first != end; first = snapshots_.erase(first)) bytes_ -= first->second.bytes;
}

Archive::Holdings Archive::TakeAll() {
  Holdings all{.keys = std::exchange(keys_, {})};
  for (auto& [window, held] : snapshots_) all.windows[window] = std::move(held.sealed);
  for (const auto& [window, held] : long_) all.long_tables.emplace_back(window, held.table);
  DropFrom(std::numeric_limits<Window>::min());
  return all;
}

void Archive::ReplaceBefore(Window window, Holdings holdings) {
  ReleaseBefore(window);
  for (; !long_.empty() && long_.begin()->first < window; long_.erase(long_.begin()))
    bytes_ -= long_.begin()->second.bytes;
  for (const auto& [earlier, table] : holdings.long_tables) AddLong(earlier, table);
  for (auto& [earlier, sealed] : holdings.windows) {
    if (earlier < window) Add(earlier, std::move(sealed), environment_.Now(), 0);
  }
  last_read_ = std::max(last_read_, window - 1);
  keys_ = std::move(holdings.keys);
}

void Archive::AddLong(Window window, const emulator::LongSnapshot& table,
                      const std::vector<protocol::LongSample>& samples) {
  HeldLong& held = long_.emplace(window, HeldLong{table, table.snapshot->Bytes()})->second;
  bytes_ += held.bytes;
  for (const protocol::LongSample& sample : samples) {
    if (sample.span.first == table.period.FirstOf(window)) held.sample = sample;
  }
}

void Archive::EraseLong(Window needed_from, Window dropped_from) {
  std::erase_if(long_, [&](const auto& entry) {
    const auto& [window, held] = entry;
    const bool goes = held.table.kept_for < needed_from || window >= dropped_from;
    if (goes) bytes_ -= held.bytes;
    return goes;
  });
}

void Archive::ReleaseBefore(Window window) {
  Erase(snapshots_.begin(), snapshots_.lower_bound(window));
  EraseLong(window, kNever);
}

void Archive::DropFrom(Window window) {
  Erase(snapshots_.lower_bound(window), snapshots_.end());
  EraseLong(0, window);
}

void Archive::MarkPartialFrom(Window window) {
  for (auto held = snapshots_.lower_bound(window); held != snapshots_.end(); ++held) {
    held->second.sealed.snapshot->MarkPartial();
  }
  for (auto held = long_.lower_bound(window); held != long_.end(); ++held)
    held->second.table.snapshot->MarkPartial();
}

}  // namespace needlepoint::switches
