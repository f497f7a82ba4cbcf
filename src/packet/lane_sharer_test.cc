#include "packet/lane_sharer.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

namespace needlepoint {
namespace {

// Yields one packet at each of the times `first` to `end - 1`, and then `last`.
class Counter final : public PacketSource {
 public:
  Counter(Nanos first, Nanos end, absl::Status last = {})
      : next_(first), end_(end), last_(std::move(last)) {}

  void SkipTo(Nanos time) override { next_ = time; }
  absl::Status Read(Nanos until, PacketBatch& batch) override {
    batch.Clear();
    if (next_ == end_) return last_;
    if (next_ < until) batch.Add(next_++, {}, "");
    return absl::OkStatus();
  }

 private:
  Nanos next_;
  Nanos end_;
  absl::Status last_;
};

std::vector<Nanos> TimesRead(LaneSharer& sharer, int worker) {
  const auto batch = std::make_unique<PacketBatch>();
  std::vector<Nanos> times;
  while (sharer.Read(worker, *batch)) times.push_back(batch->times[0]);
  return times;
}

TEST(LaneSharer, AWorkerReadsItsOwnLaneAndThenTheOthers) {
  Lanes lanes;
  lanes.push_back(std::make_unique<Counter>(0, 2, BadInput("torn")));
  lanes.push_back(std::make_unique<Counter>(10, 20));
  LaneSharer sharer(lanes, 13, 2);
  EXPECT_THAT(TimesRead(sharer, 1), testing::ElementsAre(10, 11, 12, 0, 1));
  EXPECT_THAT(TimesRead(sharer, 0), testing::IsEmpty());
  EXPECT_EQ(sharer.status(), BadInput("torn"));
}

// Its reader stays inside until it is let go, as if it had lost its core.
class Stall final : public PacketSource {
 public:
  void SkipTo(Nanos /*time*/) override {}
  absl::Status Read(Nanos /*until*/, PacketBatch& batch) override {
    batch.Clear();
    entered = true;
    entered.notify_all();
    may_go.wait(false);
    return absl::OkStatus();
  }

  std::atomic<bool> entered = false;
  std::atomic<bool> may_go = false;
};

TEST(LaneSharer, OthersReadOnWhileAWorkerIsStuckInItsLane) {
  Lanes lanes;
  lanes.push_back(std::make_unique<Stall>());
  lanes.push_back(std::make_unique<Counter>(0, 10));
  auto& stall = static_cast<Stall&>(*lanes[0]);
  LaneSharer sharer(lanes, 1, 2);
  const std::jthread stuck([&] { TimesRead(sharer, 0); });
  stall.entered.wait(false);
  const auto batch = std::make_unique<PacketBatch>();
  EXPECT_TRUE(sharer.Read(1, *batch));
  EXPECT_FALSE(sharer.HasIdled());
  const std::jthread extends([&] {
    while (!sharer.HasIdled()) std::this_thread::yield();
    sharer.Extend(2);
  });
  EXPECT_TRUE(sharer.Read(1, *batch));
  EXPECT_EQ(batch->times[0], 1);
  EXPECT_FALSE(sharer.HasEnded());
  stall.may_go = true;
  stall.may_go.notify_all();
}

TEST(LaneSharer, MoreWorkersThanLanesGetEachPacketOnce) {
  constexpr int kWorkers = 5;
  Lanes lanes;
  lanes.push_back(std::make_unique<Counter>(0, 100));
  lanes.push_back(std::make_unique<Counter>(100, 20'000));
  LaneSharer sharer(lanes, kNever, kWorkers);
  std::array<std::vector<Nanos>, kWorkers> read;
  std::vector<std::jthread> threads(kWorkers);
  for (int worker = 0; worker < kWorkers; ++worker) {
    threads[worker] = std::jthread([&, worker] { read[worker] = TimesRead(sharer, worker); });
  }
  threads.clear();
  std::set<Nanos> all;
  for (const std::vector<Nanos>& times : read) {
    for (const Nanos time : times) EXPECT_TRUE(all.insert(time).second);
  }
  EXPECT_EQ(all.size(), 20'000);
  EXPECT_EQ(sharer.status(), absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint
