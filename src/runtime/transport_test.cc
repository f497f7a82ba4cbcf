#include "runtime/transport.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <openssl/x509v3.h>

#include "net/credentials.h"
#include "net/port_reservations.h"
#include "net/test_users.h"

namespace needlepoint::runtime {
namespace {

using protocol::NodeId;
using protocol::Role;

constexpr NodeId kSwitch{Role::kSwitch, 0};
constexpr NodeId kOtherSwitch{Role::kSwitch, 1};
constexpr NodeId kStream{Role::kStream, 0};
constexpr NodeId kConductor{Role::kConductor, 0};
constexpr Nanos kSlice = kMillisecond;
constexpr int kMaxSlices = 20'000;

// Stands for a process: it has a loop of its own, which runs only when told to.
struct Endpoint {
  explicit Endpoint(Transport::Options options)
      : transport(loop, std::move(options), [this](NodeId from, protocol::Message message, size_t) {
          last_sender = from;
          received.push_back(std::move(message));
          if (vitals) loop.Send(from, *vitals);
        }) {}

  void RunSlice() {
    std::optional<net::AsAnotherUser> user;
    if (of_another_user) user.emplace();  // A socket belongs to whoever accepts it.
    loop.Sleep(kSlice).IgnoreError();
  }

  bool of_another_user = false;
  NodeId last_sender;
  std::optional<protocol::Vitals> vitals;  // Its answer to every message.
  EventLoop loop;
  Transport transport;
  std::vector<protocol::Message> received;
};

class TransportTest : public testing::Test {
 protected:
  std::unique_ptr<Endpoint> Start(NodeId self, net::Tls tls = nullptr,
                                  std::string cluster = "ours") {
    auto made = std::make_unique<Endpoint>(
        Transport::Options{std::move(cluster), self, addresses_, std::move(tls)});
    made->transport.SetSwitchName(kSwitch.index, "a");
    made->transport.SetSwitchName(kOtherSwitch.index, "b");
    if (addresses_.contains(self)) {
      EXPECT_TRUE(made->transport.Listen().ok());
    }
    return made;
  }

  static bool RunUntil(Endpoint& a, Endpoint& b, const std::function<bool()>& condition) {
    for (int slice = 0; slice < kMaxSlices && !condition(); ++slice) {
      a.RunSlice();
      b.RunSlice();
    }
    return condition();
  }

  // Sends again and again, as roles do.
  static bool Reaches(Endpoint& from, Endpoint& to, NodeId id, int tries = kMaxSlices,
                      const protocol::Message& message = protocol::Proceed{}) {
    RunUntil(from, to, [&] {
      from.loop.Send(id, message);
      return !to.received.empty() || --tries <= 0;
    });
    return !std::exchange(to.received, {}).empty();
  }

  net::Tls Credentials(const std::string& name, net::TlsUse use = net::TlsUse::kNodes) {
    EXPECT_TRUE(net::IssueCredentials(folder_.path() / name, {}).ok());
    return *net::LoadTls(folder_.path() / name, use);
  }

  net::Tls SwitchCredentials(const std::string& name, const std::string& switch_name = "a") {
    EXPECT_TRUE(net::IssueCredentials(folder_.path() / name, {}, {switch_name}).ok());
    return *net::LoadTls(folder_.path() / name, net::TlsUse::kNodes, switch_name);
  }

  protocol::Sighting Seek(Endpoint& seeker, Endpoint& other) {
    std::optional<protocol::Sighting> found;
    seeker.transport.Seek(addresses_[kSwitch], [&](auto sighting) { found = sighting; });
    RunUntil(seeker, other, [&] { return found.has_value(); });
    return found.value();
  }

