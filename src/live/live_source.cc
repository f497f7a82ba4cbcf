#include "live/live_source.h"

#include <net/if_arp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <set>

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
absl::Status CheckNoMerging(const std::string& interface, const LinkTable& table) {
  std::string remedy;
  for (const std::string& feature : table.MergingFeatures(interface))
    remedy += ' ' + feature + " off";
  if (remedy.empty()) return absl::OkStatus();
  return Failure(
      interface,
      fmt::format("it merges packets, which would be undercounted: run `ethtool -K {}{}`",
                  interface, remedy));
}

class LiveSource : public PacketSource {
 public:
  LiveSource(LiveInterface interface, LinkTable table, LinkState link, LinkLosses losses,
             std::unique_ptr<ReceiveRing> ring)
      : interface_(std::move(interface)),
        table_(std::move(table)),
        link_(std::move(link)),
        losses_(std::move(losses)),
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
    if (received.merged && link_.hardware_type != ARPHRD_LOOPBACK) {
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
    const absl::StatusOr<LinkState> now = table_.Named(interface_.name);
    if (!now.ok()) return Failure(interface_.name, now.status());
    if (now->index != link_.index || !ring_->IsBound())
      return Failure(interface_.name, "it was replaced");
    const absl::StatusOr<std::vector<std::string>> doubts = losses_.Look(*now);
    if (!doubts.ok()) return Failure(interface_.name, doubts.status());
    if (!doubts->empty()) ++lost_;
    LogDoubts(*doubts);
    return absl::OkStatus();
  }

  void LogDoubts(const std::vector<std::string>& doubts) {
    if (read_until_ >= forget_doubts_at_) {
      logged_doubts_.clear();
      forget_doubts_at_ = read_until_ + kWarningPeriod;
    }
    for (const std::string& doubt : doubts) {
      if (!logged_doubts_.insert(doubt).second) continue;
      spdlog::warn("{}: results are degraded: {}", interface_.name, doubt);
    }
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
    for (const std::string& warning : warnings) spdlog::warn("{}: {}", interface_.name, warning);
    warn_at_ = now + (warnings.empty() ? kFirstWarningsAfter : kWarningPeriod);
  }

  const LiveInterface interface_;
  const LinkTable table_;
  const LinkState link_;  // When it was opened.
  LinkLosses losses_;
  const std::unique_ptr<ReceiveRing> ring_;
  const Nanos opened_ = interface_.clock();
  Nanos skip_until_ = 0;
  Nanos read_until_ = 0;
  uint64_t lost_ = 0;

  // Since the last look for warnings.
  FrameSurvey survey_;
  uint64_t merged_ = 0;
  Nanos warn_at_ = kNever;

  std::set<std::string> logged_doubts_;
  Nanos forget_doubts_at_ = 0;
};

}  // namespace

Nanos SystemNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

absl::StatusOr<std::unique_ptr<PacketSource>> OpenInterface(const LiveInterface& interface) {
  if (interface.name == "any") {
    return Failure(interface.name, "it is never promiscuous, so it would miss packets: name one");
  }
  LinkTable table;
  const absl::StatusOr<LinkState> state = table.Named(interface.name);
  if (!state.ok()) return Failure(interface.name, state.status());
  const Link link = LinkOfHardware(state->hardware_type);
  if (link == Link::kUnknown) return Failure(interface.name, "its link type is not supported");
  // The loopback interface always claims receive offload, and never uses it.
  if (state->hardware_type != ARPHRD_LOOPBACK) {
    NP_RETURN_IF_ERROR(CheckNoMerging(interface.name, table));
  }
  absl::StatusOr<LinkLosses> losses = LinkLosses::Open(*state, interface.lower_links);
  if (!losses.ok()) return Failure(interface.name, losses.status());
  absl::StatusOr<std::unique_ptr<ReceiveRing>> ring = ReceiveRing::Open(state->index, link);
  if (!ring.ok()) return Failure(interface.name, ring.status());
  return std::make_unique<LiveSource>(interface, std::move(table), *state, *std::move(losses),
                                      *std::move(ring));
}

}  // namespace needlepoint
