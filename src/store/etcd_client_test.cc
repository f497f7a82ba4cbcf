#include "store/etcd_client.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>

#include "base/must.h"
#include "net/port_reservations.h"

namespace needlepoint::store {
namespace {

constexpr std::string_view kAnswer = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";

// Two members that answer only when told to, and a client that would wait for hours.
class EtcdClientTest : public testing::Test {
 protected:
  EtcdClientTest() {
    EtcdEndpoints endpoints{.election_timeout = 3'600 * kSecond};
    for (size_t i = 0; i < callers_.size(); ++i) {
      endpoints.members.push_back({"127.0.0.1", Must(ports_.Reserve())});
      listeners_.push_back(
          Must(net::Listener::Open(loop_.io(), endpoints.members[i], nullptr,
                                   [this, i](auto caller) { callers_[i].push_back(caller); })));
    }
    client_.emplace(loop_, endpoints);
    first_ = client_->current();
  }

  void Call(EtcdClient::Effect effect, int& answers) {
    client_->Call("/", {}, effect, [&answers](const auto& answer) { answers += answer.ok(); });
  }
  void Answer(size_t member) {
    for (const auto& caller : callers_[member]) {
      boost::asio::write(caller->tcp(), boost::asio::buffer(kAnswer));
    }
  }
  bool Eventually(const std::function<bool()>& condition) {
    return loop_.RunUntil(condition, 60 * kSecond).ok();
  }

  net::EventLoop loop_;
  net::PortReservations ports_;
  std::array<std::vector<std::shared_ptr<net::Socket>>, 2> callers_;
  std::vector<std::shared_ptr<net::Listener>> listeners_;
  std::optional<EtcdClient> client_;
  size_t first_ = 0;
};

TEST_F(EtcdClientTest, AReadButNoWriteGoesRoundASuspectMember) {
  int reads = 0;
  int writes = 0;
  Call(EtcdClient::Effect::kRead, reads);
  Call(EtcdClient::Effect::kWrite, writes);
  ASSERT_TRUE(Eventually([&] { return callers_[first_].size() == 2; }));

  const size_t other = 1 - first_;
  client_->Suspect(first_);
  ASSERT_TRUE(Eventually([&] { return !callers_[other].empty(); }));
  Answer(other);
  ASSERT_TRUE(Eventually([&] { return reads == 1; }));

  Answer(first_);
  ASSERT_TRUE(Eventually([&] { return writes == 1; }));
  EXPECT_EQ(reads, 1);
  EXPECT_EQ(callers_[other].size(), 1);
}

}  // namespace
}  // namespace needlepoint::store