  static constexpr int kTriesOfStranger = 100;
  TemporaryFolder folder_;
  net::PortReservations ports_;
  std::map<NodeId, net::Address> addresses_ = {{kSwitch, {"127.0.0.1", *ports_.Reserve()}},
                                               {kStream, {"127.0.0.1", *ports_.Reserve()}}};
};

protocol::Message Bulky(size_t bytes) {
  return protocol::Vitals{.refusals = {std::string(bytes, 'x')}};
}

TEST_F(TransportTest, DeliversSmallAndLargeMessagesInOrder) {
  const auto stream = Start(kStream);
  const auto target = Start(kSwitch);
  const std::vector<size_t> sizes = {0, 4'090, 3'000'000, 1, 4'096};
  for (const size_t size : sizes) stream->loop.Send(kSwitch, Bulky(size));
  ASSERT_TRUE(RunUntil(*stream, *target, [&] { return target->received.size() == sizes.size(); }));
  for (size_t i = 0; i < sizes.size(); ++i) {
    EXPECT_EQ(std::get<protocol::Vitals>(target->received[i]).refusals[0].size(), sizes[i]);
  }
}

TEST_F(TransportTest, AnswersANodeThatHasNoAddress) {
  const auto conductor = Start(kConductor);
  const auto target = Start(kSwitch);
  ASSERT_TRUE(Reaches(*conductor, *target, kSwitch));
  EXPECT_TRUE(Reaches(*target, *conductor, kConductor));
}

TEST_F(TransportTest, FindsARestartedNodeWithoutBeingAsked) {
  const auto conductor = Start(kConductor);
  auto target = Start(kSwitch);
  ASSERT_TRUE(Reaches(*conductor, *target, kSwitch));
  target.reset();
  target = Start(kSwitch);
  EXPECT_TRUE(Reaches(*target, *conductor, kConductor));
}

// The switch's sockets ignore all packets, until the stream node's TCP has timed out three times.
class StalledPathTest : public TransportTest {
 protected:
  void SetUp() override {
    stream_->loop.Send(kSwitch, protocol::Proceed{});
    ASSERT_TRUE(RunUntil(*stream_, *switch_, [&] { return !switch_->received.empty(); }));
    switch_->received.clear();
    accepted_ = FindSocket(getsockname);
    const int dialed = FindSocket(getpeername);
    SetDeaf(accepted_, true);
    SetDeaf(switch_->transport.ListeningSocket(), true);
    stream_->loop.Send(kSwitch, Bulky(1));
    ASSERT_TRUE(RunUntil(*stream_, *switch_, [&] {
      tcp_info info{};
      socklen_t size = sizeof info;
      return getsockopt(dialed, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
             info.tcpi_retransmits >= 3;
    }));
  }

  // The connected one that has the switch's port at that end.
  int FindSocket(int (*end)(int, sockaddr*, socklen_t*)) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int number = std::stoi(entry.path().filename());
      net::asio::ip::tcp::endpoint at;
      socklen_t size = at.capacity();
      if (getpeername(number, at.data(), &size) == 0 && end(number, at.data(), &size) == 0 &&
          at.data()->sa_family == AF_INET && at.port() == addresses_[kSwitch].port)
        return number;
    }
    return -1;
  }

  static void SetDeaf(int socket, bool deaf) {
    sock_filter verdict{.code = BPF_RET | BPF_K, .k = deaf ? 0 : ~0U};
    const sock_fprog filter{1, &verdict};
    ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }

