// What all packet sockets have in common.
#pragma once

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/file.h"

namespace needlepoint {

inline constexpr sock_filter kTakeNothing = {BPF_RET | BPF_K, 0, 0, 0};
inline constexpr sock_filter kLoadPacketType = {BPF_LD | BPF_B | BPF_ABS, 0, 0,
                                                static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)};

// It gets no frame until it is bound.
inline absl::StatusOr<Descriptor> OpenPacketSocket(int type = SOCK_RAW) {
  Descriptor opened(socket(AF_PACKET, type | SOCK_CLOEXEC, 0));
  if (!opened.is_open()) return SystemError("a packet socket, which needs CAP_NET_RAW");
  return opened;
}

template <typename T>
bool SetOption(const Descriptor& socket, int option, const T& value, int level = SOL_PACKET) {
  return setsockopt(socket.number(), level, option, &value, sizeof(value)) == 0;
}

inline bool SetFilter(const Descriptor& socket, std::vector<sock_filter> code) {
  const sock_fprog filter = {static_cast<uint16_t>(code.size()), code.data()};
  return SetOption(socket, SO_ATTACH_FILTER, filter, SOL_SOCKET);
}

// Since the last call. `tp_packets` includes the drops.
inline std::optional<tpacket_stats> TakeCounts(const Descriptor& socket) {
  tpacket_stats counts = {};
  socklen_t size = sizeof(counts);
  if (getsockopt(socket.number(), SOL_PACKET, PACKET_STATISTICS, &counts, &size) != 0) return {};
  return counts;
}

// Does nothing if it is so bound already. The index 0 stands for all links.
inline bool Bind(const Descriptor& socket, uint16_t ether_type, int link_index) {
  const sockaddr_ll address = {AF_PACKET, htons(ether_type), link_index};
  return bind(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// False for good once the link has left the network namespace, even if it is back.
inline bool IsBoundToALink(const Descriptor& socket) {
  sockaddr_ll address = {};
  socklen_t size = sizeof(address);
  return getsockname(socket.number(), reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.sll_ifindex > 0;
}

// For as long as the socket is open.
inline bool MakePromiscuous(const Descriptor& socket, int link_index) {
  return SetOption(socket, PACKET_ADD_MEMBERSHIP, packet_mreq{link_index, PACKET_MR_PROMISC});
}

}  // namespace needlepoint
