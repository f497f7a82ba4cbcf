#include "runtime/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/wire.h"
#include "net/local_peer.h"
#include "runtime/hello.h"

namespace needlepoint::runtime {
namespace {

using protocol::NodeId;

constexpr Nanos kSweepPeriod = 100 * kMillisecond;
constexpr Nanos kHelloTimeout = net::Socket::kSilenceLimit;
// Sweeps come later while the loop is busy, so a thousand handshakes do not hold up all else.
constexpr size_t kMaxDialsPerSweep = 128;
constexpr Nanos kPortPatience = kSecond;
constexpr Nanos kStallLimit = kSecond;
constexpr Nanos kComplaintGap = 10 * kSecond;
constexpr size_t kMaxHelloBytes = 1'024;
constexpr int64_t kMaxConnectionsOfASwitchKey = 16;
constexpr size_t kMaxBytesBesidesReports = 1 << 20;  // In one message of a switch.

}  // namespace

NodeId NewObserver() { return {protocol::Role::kConductor, std::random_device()() | 1U}; }

Transport::Transport(EventLoop& loop, Options options, Receiver receiver)
    : loop_(loop), options_(std::move(options)), receiver_(std::move(receiver)) {
  loop_.SetSender([this](NodeId to, protocol::Message message) { Send(to, std::move(message)); });
}

Transport::~Transport() { HangUp(); }

void Transport::HangUp() {
  loop_.SetSender(nullptr);
  for (auto& [id, peer] : peers_) {
    if (peer.dialed) peer.dialed->Close();
    if (peer.accepted) peer.accepted->Close();
  }
}

void Transport::Identify(NodeId self) {
  const bool mistaken = std::exchange(options_.self, self) != self;
  identified_ = true;
  for (auto& [id, peer] : peers_) {
    if (peer.accepted && mistaken) std::exchange(peer.accepted, nullptr)->Close();
    Watch(id);
  }
  DropAliasIfCalled();
}

void Transport::DropAliasIfCalled() {
  if (!options_.alias || !identified_ || !dialed_as_.contains(options_.self)) return;
  options_.alias.reset();
  for (auto& [id, peer] : peers_) {
    if (peer.dialed) std::exchange(peer.dialed, nullptr)->Close();
    Watch(id);
  }
}

void Transport::SetSwitchName(uint32_t id, const std::string& name) {
  const NodeId node{protocol::Role::kSwitch, id};
  if (rights_.SetName(id, name) && peers_.contains(node)) CheckAgain(node);
}

void Transport::SetRevocations(Revocations revocations) {
  options_.awaits_revocations = false;
  if (!rights_.SetRevocations(std::move(revocations))) return;
  for (const auto& [id, peer] : peers_) CheckAgain(id);
}

absl::Status Transport::CheckPeer(const std::optional<net::SwitchKey>& key, NodeId peer) const {
  if (!key) return absl::OkStatus();
  if (options_.self.role == protocol::Role::kSwitch) {
    return BadInput("it has the key of switch {}, and switches do not call each other", key->name);
  }
  return rights_.CheckPeer(*key, peer);
}

void Transport::CheckAgain(NodeId id) {
  const Peer& peer = peers_.at(id);
  for (const auto& connection : {peer.dialed, peer.accepted}) {
    if (!connection) continue;
    const absl::Status allowed = CheckPeer(connection->switch_key(), id);
    if (allowed.ok()) continue;
    Refuse(*connection, allowed);
    Forget(id, *connection);
  }
}

void Transport::SetAddress(NodeId node, const net::Address& address) {
  if (std::exchange(options_.addresses[node], address) == address || !peers_.contains(node)) return;
  if (Peer& peer = Watch(node); peer.dialed) std::exchange(peer.dialed, nullptr)->Close();
}

absl::Status Transport::Listen(Descriptor listening) {
  listening_as_ = options_.addresses.at(options_.self);
  const auto accept = [this](std::shared_ptr<net::Socket> socket) { Accepted(std::move(socket)); };
  auto opened =
      net::Listener::Open(loop_.io(), listening_as_, options_.tls, accept, std::move(listening));
  // A live switch that has just ended keeps its port while the kernel frees its rings.
  const Nanos patience = options_.self.role == protocol::Role::kSwitch ? kPortPatience : 0;
  for (Nanos waited = 0; !opened.ok() && waited < patience; waited += kSweepPeriod) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kSweepPeriod));
    opened = net::Listener::Open(loop_.io(), listening_as_, options_.tls, accept, Descriptor());
  }
  NP_ASSIGN_OR_RETURN(listener_, std::move(opened));
  return absl::OkStatus();
}

