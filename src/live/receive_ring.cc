#include "live/receive_ring.h"

#include <linux/if_ether.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "live/packet_socket.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr size_t kRingBytes = 64 << 20;
constexpr size_t kRingBlockBytes = 64 << 10;
constexpr size_t kSlotsPerBlock = 7;
// Holds a jumbo frame of 9,216 bytes, after the kernel's headers.
constexpr size_t kSlotBytes =
    kRingBlockBytes / kSlotsPerBlock / TPACKET_ALIGNMENT * TPACKET_ALIGNMENT;
constexpr size_t kSlots = kRingBytes / kRingBlockBytes * kSlotsPerBlock;
// A virtio_net_hdr comes just before each frame. Its second byte is the kind of merging.
constexpr size_t kOffloadHeaderBytes = 10;

tpacket2_hdr& SlotAt(char* slots, uint64_t frame) {
  const size_t slot = frame % kSlots;
  return *reinterpret_cast<tpacket2_hdr*>(slots + slot / kSlotsPerBlock * kRingBlockBytes +
                                          slot % kSlotsPerBlock * kSlotBytes);
}

// The kernel has taken the outer tag out of the frame. The offload header makes room for it.
void RestoreVlanTag(const tpacket2_hdr& slot, char* bytes, Frame& frame) {
  constexpr size_t kAddressBytes = size_t{2} * ETH_ALEN;
  if (frame.bytes.size() < kAddressBytes) return;
  char* const start = bytes - kVlanTagBytes;
  std::memmove(start, bytes, kAddressBytes);
  const bool typed = (slot.tp_status & TP_STATUS_VLAN_TPID_VALID) != 0;
  const uint32_t tag =
      htonl((typed ? slot.tp_vlan_tpid : uint32_t{kEtherVlan}) << 16 | slot.tp_vlan_tci);
  std::memcpy(start + kAddressBytes, &tag, sizeof(tag));
  frame.bytes = {start, frame.bytes.size() + kVlanTagBytes};
  frame.wire_length += kVlanTagBytes;
}

}  // namespace

absl::StatusOr<std::unique_ptr<ReceiveRing>> ReceiveRing::Open(int interface_index, Link link) {
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket());
  const tpacket_req ring = {kRingBlockBytes, kRingBytes / kRingBlockBytes, kSlotBytes, kSlots};
  const packet_mreq promiscuous = {interface_index, PACKET_MR_PROMISC};
  if (!SetOption<int>(socket, PACKET_VERSION, TPACKET_V2) ||
      !SetOption(socket, PACKET_VNET_HDR, 1) || !SetOption(socket, PACKET_IGNORE_OUTGOING, 1) ||
      !SetOption(socket, PACKET_RX_RING, ring) ||
      !SetOption(socket, PACKET_ADD_MEMBERSHIP, promiscuous)) {
    return SystemError("setting up a packet socket");
  }
  if (!Bind(socket, ETH_P_ALL, interface_index)) return SystemError("binding a packet socket");
  void* slots = mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket.number(), 0);
  if (slots == MAP_FAILED) return SystemError("mapping a packet ring");
  return std::unique_ptr<ReceiveRing>(
      new ReceiveRing(std::move(socket), static_cast<char*>(slots), link));
}

ReceiveRing::~ReceiveRing() { munmap(slots_, kRingBytes); }

const ReceiveRing::Received* ReceiveRing::Peek() {
  if (shown_) return &*shown_;
  tpacket2_hdr& slot = SlotAt(slots_, read_);
  const uint32_t status = std::atomic_ref(slot.tp_status).load(std::memory_order_acquire);
  if ((status & TP_STATUS_USER) == 0) return nullptr;
  char* const bytes = reinterpret_cast<char*>(&slot) + slot.tp_mac;
  Received& received =
      shown_.emplace(Received{.time = slot.tp_sec * kSecond + slot.tp_nsec,
                              .frame = {link_, {bytes, slot.tp_snaplen}, slot.tp_len},
                              .merged = (bytes - kOffloadHeaderBytes)[1] != 0});
  if ((slot.tp_status & TP_STATUS_VLAN_VALID) != 0 && link_ == Link::kEthernet) {
    RestoreVlanTag(slot, bytes, received.frame);
  }
  return &received;
}

void ReceiveRing::Advance() {
  shown_.reset();
  std::atomic_ref(SlotAt(slots_, read_++).tp_status)
      .store(TP_STATUS_KERNEL, std::memory_order_release);
}

uint64_t ReceiveRing::TakeDrops() {
  const std::optional<tpacket_stats> counts = TakeCounts(socket_);
  return counts ? counts->tp_drops : 1;
}

bool ReceiveRing::IsBound() const {
  sockaddr_ll address = {};
  socklen_t size = sizeof(address);
  return getsockname(socket_.number(), reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.sll_ifindex > 0;
}

}  // namespace needlepoint
