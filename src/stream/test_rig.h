// Stream nodes on virtual time, with scripted switches and scripted runs.
#pragma once

#include <gtest/gtest.h>

#include <bit>
#include <nlohmann/json.hpp>
#include <set>

#include "protocol/level.h"
#include "runtime/virtual_time.h"
#include "store/keys.h"
#include "store/memory_store.h"
#include "stream/replay_clock.h"
#include "stream/replay_host.h"
#include "switch/answer_queue.h"

namespace needlepoint::stream {

inline constexpr uint64_t kDivisible = 1;
inline constexpr uint64_t kCostly = 2;
inline constexpr uint64_t kPins = 3;

// Needs so many records from every switch, over three rounds or more. The number travels in its
// only leaf's view, and the leaf's tap says whether it is kDivisible or kCostly, or kPins a key. A
// threshold divides the number, and makes the run inexact. An exact run has as many rows as the
// leaf has keys.
class ScriptedRun : public fetch::QueryRun {
 public:
  ScriptedRun(const fetch::RunSetup& setup, std::function<void()> on_round)
      : on_round_(std::move(on_round)),
        leaf_(setup.layouts[0].query->leaves[0]),
        columns_(setup.layouts[0].query->steps.back().columns),
        window_(setup.window),
        drained_(setup.drained),
        slices_(setup.slices),
        round_size_((AppetiteOf(setup.slices) + 2) / 3),
        needed_(setup.topology->switches.size(), AppetiteOf(setup.slices)),
        away_(needed_.size()),
        listed_(needed_.size()),
        asked_(needed_.size()),
        heard_(needed_.size()) {
    const std::vector<bool>& outsiders = setup.layouts.at(leaf_.lag).outsiders;
    for (size_t i = 0; i < outsiders.size(); ++i) needed_[i] = outsiders[i] ? 0 : needed_[i];
  }

  int64_t Wanted(int64_t budget) override {
    int64_t wanted = 0;
    for (size_t i = 0; i < needed_.size(); ++i) {
      if (needed_[i] > 0 && !away_[i]) wanted += 1 + std::min(needed_[i], round_size_);
    }
    falls_short_ = wanted > budget;
    return std::min(wanted, budget);
  }
  bool FallsShort() const override { return falls_short_; }
  fetch::Round Next(int64_t grant) override {
    if (on_round_) on_round_();
    ++rounds_;
    fetch::Round round;
    round.asks.resize(needed_.size());
    int64_t askable = 0;
    for (size_t i = 0; i < needed_.size(); ++i) askable += needed_[i] > 0 && !away_[i] ? 1 : 0;
    for (size_t i = 0; i < needed_.size(); ++i) {
      const int64_t limit = std::min({needed_[i], round_size_, grant / askable - 1});
      if (limit <= 0 || away_[i]) continue;
      const auto records = static_cast<uint32_t>(limit);
      round.asks[i] = {{.window = window_, .limit = records, .fetches = {{.limit = records}}}};
      round.granted += limit + 1;
      asked_[i] = true;
    }
    return round;
  }
  void Absorb(uint32_t index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections) override {
    if (!sections.empty() && sections[0].state == program::Section::State::kUnknown) {
      return GiveUp(index);
    }
    needed_[index] -= sections.empty() ? asks.at(0).limit : std::ssize(sections[0].entries);
    away_[index] = false;
    heard_[index] = true;
    listed_[index] = !sections.empty();
  }
  void GiveUp(uint32_t index) override { asked_[index] = away_[index] = true; }
  void Withdraw(uint32_t index) override { asked_[index] = away_[index] = false; }
  fetch::Demand Outlook() override {
    const int64_t round = Wanted(fetch::kAmpleBudget);
    int64_t tuples = 0;
    for (size_t i = 0; i < needed_.size(); ++i) tuples += listed_[i] && !away_[i] ? needed_[i] : 0;
    return {round, tuples, false, leaf_.tap == kDivisible};
  }
  std::vector<program::Focus> Focus() override {
    if (leaf_.tap != kPins) return {};
    return {{.tap = leaf_.tap, .pins = {{1}}}};
  }
  size_t SliceCount() const override { return leaf_.tap == kDivisible ? program::kSlices : 1; }
  bool IsCostly() const override { return leaf_.tap == kCostly && rounds_ > 0; }
  fetch::Conclusion Finish(std::optional<query::Reason> stopped) override {
    const bool exact = std::ranges::max(needed_) <= 0 && !leaf_.threshold;
    fetch::Findings findings{
        .slices = slices_, .focus = Focus(), .usage = {.rounds = rounds_, .exact = exact}};
    findings.seen.assign(leaf_.key_count,
                         {.cells = bounds::Cells(columns_.size(), bounds::Bound::Between(1, 1))});
    if (!exact) {
      findings.seen = {bounds::AnyRow(columns_)};
      for (size_t i = 0; i < heard_.size() && !stopped; ++i) {
        if (heard_[i] && away_[i]) stopped = query::Reason::kDeadline;
      }
      findings.stopped = stopped.value_or(query::Reason::kSwitchMissing);
      findings.usage.throttled = stopped == query::Reason::kThrottled;
    }
    for (uint32_t i = 0; i < asked_.size(); ++i) {
      if (!asked_[i] || heard_[i] || (!drained_.empty() && drained_[i])) continue;
      findings.missing.push_back(i);
      findings.bounded = findings.seen;
    }
    return {findings};
  }

