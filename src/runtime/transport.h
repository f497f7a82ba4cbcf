// Messages between nodes, over TCP. A connection is made when it is first needed, serves both
// ways, and is made again for as long as the node that dialed it lives.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "net/backoff.h"
#include "net/connection.h"
#include "protocol/messages.h"
#include "runtime/event_loop.h"
#include "runtime/switch_rights.h"

namespace needlepoint::runtime {

inline constexpr size_t kMaxTotalQueuedBytes = 128 << 20;  // For all peers together.
inline constexpr size_t kSpareConnections = 256;

// Under a number of its own, beside conductor 0 and any other observer.
protocol::NodeId NewObserver();

// Once half of the total is queued, peers that have stopped reading lose their connections, so
// that they do not crowd out the others. Beyond the total, messages are dropped.
//
// Each listed node has one accepted connection. Observers, and callers that have not said who they
// are, each get as many again and kSpareConnections. A node that is not listed may only ask
// a planner for the plans, or to join. A peer with a switch's key may only be that switch,
// whichever side dialed, and say what switches say.
//
// It must outlive the running of its loop.
class Transport {
 public:
  struct Options {
    std::string cluster_id;
    protocol::NodeId self;
    // A node that is not listed cannot be dialed, only answered.
    std::map<protocol::NodeId, net::Address> addresses;
    net::Tls tls;
    // For a node that is not yet sure of its id. It dials under this one until Identify, and then
    // until a member has called it: a copy that runs on another host than its address is never
    // called, and so never speaks for the node.
    std::optional<protocol::NodeId> alias;
    bool awaits_revocations = false;  // Switches' keys are not heard until SetRevocations.
  };
  using Receiver =
      std::function<void(protocol::NodeId from, protocol::Message message, size_t bytes)>;

  // Becomes the loop's sender.
  Transport(EventLoop& loop, Options options, Receiver receiver);
  ~Transport();
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  // Settles who this node is. Connections made under another id are made again.
  void Identify(protocol::NodeId self);

  // Lists a node, or moves it.
  void SetAddress(protocol::NodeId node, const net::Address& address);

  // These close the connections that they make wrong. A switch with no name here can have no key
  // but the cluster's.
  void SetSwitchName(uint32_t id, const std::string& name);
  void SetRevocations(Revocations revocations);

  // Calls the address apart from any other connection, to find which switch answers there. One
  // whose key is revoked does not count. `done` runs once.
  void Seek(const net::Address& address, std::function<void(protocol::Sighting)> done);

  // On this node's own address. A socket that is given must listen there already.
  absl::Status Listen(Descriptor listening = Descriptor());
  int ListeningSocket() { return listener_->number(); }

  // Closes every connection. The loop must not run afterwards.
  void HangUp();

  // After Listen, with TLS: calls that address, and gives an error if another process answers.
  void CheckOwnAddress(const std::function<void(absl::Status)>& done);

  // Ahead of the first message, so that it is not late. Dials now, whatever failed before.
  void Connect(protocol::NodeId to);

  // Stops dialing the node, until the next Connect or Send.
  void Release(protocol::NodeId node);

  void Send(protocol::NodeId to, protocol::Message message);

  size_t QueuedBytes() const;

 private:
  static constexpr Nanos kMaxDialDelay = 640 * kMillisecond;

  struct Peer {
    // Both may exist, if each side dialed at once. Messages leave by the newer, except that a
    // switch is what listens at its address: a caller does not take the place of that.
    std::shared_ptr<net::Connection> dialed;
    std::shared_ptr<net::Connection> accepted;
    bool prefer_accepted = false;

    bool wanted = false;  // This side keeps the connection up.
    bool dialing = false;
    bool watched = false;  // It is due a sweep.
    Nanos last_dial = 0;
    Nanos next_dial = 0;
    net::Backoff backoff{kMaxDialDelay};  // Only a message shows that a dial was of any use.
    std::string waiting;                  // Frames for the dial in progress, or the next.

    net::Connection* Current() const {
      return (accepted && (prefer_accepted || !dialed) ? accepted : dialed).get();
    }
    bool NeedsDial() const { return Current() != nullptr ? Current()->stalled() : wanted; }
  };

  struct HashOfId {
    size_t operator()(protocol::NodeId id) const { return absl::HashOf(id.role, id.index); }
  };

  // The peer, which the next sweep will look at.
  Peer& Watch(protocol::NodeId id);
  void DialIfDue(protocol::NodeId to, Peer& peer);
  bool Overtake(protocol::NodeId to);
  void Dialed(protocol::NodeId to, absl::StatusOr<std::shared_ptr<net::Socket>> socket);
  void Accepted(std::shared_ptr<net::Socket> socket);
  absl::StatusOr<protocol::NodeId> ReadHello(std::string_view payload, const net::Connection& via);
  absl::Status CheckPeer(const std::optional<net::SwitchKey>& key, protocol::NodeId peer) const;
  void CheckAgain(protocol::NodeId id);
  void DropAliasIfCalled();
  bool Adopt(protocol::NodeId from, net::Connection& connection);  // False if it is refused.
  void Deliver(protocol::NodeId from, net::Connection& connection, std::string_view payload,
               bool listed = true);
  void Forget(protocol::NodeId id, const net::Connection& connection);
  bool HasRoom(const std::shared_ptr<bool>& kind) const;
  void Complain(std::string_view text);
  void Refuse(net::Connection& connection, const absl::Status& why);
  void DropStalled(protocol::NodeId id, Peer& peer);
  void Sweep();

  EventLoop& loop_;
  Options options_;
  const Receiver receiver_;
  std::shared_ptr<net::Listener> listener_;
  net::Address listening_as_;
  absl::node_hash_map<protocol::NodeId, Peer, HashOfId> peers_;
  std::vector<protocol::NodeId> watched_;
  SwitchRights rights_;
  bool identified_ = false;
  std::set<protocol::NodeId> dialed_as_;  // By members, while this node had an alias.
  size_t dials_since_sweep_ = 0;
  size_t queued_at_most_ = 0;  // At the last count, and all that was sent since.
  // Each such connection holds a copy.
  const std::shared_ptr<bool> unnamed_ = std::make_shared<bool>();
  const std::shared_ptr<bool> observers_ = std::make_shared<bool>();
  std::map<std::string, std::shared_ptr<bool>> by_switch_key_;  // All that are accepted with it.
  Nanos last_complaint_ = 0;
};

}  // namespace needlepoint::runtime
