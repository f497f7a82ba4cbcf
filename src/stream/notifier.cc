#include "stream/notifier.h"

#include <spdlog/spdlog.h>

#include "query/alert_grouping.h"
#include "store/keys.h"
#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

// Each evaluates the query twice more, if a switch is missing. The last few are kept for a run that
// has nothing left to ask.
constexpr int kMostLooksBetweenRounds = 4;
constexpr int kMostLooks = 6;
constexpr size_t kMostRowsInNotice = 256;
constexpr size_t kMostNoticeBytes = 64'000;  // As JSON. The planner parses it on its event loop.
constexpr size_t kMostNoticesWaiting = 256;
constexpr size_t kMostNoticesInTxn = 16;
static_assert(kMostNoticesInTxn * kMostNoticeBytes < store::kMaxTxnBytes);

// These differ between the switch at which a packet enters, and one that it only passes.
bool ChangesOnTheWay(Field field) {
  using enum Field;
  constexpr std::array kFields = {kSwitch, kSite, kInPort, kFrameLen, kVlanId, kIpTtl, kIpv6Hlim};
  return std::ranges::count(kFields, field) > 0;
}

bool ReadsPlace(const program::Table& table) {
  const auto reads = [](const auto& list) {
    return std::ranges::any_of(list, [](const auto& one) { return ChangesOnTheWay(one.field); });
  };
  const auto measures = [](const program::Measure& measure) {
    return measure.fold != query::Fold::kCount && ChangesOnTheWay(measure.operand.field);
  };
  return std::ranges::any_of(table.measures, measures) || std::ranges::any_of(table.match, reads) ||
         reads(table.keys) || reads(table.elements) ||
         std::ranges::any_of(table.carried, ChangesOnTheWay);
}

}  // namespace

bool DependsOnPlace(const fetch::RunSetup& setup) {
  const fetch::Layout& layout = setup.layouts[0];
  if (!layout.program) return false;
  return std::ranges::any_of(layout.query->leaves, [&](const bounds::Leaf& leaf) {
    const auto view = std::ranges::find(layout.program->views, leaf.tap, &program::View::tap);
    return !leaf.origins.empty() ||
           (view != layout.program->views.end() && ReadsPlace(layout.program->tables[view->table]));
  });
}

bool MayAlertEarly(const Context& context, const Pending& pending) {
  const auto& labels = pending.query->labels;
  const auto label = labels.find(query::kAlertsLabel);
  return pending.plan->members.level >= store::kNoticeLevel && !context.cluster.unpaced &&
         (label == labels.end() || label->second != "off");
}

bool Notifier::IsWorthALook(const Job& job, const Looks& looks) const {
  if (job.certain_rows() <= looks.proved || !job.BetweenRounds() || job.spent() == looks.spent ||
      looks.count >= (job.WantsNothing() ? kMostLooks : kMostLooksBetweenRounds))
    return false;
  const Timing& timing = context_.timing;
  const Nanos since_close = job.SinceClose();
  const bool lags = job.questions().Survey().given_up && job.questions().Expected();
  return (lags || since_close >= looks.last + 2 * timing.round_trip) &&
         since_close < timing.deadline && MayAlertEarly(context_, job.pending()) &&
         !alerted_.IsFull(job.pending());
}

void Notifier::Watch(Job& job, bool fallback, Looks& looks) {
  if (!IsWorthALook(job, looks)) return;
  looks = {looks.count + 1, job.spent(), looks.proved, job.SinceClose()};
  const Pending& pending = job.pending();
  std::optional<fetch::RunSetup> setup = SetUpRun(context_, results_.plans(), pending, fallback);
  if (!setup) return;
  // Only the samples of all switches show which of them count packets in transit.
  if (puller_.recounts().HasSamples() && job.questions().ExpectsFirstAnswers() &&
      DependsOnPlace(*setup))
    return;
  if (query::UsesEarlier(pending.query->split.steps)) setup->earlier = keeper_.Recall(pending);
  job.Look(
      [setup = *std::move(setup)](fetch::QueryRun& run) {
        return ContainedProof(setup, run.Proved(), kMostAlertedKeys);
      },
      [this, &pending, &looks](query::Result proved) {
        looks.proved = std::ssize(proved.rows);
        Add(pending, std::move(proved));
      });
}

void Notifier::Add(const Pending& pending, query::Result proved) {
  std::vector<query::Row> rows;
  for (const size_t i : alerted_.Note(pending, HashKeys(proved))) {
    if (rows.size() < kMostRowsInNotice) rows.push_back(std::move(proved.rows[i]));
  }
  proved.rows = std::move(rows);
  proved.suspects.reset();
  Store(pending, std::move(proved));
}

void Notifier::AddSuspects(const Pending& pending, query::Result likely) {
  likely.suspects = std::exchange(likely.rows, {});
  likely.suspects_over_threshold = true;
  Store(pending, std::move(likely));
}

void Notifier::Store(const Pending& pending, query::Result notice) {
  if (waiting_.size() == kMostNoticesWaiting) return;
  notice.affected = {{.reason = query::Reason::kRefining}};
  NameResult(pending, context_.timing.window, notice);
  for (auto& rows = notice.suspects ? *notice.suspects : notice.rows; !rows.empty();
       rows.resize(rows.size() / 2)) {
    const store::Notice stored{pending.window, pending.query->name, query::FormatResult(notice)};
    if (stored.line.size() > kMostNoticeBytes) continue;
    spdlog::debug("{} in window {}, after {} ms: a notice of {} rows", pending.query->name,
                  pending.window, context_.SinceClose(pending.window) / kMillisecond, rows.size());
    waiting_.push_back({pending, store::PutNotice(stored, context_.environment.Random()).value()});
    return;
  }
}

// One that fails is not sent again, as a store in trouble needs its strength for the results.
void Notifier::Flush() {
  if (sending_ || waiting_.empty()) return;
  store::Txn txn;
  Window latest = 0;
  for (; !waiting_.empty() && txn.then.size() < kMostNoticesInTxn; waiting_.pop_front()) {
    Waiting& next = waiting_.front();
    if (!results_.Stands(next.pending)) continue;
    latest = std::max(latest, next.pending.window);
    txn.then.push_back(std::move(next.put));
  }
  if (txn.then.empty()) return;
  txn.conditions = {results_.plans().Guard(latest), store::NoKeyIn({store::kCrowdedKey})};
  sending_ = true;
  results_.Run(std::move(txn), [this](const auto& /*outcome*/) {
    sending_ = false;
    Flush();
  });
}

}  // namespace needlepoint::stream