 private:
  int64_t AppetiteOf(program::Slices slices) const {
    const int64_t divisor = leaf_.threshold ? leaf_.threshold->value : 1;
    return static_cast<int64_t>(leaf_.view * std::popcount(slices) / program::kSlices) / divisor;
  }

  std::function<void()> on_round_;
  bounds::Leaf leaf_;
  std::vector<query::Column> columns_;
  Window window_;
  std::vector<bool> drained_;
  program::Slices slices_;
  int rounds_ = 0;
  int64_t round_size_;
  std::vector<int64_t> needed_;
  std::vector<bool> away_;
  std::vector<bool> listed_;
  std::vector<bool> asked_;
  std::vector<bool> heard_;
  bool falls_short_ = false;
};

// Refuses everything while `down` is set.
class FallibleStore : public store::MemoryStore {
 public:
  FallibleStore(runtime::Environment& environment, store::MemoryDatabase& database,
                const bool& down)
      : MemoryStore(environment, database), down_(down) {}
  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override {
    ++transactions_;
    if (refuses && refuses(txn)) {
      return MemoryStore::Run({}, [done](const auto&) { done(OverLimit("the store is crowded")); });
    }
    if (!down_) return MemoryStore::Run(std::move(txn), std::move(done));
    MemoryStore::Run({}, [done](const auto&) { done(absl::UnavailableError("no leader")); });
  }

  int transactions() const { return transactions_; }

  std::function<bool(const store::Txn&)> refuses;  // For lack of room.

 private:
  const bool& down_;
  int transactions_ = 0;
};

class Rig : public testing::Test {
 protected:
  static constexpr Window kFirst = 1'000;
  static constexpr Nanos kWindow = 3 * kSecond;
  static constexpr Nanos kOneWay = 40 * kMillisecond;