  const std::unique_ptr<Endpoint> stream_ = Start(kStream);
  const std::unique_ptr<Endpoint> switch_ = Start(kSwitch);
  int accepted_ = -1;
};

TEST_F(StalledPathTest, AConnectionOutlastsADelayThatANewOneWouldShare) {
  SetDeaf(accepted_, false);
  EXPECT_TRUE(RunUntil(*stream_, *switch_, [&] { return !switch_->received.empty(); }));
}

TEST_F(StalledPathTest, AConnectionIsReplacedOnceANewOneGetsThrough) {
  SetDeaf(switch_->transport.ListeningSocket(), false);
  EXPECT_TRUE(Reaches(*stream_, *switch_, kSwitch, kMaxSlices / 4));
}

TEST_F(TransportTest, DropsMessagesForAPeerThatDoesNotRead) {
  const auto stream = Start(kStream);
  const auto target = Start(kSwitch);
  ASSERT_TRUE(Reaches(*stream, *target, kSwitch));
  constexpr size_t kBytes = 1 << 20;
  constexpr size_t kFit = net::kMaxQueuedBytes / kBytes;
  for (size_t i = 0; i < 3 * kFit; ++i) stream->loop.Send(kSwitch, Bulky(kBytes));
  ASSERT_TRUE(RunUntil(*stream, *target, [&] {
    stream->loop.Send(kSwitch, protocol::Probe{});
    return !target->received.empty() &&
           std::holds_alternative<protocol::Probe>(target->received.back());
  }));
  const auto bulky = std::ranges::count_if(target->received, [](const auto& message) {
    return std::holds_alternative<protocol::Vitals>(message);
  });
  EXPECT_GE(bulky, kFit);
  EXPECT_LE(bulky, kFit + 1);
}

TEST_F(TransportTest, PeersThatDoNotReadNeitherFillMemoryNorCrowdOutOneThatDoes) {
  constexpr uint32_t kStalled = 3 * kMaxTotalQueuedBytes / net::kMaxQueuedBytes / 2;
  for (uint32_t i = 1; i <= kStalled; ++i)
    addresses_[{Role::kSwitch, i}] = {"127.0.0.1", *ports_.Reserve()};
  const auto sender = Start(kStream);
  const auto reader = Start(kSwitch);
  std::vector<std::unique_ptr<Endpoint>> stalled;
  for (uint32_t i = 1; i <= kStalled; ++i) {
    stalled.push_back(Start({Role::kSwitch, i}));
    ASSERT_TRUE(Reaches(*sender, *stalled.back(), {Role::kSwitch, i}));
  }
  for (uint32_t i = 1; i <= kStalled; ++i)
    sender->loop.Send({Role::kSwitch, i}, Bulky(net::kMaxQueuedBytes));
  EXPECT_GT(sender->transport.QueuedBytes(), kMaxTotalQueuedBytes / 2);
  EXPECT_LE(sender->transport.QueuedBytes(), kMaxTotalQueuedBytes);
  ASSERT_TRUE(RunUntil(*sender, *reader, [&] {
    return sender->transport.QueuedBytes() <= kMaxTotalQueuedBytes / 2;
  }));
  sender->loop.Send(kSwitch, Bulky(net::kMaxQueuedBytes));
  EXPECT_TRUE(RunUntil(*sender, *reader, [&] { return !reader->received.empty(); }));
}

TEST_F(TransportTest, TakesOnlySoManyCallersThatSayNothing) {
  const auto node = Start(kSwitch);
  EventLoop callers;
  const size_t limit = addresses_.size() + kSpareConnections;
  std::vector<std::shared_ptr<net::Socket>> sockets;
  for (size_t i = 0; i < limit + 10; ++i) {
    sockets.push_back(*callers.Await<absl::StatusOr<std::shared_ptr<net::Socket>>>([&](auto done) {
      net::Dial(callers.io(), addresses_[kSwitch], nullptr, 60 * kSecond, done);
    }));
  }
  const auto open = [&] {
    return std::ranges::count(sockets, false, &net::Socket::IsClosedByPeer);
  };
  RunUntil(*node, *node, [&] { return std::cmp_less_equal(open(), limit); });
  EXPECT_EQ(open(), limit);
  sockets.clear();
  EXPECT_TRUE(Reaches(*Start(kStream), *node, kSwitch));
}

TEST_F(TransportTest, SendingDoesNotHastenTheDialing) {
  const auto sender = Start(kStream);
  int dials = 0;
  const auto hangs_up =
      net::Listener::Open(sender->loop.io(), addresses_[kSwitch], nullptr, [&](auto) { ++dials; });
  for (const Nanos began = net::SteadyNow(); net::SteadyNow() - began < 3 * kSecond;) {
    sender->loop.Send(kSwitch, protocol::Proceed{});
    sender->loop.Sleep(kSlice).IgnoreError();
  }
  EXPECT_GT(dials, 1);
  EXPECT_LT(dials, 70);  // One every 20 ms would make 150.
}

TEST_F(TransportTest, ANodeSpeaksUnderItsIdOnlyOnceAMemberHasCalledIt) {
  Endpoint node({"ours", kSwitch, addresses_, nullptr, NewObserver()});
  ASSERT_TRUE(node.transport.Listen().ok());
  node.transport.Identify(kSwitch);
  Reaches(*Start(kConductor), node, kSwitch);
  Reaches(*Start(kStream, nullptr, "theirs"), node, kSwitch, kTriesOfStranger);
  auto member = Start(kStream);
  ASSERT_TRUE(Reaches(node, *member, kStream));
  EXPECT_EQ(member->last_sender.role, Role::kConductor);

  ASSERT_TRUE(Reaches(*member, node, kSwitch));
  member.reset();
  member = Start(kStream);
  ASSERT_TRUE(Reaches(node, *member, kStream));
  EXPECT_EQ(member->last_sender, kSwitch);
}

TEST_F(TransportTest, ACallerDoesNotTakeThePlaceOfTheSwitchAtItsAddress) {
  const net::Tls key = SwitchCredentials("ours");
  const auto stream = Start(kStream, Credentials("ours"));
  const auto real = Start(kSwitch, key);
  ASSERT_TRUE(Reaches(*stream, *real, kSwitch));
  Endpoint copy({"ours", kSwitch, addresses_, key});
  ASSERT_TRUE(Reaches(copy, *stream, kStream, kMaxSlices, protocol::WatchPlans{}));
  EXPECT_FALSE(Reaches(*stream, copy, kSwitch, kTriesOfStranger));
}

TEST_F(TransportTest, ASwitchThatIsNotListedMayOnlyAskAPlannerForThePlans) {
  constexpr NodeId kPlanner{Role::kPlanner, 0};
  addresses_[kPlanner] = {"127.0.0.1", *ports_.Reserve()};
  const auto stray = Start(kSwitch);
  const net::Address address = addresses_.extract(kSwitch).mapped();
  const auto planner = Start(kPlanner);
  EXPECT_FALSE(Reaches(*stray, *planner, kPlanner, kTriesOfStranger));
  stray->loop.Send(kPlanner, protocol::WatchPlans{});
  ASSERT_TRUE(RunUntil(*stray, *planner, [&] { return !planner->received.empty(); }));
  planner->received.clear();
  EXPECT_EQ(planner->last_sender.role, Role::kConductor);
  EXPECT_TRUE(Reaches(*planner, *stray, planner->last_sender));

  planner->transport.SetAddress(kSwitch, address);
  EXPECT_TRUE(Reaches(*stray, *planner, kPlanner));
  EXPECT_EQ(planner->last_sender, kSwitch);
}

TEST_F(TransportTest, RefusesAnotherCluster) {
  const auto target = Start(kSwitch);
  EXPECT_FALSE(Reaches(*Start(kStream, nullptr, "theirs"), *target, kSwitch, kTriesOfStranger));
  EXPECT_TRUE(Reaches(*Start(kStream), *target, kSwitch));
}

TEST_F(TransportTest, RefusesAnotherUserWithoutCredentials) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  const auto target = Start(kSwitch);
  const net::AsAnotherUser stranger;
  EXPECT_FALSE(Reaches(*Start(kConductor), *target, kSwitch, kTriesOfStranger));
}