Transport::Peer& Transport::Watch(NodeId id) {
  Peer& peer = peers_[id];
  if (std::exchange(peer.watched, true)) return peer;
  if (watched_.empty()) loop_.AfterWall(kSweepPeriod, [this] { Sweep(); });
  watched_.push_back(id);
  return peer;
}

void Transport::Connect(NodeId to) {
  if (to == options_.self || !options_.addresses.contains(to)) return;
  Peer& peer = Watch(to);
  peer.wanted = true;
  peer.next_dial = 0;
  DialIfDue(to, peer);
}

void Transport::Release(NodeId node) {
  if (peers_.contains(node)) Watch(node).wanted = false;
}

// A peer with anything queued is watched.
size_t Transport::QueuedBytes() const {
  size_t bytes = 0;
  for (const NodeId id : watched_) {
    const Peer& peer = peers_.at(id);
    bytes += peer.waiting.size() + (peer.dialed ? peer.dialed->queued_bytes() : 0) +
             (peer.accepted ? peer.accepted->queued_bytes() : 0);
  }
  return bytes;
}

void Transport::Send(NodeId to, protocol::Message message) {
  const std::string payload = protocol::EncodeMessage(message);
  if (payload.size() > net::kMaxMessageBytes) {
    return spdlog::error("dropped a message of {} bytes: the limit is {}", payload.size(),
                         net::kMaxMessageBytes);
  }
  if (to == options_.self) {
    return loop_.AfterWall(0, [this, message = std::move(message), bytes = payload.size()] {
      receiver_(options_.self, message, bytes);
    });
  }
  if (queued_at_most_ + payload.size() > kMaxTotalQueuedBytes) queued_at_most_ = QueuedBytes();
  if (queued_at_most_ + payload.size() > kMaxTotalQueuedBytes) {
    return Complain("dropped a message: the queues to other nodes are full");
  }
  queued_at_most_ += payload.size();
  Peer& peer = Watch(to);
  if (net::Connection* connection = peer.Current()) return connection->Write(Frame(payload));
  peer.wanted = options_.addresses.contains(to);
  DialIfDue(to, peer);
  if (peer.wanted && peer.waiting.size() < net::kMaxQueuedBytes)
    net::AppendFrame(peer.waiting, payload);
}

void Transport::DialIfDue(NodeId to, Peer& peer) {
  if (peer.dialing || !peer.NeedsDial() || !options_.addresses.contains(to)) return;
  const Nanos now = net::SteadyNow();
  // An observer has nothing else to do, and would take a node that it had not dialed for down.
  const bool paced = options_.self.role != protocol::Role::kConductor;
  if (now < peer.next_dial || (paced && dials_since_sweep_ >= kMaxDialsPerSweep)) return;
  ++dials_since_sweep_;
  peer.dialing = true;
  peer.last_dial = now;
  peer.next_dial = now + peer.backoff.Next(now, loop_.Random());
  const net::Address& address = options_.addresses.at(to);
  net::Dial(
      loop_.io(), address, options_.tls, kDialTimeout,
      [this, to, address](absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
        if (options_.addresses.at(to) != address) socket = absl::AbortedError("it has moved");
        Dialed(to, std::move(socket));
      },
      [this, to, replaces = peer.Current() != nullptr] { return !replaces || Overtake(to); });
}

// Handshakes would fill a link that is only slow. Returns whether a new connection is needed.
bool Transport::Overtake(NodeId to) {
  const Peer& peer = Watch(to);
  for (const auto& connection : {peer.dialed, peer.accepted}) {
    if (connection) connection->NoteOvertaken();
  }
  return peer.wanted && peer.Current() == nullptr;
}

