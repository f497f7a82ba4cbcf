#include "runtime/transport_host.h"

#include <gtest/gtest.h>

#include <latch>

#include "net/port_reservations.h"

namespace needlepoint::runtime {
namespace {

using protocol::NodeId;

// The stream node's links are apart. Each role's loop runs only when told to.
class LinksApart : public testing::Test {
 protected:
  static constexpr NodeId kSwitch{protocol::Role::kSwitch, 0};
  static constexpr NodeId kStream{protocol::Role::kStream, 0};
  static constexpr Nanos kPatience = 60 * kSecond;

  struct End {
    End(Transport::Options options, bool apart)
        : host(
              loop, std::move(options),
              [this, role = std::this_thread::get_id()](NodeId, protocol::Message message, size_t) {
                EXPECT_EQ(std::this_thread::get_id(), role);
                received.push_back(std::move(message));
              },
              apart) {
      EXPECT_TRUE(host.Call(&Transport::Listen, Descriptor()).ok());
    }

    bool RunUntil(const std::function<bool()>& condition) {
      return loop.RunUntil(condition, kPatience).ok();
    }
    bool Receives(size_t count) {
      return RunUntil([&] { return received.size() >= count; });
    }
    void ExpectInOrder() const {
      for (Window i = 0; i < std::ssize(received); ++i)
        ASSERT_EQ(std::get<protocol::Proceed>(received[i]).window, i);
    }

    EventLoop loop;
    TransportHost host;
    std::vector<protocol::Message> received;
  };

  void SetUp() override {
    stream_->loop.Send(kSwitch, protocol::Proceed{});
    ASSERT_TRUE(switch_.Receives(1));
    switch_.received.clear();
  }

  bool RunBothUntil(const std::function<bool()>& condition) {
    stream_->loop.Every(kMillisecond, [this] { switch_.loop.Sleep(kMillisecond).IgnoreError(); });
    return stream_->RunUntil(condition);
  }

  // Until the stream node has stopped reading, and the kernel takes no more. Returns the count.
  size_t Flood() {
    const protocol::Vitals bulky{.refusals = {std::string(kBulkyBytes, 'x')}};
    size_t sent = 0;
    for (Nanos stuck = 0; stuck < 200 * kMillisecond && sent < kEndlessFlood;) {
      if (switch_.host.Call(&Transport::QueuedBytes) == 0) {
        switch_.loop.Send(kStream, bulky);
        ++sent;
        stuck = 0;
      }
      switch_.loop.Sleep(kMillisecond).IgnoreError();
      stuck += kMillisecond;
    }
    return sent;
  }

  static constexpr size_t kBulkyBytes = 1 << 20;
  static constexpr size_t kEndlessFlood = 8 * TransportHost::kMaxUnheardBytes / kBulkyBytes;
  static constexpr Window kMany = 2 * TransportHost::kMaxUnheard;

  net::PortReservations ports_;
  const std::map<NodeId, net::Address> addresses_ = {{kSwitch, {"127.0.0.1", *ports_.Reserve()}},
                                                     {kStream, {"127.0.0.1", *ports_.Reserve()}}};
  End switch_{{"ours", kSwitch, addresses_}, /*apart=*/false};
  std::optional<End> stream_{std::in_place, Transport::Options{"ours", kStream, addresses_}, true};
};

TEST_F(LinksApart, MessagesLeaveInOrderWhileTheRoleIsBusy) {
  for (Window i = 0; i < kMany; ++i) stream_->loop.Send(kSwitch, protocol::Proceed{i});
  ASSERT_TRUE(switch_.Receives(kMany));
  switch_.ExpectInOrder();
}

TEST_F(LinksApart, MessagesArriveInOrderOnTheRolesThread) {
  for (Window i = 0; i < kMany; ++i) switch_.loop.Send(kStream, protocol::Proceed{i});
  ASSERT_TRUE(RunBothUntil([&] { return std::ssize(stream_->received) >= kMany; }));
  stream_->ExpectInOrder();
}

TEST_F(LinksApart, ABusyRoleHoldsBackAFloodAndThenHearsAgain) {
  EXPECT_LT(Flood(), kEndlessFlood);
  stream_->loop.Every(kMillisecond, [this] { switch_.loop.Send(kStream, protocol::Proceed{}); });
  EXPECT_TRUE(RunBothUntil([&received = stream_->received] {
    return !received.empty() && std::holds_alternative<protocol::Proceed>(received.back());
  }));
}

TEST_F(LinksApart, AFloodDelaysNeitherACallNorTheEnd) {
  Flood();
  EXPECT_GE(stream_->host.Call(&Transport::ListeningSocket), 0);
  stream_.reset();
  const End next({"ours", kStream, addresses_}, /*apart=*/true);  // The port is free again.
}

TEST_F(LinksApart, AThreadThatIsHeldUpLosesMessagesButNoOrders) {
  std::latch held(1);
  std::latch released(1);
  stream_->host.Order([&](Transport&) {
    held.count_down();
    released.wait();
  });
  held.wait();
  constexpr Window kKept = TransportHost::kMaxUnsent;
  for (Window i = 0; i < kKept; ++i) stream_->loop.Send(kSwitch, protocol::Proceed{i});
  stream_->loop.Send(kSwitch, protocol::Proceed{0});
  stream_->host.Order(&Transport::Send, kSwitch, protocol::Proceed{kKept});
  released.count_down();
  EXPECT_TRUE(switch_.Receives(kKept + 1));
  switch_.ExpectInOrder();
  stream_.reset();  // Before the latches go.
}

TEST_F(LinksApart, AnOrdersCallbackRunsOnTheRolesThread) {
  std::optional<std::thread::id> caller;
  const auto done = [&](const absl::Status&) { caller = std::this_thread::get_id(); };
  stream_->host.Order(&Transport::CheckOwnAddress, stream_->host.OnRole<absl::Status>(done));
  ASSERT_TRUE(stream_->RunUntil([&] { return caller.has_value(); }));
  EXPECT_EQ(caller, std::this_thread::get_id());
}

TEST_F(LinksApart, TheBusierThreadIsChargedAndNotBoth) {
  const auto cpu = [] {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * kSecond + now.tv_nsec;
  };
  const auto work = [&](Nanos least) {
    Nanos used = 0;
    for (const Nanos began = cpu(); used < least;) used = cpu() - began;
    return used;
  };
  constexpr Nanos kMore = 400 * kMillisecond;
  constexpr Nanos kLess = 300 * kMillisecond;
  for (const auto& times : {std::pair(kMore, kLess), std::pair(kLess, kMore)}) {
    const Nanos before = BusierThreadCpu();
    const Nanos own = work(times.first);
    const Nanos links = stream_->host.Call([&](Transport&) { return work(times.second); });
    const Nanos charged = BusierThreadCpu() - before;
    EXPECT_GE(charged, std::max(own, links));
    EXPECT_LT(charged, own + links);
  }
}

}  // namespace
}  // namespace needlepoint::runtime
