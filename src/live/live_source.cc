#include "live/live_source.h"

#include <net/if_arp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "live/link_losses.h"
#include "live/receive_ring.h"
#include "packet/frame_parser.h"
#include "packet/frame_survey.h"

namespace needlepoint {
namespace {

constexpr Nanos kFirstWarningsAfter = 10 * kSecond;
constexpr Nanos kWarningPeriod = 600 * kSecond;

absl::Status Failure(const std::string& interface, std::string_view reason) {
  return absl::UnavailableError(fmt::format("cannot capture on {}: {}", interface, reason));
}

absl::Status Failure(const std::string& interface, const absl::Status& cause) {
  return Failure(interface, std::string(cause.message()));
}

Link LinkOfHardware(uint16_t hardware_type) {
  switch (hardware_type) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return Link::kEthernet;
    case ARPHRD_NONE:
    case ARPHRD_RAWIP:
    case ARPHRD_TUNNEL:
    case ARPHRD_SIT:
    case ARPHRD_PPP:
      return Link::kRawIp;
    case ARPHRD_CISCO:
      return Link::kSerial;
    default:
      return Link::kUnknown;
  }
}

// With receive offload on, nearly every window would lack packets.
absl::Status CheckNoMerging(const std::string& interface, const LinkWatcher& watcher) {
  std::string remedy;
  for (const std::string& feature : watcher.MergingFeatures()) remedy += ' ' + feature + " off";
  if (remedy.empty()) return absl::OkStatus();
  return Failure(
      interface,
      fmt::format("it merges packets, which would be undercounted: run `ethtool -K {}{}`",
                  interface, remedy));
}

class LiveSource : public PacketSource {
 public:
  LiveSource(LiveInterface interface, LinkWatcher watcher, LinkState state,
             const std::vector<LinkState>& below, std::unique_ptr<ReceiveRing> ring)
      : interface_(std::move(interface)),
        watcher_(std::move(watcher)),
        link_(std::move(state)),
        below_(below),
        ring_(std::move(ring)) {}

  void SkipTo(Nanos time) override {
    if (time < opened_) ++lost_;
    if (time > read_until_) skip_until_ = read_until_ = time;
  }

  absl::Status Read(Nanos until, PacketBatch& batch) override {
    batch.Clear();
    batch.switch_index = interface_.switch_index;
    batch.site_index = interface_.site_index;
    for (; !batch.Full() && read_until_ < until; ring_->Advance()) {
      const ReceiveRing::Received* received = ring_->Peek();
      if (received != nullptr && received->time >= until && IsFromTheFuture(*received)) {
        ++lost_;
        continue;
      }
      if (received == nullptr || received->time >= until) {
        read_until_ = until;
        LogWarnings(until);
        return CheckLink();
      }
      if (received->time >= skip_until_) Add(*received, batch);
    }
    return absl::OkStatus();
  }

  uint64_t Lost() override { return lost_ += ring_->TakeDrops(); }

 private:
  // The clock was set back since. To wait for that time would keep all later frames in the ring.
  bool IsFromTheFuture(const ReceiveRing::Received& received) const {
    constexpr Nanos kToleratedClockError = kSecond / 4;
    return received.time > interface_.clock() + kToleratedClockError;
  }

  // A merged frame is left out, as its lengths and flags are those of no real packet. The loopback
  // interface never splits its frames.
  void Add(const ReceiveRing::Received& received, PacketBatch& batch) {
    if (received.merged && link_.state().hardware_type != ARPHRD_LOOPBACK) {
      ++lost_;
      ++merged_;
      return;
    }
    Frame frame = received.frame;
    frame.in_port = interface_.in_port;
    survey_.Add(frame);
    AddFrame(std::max(received.time, read_until_), frame, batch);
  }

  absl::Status CheckLink() {
    const absl::StatusOr<LinkState> now = watcher_.State();
    if (!now.ok()) return Failure(interface_.name, now.status());
    if (now->index != link_.state().index || !ring_->IsBound())
      return Failure(interface_.name, "it was replaced");
    const absl::StatusOr<std::vector<LinkState>> below = watcher_.Below(*now);
    if (!below.ok()) return Failure(interface_.name, below.status());
    const bool here = link_.Update(*now, ring_->TakeUnhandled());
    const bool lower = below_.Update(*below);
    if (ring_->TakeOutage() || here || lower) ++lost_;
    return absl::OkStatus();
  }

  void LogWarnings(Nanos now) {
    if (warn_at_ == kNever) warn_at_ = now + kFirstWarningsAfter;
    if (now < warn_at_) return;
    std::vector<std::string> warnings = std::exchange(survey_, {}).Warnings();
    if (merged_ > 0) {
      warnings.push_back(fmt::format(
          "{} frames were each merged from several packets, so results are degraded; turn off gro "
          "and lro here, and on a virtual link tso, gso and tx-udp-segmentation at the sender",
          std::exchange(merged_, 0)));
    }
    if (const uint64_t dropped = link_.TakeDropped() + below_.TakeDropped(); dropped > 0) {
      warnings.push_back(fmt::format(
          "the kernel dropped up to {} frames before the capture saw them, so results are degraded",
          dropped));
    }
    for (const std::string& warning : warnings) spdlog::warn("{}: {}", interface_.name, warning);
    warn_at_ = now + (warnings.empty() ? kFirstWarningsAfter : kWarningPeriod);
  }

  const LiveInterface interface_;
  const LinkWatcher watcher_;
  LinkLosses link_;
  LowerLosses below_;
  const std::unique_ptr<ReceiveRing> ring_;
  const Nanos opened_ = interface_.clock();
  Nanos skip_until_ = 0;
  Nanos read_until_ = 0;
  uint64_t lost_ = 0;

  // Since the last look for warnings.
  FrameSurvey survey_;
  uint64_t merged_ = 0;
  Nanos warn_at_ = kNever;
};

}  // namespace

Nanos SystemNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

absl::StatusOr<std::unique_ptr<PacketSource>> OpenInterface(const LiveInterface& interface) {
  if (interface.name == "any") {
    return Failure(interface.name, "it is never promiscuous, so it would miss packets: name one");
  }
  LinkWatcher watcher(interface.name);
  const absl::StatusOr<LinkState> state = watcher.State();
  if (!state.ok()) return Failure(interface.name, state.status());
  const absl::StatusOr<std::vector<LinkState>> below = watcher.Below(*state);
  if (!below.ok()) return Failure(interface.name, below.status());
  const Link link = LinkOfHardware(state->hardware_type);
  if (link == Link::kUnknown) return Failure(interface.name, "its link type is not supported");
  // The loopback interface always claims receive offload, and never uses it.
  if (state->hardware_type != ARPHRD_LOOPBACK) {
    NP_RETURN_IF_ERROR(CheckNoMerging(interface.name, watcher));
  }
  absl::StatusOr<std::unique_ptr<ReceiveRing>> ring = ReceiveRing::Open(state->index, link);
  if (!ring.ok()) return Failure(interface.name, ring.status());
  return std::make_unique<LiveSource>(interface, std::move(watcher), *state, *below,
                                      *std::move(ring));
}

}  // namespace needlepoint
