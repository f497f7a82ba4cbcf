#include "live/delivery_check.h"

#include <absl/time/clock.h>
#include <linux/if_ether.h>

#include <algorithm>

#include "live/packet_socket.h"
#include "packet/bytes.h"

namespace needlepoint {

// Nothing is read from the socket. The kernel counts the frames that find its buffer full too.
absl::StatusOr<FrameCounter> FrameCounter::Open(const FramePattern& pattern,
                                                const std::set<int>& links) {
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket(SOCK_DGRAM));
  if (!SetOption(socket, SO_RCVBUF, 0, SOL_SOCKET) ||
      !SetOption(socket, PACKET_IGNORE_OUTGOING, 1) ||
      !SetFilter(socket, CompileFilter(pattern, links)) ||
      !Bind(socket, ETH_P_ALL, links.size() == 1 ? *links.begin() : 0)) {
    return SystemError("counting a link's frames");
  }
  return FrameCounter(std::move(socket));
}

absl::StatusOr<FrameCounter> FrameCounter::OpenForForwarded(const LinkState& link) {
  const std::string own = link.address + std::string(ETH_ALEN, 0);
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket());
  if (!SetOption(socket, SO_RCVBUF, 0, SOL_SOCKET) ||
      !SetFilter(socket, {kLoadPacketType,
                          {BPF_JMP | BPF_JEQ | BPF_K, 0, 4, PACKET_OUTGOING},
                          {BPF_LD | BPF_W | BPF_ABS, 0, 0, ETH_ALEN},
                          {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, Load32(own, 0)},
                          {BPF_LD | BPF_H | BPF_ABS, 0, 0, ETH_ALEN + 4},
                          {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, Load16(own, 4)},
                          kTakeNothing,
                          {BPF_RET | BPF_K, 0, 0, 1}}) ||
      !Bind(socket, ETH_P_ALL, link.index)) {
    return SystemError("counting a link's frames");
  }
  return FrameCounter(std::move(socket));
}

absl::StatusOr<int64_t> FrameCounter::Read() {
  const std::optional<tpacket_stats> counts = TakeCounts(socket_);
  if (!counts) return SystemError("counting a link's frames");
  return count_ += counts->tp_packets;
}

absl::StatusOr<DeliveryCheck> DeliveryCheck::Open(Delivery delivery) {
  NP_ASSIGN_OR_RETURN(FrameCounter sent, FrameCounter::Open(delivery.sent, delivery.sources));
  NP_ASSIGN_OR_RETURN(FrameCounter got, FrameCounter::Open(delivery.received, {delivery.link}));
  return DeliveryCheck(std::move(delivery), std::move(sent), std::move(got));
}

// The upper count is read first. The difference is then the frames that are lost plus those still
// on their way, and never less. So one reading that has not risen proves that none was lost.
absl::StatusOr<bool> DeliveryCheck::IsWhole() {
  constexpr int kRounds = 30;
  constexpr int kReadingsPerRound = 8;
  constexpr absl::Duration kPause = absl::Microseconds(100);
  int64_t least = INT64_MAX;
  for (int round = 0; round < kRounds; ++round) {
    for (int i = 0; i < kReadingsPerRound; ++i) {
      NP_ASSIGN_OR_RETURN(const int64_t received, received_.Read());
      NP_ASSIGN_OR_RETURN(const int64_t sent, sent_.Read());
      least = std::min(least, sent - received);
    }
    if (least == missing_) return true;
    absl::SleepFor(kPause);
  }
  missing_ = least;
  return false;
}

}  // namespace needlepoint