TEST_F(TransportTest, SendsNothingToAnotherUserOnAPeersPort) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  std::optional<net::AsAnotherUser> stranger(std::in_place);
  const auto impostor = Start(kSwitch);
  stranger.reset();
  impostor->of_another_user = true;
  EXPECT_FALSE(Reaches(*Start(kStream), *impostor, kSwitch, kTriesOfStranger));
  EXPECT_TRUE(Reaches(*Start(kConductor), *impostor, kSwitch));  // Root's `status`.
}

TEST_F(TransportTest, AdmitsOnlyHoldersOfItsOwnCertificates) {
  const net::Tls ours = Credentials("ours");
  const net::Tls theirs = Credentials("theirs");
  theirs->set_verify_mode(net::asio::ssl::verify_none);
  const auto target = Start(kSwitch, ours);
  for (const net::Tls& stranger :
       {net::Tls(), theirs, Credentials("ours", net::TlsUse::kApiClient)}) {
    EXPECT_FALSE(Reaches(*Start(kStream, stranger), *target, kSwitch, kTriesOfStranger));
  }
  // Issued anew, by the same authority.
  EXPECT_TRUE(Reaches(*Start(kStream, Credentials("ours")), *target, kSwitch));
}

TEST_F(TransportTest, ASwitchsKeyServesItOnAnyHost) {
  addresses_[kSwitch].host = "127.0.0.2";
  const net::Tls lesser = SwitchCredentials("ours");
  const net::Tls full = Credentials("ours");
  EXPECT_TRUE(Reaches(*Start(kStream, full), *Start(kSwitch, lesser), kSwitch));
  EXPECT_TRUE(Reaches(*Start(kSwitch, lesser), *Start(kStream, full), kStream, kMaxSlices,
                      protocol::Report{}));
}

