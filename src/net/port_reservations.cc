#include "net/port_reservations.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <random>

namespace needlepoint::net {
namespace {

constexpr uint16_t kFirstLocalPort = 16'384;
constexpr uint16_t kLastLocalPort = 32'767;  // Linux's outgoing ports start after it.
constexpr int kMaxPortTries = 1'000;

}  // namespace

absl::StatusOr<uint16_t> PortReservations::Reserve() {
  std::random_device random;
  for (int tries = 0; tries < kMaxPortTries; ++tries) {
    const uint16_t port = std::uniform_int_distribution(kFirstLocalPort, kLastLocalPort)(random);
    Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    if (bind(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      continue;
    }
    // Set only now: the bind above had to be exclusive, and the node's own must not conflict.
    const int reuse = 1;
    setsockopt(socket.number(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
    held_.push_back(std::move(socket));
    return port;
  }
  return SystemError("cannot find a free port");
}

}  // namespace needlepoint::net
