#include "planner/time_keeper.h"

#include <set>

#include "timekeeping/stored_time.h"

namespace needlepoint::planner {
namespace {

// In real time.
constexpr Nanos kAskingGap = 2 * kSecond;
constexpr Nanos kAskingGapInDoubt = 300 * kMillisecond;
constexpr Nanos kLeastLeap = 30 * kSecond;  // Longer than a restart of all planners.

}  // namespace

void TimeKeeper::Start() {
  if (context_.cluster.unpaced) return;
  AskWitnesses();
  Store();
}

void TimeKeeper::Follow(const plan::Members& members) {
  if (context_.cluster.config.recording_bytes == 0) return;
  recording_ = members.SwitchesIn(context_.WindowAt(clock_.Now()));
  may_tell_ = members.level >= protocol::kVerdictLevel;
}

void TimeKeeper::Ask(uint32_t switch_index) {
  clock_.Send({protocol::Role::kSwitch, switch_index},
              protocol::Pull{.id = first_id_ + clock_.Steady(),
                             .sent = clock_.Now(),
                             .expires = kNever,
                             .time_agreed = clock_.Agreed()});
}

void TimeKeeper::AskWitnesses() {
  const std::vector<uint32_t>& witnesses = clock_.witnesses();
  std::set<uint32_t> asked(witnesses.begin(), witnesses.end());
  if (clock_.Agreed()) asked.insert(recording_.begin(), recording_.end());
  for (const uint32_t index : asked) Ask(index);
  const Nanos gap = clock_.Agreed()     ? kAskingGap
                    : witnesses.empty() ? control::kRetryDelay
                                        : kAskingGapInDoubt;
  clock_.After(clock_.Real(gap), [this] { AskWitnesses(); });
}

void TimeKeeper::Receive(uint32_t switch_index, const protocol::Report& report) {
  const auto asked = static_cast<Nanos>(report.id - first_id_);
  clock_.Hear(switch_index, asked, report);
  if (may_tell_ && !clock_.NeedsAnswers()) TellVerdict(switch_index, asked, report.clock);
}

// A switch whose reading is no later than the question allows has seen that for itself.
void TimeKeeper::TellVerdict(uint32_t switch_index, Nanos asked, Nanos reading) {
  const Nanos steady = clock_.Steady();
  if (asked > steady || asked < steady - clock_.Real(kAskingGap)) return;
  const Nanos now = clock_.Now();
  const Nanos tolerance = timekeeping::SwitchTolerance(context_.WindowLength());
  if (reading <= now - (steady - asked) + tolerance) return;
  clock_.Send({protocol::Role::kSwitch, switch_index},
              protocol::ClockVerdict{reading, reading <= now + tolerance});
}

void TimeKeeper::Store() {
  const auto again = [this](const auto&) { clock_.After(control::kBeat, [this] { Store(); }); };
  const auto update = [this, again](const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok() || !clock_.Sure()) return again(read);
    const auto stored = timekeeping::StoredTime::Decode(read->entries[0]);
    const Nanos now = clock_.Now();
    // Earlier releases stored no time.
    const Nanos last = stored.time > 0
                           ? stored.time
                           : context_.cluster.timeline.AtOrAfter(0) * context_.WindowLength();
    // An outage of the store that this planner has lived through is no leap.
    const Nanos expected = stored_offset_ ? clock_.Steady() + *stored_offset_ : last;
    const bool leapt = now - expected > clock_.Real(kLeastLeap);
    const timekeeping::StoredTime next{now, leapt ? now : std::min(stored.leapt, now)};
    context_.store.Run({.then = {next.Put()}},
                       [this, again, offset = now - clock_.Steady()](const auto& written) {
                         if (written.ok()) stored_offset_ = offset;
                         again(written);
                       });
  };
  context_.store.Run({.then = {timekeeping::StoredTime::Read()}}, update);
}

}  // namespace needlepoint::planner