  struct Process {
    std::unique_ptr<runtime::VirtualEnvironment> environment;
    std::unique_ptr<FallibleStore> store;
    std::unique_ptr<runtime::Node> node;
  };
  struct Host {
    std::unique_ptr<Process> process;
    bool store_down = false;
    bool cut_from_switches = false;
    bool cut_from_peers = false;
    std::set<uint32_t> lost_switches;
    Nanos clock_error = 0;  // With which it boots.
    int runs = 0;
    int offers = 0;  // Of parts, sent to it.
    int pings = 0;   // That it has sent.
    std::vector<std::pair<Nanos, int64_t>> intake;
  };
  struct FakeSwitch {
    Nanos deaf_until = 0;
    Nanos loses_asks_until = 0;  // It still answers probes.
    Nanos clock_error = 0;
    Nanos slowness = 0;
    Nanos seal_delay = 0;
    Nanos time_per_pull = 0;  // On its link, where pulls queue and may expire.
    Nanos link_free = 0;
    Nanos held_until = 0;  // What it sends before arrives then, as TCP holds it through a cut.
    Window windows_held = 1'000'000;
    bool quiet = false;  // Silence is its answer to every ask, and is as good as records.
    int pulls = 0;
    std::vector<std::pair<Window, Nanos>> pinned;  // From which window, and when that was sent.
  };
  struct Delivery {
    Window window = 0;
    bool exact = false;
    Nanos delay = 0;
    size_t missing = 0;  // Switches that it names.
    bool blames_deadline = false;
  };

  Rig() { cluster_.timeline.stretches = {{kFirst, kNever}}; }

  static Nanos Close(Window window) { return (window + 1) * kWindow; }

  static plan::PlannedQuery Query(std::string name, uint32_t owner, uint64_t appetite = 3) {
    return {.name = std::move(name),
            .split = {.steps = {{.kind = query::StepKind::kLeaf, .columns = {{"n"}}}},
                      .leaves = {{.view = appetite}}},
            .owner = owner};
  }

