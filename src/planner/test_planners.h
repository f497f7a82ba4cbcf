// For tests: three planners on virtual time, over a store that can fail.
#pragma once

#include <gmock/gmock.h>

#include "control/test_support.h"
#include "planner/planner_node.h"
#include "runtime/virtual_time.h"
#include "store/keys.h"

namespace needlepoint::planner {

class FaultyStore : public store::MemoryStore {
 public:
  FaultyStore(runtime::Environment& environment, store::MemoryDatabase& database)
      : MemoryStore(environment, database), environment_(environment) {}

  void Run(store::Txn txn, control::Callback<store::TxnResult> done) override {
    const auto fail = [done] { done(absl::DeadlineExceededError("no answer")); };
    if (cut_off) return environment_.After(patience, fail);
    const bool lose = !lose_reply_to.empty() && std::ranges::any_of(txn.then, [&](const auto& op) {
      return op.kind == store::Operation::Kind::kPut && op.range.first.starts_with(lose_reply_to);
    });
    const auto count = [this, done](absl::StatusOr<store::TxnResult> read) {
      for (size_t i = 0; read.ok() && i < read->entries.size(); ++i)
        entries_read += read->entries[i].size();
      replies_lag > 0 ? environment_.After(replies_lag, [=] { done(read); })
                      : done(std::move(read));
    };
    if (!lose) return MemoryStore::Run(std::move(txn), count);
    lose_reply_to.clear();
    MemoryStore::Run(std::move(txn), [fail](const auto&) { fail(); });
  }
  void Wait(store::KeyRange range, store::Revision after,
            control::Callback<store::Changes> done) override {
    if (waits_in_silence) return;
    MemoryStore::Wait(std::move(range), after, [this, done](const auto& changes) {
      waits_lag > 0 ? environment_.After(waits_lag, [=] { done(changes); }) : done(changes);
    });
  }

  size_t entries_read = 0;
  bool cut_off = false;
  bool waits_in_silence = false;  // As a watch does whose packets are dropped.
  Nanos waits_lag = 0;
  Nanos replies_lag = 0;
  Nanos patience = kSecond;   // Until a call fails while cut off.
  std::string lose_reply_to;  // The next write under this prefix is applied, but reports failure.

 private:
  runtime::Environment& environment_;
};

class SlowEnvironment : public runtime::VirtualEnvironment {
 public:
  using VirtualEnvironment::VirtualEnvironment;

  void Offload(std::function<void()> work, std::function<void()> done) override {
    if (next_work_takes == 0) return VirtualEnvironment::Offload(std::move(work), std::move(done));
    After(std::exchange(next_work_takes, 0),
          [=, this] { VirtualEnvironment::Offload(work, done); });
  }

  Nanos next_work_takes = 0;
};

class PlannersTest : public testing::Test {
 protected:
  static constexpr Window kFirst = 1'000;
  static constexpr Nanos kLength = 3 * kSecond;

  static SlowEnvironment& WithClockError(SlowEnvironment& environment, Nanos error) {
    environment.SetClockError(error);
    return environment;
  }

  struct Process {
    Process(PlannersTest& test, uint32_t index)
        : environment(test.time_, std::bind_front(&PlannersTest::Send, &test, index),
                      ++test.seeds_),
          store(environment, test.database_),
          node(test.cluster_, index, WithClockError(environment, test.clock_errors_[index]), store,
               test.make_planner_(test.cluster_), test.max_bytes_, test.disks_[index]) {
      node.Start();
    }
    SlowEnvironment environment;
    FaultyStore store;
    PlannerNode node;
  };

  // Only switches are there to receive, and they only tell the time.
  virtual void Send(uint32_t from, protocol::NodeId to, const protocol::Message& message) {
    if (!std::holds_alternative<protocol::Pull>(message)) return sent_.push_back(message);
    if (silent_switches_.contains(to.index)) return;
    const Nanos error = switch_clock_errors_[to.index];
    // One with a wrong clock has just booted.
    const protocol::Report report = control::TellTime(
        message, time_.Now() + error, error == 0 ? std::optional(time_.Now()) : std::nullopt);
    time_.After(kMillisecond, [=, this] {
      if (!planners_.at(from)) return;
      planners_[from]->environment.After(
          0, [=, this] { planners_[from]->node.Receive(to, report, 0); });
    });
  }

  void Start() {
    control::PutFirstPlan(database_, cluster_);
    for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
    time_.RunFor(kMillisecond);
  }
  void Restart(uint32_t i) { planners_[i] = std::make_unique<Process>(*this, i); }
  PlannerNode& Node(int i = 0) { return planners_[i]->node; }

  template <typename T>
  absl::StatusOr<T> Await(const std::function<void(control::Callback<T>)>& start) {
    const auto value = std::make_shared<std::optional<absl::StatusOr<T>>>();
    start([value](absl::StatusOr<T> got) { *value = std::move(got); });
    for (int i = 0; i < 1'000 && !*value; ++i) time_.RunFor(10 * kMillisecond);
    return value->value_or(absl::InternalError("no answer came"));
  }

  absl::StatusOr<control::Answer> Submit(control::Request request, int planner = 0) {
    if (request.id.empty()) request.id = std::to_string(++seeds_);
    return Await<control::Answer>([&](auto done) { Node(planner).Submit(request, done); });
  }
  allocate::Verdict Change(const allocate::Change& change, int planner = 0) {
    return Submit({.changes = {change}}, planner).value().verdicts.at(0);
  }
  // One of many queries that share no table.
  static allocate::Change Filler(const std::string& prefix, int i) {
    return control::TestChange(fmt::format(
        "query {}{} {{ packets | filter ip.ttl == {} | reduce n = count() by net = prefix(ip.{}, "
        "{}), "
        "{} | filter n > 1000000 }}",
        prefix, i, i, prefix == "old" ? "src" : "dst", 32 - i % 24,
        std::array{"ip.proto", "ip.len", "tcp.srcport", "tcp.dstport", "udp.srcport"}[i / 24]));
  }
  static constexpr int kFillers = 120;
  // Returns how many fitted.
  ptrdiff_t FillUp(const std::string& prefix) {
    control::Request request;
    for (int i = 0; i < kFillers; ++i) request.changes.push_back(Filler(prefix, i));
    return kFillers - std::ranges::count(Submit(request).value().verdicts,
                                         allocate::Verdict::Kind::kRefused,
                                         &allocate::Verdict::kind);
  }
  control::SharedSnapshot Latest(int planner = 0) {
    return Await<control::SharedSnapshot>([&](auto done) { Node(planner).latest().Read(done); })
        .value();
  }
  std::vector<store::Entry> Stored(const store::KeyRange& range) {
    return database_.Apply({.then = {store::Get(range)}}).value().entries[0];
  }

  runtime::Cluster cluster_ = control::TestCluster(kFirst);
  std::function<std::shared_ptr<allocate::Planner>(const runtime::Cluster&)> make_planner_ =
      control::TestPlanner;
  size_t max_bytes_ = delivery::kMaxRetainedBytes;
  uint64_t seeds_ = 0;
  runtime::VirtualTime time_{kFirst * kLength};
  store::MemoryDatabase database_;
  std::vector<protocol::Message> sent_;
  std::set<uint32_t> silent_switches_;
  std::map<uint32_t, Nanos> switch_clock_errors_;
  std::array<Nanos, 3> clock_errors_ = {};  // With which planners start.
  std::array<std::shared_ptr<archive::Disk>, 3> disks_;
  std::array<std::unique_ptr<Process>, 3> planners_;
};

}  // namespace needlepoint::planner
