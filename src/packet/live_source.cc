#include "packet/live_source.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <pcap/pcap.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "packet/frame_parser.h"

namespace needlepoint {
namespace {

constexpr int kBufferBytes = 64 << 20;
// Holds a jumbo frame. The kernel's buffer has room for kBufferBytes / kSnapBytes packets.
constexpr int kSnapBytes = 9'216;
constexpr uint32_t kMaxFeatures = 512;  // Linux 6 has 64.
constexpr std::array kMergingFeatures = {"rx-gro", "rx-gro-hw", "rx-lro"};

using Handle = std::unique_ptr<pcap_t, void (*)(pcap_t*)>;

absl::Status Failure(const std::string& interface, std::string_view reason) {
  return absl::UnavailableError(fmt::format("cannot capture on {}: {}", interface, reason));
}

// The names of the interface's features that are on, as the kernel spells them.
std::vector<std::string> ActiveFeatures(const std::string& interface, int socket) {
  const auto ask = [&](void* message) {
    ifreq request = {};
    interface.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = static_cast<char*>(message);
    return ioctl(socket, SIOCETHTOOL, &request) == 0;
  };
  // Each message ends in an array, which the kernel fills.
  struct {
    uint32_t command = ETHTOOL_GFEATURES;
    uint32_t size = kMaxFeatures / 32;
    std::array<ethtool_get_features_block, kMaxFeatures / 32> blocks = {};
  } states;
  struct {
    uint32_t command = ETHTOOL_GSTRINGS;
    uint32_t set = ETH_SS_FEATURES;
    uint32_t count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, kMaxFeatures> text = {};
  } names;
  std::vector<std::string> active;
  if (!ask(&states) || states.size > states.blocks.size() || !ask(&names)) return active;
  for (uint32_t i = 0; i < names.count; ++i) {
    if ((states.blocks[i / 32].active >> i % 32 & 1) == 0) continue;
    active.emplace_back(names.text[i].data(), strnlen(names.text[i].data(), ETH_GSTRING_LEN));
  }
  return active;
}

// Receive offload joins a flow's packets before a capture sees them, so they would count as one.
absl::Status CheckNoMerging(const std::string& interface, int socket) {
  if (interface == "lo") return absl::OkStatus();  // It always claims offload, and never uses it.
  std::string remedy;
  for (const std::string& feature : ActiveFeatures(interface, socket)) {
    if (std::ranges::count(kMergingFeatures, feature) > 0) remedy += ' ' + feature + " off";
  }
  if (remedy.empty()) return absl::OkStatus();
  return Failure(
      interface,
      fmt::format("it merges packets, which would be undercounted: run `ethtool -K {}{}`",
                  interface, remedy));
}

class LiveSource : public PacketSource {
 public:
  LiveSource(LiveInterface interface, Handle handle, Link link)
      : interface_(std::move(interface)), handle_(std::move(handle)), link_(link) {}

  void SkipTo(Nanos time) override {
    if (time > read_until_) skip_until_ = read_until_ = time;
  }

  absl::Status Read(Nanos until, PacketBatch& batch) override {
    batch.Clear();
    batch.switch_index = interface_.switch_index;
    batch.site_index = interface_.site_index;
    for (; !batch.Full() && read_until_ < until; header_ = nullptr) {
      const int outcome = header_ != nullptr ? 1 : pcap_next_ex(handle_.get(), &header_, &data_);
      if (outcome < 0) return Failure(interface_.name, pcap_geterr(handle_.get()));
      if (outcome == 0) header_ = nullptr;
      const Nanos time = outcome == 0 ? until : header_->ts.tv_sec * kSecond + header_->ts.tv_usec;
      if (time >= until) {
        read_until_ = until;
        break;
      }
      if (time < skip_until_) continue;
      const std::string_view bytes(reinterpret_cast<const char*>(data_), header_->caplen);
      AddFrame(std::max(time, read_until_), {link_, bytes, header_->len, interface_.in_port},
               batch);
    }
    return absl::OkStatus();
  }

  uint64_t Lost() override {
    pcap_stat now = {};
    if (pcap_stats(handle_.get(), &now) == 0) {
      const uint32_t dropped = now.ps_drop + now.ps_ifdrop;  // libpcap's counters wrap around.
      lost_ += dropped - static_cast<uint32_t>(lost_);
    }
    return lost_;
  }

 private:
  const LiveInterface interface_;
  const Handle handle_;
  const Link link_;
  pcap_pkthdr* header_ = nullptr;  // Of a packet that waits for a later Read.
  const u_char* data_ = nullptr;
  Nanos skip_until_ = 0;
  Nanos read_until_ = 0;
  uint64_t lost_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PacketSource>> OpenInterface(const LiveInterface& interface) {
  if (interface.name == "any") {
    return Failure(interface.name, "it is never promiscuous, so it would miss packets: name one");
  }
  std::array<char, PCAP_ERRBUF_SIZE> error = {};
  Handle handle(pcap_create(interface.name.c_str(), error.data()), pcap_close);
  if (handle == nullptr) return Failure(interface.name, error.data());
  pcap_t* const pcap = handle.get();
  pcap_set_promisc(pcap, 1);
  pcap_set_snaplen(pcap, kSnapBytes);
  pcap_set_buffer_size(pcap, kBufferBytes);
  pcap_set_immediate_mode(pcap, 1);  // Or a window's last packets would wait in the kernel.
  if (pcap_set_tstamp_precision(pcap, PCAP_TSTAMP_PRECISION_NANO) != 0) {
    return Failure(interface.name, "it has no clock in nanoseconds");
  }
  if (const int outcome = pcap_activate(pcap); outcome < 0) {
    return Failure(interface.name,
                   fmt::format("{} ({})", pcap_statustostr(outcome), pcap_geterr(pcap)));
  }
  NP_RETURN_IF_ERROR(CheckNoMerging(interface.name, pcap_fileno(pcap)));
  if (pcap_setdirection(pcap, PCAP_D_IN) != 0) return Failure(interface.name, pcap_geterr(pcap));
  if (pcap_setnonblock(pcap, 1, error.data()) != 0) return Failure(interface.name, error.data());
  const std::optional<Link> link = FindLink(pcap_datalink(pcap));
  if (!link) return Failure(interface.name, "its link type is not supported");
  return std::make_unique<LiveSource>(interface, std::move(handle), *link);
}

}  // namespace needlepoint
