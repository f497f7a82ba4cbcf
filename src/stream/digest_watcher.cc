#include "stream/digest_watcher.h"

#include <algorithm>

#include "base/wire.h"
#include "bounds/threshold.h"
#include "packet/timeline.h"
#include "protocol/codec.h"
#include "query/alert_grouping.h"
#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

// So the counts that no switch tells of come to under this part of the threshold.
constexpr uint64_t kUntoldDivisor = 2;
// A key is read at every switch once its digests come to this part of the threshold.
constexpr double kNearPart = 1.0 / 8;
constexpr size_t kMostFollowedOfTap = 32;
constexpr size_t kMostFollowedKeys = 128;
constexpr size_t kMostWatches = 4'096;

constexpr int kMostProofsAtOnce = 64;
constexpr Window kRecountWindows = 2;  // A switch that has counted transit so lately is left out.

// Each goes to every switch, so a node sends only so many at once, and then one after each gap.
constexpr int64_t kRequestBurst = 4;
constexpr Nanos kRequestGapPerSwitch = kMillisecond;

// False if the answer has none.
bool AddCertainRows(const fetch::RunSetup& setup, bounds::Relation answer,
                    std::optional<query::Result>& all) {
  query::Result own =
      ContainedProof(setup, {.seen = std::move(answer.rows), .key = answer.key}, kMostAlertedKeys);
  if (own.rows.empty()) return false;
  if (all) own.rows.insert(own.rows.begin(), all->rows.begin(), all->rows.end());
  all = std::move(own);
  return true;
}

}  // namespace

bool DigestWatcher::IsOwn(const Pending& pending) const {
  const auto state = results_.queries().find(pending.query->name);
  return pending.succession.NodeAt(0) == context_.index ||
         (state != results_.queries().end() && state->second.last_was_ours);
}

void DigestWatcher::Open(Window window) {
  const runtime::Cluster& cluster = context_.cluster;
  const std::shared_ptr<const plan::Plan> plan = results_.plans().At(window);
  if (!plan || !cluster.timeline.Contains(window) ||
      cluster.config.strategy != Strategy::kNeedlepoint)
    return;
  const store::Revision guard = results_.plans().RevisionAt(window);
  OpenWindow& open = windows_[window];
  if (open.plan == plan && open.guard == guard) return;
  open = {plan, guard};
  const auto nodes = std::make_shared<const std::vector<uint32_t>>(plan->members.StreamsIn(window));
  std::vector<protocol::WatchCounts::Item> items;
  for (const plan::PlannedQuery& query : plan->queries) {
    if (nodes->empty() || window < query.first_window || window > query.last_window) continue;
    const Pending pending{window, plan, &query, guard, Succession(query, nodes)};
    // A group's alert has one event in a window, and that must list all its victims' prefixes.
    if (!IsOwn(pending) || !MayAlertEarly(context_, pending) ||
        query.labels.contains(query::kGroupingLabel))
      continue;
    for (OpenCounts& counts : OpenCounts::Of(query.split, plan->program)) {
      if (items.size() == kMostWatches) break;
      items.push_back(counts.Request());
      open.watches.push_back({pending, std::move(counts)});
    }
  }
  const uint64_t hash = items.empty() ? 0 : wire::Fingerprint(items);
  if (std::exchange(requested_, hash) != hash) change_ = Change::kUrgent;
}

void DigestWatcher::Advance() {
  if (context_.cluster.unpaced) return;
  const Window window = WindowOf(context_.clock.Trace(), context_.timing.window);
  std::erase_if(windows_,
                [&](const auto& one) { return one.first < window - 1 || one.first > window; });
  Open(window);
  // The node has least to do in the middle of a window.
  if (context_.SinceClose(window) >= -context_.timing.window / 2 &&
      std::exchange(refreshed_in_, window) != window) {
    std::erase_if(followed_, [&](const auto& one) { return one.second != window; });
    if (requested_ != 0) change_ = Change::kUrgent;
  }
  RequestIfDue();
}

void DigestWatcher::RequestIfDue() {
  if (windows_.empty() || (requested_ == 0 && request_.items.empty())) return;
  const Nanos awake = context_.clock.Awake();
  const Nanos gap = kRequestGapPerSwitch * context_.switches();
  const Nanos lead = change_ == Change::kUrgent ? (kRequestBurst - 1) * gap : 0;
  if (change_ != Change::kNone && requests_paid_off_ <= awake + lead && credits_.AreAffordable()) {
    requests_paid_off_ = std::max(requests_paid_off_, awake) + gap;
    change_ = Change::kNone;
    Compose(windows_.rbegin()->second);
    for (const uint32_t index : context_.roster.switches) {
      if (puller_.links().StateOf(index) != Links::State::kSilent) Request(index);
    }
  }
  while (const std::optional<uint32_t> index = credits_.NextToRenew()) Request(*index);
}

void DigestWatcher::Compose(const OpenWindow& open) {
  request_.items.clear();
  for (const Watch& watch : open.watches) {
    protocol::WatchCounts::Item& item = request_.items.emplace_back(watch.counts.Request());
    item.ask.step = std::max<uint64_t>(
        item.threshold / kUntoldDivisor / std::max<int64_t>(context_.switches(), 1), 1);
    for (auto key = followed_.lower_bound({item.ask.tap, {}});
         key != followed_.end() && key->first.first == item.ask.tap; ++key)
      item.ask.followed.push_back(key->first.second);
  }
  request_bytes_ = protocol::EncodeMessage(request_).size();
}

