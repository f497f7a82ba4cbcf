// A Transport's calls to find out who is at an address. They carry no role's messages.
#include "runtime/hello.h"
#include "runtime/transport.h"

namespace needlepoint::runtime {

void Transport::Seek(const net::Address& address, std::function<void(protocol::Sighting)> done) {
  using enum protocol::Sighting::Kind;
  const auto call = std::make_shared<std::weak_ptr<net::Connection>>();
  const auto pending = std::make_shared<decltype(done)>(std::move(done));
  const auto finish = [=](protocol::Sighting::Kind kind, const std::string& name = "") {
    if (const auto connection = call->lock()) connection->Close();
    if (const auto report = std::exchange(*pending, nullptr))
      report({address.ToString(), kind, name});
  };
  // A switch listens on every interface, so one that has moved may answer at its old address too.
  const auto on_frame = [=](net::Connection& via, std::string_view payload) {
    const auto message = protocol::DecodeMessage(payload).value_or(protocol::Probe{});
    const auto* vitals = std::get_if<protocol::Vitals>(&message);
    if (vitals == nullptr || vitals->address != address.ToString()) return finish(kVacant);
    finish(kFound, via.switch_key() ? via.switch_key()->name : vitals->name);
  };
  const auto on_dialed = [=, this](absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
    if (net::IsDropped(socket.status())) return finish(kHangs);
    if (!socket.ok()) return finish(net::IsRefused(socket.status()) ? kVacant : kUnreachable);
    if (!*pending || IsStranger(**socket, options_.self)) return finish(kVacant);
    const std::optional<net::SwitchKey> key = (*socket)->PeerSwitchKey();
    if (key && key->name.empty()) return finish(kUnreachable);  // It is yet to be upgraded.
    if (key && options_.awaits_revocations) return finish(kHangs);
    if (key && !rights_.CheckKey(*key).ok()) return finish(kVacant);
    // Any other node hangs up on a call that is meant for a switch.
    const auto on_lost = [=](net::Connection& /*lost*/) { finish(key ? kHangs : kVacant); };
    const auto connection = std::make_shared<net::Connection>(
        *std::move(socket), net::Connection::Handlers{on_frame, on_lost}, net::kMaxMessageBytes);
    *call = connection;
    connection->Start();
    const Hello hello{
        .cluster_id = options_.cluster_id, .from = NewObserver(), .to = {protocol::Role::kSwitch}};
    connection->Write(Frame(wire::Encode(hello)) +
                      Frame(protocol::EncodeMessage(protocol::Probe{})));
  };
  loop_.AfterWall(protocol::kSeekTimeout, [finish] { finish(kHangs); });
  net::Dial(loop_.io(), address, options_.tls, kDialTimeout, on_dialed);
}

// A handshake cannot end before its server has accepted the connection. But it takes milliseconds
// at both ends, so it is made only if a bare call has not reached this listener.
void Transport::CheckOwnAddress(const std::function<void(absl::Status)>& done) {
  const net::Address& address = listening_as_;
  const uint64_t accepted = listener_->accepted();
  const auto judge = [=, this](const auto& socket) {
    if (!socket.ok() || listener_->accepted() != accepted) return done(absl::OkStatus());
    done(absl::UnavailableError(
        fmt::format("another node already answers at {}: stop it, or give this one its own address",
                    address.ToString())));
  };
  const Nanos began = net::SteadyNow();
  net::Dial(loop_.io(), address, nullptr, kDialTimeout, [=, this](const auto& socket) {
    // A listener learns of a call half a round trip after the caller.
    loop_.AfterWall(net::SteadyNow() - began + kMillisecond, [=, this] {
      if (!socket.ok() || listener_->accepted() != accepted) return done(absl::OkStatus());
      net::Dial(loop_.io(), address, options_.tls, kDialTimeout, judge);
    });
  });
}

}  // namespace needlepoint::runtime
