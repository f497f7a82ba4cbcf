#include "live/xdp_queue.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <array>
#include <chrono>
#include <cstring>
#include <thread>

#include "live/live_source.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr uint32_t kChunks = 32'768;
constexpr uint64_t kChunkBytes = 2'048;
constexpr uint64_t kChunkAreaBytes = kChunks * kChunkBytes;
constexpr size_t kHugePageBytes = 2 << 20;
constexpr uint32_t kChunksAtOnce = 512;
constexpr uint32_t kChunksPrefetched = 8;
constexpr int kTriesToBind = 100;
constexpr Nanos kToleratedDelay = kSecond / 4;  // As for a switch's clock.
// From Linux 6.6, whose headers Debian 12 lacks. A jumbo frame comes in several chunks.
constexpr uint16_t kBindForSeveralChunks = 1 << 4;
constexpr uint32_t kFrameContinues = 1;

// libbpf and libxdp return a negative error number.
absl::Status XdpStatus(int returned, std::string_view action) {
  if (returned >= 0) return absl::OkStatus();
  errno = -returned;
  return SystemError(action);
}

absl::StatusOr<Descriptor> XdpObject(int returned, std::string_view action) {
  NP_RETURN_IF_ERROR(XdpStatus(returned, action));
  return Descriptor(returned);
}

absl::StatusOr<Descriptor> LoadXdpProgram(const Descriptor& sockets) {
  // return redirect_map(sockets, frame->rx_queue_index, /*without a socket:*/ XDP_PASS);
  // Each line is {operation, destination register, source register, offset, constant}.
  const auto code = std::to_array<bpf_insn>({
      {BPF_LDX | BPF_MEM, 2, 1, offsetof(xdp_md, rx_queue_index)},
      {BPF_LD | BPF_DW, 1, BPF_PSEUDO_MAP_FD, 0, sockets.number()},
      {},
      {BPF_ALU64 | BPF_MOV, 3, 0, 0, XDP_PASS},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map},
      {BPF_JMP | BPF_EXIT},
  });
  bpf_prog_load_opts options = {};
  options.sz = sizeof(options);
  options.expected_attach_type = BPF_XDP;
  options.prog_flags = BPF_F_XDP_HAS_FRAGS;
  return XdpObject(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "needlepoint", "", code.data(), code.size(), &options),
      "loading an XDP program");
}

class XdpQueue final : public FrameQueue {
 public:
  XdpQueue(std::shared_ptr<const Descriptor> attachment, Nanos window_length)
      : attachment_(std::move(attachment)), window_length_(window_length) {}
  ~XdpQueue() override {
    xsk_socket__delete(socket_);
    xsk_umem__delete(memory_);
  }