void DigestWatcher::Request(uint32_t switch_index) {
  credits_.Grant(switch_index, request_);
  context_.budget.NoteRequest(1 + std::ssize(request_.items) + std::ssize(followed_),
                              request_bytes_);
  context_.environment.Send({protocol::Role::kSwitch, switch_index}, request_);
}

void DigestWatcher::Receive(uint32_t switch_index, const protocol::Digests& message, size_t bytes) {
  const int64_t tuples = std::max<int64_t>(std::ssize(message.digests), 1);
  context_.budget.ReceiveDigests(tuples, bytes, credits_.Use(switch_index, tuples, message.clock));
  const Timing& timing = context_.timing;
  const Nanos now = context_.environment.Now();
  const auto found = windows_.find(message.window);
  // A result takes the answers of a switch whose clock is as far off, and no further.
  if (found == windows_.end() || context_.clock.Leaping() ||
      message.clock > now + timing.clock_tolerance ||
      message.clock < now - timing.clock_tolerance - timing.one_way)
    return;
  OpenWindow& open = found->second;
  if (switch_index >= open.plan->members.switches.size()) return;
  if (message.sample && message.clock >= open.samples[switch_index].first) {
    open.samples[switch_index] = {message.clock, *message.sample};
    open.recounting.reset();
  }
  for (const program::Digest& digest : message.digests) {
    for (Watch& watch : open.watches) {
      if (watch.counts.Reads(digest)) Take(switch_index, digest, message.window, watch);
    }
  }
  RequestIfDue();
}

void DigestWatcher::Take(uint32_t switch_index, const program::Digest& digest, Window window,
                         Watch& watch) {
  if (watch.noticed.contains(digest.key)) return;
  const double part = watch.counts.Add(switch_index, digest);
  if (part >= kNearPart) Follow({digest.tap, digest.key}, window);
  if (part < 1) return;
  watch.due.insert(digest.key);
  ProveSoon();
}

// A key that has just passed its threshold has an alert by now, or does not get one by passing it.
void DigestWatcher::Follow(const KeyOfTap& key, Window window) {
  if (const auto known = followed_.find(key); known != followed_.end()) {
    known->second = std::max(known->second, window);
    return;
  }
  const auto has_passed = [&](const auto& open) { return open.second.passed.contains(key); };
  const auto is_of_tap = [&](const auto& other) { return other.first.first == key.first; };
  if (followed_.size() == kMostFollowedKeys || std::ranges::any_of(windows_, has_passed) ||
      std::cmp_greater_equal(std::ranges::count_if(followed_, is_of_tap), kMostFollowedOfTap))
    return;
  followed_[key] = window;
  change_ = Change::kUrgent;
}

// After the messages that have come together.
void DigestWatcher::ProveSoon() {
  if (std::exchange(proving_, true)) return;
  context_.environment.After(0, [this] {
    proving_ = false;
    for (auto& one : windows_) {
      for (Watch& watch : one.second.watches) {
        if (!watch.due.empty()) Contain(one.first, [&] { Prove(one.second, watch); });
      }
    }
    notifier_.Flush();
  });
}

// Counts are added only between switches whose samples so far have been compared.
const std::set<uint32_t>& DigestWatcher::Recounting(Window window, OpenWindow& open) {
  if (open.recounting) return *open.recounting;
  Recounts so_far(context_.timing.window);
  for (const auto& [index, sample] : open.samples)
    so_far.AddSample({window, window}, index, sample.second);
  open.recounting = so_far.Since(window);
  open.recounting->merge(puller_.recounts().Since(window - kRecountWindows));
  return *open.recounting;
}

void DigestWatcher::Prove(OpenWindow& open, Watch& watch) {
  const Pending& pending = watch.pending;
  const std::set<program::Key> due = std::exchange(watch.due, {});
  const std::optional<fetch::RunSetup> setup = SetUpRun(context_, results_.plans(), pending, false);
  if (!setup || !results_.Stands(pending) ||
      (!open.samples.empty() && context_.switches() > 1 && DependsOnPlace(*setup)))
    return;
  const std::set<uint32_t>& recounting = Recounting(pending.window, open);
  const auto counted = [&](uint32_t index) {
    return !setup->layouts[0].outsiders[index] && !recounting.contains(index);
  };
  const uint64_t tap = watch.counts.Request().ask.tap;
  const auto last = windows_.find(pending.window - 1);
  std::optional<query::Result> proved;
  std::optional<query::Result> likely;
  for (int proofs = 0; const program::Key& key : due) {
    if (++proofs > kMostProofsAtOnce) {
      watch.due.insert(key);
      ProveSoon();
      continue;
    }
    open.passed.emplace(tap, key);
    // A key that stays over its threshold is left to the results, or it could be suspected anew in
    // each window.
    const bool may_suspect = context_.cluster.config.suspected_alerts &&
                             (last == windows_.end() || !last->second.passed.contains({tap, key}));
    if (AddCertainRows(*setup, watch.counts.Proved(key, *setup->topology, counted), proved) ||
        (may_suspect &&
         AddCertainRows(*setup, watch.counts.Likely(key, *setup->topology, counted), likely))) {
      watch.noticed.insert(key);
      if (followed_.erase({tap, key}) > 0) change_ = std::max(change_, Change::kMinor);
    }
  }
  if (proved) notifier_.Add(pending, *std::move(proved));
  if (!likely) return;
  likely->rows = bounds::RowsWithThreshold(pending.query->split, pending.plan->program,
                                           std::move(likely->rows));
  notifier_.AddSuspects(pending, *std::move(likely));
}

}  // namespace needlepoint::stream
