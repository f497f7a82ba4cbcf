#include "api/alert_reader.h"

#include "api/access_control.h"
#include "api/lanes.h"
#include "store/keys.h"

namespace needlepoint::api {

void AlertReader::Count(const control::Caller& caller, control::Callback<AlertCounts> done) {
  WhenFresh([this, caller, done = std::move(done)](const absl::Status& read) {
    if (!read.ok()) return done(read);
    AlertCounts sum;
    for (const auto& [key, state] : states_) {
      if (!SeesLine(caller, state.labels)) continue;
      sum.firing += state.counts.firing;
      sum.suspected += state.counts.suspected;
    }
    done(sum);
  });
}

void AlertReader::Read(const control::Caller& caller,
                       control::Callback<std::vector<store::Entry>> done) {
  WhenFresh([this, caller, done = std::move(done)](const absl::Status& read) {
    if (!read.ok()) return done(read);
    std::vector<store::Entry> seen;
    for (const auto& [key, state] : states_) {
      if (SeesLine(caller, state.labels)) seen.push_back(state.packed);
    }
    done(std::move(seen));
  });
}

void AlertReader::WhenFresh(std::function<void(const absl::Status&)> done) {
  waiting_.push_back(std::move(done));
  Refresh();
}

void AlertReader::Refresh() {
  if (!served_.empty() || waiting_.empty()) return;
  served_.swap(waiting_);
  store::Txn txn{.for_client = true};
  for (const store::KeyRange& range : {store::PrefixRange(std::string(delivery::kAlertStatePrefix)),
                                       store::KeyRange{delivery::kDrainAlertsKey}}) {
    txn.then.push_back(store::GetKeys(range));
    txn.then.push_back({.range = range, .modified_after = read_through_});
  }
  context_.store.Run(std::move(txn), [this](absl::StatusOr<store::TxnResult> read) {
    read.ok() ? Take(*std::move(read)) : Finish(read.status());
  });
}

void AlertReader::Take(store::TxnResult read) {
  std::vector<store::Entry> changed = std::move(read.entries[1]);
  std::ranges::move(read.entries[3], std::back_inserter(changed));
  std::ranges::move(read.entries[2], std::back_inserter(read.entries[0]));
  const auto merge = [this, all = std::move(read.entries[0]),
                      revision = read.revision](absl::StatusOr<States> fresh) {
    if (!fresh.ok()) return Finish(fresh.status());
    for (const store::Entry& entry : all) {
      if (entry.modified <= read_through_) fresh->insert(states_.extract(entry.key));
    }
    states_ = *std::move(fresh);
    read_through_ = revision;
    Finish(absl::OkStatus());
  };
  if (changed.empty()) return merge(States());
  context_.ComputeApart(kAlertCountingLane, std::bind_front(Summarize, std::move(changed)), merge);
}

absl::StatusOr<AlertReader::States> AlertReader::Summarize(
    const std::vector<store::Entry>& entries) {
  States states;
  for (const store::Entry& entry : entries) {
    NP_ASSIGN_OR_RETURN(const delivery::OpenAlerts open, delivery::DecodeStates({entry}));
    for (const auto& [name, query] : open) {
      State& state = states[entry.key] = {entry, R"("labels":)" + query.labels};
      for (const auto& [key, alert] : query.by_key) {
        state.counts.firing += alert.IsFiring() ? 1 : 0;
        state.counts.suspected += alert.phase == delivery::Phase::kSuspected ? 1 : 0;
      }
    }
  }
  return states;
}

void AlertReader::Finish(const absl::Status& outcome) {
  for (const auto& done : std::exchange(served_, {})) done(outcome);
  Refresh();
}

}  // namespace needlepoint::api