  absl::Status Open(const LinkState& link, uint32_t queue, const Descriptor& sockets) {
    madvise(chunks_.get(), kChunkAreaBytes, MADV_HUGEPAGE);
    // The kernel is slow to say which empty chunks it has taken, so their ring has room to spare.
    const xsk_umem_config memory = {
        .fill_size = 2 * kChunks, .comp_size = 1, .frame_size = kChunkBytes};
    NP_RETURN_IF_ERROR(XdpStatus(
        xsk_umem__create(&memory_, chunks_.get(), kChunkAreaBytes, &empty_, &sent_, &memory),
        "locking memory for AF_XDP"));
    xsk_socket_config config = {.rx_size = kChunks, .bind_flags = kBindForSeveralChunks};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    int bound = 0;
    // The kernel frees a receive queue only some time after its last socket was closed.
    for (int tries = 0; tries < kTriesToBind; ++tries) {
      bound = xsk_socket__create(&socket_, link.name.c_str(), queue, memory_, &filled_, nullptr,
                                 &config);
      if (bound != -EBUSY) break;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    NP_RETURN_IF_ERROR(XdpStatus(bound, "an AF_XDP socket, which needs Linux 6.6"));
    GiveToKernel(kChunks, [](uint32_t i) { return i * kChunkBytes; });
    const int number = xsk_socket__fd(socket_);
    return XdpStatus(bpf_map_update_elem(sockets.number(), &queue, &number, 0),
                     "listing an AF_XDP socket");
  }

  const Received* Peek() override {
    while (!shown_) {
      if (next_ == end_ || next_ - returned_ >= kChunksAtOnce) ReturnChunks();
      if (next_ == end_ && !TakeChunks()) return nullptr;
      if (end_ - next_ > kChunksPrefetched) {
        __builtin_prefetch(chunks_.get() + ChunkAt(next_ + kChunksPrefetched).addr);
      }
      Join(ChunkAt(next_++));
      if (shown_ && !is_window_known_) {
        ++discarded_;
        Advance();
      }
    }
    return &received_;
  }

  void Advance() override {
    shown_ = false;
    joined_.clear();
  }

  bool HoldsBack(Nanos /*time*/) const override { return false; }
  // The kernel would wake the reader for every few frames.
  int socket() const override { return kNoSocket; }
  bool FillsFast() override { return true; }      // A sudden flood would fill it in milliseconds.
  bool IsBound() const override { return true; }  // The ring beside it tells.

  std::optional<uint64_t> TakeDrops() override {
    xdp_statistics counts = {};
    socklen_t size = sizeof(counts);
    if (getsockopt(xsk_socket__fd(socket_), SOL_XDP, XDP_STATISTICS, &counts, &size) != 0)
      return {};
    const uint64_t drops = counts.rx_dropped + counts.rx_ring_full + discarded_;
    return drops - std::exchange(drops_, drops);
  }

 private:
  const xdp_desc& ChunkAt(uint32_t place) const { return *xsk_ring_cons__rx_desc(&filled_, place); }

  void GiveToKernel(uint32_t count, const auto& address_of) {
    uint32_t first = 0;
    NP_CHECK(xsk_ring_prod__reserve(&empty_, count, &first) == count);
    for (uint32_t i = 0; i < count; ++i)
      *xsk_ring_prod__fill_addr(&empty_, first + i) = address_of(i);
    xsk_ring_prod__submit(&empty_, count);
  }

  void ReturnChunks() {
    GiveToKernel(next_ - returned_, [&](uint32_t i) { return ChunkAt(returned_ + i).addr; });
    xsk_ring_cons__release(&filled_, next_ - returned_);
    returned_ = next_;
  }

  // All that came since the last look, whose time they get.
  bool TakeChunks() {
    received_.time = std::exchange(looked_at_, SystemNow());
    uint32_t first = 0;
    end_ += xsk_ring_cons__peek(&filled_, kChunks, &first);
    const Nanos latest = SystemNow();
    received_.time_error = latest - received_.time;
    is_window_known_ = WindowOf(latest - kToleratedDelay, window_length_) <=
                       WindowOf(received_.time, window_length_);
    return next_ != end_;
  }

  void Join(const xdp_desc& chunk) {
    std::string_view bytes(chunks_.get() + chunk.addr, chunk.len);
    shown_ = (chunk.options & kFrameContinues) == 0;
    if (!shown_ || !joined_.empty()) bytes = joined_.append(bytes);
    received_.frame = {Link::kEthernet, bytes, static_cast<uint32_t>(bytes.size())};
  }

  const std::shared_ptr<const Descriptor> attachment_;
  const Nanos window_length_;
  const std::unique_ptr<char, void (*)(void*)> chunks_ = {
      static_cast<char*>(std::aligned_alloc(kHugePageBytes, kChunkAreaBytes)), std::free};
  xsk_umem* memory_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod empty_ = {};
  xsk_ring_cons filled_ = {};
  xsk_ring_cons sent_ = {};  // The kernel asks for it, though nothing is sent.

  // Places in `filled_`.
  uint32_t returned_ = 0;
  uint32_t next_ = 0;
  uint32_t end_ = 0;

  Nanos looked_at_ = SystemNow();
  bool is_window_known_ = true;
  uint64_t discarded_ = 0;
  bool shown_ = false;
  Received received_;
  std::string joined_;  // A frame of several chunks.
  uint64_t drops_ = 0;
};

}  // namespace

absl::StatusOr<XdpCapture> OpenXdp(const LinkState& link, uint32_t receive_queues,
                                   Nanos window_length) {
  NP_ASSIGN_OR_RETURN(const Descriptor sockets,
                      XdpObject(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "sockets", sizeof(uint32_t),
                                               sizeof(int), receive_queues, nullptr),
                                "XDP, which needs CAP_BPF and CAP_NET_ADMIN"));
  NP_ASSIGN_OR_RETURN(const Descriptor program, LoadXdpProgram(sockets));
  bpf_prog_info about = {};
  uint32_t size = sizeof(about);
  NP_RETURN_IF_ERROR(XdpStatus(bpf_obj_get_info_by_fd(program.number(), &about, &size),
                               "asking about an XDP program"));
  bpf_link_create_opts options = {};
  options.sz = sizeof(options);
  options.flags = XDP_FLAGS_DRV_MODE;  // Otherwise it could get merged frames, and not know.
  NP_ASSIGN_OR_RETURN(Descriptor attached,
                      XdpObject(bpf_link_create(program.number(), link.index, BPF_XDP, &options),
                                "attaching an XDP program in the driver"));
  const auto attachment = std::make_shared<const Descriptor>(std::move(attached));
  XdpCapture capture = {.program_id = about.id};
  for (uint32_t i = 0; i < receive_queues; ++i) {
    auto queue = std::make_unique<XdpQueue>(attachment, window_length);
    NP_RETURN_IF_ERROR(queue->Open(link, i, sockets));
    capture.queues.push_back(std::move(queue));
  }
  return capture;
}

}  // namespace needlepoint