void Transport::Dialed(NodeId to, absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
  Peer& peer = Watch(to);
  peer.dialing = false;
  const std::string waiting = std::exchange(peer.waiting, {});
  if (!socket.ok()) return spdlog::debug("{}", std::string(socket.status().message()));
  if (IsStranger(**socket, options_.self)) return;
  if (const absl::Status allowed = CheckPeer((*socket)->PeerSwitchKey(), to); !allowed.ok()) {
    return Complain("dropped a connection: " + std::string(allowed.message()));
  }
  peer.dialed = std::make_shared<net::Connection>(
      *std::move(socket),
      net::Connection::Handlers{
          [this, to](net::Connection& via, std::string_view payload) { Deliver(to, via, payload); },
          [this, to](net::Connection& lost) { Forget(to, lost); }},
      net::kMaxMessageBytes);
  peer.prefer_accepted = options_.alias.has_value();  // By that, the peer knows who answers.
  peer.dialed->Start();
  const Hello hello{
      .cluster_id = options_.cluster_id, .from = options_.alias.value_or(options_.self), .to = to};
  peer.dialed->Write(Frame(wire::Encode(hello)) + waiting);
}

void Transport::Accepted(std::shared_ptr<net::Socket> socket) {
  if (net::IsFromAnotherUser(*socket)) return;
  if (!HasRoom(unnamed_))
    return Complain("dropped a connection: too many have not said who they are");
  std::shared_ptr<bool> of_key;
  if (const std::optional<net::SwitchKey> key = socket->PeerSwitchKey()) {
    of_key = by_switch_key_.try_emplace(key->fingerprint, std::make_shared<bool>()).first->second;
    absl::Status allowed = rights_.CheckKey(*key);
    if (of_key.use_count() - 1 > kMaxConnectionsOfASwitchKey) {
      allowed.Update(OverLimit("the key of switch {} holds too many", key->name));
    }
    if (!allowed.ok()) return Complain("dropped a connection: " + std::string(allowed.message()));
  }
  const auto from = std::make_shared<std::optional<NodeId>>();
  const auto kind = std::make_shared<std::shared_ptr<bool>>(unnamed_);
  const auto unlisted = std::make_shared<std::optional<NodeId>>();
  const auto on_frame = [this, from, kind, unlisted, of_key](net::Connection& via,
                                                             std::string_view payload) {
    if (*unlisted && options_.addresses.contains(**unlisted)) {
      Forget(**from, via);
      *kind = nullptr;
      *from = std::exchange(*unlisted, std::nullopt);
      if (!Adopt(**from, via)) return;
    }
    if (*from) return Deliver(**from, via, payload, /*listed=*/!*unlisted);
    const absl::StatusOr<NodeId> sender = ReadHello(payload, via);
    if (!sender.ok()) return Refuse(via, sender.status());
    const bool observes = sender->role == protocol::Role::kConductor;
    const bool listed = !observes && options_.addresses.contains(*sender);
    if (!listed && !HasRoom(observers_))
      return Refuse(via, OverLimit("there are too many observers"));
    *kind = listed ? nullptr : observers_;
    // Roles index their tables by the sender, so a node passes for an observer until it is listed.
    if (!listed && !observes) *unlisted = *sender;
    *from = *unlisted ? NewObserver() : *sender;
    Adopt(**from, via);
  };
  const auto on_lost = [this, from](net::Connection& lost) {
    if (*from) Forget(**from, lost);
  };
  const auto connection = std::make_shared<net::Connection>(
      std::move(socket), net::Connection::Handlers{on_frame, on_lost}, kMaxHelloBytes);
  connection->Start();
  loop_.AfterWall(kHelloTimeout, [from, weak = std::weak_ptr(connection)] {
    if (const auto silent = weak.lock(); silent && !*from) silent->Close();
  });
}

bool Transport::Adopt(NodeId from, net::Connection& connection) {
  if (const absl::Status allowed = CheckPeer(connection.switch_key(), from); !allowed.ok()) {
    Refuse(connection, allowed);
    return false;
  }
  connection.set_max_frame_bytes(net::kMaxMessageBytes);
  Peer& peer = Watch(from);
  if (peer.accepted) peer.accepted->Close();  // Its dialer has given it up.
  peer.accepted = connection.shared_from_this();
  peer.prefer_accepted = from.role != protocol::Role::kSwitch;
  connection.Write(std::exchange(peer.waiting, {}));
  return true;
}

