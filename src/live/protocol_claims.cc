#include "live/protocol_claims.h"

#include <linux/filter.h>
#include <linux/if_ether.h>

#include <algorithm>
#include <array>

#include "live/packet_socket.h"

namespace needlepoint {
namespace {

// Any other is claimed when it is first heard, by when its frames may have counted as dropped. The
// list is short because each socket takes the kernel some milliseconds to close. A tag's type is
// the protocol of a frame with two tags.
constexpr std::array<uint16_t, 8> kCommonProtocols = {ETH_P_MPLS_UC, ETH_P_PPP_SES, ETH_P_PPP_DISC,
                                                      ETH_P_8021Q,   ETH_P_802_2,   ETH_P_LLDP,
                                                      ETH_P_SLOW,    ETH_P_LOOPBACK};

constexpr int kListenerBufferBytes = 16 << 10;
constexpr int kMaxFramesHeardAtOnce = 64;

constexpr sock_filter kTakeOneByte = {BPF_RET | BPF_K, 0, 0, 1};

}  // namespace

absl::StatusOr<ProtocolClaims> ProtocolClaims::Open() {
  ProtocolClaims claims;
  // To claim what the kernel handles would make it clone each frame.
  claims.covered_ = {ETH_P_IP, ETH_P_ARP};
  if (Descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)).is_open()) {
    claims.covered_.push_back(ETH_P_IPV6);
  }
  for (const uint16_t ether_type : kCommonProtocols) NP_RETURN_IF_ERROR(claims.Claim(ether_type));
  return claims;
}

absl::Status ProtocolClaims::Claim(uint16_t ether_type) {
  if (full() || std::ranges::count(covered_, ether_type) > 0) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket());
  if (!SetFilter(socket, {kTakeNothing}) || !Bind(socket, ether_type, 0)) {
    return SystemError("claiming a protocol");
  }
  sockets_.push_back(std::move(socket));
  covered_.push_back(ether_type);
  return absl::OkStatus();
}

absl::StatusOr<LinkListener> LinkListener::Open(int link_index, const ProtocolClaims& claims) {
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket());
  if (!SetOption(socket, SO_RCVBUF, kListenerBufferBytes, SOL_SOCKET) ||
      !SetOption(socket, PACKET_IGNORE_OUTGOING, 1)) {
    return SystemError("setting up a packet socket");
  }
  LinkListener listener(std::move(socket), link_index);
  NP_RETURN_IF_ERROR(listener.IgnoreCovered(claims));
  if (!Bind(listener.socket_, ETH_P_ALL, link_index)) return SystemError("listening on a link");
  return listener;
}

absl::StatusOr<bool> LinkListener::ClaimHeard(ProtocolClaims& claims) {
  // A link that has left the namespace and is back has lost its sockets.
  bool unbroken = Bind(socket_, ETH_P_ALL, link_index_);
  for (int i = 0; i < kMaxFramesHeardAtOnce; ++i) {
    sockaddr_ll from = {};
    socklen_t size = sizeof(from);
    if (recvfrom(socket_.number(), nullptr, 0, MSG_DONTWAIT, reinterpret_cast<sockaddr*>(&from),
                 &size) < 0) {
      if (errno == EAGAIN) break;
      unbroken = false;
    } else {
      NP_RETURN_IF_ERROR(claims.Claim(ntohs(from.sll_protocol)));
    }
  }
  NP_RETURN_IF_ERROR(IgnoreCovered(claims));
  return unbroken;
}

absl::Status LinkListener::IgnoreCovered(const ProtocolClaims& claims) {
  if (ignored_ == claims.covered().size()) return absl::OkStatus();
  std::vector<sock_filter> code = {
      {BPF_LD | BPF_H | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)}};
  for (const uint16_t ether_type : claims.covered()) {
    code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, 1, ether_type});
    code.push_back(kTakeNothing);
  }
  code.push_back(kTakeOneByte);
  if (!SetFilter(socket_, std::move(code))) return SystemError("filtering a packet socket");
  ignored_ = claims.covered().size();
  return absl::OkStatus();
}

}  // namespace needlepoint