TEST_F(TransportTest, ASwitchsKeyServesNoOtherRole) {
  const net::Tls lesser = SwitchCredentials("ours");
  const net::Tls full = Credentials("ours");
  const auto reaches = [&](NodeId from, const net::Tls& own, NodeId to, const net::Tls& its,
                           const protocol::Message& message) {
    return Reaches(*Start(from, own), *Start(to, its), to, kTriesOfStranger, message);
  };
  EXPECT_FALSE(reaches(kStream, lesser, kSwitch, full, protocol::Vitals{}));
  EXPECT_FALSE(reaches(kSwitch, full, kStream, lesser, protocol::Report{}));
  EXPECT_FALSE(reaches(NewObserver(), lesser, kSwitch, lesser, protocol::Pull{}));
  EXPECT_FALSE(reaches(kSwitch, lesser, kStream, full, protocol::Enroll{.role = Role::kStream}));
}

TEST_F(TransportTest, AnotherClustersSwitchCertificateIsRefused) {
  const net::Tls ours = Credentials("ours");
  const net::Tls theirs = SwitchCredentials("theirs");
  theirs->set_verify_mode(net::asio::ssl::verify_none);
  EXPECT_FALSE(Reaches(*Start(kStream, ours), *Start(kSwitch, theirs), kSwitch, kTriesOfStranger));
  EXPECT_FALSE(Reaches(*Start(kSwitch, theirs), *Start(kStream, ours), kStream, kTriesOfStranger,
                       protocol::Report{}));
}

TEST_F(TransportTest, ASwitchCannotAnswerAsAnother) {
  addresses_[kOtherSwitch] = {"127.0.0.2", *ports_.Reserve()};
  const net::Tls full = Credentials("ours");
  for (const std::string name : {"a", "b"}) {
    const net::Tls key = SwitchCredentials("ours", name);
    const int tries = name == "b" ? kMaxSlices : kTriesOfStranger;
    EXPECT_EQ(Reaches(*Start(kOtherSwitch, key), *Start(kStream, full), kStream, tries,
                      protocol::Report{}),
              name == "b");
    EXPECT_EQ(Reaches(*Start(kStream, full), *Start(kOtherSwitch, key), kOtherSwitch, tries),
              name == "b");
  }
}

TEST(SwitchRightsTest, TheKeyThatSwitchesOnceSharedOpensNothing) {
  EXPECT_TRUE(SwitchRights().CheckPeer({.name = "a"}, NewObserver()).ok());
  EXPECT_FALSE(SwitchRights().CheckPeer({.name = ""}, NewObserver()).ok());
}

TEST_F(TransportTest, ASwitchWithoutAnIdCanOnlyAskToJoinUnderItsKeysName) {
  const auto stream = Start(kStream, Credentials("ours"));
  const auto newcomer = Start({Role::kConductor, kOtherSwitch.index}, SwitchCredentials("ours"));
  EXPECT_TRUE(Reaches(*newcomer, *stream, kStream, kMaxSlices, protocol::Enroll{.id = "a"}));
  RunUntil(*newcomer, *stream, [slices = 0]() mutable { return ++slices > kTriesOfStranger; });
  stream->received.clear();
  EXPECT_FALSE(Reaches(*newcomer, *stream, kStream, kTriesOfStranger, protocol::Report{}));
  EXPECT_FALSE(Reaches(*newcomer, *stream, kStream, kTriesOfStranger, protocol::Enroll{.id = "b"}));
}

