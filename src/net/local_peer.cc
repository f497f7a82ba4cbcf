#include "net/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <cstring>

#include "base/file.h"

namespace needlepoint::net {
namespace {

using asio::ip::tcp;

void CopyIp(const asio::ip::address& ip, void* to) {
  const auto copy = [to](const auto& bytes) { std::memcpy(to, bytes.data(), bytes.size()); };
  ip.is_v4() ? copy(ip.to_v4().to_bytes()) : copy(ip.to_v6().to_bytes());
}

// The owner of the socket at `near` that is connected to `far`, if a process still holds it.
std::optional<uid_t> OwnerOf(const tcp::endpoint& near, const tcp::endpoint& far) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(near.protocol().family()),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = htons(near.port()),
                    .idiag_dport = htons(far.port()),
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  CopyIp(near.address(), request.body.id.idiag_src);
  CopyIp(far.address(), request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool found = send(kernel.number(), &request, sizeof request, 0) > 0 &&
                     recv(kernel.number(), &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                     reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // A closed socket has no inode, and may be reported as root's.
  return found && reply.body.idiag_inode != 0 ? std::optional(reply.body.idiag_uid) : std::nullopt;
}

bool PeerIsAnotherUser(Socket& socket, uid_t user, bool dialed) {
  if (socket.secure() != nullptr) return false;
  ErrorCode gone;
  const tcp::endpoint ours = socket.tcp().local_endpoint(gone);
  const tcp::endpoint theirs = socket.tcp().remote_endpoint(gone);
  if (gone) return true;
  std::optional<uid_t> owner = OwnerOf(theirs, ours);
  if (!owner && dialed) owner = OwnerOf(theirs, {});  // The listener's.
  // With no owner, the peer has let go, or the kernel could not be asked.
  return !owner || (*owner != user && *owner != geteuid() && *owner != 0);
}

}  // namespace

bool CanTellUsersApart() {
  asio::io_context io;
  tcp::acceptor own(io, tcp::v4());
  ErrorCode no_loopback;
  // Without loopback, no other user can call or be called.
  if (own.bind({asio::ip::address_v4::loopback(), 0}, no_loopback)) return true;
  own.listen();
  return OwnerOf(own.local_endpoint(), {}) == geteuid();
}

bool IsFromAnotherUser(Socket& socket) {
  return PeerIsAnotherUser(socket, geteuid(), /*dialed=*/false);
}

bool IsToAnotherUser(Socket& socket, uid_t owner) {
  return PeerIsAnotherUser(socket, owner, /*dialed=*/true);
}

}  // namespace needlepoint::net
