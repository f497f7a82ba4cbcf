#include "planner/drain_policy.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "control/packed_record.h"
#include "delivery/alerter.h"
#include "store/keys.h"

namespace needlepoint::planner {
namespace {

using delivery::kDrainAlertsKey;

constexpr Window kWindowsToReturn = 3;  // It has then counted whole ones, also for `previous`.
constexpr Window kWindowsToAwaitLeader = 2;
constexpr Nanos kLongestAnswerGap = 3 * control::kBeat;

// The text of a result's first lists of missing switches. Few results differ in it, so few need to
// be parsed.
std::string ListsOfSwitches(std::string_view line) {
  std::string lists;
  for (const char* field : {R"("switches":[)", R"("partial":[)", R"("missing_earlier":[)"}) {
    const size_t start = line.find(field);
    if (start != std::string_view::npos) lists += line.substr(start, line.find(']', start) - start);
  }
  return lists;
}

// They are those of a query whose rows are the drained switches.
std::vector<std::string> DrainEvents(Config config, const std::set<std::string>& drained,
                                     Window window, delivery::QueryAlerts& open) {
  using delivery::Json;
  Json result = {
      {"keys", Json::array({"switch"})}, {"rows", Json::array()}, {"affected", Json::array()}};
  for (const std::string& name : drained) result["rows"].push_back({{"switch", name}});
  config.alert_start_hold = config.alert_end_hold = 0;
  return delivery::AdvanceAlerts(config, kDrainEventsName, window,
                                 delivery::ResultView::Parse(result.dump()).value(), open);
}

}  // namespace

void DrainPolicy::Hear(uint32_t switch_index, const protocol::Report& report) {
  const Nanos now = context_.environment.Now();
  const Nanos steady = context_.environment.Steady();
  Contact& contact = contacts_[switch_index];
  contact.silent_since = steady;
  if (report.clock < now - timekeeping::kTolerance || report.clock > now + timekeeping::kTolerance)
    return;
  if (steady - std::exchange(contact.answered, steady) > kLongestAnswerGap ||
      !contact.answers_since)
    contact.answers_since = steady;
}

void DrainPolicy::NoteResult(const delivery::SharedRecord& result) {
  if (context_.cluster.config.drain_after == 0 || result->IsLarge()) return;
  std::erase_if(results_, [&](const auto& kept) {
    return kept.second->window < result->window - kWindowsToReturn;
  });
  delivery::SharedRecord& latest = results_[ListsOfSwitches(result->lines.at(0))];
  if (!latest || latest->window <= result->window) latest = result;
}

void DrainPolicy::Beat(const control::Snapshot& latest, bool leading) {
  if (context_.cluster.unpaced) return;
  const Names silent = FindSilent(*latest.plan);
  const Names returned = FindReturned(latest, leading);
  if (!leading) announced_.reset();
  if (busy_) return;
  // The leader may be cut off from the switch.
  if (!leading) return Change(latest, {}, returned);
  // A change waits for the last one's events, so that none goes without.
  if (announced_ != latest.catalog.drained_by_policy)
    return Announce(latest.catalog.drained_by_policy, latest.head);
  Change(latest, silent, returned);
  // After a restore, any planner's archive::AlertLedger may add an `end` that is owed.
  if (!busy_ && context_.cluster.config.drain_after > 0)
    Announce(latest.catalog.drained_by_policy, latest.head);
}

// This planner alone may be cut off from a switch, so the stream nodes must not have heard it
// in all that time either.
DrainPolicy::Names DrainPolicy::FindSilent(const allocate::Allocation& plan) {
  const Nanos patience = context_.cluster.config.drain_after;
  const Nanos now = context_.environment.Steady();
  Names silent;
  if (patience == 0) return silent;
  const Unheard unheard = UnheardInResults();
  for (const uint32_t id : plan.members.SwitchesIn(plan.from)) {
    const std::string& name = plan.members.topology.switches[id].name;
    std::optional<Nanos>& since = contacts_[id].silent_since;
    if (!since || plan::HasDrain(plan.drains, name, context_.WindowAt(context_.environment.Now())))
      since = now;
    if (unheard.names.contains(name)) {
      if (now - *since >= patience) silent.insert(name);
    } else if (unheard.window) {
      const Nanos closed = (*unheard.window + 1) * context_.WindowLength();
      since = std::clamp(now - (context_.environment.Now() - closed), *since, now);
    }
  }
  return silent;
}

DrainPolicy::Unheard DrainPolicy::UnheardInResults() const {
  const Window recent = context_.WindowAt(context_.environment.Now()) - kWindowsToReturn;
  Unheard unheard;
  for (const auto& [lists, record] : results_) {
    const auto result = delivery::ResultView::Parse(record->lines.at(0));
    if (!result.ok() || record->window < recent) continue;
    delivery::Outages outages;
    outages.Note(*result, record->window);
    for (const auto& [name, since] : outages.silent_since) unheard.names.insert(name);
    unheard.window = std::max(unheard.window.value_or(0), record->window);
  }
  return unheard;
}

// Nobody else asks a drained switch anything.
DrainPolicy::Names DrainPolicy::FindReturned(const control::Snapshot& latest, bool leading) {
  const Window windows = kWindowsToReturn + (leading ? 0 : kWindowsToAwaitLeader);
  const plan::Members& members = latest.plan->members;
  Names returned;
  for (const uint32_t id : members.SwitchesIn(latest.plan->from)) {
    const std::string& name = members.topology.switches[id].name;
    Contact& contact = contacts_[id];
    const bool answers = context_.environment.Steady() - contact.answered <= kLongestAnswerGap;
    contact.never_lost &= answers;
    if (!latest.catalog.drained_by_policy.contains(name)) {
      contact.never_lost = answers;
      contact.answers_since.reset();
      continue;
    }
    time_keeper_.Ask(id);
    // Its answers are then no news, and the leader would only drain it again.
    if (!leading && contact.never_lost) continue;
    if (contact.answered - contact.answers_since.value_or(contact.answered) >=
        windows * context_.WindowLength())
      returned.insert(name);
  }
  return returned;
}

void DrainPolicy::Change(const control::Snapshot& latest, const Names& silent,
                         const Names& returned) {
  if (silent.empty() && returned.empty()) return spared_.clear();
  control::Request request{.id = fmt::format("policy-{:016x}", context_.environment.Random()),
                           .drain = {silent.begin(), silent.end()},
                           .undrain = {returned.begin(), returned.end()},
                           .policy_percent = context_.cluster.config.drain_most_percent};
  control::LimitPolicy(latest, context_.WindowAt(context_.environment.Now()), request);
  if (!silent.empty() && request.drain.empty() && std::exchange(spared_, silent) != silent) {
    spdlog::warn("not draining {}, as over {}% of the switches would then be drained",
                 absl::StrJoin(silent, ", "), context_.cluster.config.drain_most_percent);
  }
  busy_ = !request.drain.empty() || !request.undrain.empty();
  if (busy_) scheduler_.Submit(std::move(request), [this](const auto&) { busy_ = false; });
}

// The events go under a window that has no result yet, so no reader or archive has passed it.
void DrainPolicy::Announce(const Names& drained, const store::PlanHead& head) {
  const auto write = [=, this](const absl::StatusOr<store::TxnResult>& read) {
    busy_ = false;
    if (!read.ok()) return;
    delivery::QueryAlerts open;
    for (const store::Entry& entry : read->entries[0])
      open = control::UnpackRecord<delivery::QueryAlerts>(entry.value).value_or(open);
    const Window window = std::max(head.from, context_.WindowAt(context_.environment.Now()));
    const std::string key = delivery::kEventLog.keys.Key(window, kDrainEventsName);
    std::vector<std::string> events = DrainEvents(context_.cluster.config, drained, window, open);
    if (events.empty()) {
      announced_ = drained;
      return;
    }
    busy_ = true;
    context_.store.Run({.conditions = {store::UnchangedSince({kDrainAlertsKey}, read->revision),
                                       store::StillLatest(&head), store::NoKeyIn({key}),
                                       store::NoKeyIn(store::kResults.From(window))},
                        .then = {store::Put(kDrainAlertsKey, control::PackRecord(open)),
                                 store::Put(key, delivery::EncodeEvents(std::move(events)))}},
                       [this](const auto&) { busy_ = false; });
  };
  busy_ = true;
  announced_.reset();
  context_.store.Run({.then = {store::Get({kDrainAlertsKey})}}, write);
}

}  // namespace needlepoint::planner
