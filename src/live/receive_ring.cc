#include "live/receive_ring.h"

#include <linux/if_ether.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "base/parallel.h"
#include "live/packet_socket.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

// Frames lie end to end in blocks. The kernel hands a block over when it is full or too old, so a
// ring holds 400,000 short frames, or four seconds of light traffic.
constexpr uint32_t kRingBytes = 64 << 20;
constexpr uint32_t kRingBlockBytes = 128 << 10;
constexpr uint32_t kRingBlocks = kRingBytes / kRingBlockBytes;
constexpr uint32_t kBlockAgeMilliseconds = 8;
// Another core wrote the frames, and each one's header tells where the next is.
constexpr size_t kPrefetchBytes = 2'048;
// A virtio_net_hdr comes just before each frame. Its second byte is the kind of merging.
constexpr size_t kOffloadHeaderBytes = 10;

// The kernel has taken the outer tag out of the frame. The offload header makes room for it.
void RestoreVlanTag(const tpacket3_hdr& header, char* bytes, Frame& frame) {
  constexpr size_t kAddressBytes = size_t{2} * ETH_ALEN;
  if (frame.bytes.size() < kAddressBytes) return;
  char* const start = bytes - kVlanTagBytes;
  std::memmove(start, bytes, kAddressBytes);
  const bool typed = (header.tp_status & TP_STATUS_VLAN_TPID_VALID) != 0;
  const uint32_t tag = htonl((typed ? header.hv1.tp_vlan_tpid : uint32_t{kEtherVlan}) << 16 |
                             header.hv1.tp_vlan_tci);
  std::memcpy(start + kAddressBytes, &tag, sizeof(tag));
  frame.bytes = {start, frame.bytes.size() + kVlanTagBytes};
  frame.wire_length += kVlanTagBytes;
}

class ReceiveRing final : public FrameQueue {
 public:
  ReceiveRing(Descriptor socket, char* blocks, Link link)
      : socket_(std::move(socket)), blocks_(blocks), link_(link) {}
  ~ReceiveRing() override { munmap(blocks_, kRingBytes); }

  const Descriptor& descriptor() const { return socket_; }
  int socket() const override { return socket_.number(); }

  const Received* Peek() override {
    while (frames_left_ == 0) {
      tpacket_hdr_v1& block = Block();
      const uint32_t status = std::atomic_ref(block.block_status).load(std::memory_order_acquire);
      if ((status & TP_STATUS_USER) == 0) return nullptr;
      frames_left_ = block.num_pkts;
      prefetched_ = BlockStart();
      frames_left_ == 0 ? ReturnBlock() : Show(BlockStart() + block.offset_to_first_pkt);
    }
    return &shown_;
  }

  void Advance() override { --frames_left_ == 0 ? ReturnBlock() : Show(next_); }

  // A block's first time is when the kernel began to fill it.
  bool HoldsBack(Nanos time) const override {
    tpacket_hdr_v1& block = Block();
    return std::atomic_ref(block.num_pkts).load(std::memory_order_acquire) > 0 &&
           block.ts_first_pkt.ts_sec * kSecond + block.ts_first_pkt.ts_nsec < time;
  }

  std::optional<uint64_t> TakeDrops() override {
    const std::optional<tpacket_stats> counts = TakeCounts(socket_);
    return counts ? std::optional(counts->tp_drops) : std::nullopt;
  }

  bool FillsFast() override { return std::exchange(blocks_read_, 0) > kRingBlocks / 4; }
  bool IsBound() const override { return IsBoundToALink(socket_); }

 private:
  char* BlockStart() const { return blocks_ + block_ * kRingBlockBytes; }
  tpacket_hdr_v1& Block() const {
    return reinterpret_cast<tpacket_block_desc*>(BlockStart())->hdr.bh1;
  }

  void ReturnBlock() {
    Block().num_pkts = 0;  // For HoldsBack: after an overflow, the kernel is slow to clear it.
    std::atomic_ref(Block().block_status).store(TP_STATUS_KERNEL, std::memory_order_release);
    block_ = (block_ + 1) % kRingBlocks;
    ++blocks_read_;
  }