  // It needs five seconds of a share of 1,000 tuples, at four switches.
  static plan::PlannedQuery Divisible(std::string name, uint32_t owner) {
    plan::PlannedQuery query = Query(std::move(name), owner, 1'280);
    query.split.leaves[0].tap = kDivisible;
    return query;
  }

  // Plans that come before Launch wait for it, as they name the members.
  void Publish(Window from, std::vector<plan::PlannedQuery> queries) {
    unpublished_.push_back({.from = from, .queries = std::move(queries)});
    if (!hosts_.empty()) PublishAll();
  }

  void PublishAll() {
    for (plan::Plan& plan : std::exchange(unpublished_, {})) {
      plan.members = members_;
      const store::Publication publication =
          store::PreparePlan(plan, {}, head_ ? &*head_ : nullptr, plan.from);
      for (const store::Txn& txn : publication.body) ASSERT_TRUE(database_.Apply(txn).ok());
      ASSERT_TRUE(database_.Apply(publication.commit)->succeeded);
      head_ = publication.head;
      head_->published = database_.revision();
    }
  }

  void Launch(uint32_t nodes, uint32_t switches) {
    cluster_.config.stream_nodes = nodes;
    cluster_.topology.switches.resize(switches);
    members_ = plan::FirstMembers(cluster_.topology, nodes);
    members_.level = level_;
    PublishAll();
    switches_.resize(switches);
    hosts_.resize(nodes);
    for (uint32_t index = 0; index < nodes; ++index) Boot(index);
    conductor_.emplace(kWindow, kFirst, nodes, [this](uint32_t node, const protocol::Step& step) {
      Post({protocol::Role::kConductor}, node, step, 0);
    });
  }

  // Until the nodes have nothing left to do.
  void Replay() {
    conductor_->RunUntil(kNever);
    for (int i = 0; i < 100'000 && !conductor_->Resting(); ++i) time_.RunFor(kSecond);
    ASSERT_TRUE(conductor_->Resting());
  }

  void Boot(uint32_t index) {
    Host& host = hosts_[index];
    host.process = std::make_unique<Process>();
    auto& [environment, store, node] = *host.process;
    environment = std::make_unique<runtime::VirtualEnvironment>(
        time_, std::bind_front(&Rig::Route, this, index), time_.Now());
    environment->SetClockError(host.clock_error);
    store = std::make_unique<FallibleStore>(*environment, database_, host.store_down);
    const auto make_run = [this, &host](const fetch::RunSetup& setup) {
      ++host.runs;
      return std::make_unique<ScriptedRun>(setup, on_round_);
    };
    if (cluster_.unpaced) {
      node = std::make_unique<ReplayHost>(cluster_, index, *environment, *store, make_run);
    } else {
      node = std::make_unique<StreamNode>(cluster_, index, *environment, *store, make_run);
    }
    node->Start();
  }

  void Route(uint32_t from, protocol::NodeId to, const protocol::Message& message) {
    if (to.role == protocol::Role::kStream) {
      if (hosts_[from].cut_from_peers || hosts_[to.index].cut_from_peers) return;
      const auto* peer = std::get_if<protocol::PeerMessage>(&message);
      if (peer != nullptr && std::holds_alternative<protocol::Assign>(*peer))
        ++hosts_[to.index].offers;
      if (peer != nullptr && std::holds_alternative<protocol::Ping>(*peer)) ++hosts_[from].pings;
      Post({protocol::Role::kStream, from}, to.index, message, 1);
    } else if (const auto* stepped = std::get_if<protocol::Stepped>(&message)) {
      conductor_->Receive(from, *stepped);
    } else if (const auto* usage = std::get_if<protocol::UsageReport>(&message)) {
      if (to.role != protocol::Role::kConductor) return;
      reported_tuples_ += usage->tuples;
      reported_peak_ = std::max(reported_peak_, usage->peak_tuples_per_second);
    } else if (const auto* committed = std::get_if<protocol::Committed>(&message)) {
      if (!committed->packed_focus.empty() &&
          !keys_[{to.index, from}].UnpackFocus(committed->packed_focus).empty())
        switches_[to.index].pinned.emplace_back(committed->focus_from, time_.Now());
    } else if (const auto* pull = std::get_if<protocol::Pull>(&message)) {
      FakeSwitch& fake = switches_[to.index];
      ++fake.pulls;
      if (hosts_[from].cut_from_switches || time_.Now() < fake.deaf_until) return;
      if (hosts_[from].lost_switches.contains(to.index)) return;
      if (!pull->turns.empty() && time_.Now() < fake.loses_asks_until) return;
      const Nanos wait = cluster_.unpaced ? 0 : Close(pull->window) + fake.seal_delay - time_.Now();
      if (const Nanos life = pull->expires - pull->sent; wait > life) {
        const protocol::Report excuse{.id = pull->id,
                                      .clock = time_.Now() + life + fake.clock_error,
                                      .only_clock = true,
                                      .unsealed = true};
        if (pull->wants_excuse) time_.After(life, [=, this] { Post(to, from, excuse, 1); });
        return;
      }
      fake.link_free = std::max(fake.link_free, time_.Now()) + fake.time_per_pull;
      const Nanos way = fake.link_free - time_.Now() + kOneWay;
      const Nanos lateness = way - (pull->expires - pull->sent);
      if (lateness > 2 * kSecond) {
        const Nanos clock = time_.Now() + way + fake.clock_error;
        const protocol::Report report{.id = pull->id, .clock = clock, .only_clock = true};
        return time_.After(way, [=, this] { Post(to, from, report, 1); });
      }
      protocol::Pull arrived = *pull;
      for (protocol::Turn& turn : arrived.turns) turn.credit = lateness > 0 ? 0 : turn.credit;
      arrived.asks = keys_[{to.index, from}].UnpackAsks(pull->packed_asks);
      time_.After(std::max(wait, way) + fake.slowness, [=, this] { Answer(to, from, arrived); });
    }
  }

  void Answer(protocol::NodeId from, uint32_t to, protocol::Pull pull) {
    protocol::Report report{pull.id, pull.window, time_.Now() + switches_[from.index].clock_error};
    report.carried_time = report.clock;
    report.lacks_keys = keys_[{from.index, to}].TakeLack();
    report.holds_from = time_.Now() / kWindow - switches_[from.index].windows_held;
    const auto answer = [&](const program::Ask& ask) -> std::optional<program::Section> {
      if (switches_[from.index].quiet) return std::nullopt;
      if (ask.window < report.holds_from) return {{.state = program::Section::State::kUnknown}};
      return {
          {.entries = std::vector<program::Reading>(std::min(ask.limit, ask.fetches.at(0).limit))}};
    };
    queues_.try_emplace(from.index, 0).first->second.Serve(pull, time_.Now(), answer, report);
    int64_t tuples = 1;
    for (const program::Section& section : report.sections) tuples += section.Tuples();
    if (tuples <= largest_report_) Post(from, to, std::move(report), tuples);
  }

  void Post(protocol::NodeId from, uint32_t to, protocol::Message message, int64_t tuples) {
    const Nanos held =
        from.role == protocol::Role::kSwitch ? switches_[from.index].held_until - time_.Now() : 0;
    time_.After(std::max(kOneWay, held), [=, this] {
      if (!hosts_[to].process) return;
      hosts_[to].process->environment->After(0, [=, this] {
        hosts_[to].intake.emplace_back(time_.Now(), tuples);
        hosts_[to].process->node->Receive(from, message, 1);
      });
    });
  }

  std::vector<Delivery> Results(const std::string& query) {
    std::vector<Delivery> results;
    const auto stored = database_.Apply({.then = {store::Get(store::kResults.From(0))}});
    for (const store::Entry& entry : stored->entries[0]) {
      const store::StoredResult result = *store::DecodeResult(entry);
      if (result.query != query) continue;
      for (Window window = result.repeats.First(result.window); window <= result.window;
           window += result.repeats.period) {
        nlohmann::json line = nlohmann::json::parse(result.At(window).line);
        results.push_back({window, line["status"] == "exact", result.committed - Close(window),
                           line["affected"][0]["switches"].size(),
                           line["affected"][0]["reason"] == "deadline"});
      }
    }
    return results;
  }

  // Runs until `count` windows have had time to finish.
  void ExpectExact(const std::string& query, int count, Nanos within) {
    time_.RunUntil(Close(kFirst + count) - kSecond / 10);
    const std::vector<Delivery> results = Results(query);
    ASSERT_GE(results.size(), count);
    for (int i = 0; i < count; ++i) {
      EXPECT_EQ(results[i].window, kFirst + i);
      EXPECT_TRUE(results[i].exact) << query << " " << i;
      EXPECT_LE(results[i].delay, within) << query << " " << i;
    }
  }

  int64_t PeakIntake(uint32_t index) {
    SlidingSum second;
    int64_t peak = 0;
    for (const auto& [time, tuples] : hosts_[index].intake) {
      second.Add(tuples, time + kSecond);
      peak = std::max(peak, second.At(time));
    }
    return peak;
  }

  runtime::VirtualTime time_{kFirst * kWindow};
  store::MemoryDatabase database_;
  std::optional<store::PlanHead> head_;
  runtime::Cluster cluster_;
  std::vector<FakeSwitch> switches_;
  std::map<uint32_t, switches::AnswerQueue> queues_;                     // Theirs.
  std::map<std::pair<uint32_t, uint32_t>, protocol::KeyBookCopy> keys_;  // By switch and node.
  std::deque<Host> hosts_;
  plan::Members members_;
  uint32_t level_ = protocol::BuildLevel();
  std::vector<plan::Plan> unpublished_;
  std::optional<ReplayClock> conductor_;
  int64_t reported_tuples_ = 0;  // To the conductor, like the next.
  int64_t reported_peak_ = 0;
  std::function<void()> on_round_;
  int64_t largest_report_ = kNever;  // In tuples. Larger ones are dropped.
};

// Runs a test with the default wait for a switch, and with a short one.
template <typename Fixture>
class WithEitherWait : public Fixture, public testing::WithParamInterface<bool> {
 protected:
  WithEitherWait() {
    if (GetParam()) this->cluster_.config.switch_wait = 2 * kSecond;
  }

  // Of a result that waits in vain.
  static Nanos MostDelay() { return GetParam() ? 3 * kSecond : 3'500 * kMillisecond; }
};

}  // namespace needlepoint::stream