absl::StatusOr<NodeId> Transport::ReadHello(std::string_view payload, const net::Connection& via) {
  NP_ASSIGN_OR_RETURN(const Hello hello, wire::Decode<Hello>(payload));
  if (!protocol::TalksWith(hello.version)) {
    return BadInput("it speaks protocol version {}, and this node {}", hello.version,
                    protocol::BuildLevel());
  }
  if (hello.cluster_id != options_.cluster_id) return BadInput("it belongs to another cluster");
  if (options_.alias && hello.from.role != protocol::Role::kConductor && !via.switch_key()) {
    dialed_as_.insert(hello.to);
    DropAliasIfCalled();
  }
  // An observer may number the nodes as its own cluster file does.
  const bool may_join =
      hello.from.role != protocol::Role::kPlanner && hello.to.role == protocol::Role::kPlanner;
  const bool agrees =
      hello.from.role == protocol::Role::kConductor
          ? hello.to.role == options_.self.role
          : hello.to == options_.self && (may_join || options_.addresses.contains(hello.from));
  if (!agrees) return BadInput("it has another list of the cluster's nodes");
  return hello.from;
}

void Transport::Deliver(NodeId from, net::Connection& connection, std::string_view payload,
                        bool listed) {
  absl::StatusOr<protocol::Message> message = protocol::DecodeMessage(payload);
  const std::optional<net::SwitchKey>& key = connection.switch_key();
  if (message.ok() && key && payload.size() > kMaxBytesBesidesReports &&
      !std::holds_alternative<protocol::Report>(*message)) {
    message = OverLimit("switch {} sent a message of {} bytes", key->name, payload.size());
  }
  const absl::Status allowed =
      message.ok() && key ? CheckSwitchMaySay(*key, *message) : message.status();
  if (!allowed.ok()) {
    Refuse(connection, allowed);
    return Forget(from, connection);
  }
  peers_[from].backoff.Reset();
  if (key && options_.awaits_revocations) return;
  // An observer picks its own number, which a role could take for a switch's id.
  const bool known = listed && (!key || from.role == protocol::Role::kSwitch);
  if (known || SeeksSeat(*message)) receiver_(from, *std::move(message), payload.size());
}

void Transport::Forget(NodeId id, const net::Connection& connection) {
  Peer& peer = Watch(id);
  if (peer.dialed.get() == &connection) peer.dialed.reset();
  if (peer.accepted.get() == &connection) peer.accepted.reset();
}

bool Transport::HasRoom(const std::shared_ptr<bool>& kind) const {
  return std::cmp_less_equal(kind.use_count(), options_.addresses.size() + kSpareConnections);
}

void Transport::Refuse(net::Connection& connection, const absl::Status& why) {
  connection.Close();
  Complain("dropped a connection: " + std::string(why.message()));
}

void Transport::Complain(std::string_view text) {
  if (net::SteadyNow() - last_complaint_ < kComplaintGap) return;
  last_complaint_ = net::SteadyNow();
  spdlog::warn("{}", text);
}

void Transport::DropStalled(NodeId id, Peer& peer) {
  const Nanos now = net::SteadyNow();
  if (peer.dialing && now - peer.last_dial > kStallLimit) std::string().swap(peer.waiting);
  for (const auto& connection : {peer.dialed, peer.accepted}) {
    if (!connection || connection->queued_bytes() == 0) continue;
    if (now - connection->last_progress() <= kStallLimit) continue;
    Refuse(*connection, OverLimit("its peer has stopped reading, and the queues are filling"));
    Forget(id, *connection);
  }
}

// Visits only the peers with something afoot: a node may have a thousand, most of them idle.
void Transport::Sweep() {
  queued_at_most_ = QueuedBytes();
  const bool crowded = queued_at_most_ > kMaxTotalQueuedBytes / 2;
  dials_since_sweep_ = 0;
  const Nanos now = net::SteadyNow();
  std::multimap<Nanos, NodeId> to_dial;
  for (const NodeId id : std::exchange(watched_, {})) {
    Peer& peer = peers_.at(id);
    if (crowded) DropStalled(id, peer);
    bool in_flight = false;
    for (const auto& connection : {peer.dialed, peer.accepted}) {
      if (!connection) continue;
      connection->CheckPath(now);
      in_flight |= connection->NeedsCheck();
    }
    peer.watched = false;
    const bool connected = peer.Current() != nullptr;
    if (peer.NeedsDial()) to_dial.emplace(peer.last_dial, id);
    if (in_flight || (peer.wanted && !connected)) {
      Watch(id);
    } else if (!connected) {
      peers_.erase(id);  // Observers come and go under ever new numbers.
    }
  }
  // Those that have waited longest dial first, so that dead peers cannot take every turn.
  for (const auto& [last_dial, id] : to_dial) DialIfDue(id, peers_.at(id));
}

}  // namespace needlepoint::runtime
