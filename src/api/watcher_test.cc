#include "api/watcher.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <semaphore>

#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

namespace asio = net::asio;
using asio::ip::tcp;
using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::chrono_literals;

// The test speaks for two planners. A line is a query's one-letter name and a window.
class WatcherTest : public testing::Test {
 protected:
  struct Planner {
    explicit Planner(asio::io_context& io)
        : acceptor(io, {asio::ip::address_v4::loopback(), 0}), socket(io) {}

    // Gives the request.
    std::string Accept() {
      socket = acceptor.accept();
      std::string request;
      asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
      Write("HTTP/1.1 200 OK\r\n\r\n");
      Beat();
      return request;
    }
    void Write(const std::string& text) { asio::write(socket, asio::buffer(text)); }
    void Beat() { Write("id: " + id + "\n\n"); }
    void Give(const std::vector<std::string>& lines) {
      for (const std::string& line : lines) {
        id = fmt::format("0-1-2-{}-1-{}", line[1], line[0]);
        Write(fmt::format("id: {}\nevent: result\ndata: {}\n\n", id, line));
      }
    }

    bool IsLeftWithin(std::chrono::milliseconds wait) {
      pollfd hangup{socket.native_handle(), POLLRDHUP, 0};
      return poll(&hangup, 1, static_cast<int>(wait.count())) > 0;
    }

    tcp::acceptor acceptor;
    tcp::socket socket;
    std::string id = "0-1-1-0-0-";
  };

  // It ends with the line "z9".
  void SetUp() override {
    for (const Planner* planner : {&first_, &second_}) {
      clients_.emplace_back(client_io_,
                            net::Address{"127.0.0.1", planner->acceptor.local_endpoint().port()},
                            nullptr);
    }
    outcome_ = std::async(std::launch::async, [this] {
      const auto take = [this](const std::string& line) {
        lines_.push_back(line);
        taken_.release();
        return line != "z9";
      };
      const auto check = [this](size_t /*planner*/) {
        ++checks_;
        return absl::OkStatus();
      };
      return Watcher(client_io_, clients_, {.method = "GET", .target = "/"}, kSecond,
                     {take, nullptr, check})
          .Run(0);
    });
    first_.Accept();
    first_.Beat();
    ASSERT_THAT(second_.Accept(), HasSubstr("Last-Event-ID: " + first_.id));
  }

  void Await(int lines) {
    while (lines-- > 0) taken_.acquire();
  }

  asio::io_context io_;
  Planner first_{io_};
  Planner second_{io_};
  asio::io_context client_io_;
  std::vector<net::HttpClient> clients_;
  std::vector<std::string> lines_;
  int checks_ = 0;
  std::counting_semaphore<> taken_{0};
  std::future<absl::Status> outcome_;
};

TEST_F(WatcherTest, APlannerThatSeemsWellButHasNothingDelaysNoLine) {
  second_.Give({"a1", "z9"});
  while (outcome_.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
    net::ErrorCode gone;
    asio::write(first_.socket, asio::buffer("id: " + first_.id + "\n\n"), gone);
  }
  EXPECT_THAT(lines_, ElementsAre("a1", "z9"));
}

TEST_F(WatcherTest, EachLineComesOnceHoweverThePlannersMixTheQueries) {
  first_.Give({"a1", "a2", "b1"});
  Await(3);
  second_.Give({"b1", "c1", "a1", "b2"});
  Await(2);
  first_.Give({"b2", "c1", "a3"});
  Await(1);
  second_.Give({"a2", "a3", "z9"});
  EXPECT_TRUE(outcome_.get().ok());
  EXPECT_THAT(lines_, ElementsAre("a1", "a2", "b1", "c1", "b2", "a3", "z9"));
}

TEST_F(WatcherTest, AStreamThatIsOpenedFromOneThatLagsSkipsWhatThatWould) {
  first_.Give({"a1", "a2"});
  Await(2);
  second_.Give({"a1", "b1"});
  Await(1);
  first_.socket.close();
  auto request = std::async(std::launch::async, [this] { return first_.Accept(); });
  while (request.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
    second_.Beat();
  }
  EXPECT_THAT(request.get(), HasSubstr("Last-Event-ID: " + second_.id));
  first_.Give({"a2", "a3", "z9"});
  EXPECT_TRUE(outcome_.get().ok());
  EXPECT_THAT(lines_, ElementsAre("a1", "a2", "b1", "a3", "z9"));
}

