// A Transport's calls to find out who is at an address. They carry no role's messages.
#include "runtime/hello.h"
#include "runtime/transport.h"

namespace needlepoint::runtime {

void Transport::Seek(const net::Address& address, std::function<void(protocol::Sighting)> done) {
  const auto call = std::make_shared<std::weak_ptr<net::Connection>>();
  const auto pending = std::make_shared<decltype(done)>(std::move(done));
  const auto finish = [=](const std::string& name, bool hangs = false) {
    if (const auto connection = call->lock()) connection->Close();
    if (const auto report = std::exchange(*pending, nullptr))
      report({address.ToString(), name, hangs});
  };
  const auto on_frame = [finish](net::Connection& /*via*/, std::string_view payload) {
    const auto message = wire::Decode<protocol::Message>(payload).value_or(protocol::Probe{});
    const auto* vitals = std::get_if<protocol::Vitals>(&message);
    finish(vitals != nullptr ? vitals->name : "");
  };
  const auto on_dialed = [=, this](absl::StatusOr<std::shared_ptr<net::Socket>> socket) {
    if (!*pending || !socket.ok() || IsStranger(**socket, options_.self)) return finish("");
    if (const auto key = (*socket)->PeerSwitchKey()) {
      return finish(rights_.CheckKey(*key).ok() ? key->name : "");
    }
    const auto connection = std::make_shared<net::Connection>(
        *std::move(socket),
        net::Connection::Handlers{on_frame, [finish](net::Connection&) { finish(""); }},
        net::kMaxMessageBytes);
    *call = connection;
    connection->Start();
    const Hello hello{
        .cluster_id = options_.cluster_id, .from = NewObserver(), .to = {protocol::Role::kSwitch}};
    connection->Write(Frame(wire::Encode(hello)) +
                      Frame(wire::Encode(protocol::Message(protocol::Probe{}))));
  };
  loop_.AfterWall(protocol::kSeekTimeout, [finish] { finish("", /*hangs=*/true); });
  net::Dial(loop_.io(), address, options_.tls, kDialTimeout, on_dialed);
}

// A handshake cannot end before its server has accepted the connection.
void Transport::CheckOwnAddress(const std::function<void(absl::Status)>& done) {
  const net::Address& address = listening_as_;
  const uint64_t accepted = listener_->accepted();
  net::Dial(loop_.io(), address, options_.tls, kDialTimeout, [=, this](const auto& socket) {
    if (!socket.ok() || listener_->accepted() != accepted) return done(absl::OkStatus());
    done(absl::UnavailableError(
        fmt::format("another node already answers at {}: stop it, or give this one its own address",
                    address.ToString())));
  });
}

}  // namespace needlepoint::runtime