TEST_F(TransportTest, OneSwitchsKeyHoldsOnlyAFewConnections) {
  const net::Tls key = SwitchCredentials("ours");
  const auto stream = Start(kStream, Credentials("ours"));
  const auto callers = Start(kConductor, Credentials("ours"));
  std::vector<absl::StatusOr<std::shared_ptr<net::Socket>>> sockets;
  for (size_t i = 0; i < kSpareConnections + 10; ++i) {
    net::Dial(callers->loop.io(), addresses_[kStream], key, 60 * kSecond,
              [&](auto socket) { sockets.push_back(std::move(socket)); });
    ASSERT_TRUE(RunUntil(*stream, *callers, [&] { return sockets.size() > i; }));
  }
  EXPECT_TRUE(Reaches(*callers, *stream, kStream, 10 * kTriesOfStranger));
}

TEST_F(TransportTest, OnlyASwitchsReportsMayBeLarge) {
  const auto stream = Start(kStream, Credentials("ours"));
  const auto node = Start(kSwitch, SwitchCredentials("ours"));
  ASSERT_TRUE(Reaches(*stream, *node, kSwitch));
  EXPECT_FALSE(Reaches(*node, *stream, kStream, kTriesOfStranger, Bulky(1 << 20)));
  EXPECT_TRUE(Reaches(*node, *stream, kStream, kMaxSlices, Bulky(1'000)));
  protocol::Report large;
  large.turns.resize(2 << 20);
  node->loop.Send(kStream, large);
  EXPECT_TRUE(RunUntil(*node, *stream, [&] {
    return !stream->received.empty() &&
           std::holds_alternative<protocol::Report>(stream->received.back());
  }));
}

TEST_F(TransportTest, ANewNameOrARevocationEndsAnOpenConnection) {
  const net::Tls key = SwitchCredentials("ours");
  for (const bool revokes : {false, true}) {
    const auto stream = Start(kStream, Credentials("ours"));
    const auto node = Start(kSwitch, key);
    ASSERT_TRUE(Reaches(*stream, *node, kSwitch));
    if (revokes) {
      stream->transport.SetRevocations({{"a", ""}});
    } else {
      stream->transport.SetSwitchName(kSwitch.index, "c");
    }
    EXPECT_FALSE(Reaches(*node, *stream, kStream, kTriesOfStranger, protocol::Report{}));
    node->received.clear();
    EXPECT_FALSE(Reaches(*stream, *node, kSwitch, kTriesOfStranger));
  }
}

TEST_F(TransportTest, HearsNoSwitchUntilItKnowsWhichKeysAreGood) {
  const net::Tls old_key = SwitchCredentials("ours");
  const std::string good = *net::ReplaceSwitchKey(folder_.path() / "ours", "a");
  Endpoint stream({"ours", kStream, addresses_, Credentials("ours"), std::nullopt, true});
  stream.transport.SetSwitchName(kSwitch.index, "a");
  ASSERT_TRUE(stream.transport.Listen().ok());
  const auto is_heard = [&](const net::Tls& key, int tries) {
    return Reaches(*Start(kSwitch, key), stream, kStream, tries, protocol::Report{});
  };
  EXPECT_FALSE(is_heard(old_key, kTriesOfStranger));
  stream.transport.SetRevocations({{"a", good}});
  EXPECT_FALSE(is_heard(old_key, kTriesOfStranger));
  EXPECT_TRUE(is_heard(SwitchCredentials("ours"), kMaxSlices));
}

TEST_F(TransportTest, FindsWhichSwitchAnswersAtAnAddress) {
  using enum protocol::Sighting::Kind;
  const auto stream = Start(kStream, Credentials("ours"));
  EXPECT_EQ(Seek(*stream, *stream).kind, kVacant);
  const auto node = Start(kSwitch, SwitchCredentials("ours", "z"));
  node->vitals = {.name = "claimed", .address = addresses_[kSwitch].ToString()};
  EXPECT_EQ(Seek(*stream, *node).name, "z");
  EXPECT_EQ(Seek(*stream, *stream).kind, kHangs);  // The switch's loop does not run.
  stream->transport.SetRevocations({{"z", ""}});
  EXPECT_EQ(Seek(*stream, *node).kind, kVacant);
}

TEST_F(TransportTest, AsksASwitchWithoutAKeyForItsName) {
  const auto node = Start(kSwitch);
  node->vitals = {.name = "z", .address = addresses_[kSwitch].ToString()};
  EXPECT_EQ(Seek(*Start(kStream), *node).name, "z");
  node->vitals->address = "elsewhere:1";
  EXPECT_EQ(Seek(*Start(kStream), *node).kind, protocol::Sighting::Kind::kVacant);
}

TEST_F(TransportTest, AFailedHandshakeDoesNotShowThatASwitchHasGone) {
  EXPECT_EQ(
      Seek(*Start(kStream, Credentials("ours")), *Start(kSwitch, SwitchCredentials("theirs"))).kind,
      protocol::Sighting::Kind::kUnreachable);
}

TEST_F(TransportTest, ADialThatIsUnderWayWhenANodeMovesIsNotUsed) {
  const auto stream = Start(kStream);
  const auto former = Start(kSwitch);
  stream->transport.Connect(kSwitch);
  stream->transport.SetAddress(kSwitch, {"127.0.0.1", *ports_.Reserve()});
  EXPECT_FALSE(Reaches(*stream, *former, kSwitch, kTriesOfStranger));
}

TEST_F(TransportTest, ChecksThatTheCertificateNamesTheHost) {
  addresses_[kSwitch].host = "127.0.0.2";
  const net::Tls tls = Credentials("ours");
  EXPECT_FALSE(Reaches(*Start(kStream, tls), *Start(kSwitch, tls), kSwitch, kTriesOfStranger));
}

TEST_F(TransportTest, ARenewedCertificateKeepsItsHosts) {
  addresses_[kSwitch].host = "127.0.0.2";
  ASSERT_TRUE(
      net::IssueCredentials(folder_.path() / "ours", {"127.0.0.2", "2001:db8::1", "a.test"}).ok());
  const net::Tls tls = Credentials("ours");
  EXPECT_TRUE(Reaches(*Start(kStream, tls), *Start(kSwitch, tls), kSwitch));
  X509* certificate = SSL_CTX_get0_certificate(tls->native_handle());
  EXPECT_EQ(X509_check_ip_asc(certificate, "2001:db8::1", 0), 1);
  EXPECT_EQ(X509_check_host(certificate, "a.test", 0, 0, nullptr), 1);
}

TEST_F(TransportTest, AHostWithANameListensOnBothIpVersions) {
  net::asio::io_context io;
  net::ErrorCode error;
  net::asio::ip::tcp::socket probe(io);
  if (probe.open(net::asio::ip::tcp::v6(), error) ||
      probe.bind({net::asio::ip::address_v6::loopback(), 0}, error)) {
    GTEST_SKIP() << "needs IPv6";
  }
  const auto listener =
      net::Listener::Open(io, {"switch.test", 0}, Credentials("ours"), nullptr).value();
  for (const char* ip : {"127.0.0.1", "::1"}) {
    EXPECT_FALSE(net::asio::ip::tcp::socket(io).connect(
        {net::asio::ip::make_address(ip), listener->port()}, error))
        << ip;
  }
}

TEST_F(TransportTest, WillNotListenOffLoopbackWithoutCredentials) {
  addresses_[kSwitch].host = "switch.example";
  Endpoint exposed({"ours", kSwitch, addresses_, nullptr});
  EXPECT_TRUE(absl::IsInvalidArgument(exposed.transport.Listen()));
}

}  // namespace
}  // namespace needlepoint::runtime