TEST_F(WatcherTest, HeartbeatsThatHaveQueuedUpAreNotEachChecked) {
  for (int i = 0; i < 100; ++i) first_.Beat();
  first_.Give({"z9"});
  EXPECT_TRUE(outcome_.get().ok());
  EXPECT_THAT(checks_, testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST_F(WatcherTest, OnALinkThatIsNeverQuietTheSlowerStreamIsGivenUp) {
  bool left = false;
  for (int i = 0; i < 200 && !left; ++i) {
    second_.Write(": a long comment\n: and another\n");
    net::ErrorCode gone;
    asio::write(first_.socket, asio::buffer(std::string(":\n")), gone);
    left = gone || first_.IsLeftWithin(50ms);
  }
  EXPECT_TRUE(left);
  second_.Give({"z9"});
  EXPECT_TRUE(outcome_.get().ok());
}

class BusyWatcherTest : public WatcherTest {
 protected:
  // Neither stream is ever quiet. Their heartbeats bear the times that `sent` gives.
  bool GivesUpAStream(const std::function<Nanos()>& sent) {
    bool left = false;
    for (int i = 0; i < 100 && !left; ++i) {
      const std::string beat = fmt::format("id: {}\ndata: {}\n\n", first_.id, sent());
      second_.Write(": more than the other brings\n" + beat);
      net::ErrorCode gone;
      asio::write(first_.socket, asio::buffer(beat), gone);
      left = gone || first_.IsLeftWithin(50ms);
    }
    second_.Give({"z9"});
    EXPECT_TRUE(outcome_.get().ok());
    return left;
  }
};

TEST_F(BusyWatcherTest, BothStreamsStayWhileTheLinkKeepsUp) {
  EXPECT_FALSE(GivesUpAStream(net::SteadyNow));
}

TEST_F(BusyWatcherTest, OneIsGivenUpWhenTheLinkFallsBehind) {
  EXPECT_TRUE(GivesUpAStream([] { return net::SteadyNow() / 2; }));
}

TEST_F(WatcherTest, AfterAStallInMidResultItWaitsLongerForAWhile) {
  first_.Write("id: ");
  second_.Write("id: ");
  ASSERT_TRUE(first_.IsLeftWithin(10s) && second_.IsLeftWithin(10s));
  std::array<pollfd, 2> calls = {{{first_.acceptor.native_handle(), POLLIN, 0},
                                  {second_.acceptor.native_handle(), POLLIN, 0}}};
  ASSERT_EQ(poll(calls.data(), calls.size(), -1), 1);
  Planner* planner = calls[0].revents != 0 ? &first_ : &second_;
  planner->Accept();
  if (planner->IsLeftWithin(1500ms)) {
    ADD_FAILURE() << "it gave up as soon as before";
    planner = planner == &first_ ? &second_ : &first_;
    planner->Accept();
  }
  // Once lines come whole again, it calls anew, with its usual patience.
  bool left = false;
  for (int i = 0; i < 200 && !left; ++i) {
    net::ErrorCode gone;
    asio::write(planner->socket, asio::buffer(std::string(":\n")), gone);
    left = gone || planner->IsLeftWithin(50ms);
  }
  EXPECT_TRUE(left);
  if (left) planner->Accept();
  planner->Give({"z9"});
  EXPECT_TRUE(outcome_.get().ok());
}

TEST_F(WatcherTest, ItFailsOnlyWhenBothStreamsDo) {
  const std::string failure = "event: failure\ndata: {\"status\": 410}\n\n";
  second_.Give({"a1"});
  Await(1);
  first_.Write(failure);
  net::ErrorCode closed;
  std::string rest;
  asio::read_until(first_.socket, asio::dynamic_buffer(rest), '\n', closed);
  second_.Give({"a2"});
  second_.Write(failure);
  EXPECT_TRUE(absl::IsOutOfRange(outcome_.get()));
  EXPECT_THAT(lines_, ElementsAre("a1", "a2"));
}

}  // namespace
}  // namespace needlepoint::api
