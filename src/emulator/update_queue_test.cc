#include "emulator/update_queue.h"

#include <gmock/gmock.h>

#include <latch>
#include <numeric>
#include <thread>

#include "emulator/mirror_kernel.h"
#include "emulator/taps.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

// Notes the lists by their seconds. One of them holds its worker up, as the loss of its core would.
class StallingCounter final : public TableCounter {
 public:
  static constexpr uint32_t kStalls = ~0U;

  void Count(PlacedUpdates& updates, CountingScratch& /*scratch*/) override {
    if (updates.second != kStalls) return counted.push_back(updates.second);
    has_stalled.count_down();
    may_go_on.wait();
  }

  std::latch has_stalled{1};
  std::latch may_go_on{1};
  std::vector<uint32_t> counted;
};

class UpdateQueueTest : public testing::Test {
 protected:
  void Submit(int worker, uint32_t number) {
    queue_.Waiting(worker).second = number;
    queue_.Submit(worker, scratch_[worker]);
  }
  static std::vector<uint32_t> UpTo(uint32_t end) {
    std::vector<uint32_t> numbers(end);
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  }

  StallingCounter* counter_ = new StallingCounter;
  UpdateQueue queue_{std::unique_ptr<TableCounter>(counter_), 1, 2};
  std::array<CountingScratch, 2> scratch_;
};

TEST_F(UpdateQueueTest, AWorkerThatStallsAtTheTableHoldsNoOtherUp) {
  std::jthread stalled([&] { Submit(0, StallingCounter::kStalls); });
  counter_->has_stalled.wait();
  for (uint32_t i = 0; i < UpdateQueue::kMostQueued; ++i) {
    Submit(1, i);
    queue_.TryCounting(scratch_[1]);
  }
  EXPECT_THAT(counter_->counted, testing::IsEmpty());
  counter_->may_go_on.count_down();
  Submit(1, UpdateQueue::kMostQueued);  // One too many, so it waits for the table.
  EXPECT_EQ(counter_->counted, UpTo(UpdateQueue::kMostQueued + 1));
}

TEST_F(UpdateQueueTest, ATableStaysWithItsOwnerUntilThatFallsBehind) {
  Submit(0, 0);
  Submit(1, 1);
  EXPECT_EQ(counter_->counted, UpTo(1));
  EXPECT_TRUE(queue_.IsDueTo(0));
  Submit(0, 2);
  EXPECT_EQ(counter_->counted, UpTo(3));
  for (uint32_t i = 3; i < 50; ++i) Submit(1, i);
  EXPECT_EQ(counter_->counted, UpTo(50));
  Submit(0, 50);
  EXPECT_TRUE(queue_.IsDueTo(1));
  queue_.Finish(0, scratch_[0]);
  EXPECT_EQ(counter_->counted, UpTo(51));
}

TEST(MirrorKernel, KeepsItsPacketsWhileAnotherWorkerHasTheTable) {
  const ProgramLayout layout(Placed(ProgramOf({MirrorOf({Field::kIpDst}, {.spill_quota = 9})})),
                             kTestTopology, 0, {});
  RegisterMemory memory(TableState::BytesOf(layout.tables[0]));
  TableState state(layout.tables[0], memory, 2);
  SpillPool pool;
  state.Begin(RefinementOf(layout, 0, {}), 0, pool);
  KernelScratch scratch;
  std::atomic<int64_t> payload_room = 0;
  MirrorKernel kernel(state, scratch, payload_room);
  const auto batch = std::make_unique<PacketBatch>();
  const auto classified = std::make_unique<Classified>();
  const auto send = [&](uint32_t host) {
    batch->Clear();
    batch->Add(0, TcpTo(host), "");
    std::jthread([&] { kernel.Process(*batch, PacketMask::First(1), *classified); }).join();
  };
  for (const uint32_t host : {1, 2, 3}) {
    std::unique_lock other(state.mirror_mutex);
    if (host == 2) other.unlock();
    send(host);
  }
  EXPECT_EQ(state.origins.size(), 2);
  kernel.Flush();
  ASSERT_EQ(state.origins.size(), 3);
  for (uint32_t i = 0; i < 3; ++i)
    EXPECT_EQ(state.spills[i * SpillWords(state.layout) + 1 + kDstWord], i + 1);
}

}  // namespace
}  // namespace needlepoint::emulator