  void Show(char* at) {
    for (; prefetched_ < at + kPrefetchBytes; prefetched_ += kLineBytes) {
      __builtin_prefetch(prefetched_);
    }
    const auto& header = *reinterpret_cast<const tpacket3_hdr*>(at);
    next_ = at + header.tp_next_offset;
    // The kernel leaves a frame's room unfilled if it cannot name the kind of merging.
    if ((header.tp_status & TP_STATUS_USER) == 0) [[unlikely]] {
      shown_ = {.merged = true};
      return;
    }
    char* const bytes = at + header.tp_mac;
    shown_ = {.time = header.tp_sec * kSecond + header.tp_nsec,
              .frame = {link_, {bytes, header.tp_snaplen}, header.tp_len},
              .merged = (bytes - kOffloadHeaderBytes)[1] != 0};
    if ((header.tp_status & TP_STATUS_VLAN_VALID) != 0 && link_ == Link::kEthernet) {
      RestoreVlanTag(header, bytes, shown_.frame);
    }
    // A GRE link with no fixed other end shows the outer IP and GRE headers as its link header.
    if (link_ == Link::kRawIp && header.tp_net > header.tp_mac) [[unlikely]] {
      const uint32_t outer_bytes = header.tp_net - header.tp_mac;
      shown_.frame.bytes = After(shown_.frame.bytes, outer_bytes);
      shown_.frame.wire_length -= std::min(header.tp_len, outer_bytes);
    }
  }

  const Descriptor socket_;
  char* const blocks_;
  const Link link_;
  size_t block_ = 0;
  size_t blocks_read_ = 0;    // Since FillsFast.
  uint32_t frames_left_ = 0;  // In the block, with the one that is shown.
  Received shown_;
  char* next_ = nullptr;
  const char* prefetched_ = nullptr;
};

// It takes no frame yet: until it has joined the others, it would get copies of theirs.
absl::StatusOr<std::unique_ptr<ReceiveRing>> OpenRing(int interface_index, Link link) {
  NP_ASSIGN_OR_RETURN(Descriptor socket, OpenPacketSocket());
  const tpacket_req3 ring = {kRingBlockBytes, kRingBlocks, kRingBlockBytes, kRingBlocks,
                             kBlockAgeMilliseconds};
  if (!SetOption<int>(socket, PACKET_VERSION, TPACKET_V3) ||
      !SetOption(socket, PACKET_VNET_HDR, 1) || !SetOption(socket, PACKET_IGNORE_OUTGOING, 1) ||
      !SetOption(socket, PACKET_RX_RING, ring) || !SetFilter(socket, {kTakeNothing}) ||
      !MakePromiscuous(socket, interface_index)) {
    return SystemError("setting up a packet socket");
  }
  if (!Bind(socket, ETH_P_ALL, interface_index)) return SystemError("binding a packet socket");
  void* blocks = mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket.number(), 0);
  if (blocks == MAP_FAILED) return SystemError("mapping a packet ring");
  return std::make_unique<ReceiveRing>(std::move(socket), static_cast<char*>(blocks), link);
}

// A frame goes to the ring of the core that received it, so cores seldom share a ring's lock. If
// that ring is full, it goes to another.
bool ShareFrames(const std::vector<std::unique_ptr<ReceiveRing>>& rings) {
  constexpr uint32_t kMode = PACKET_FANOUT_CPU | PACKET_FANOUT_FLAG_ROLLOVER;
  uint32_t group = (kMode | PACKET_FANOUT_FLAG_UNIQUEID) << 16;
  socklen_t size = sizeof(group);
  return std::ranges::all_of(rings, [&](const auto& ring) {
    return SetOption(ring->descriptor(), PACKET_FANOUT, group) &&
           getsockopt(ring->socket(), SOL_PACKET, PACKET_FANOUT, &group, &size) == 0;
  });
}

// Sockets that share frames pay no heed to PACKET_IGNORE_OUTGOING.
bool TakeIncomingFrames(const Descriptor& socket) {
  return SetFilter(socket, {kLoadPacketType,
                            {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, PACKET_OUTGOING},
                            kTakeNothing,
                            {BPF_RET | BPF_K, 0, 0, kRingBlockBytes / 2}});
}

}  // namespace

absl::StatusOr<FrameQueues> OpenRings(int interface_index, Link link, size_t count) {
  std::vector<std::unique_ptr<ReceiveRing>> rings(count);
  for (auto& ring : rings) {
    NP_ASSIGN_OR_RETURN(ring, OpenRing(interface_index, link));
  }
  if (count > 1 && !ShareFrames(rings)) {
    return SystemError("sharing frames among threads, for which the link may have to be up");
  }
  FrameQueues queues;
  for (auto& ring : rings) {
    if (!TakeIncomingFrames(ring->descriptor())) return SystemError("filtering a packet socket");
    queues.push_back(std::move(ring));
  }
  return queues;
}

}  // namespace needlepoint
