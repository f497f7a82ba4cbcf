#include "net/full_connections.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
// The kernel's headers need those first.
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>

#include <array>

#include "base/file.h"

namespace needlepoint::net {
namespace {

bool IsNearlyFull(nlmsghdr* reply, uint16_t port) {
  auto* connection = static_cast<inet_diag_msg*>(NLMSG_DATA(reply));
  if (ntohs(connection->id.idiag_sport) != port) return false;
  auto left = static_cast<int>(reply->nlmsg_len - NLMSG_LENGTH(sizeof *connection));
  for (auto* fact = reinterpret_cast<rtattr*>(connection + 1); RTA_OK(fact, left);
       fact = RTA_NEXT(fact, left)) {
    if (fact->rta_type != INET_DIAG_SKMEMINFO) continue;
    const auto* bytes = static_cast<const uint32_t*>(RTA_DATA(fact));
    return bytes[SK_MEMINFO_WMEM_QUEUED] > bytes[SK_MEMINFO_SNDBUF] / 4 * 3;
  }
  return false;
}

bool FamilyHasFullConnection(uint8_t family, uint16_t port) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_ext = 1 << (INET_DIAG_SKMEMINFO - 1),
             .idiag_states = 1 << TCP_ESTABLISHED,
             .id = {.idiag_sport = htons(port)}}};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(kernel.number(), &request, sizeof request, 0) <= 0) return false;
  alignas(nlmsghdr) std::array<char, 32'768> replies;
  for (ssize_t left = 0;
       (left = recv(kernel.number(), replies.data(), replies.size(), MSG_DONTWAIT)) > 0;) {
    for (auto* reply = reinterpret_cast<nlmsghdr*>(replies.data()); NLMSG_OK(reply, left);
         reply = NLMSG_NEXT(reply, left)) {
      if (reply->nlmsg_type == SOCK_DIAG_BY_FAMILY && IsNearlyFull(reply, port)) return true;
    }
  }
  return false;
}

}  // namespace

bool HasFullConnection(uint16_t port) {
  return FamilyHasFullConnection(AF_INET, port) || FamilyHasFullConnection(AF_INET6, port);
}

}  // namespace needlepoint::net
