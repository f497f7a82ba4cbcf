#include "live/mirror_watch.h"

#include <net/if_arp.h>
#include <spdlog/spdlog.h>

#include <ranges>

namespace needlepoint {

absl::StatusOr<std::shared_ptr<MirrorWatch>> MirrorWatch::Open(
    const LiveInterface& interface, const LinkState& link, size_t queues,
    const std::filesystem::path& tunnels) {
  std::optional<FrameCounter> sent;
  // A bridge's port sends others' frames all the time.
  if (link.hardware_type == ARPHRD_ETHER && link.master == 0) {
    NP_ASSIGN_OR_RETURN(sent, FrameCounter::OpenForForwarded(link));
  }
  return std::make_shared<MirrorWatch>(interface, queues, std::move(sent),
                                       link.hardware_type == ARPHRD_ETHER ? link.address : "",
                                       tunnels);
}

MirrorWatch::MirrorWatch(LiveInterface interface, size_t queues, std::optional<FrameCounter> sent,
                         std::string own_address, const std::filesystem::path& tunnels)
    : interface_(std::move(interface)),
      queues_(queues),
      own_address_(std::move(own_address)),
      repeats_(Unwraps(interface_.tunnel) ? std::make_unique<RepeatedFrames>() : nullptr),
      silent_tunnels_(Unwraps(interface_.tunnel) ? tunnels : std::filesystem::path()),
      sent_(std::move(sent)) {}

bool MirrorWatch::Take(Nanos time, Nanos window_length, Frame& frame, Part& part) {
  ++part.frames;
  const auto hear = [&](const Tunnel& tunnel) {
    part.heard.Add(tunnel, time, window_length);
    return !repeats_->IsRepeat(tunnel, time);
  };
  const uint64_t packets = part.tally.packets();
  const uint64_t erspan = part.tally.erspan();
  const bool counts = part.tally.Take(interface_.tunnel, frame, std::cref(hear));
  if (part.tally.erspan() > erspan && !own_address_.empty() &&
      frame.bytes.starts_with(own_address_))
    ++part.unnamed;
  // A group's address has its lowest bit set.
  if (!counts && part.tally.packets() > packets && !frame.bytes.starts_with(own_address_) &&
      (Load8(frame.bytes, 0) & 1) == 0)
    ++part.strays;
  return counts;
}

std::vector<std::string> MirrorWatch::SilentTunnelNames() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(silent_.size());
  for (const auto& [sender, file] : silent_)
    names.push_back(fmt::format("{} {} {}", interface_.name, sender, file.string()));
  return names;
}

absl::StatusOr<MirrorWatch::Verdict> MirrorWatch::Report(Nanos end, const Part& part) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(end_, end) != end) reports_ = 0;
  reported_.frames += part.frames;
  reported_.tally.Add(part.tally);
  reported_.strays += part.strays;
  reported_.unnamed += part.unnamed;
  for (const auto& [session, heard] : part.heard.sessions) reported_.heard.Add(session, heard);
  if (++reports_ < queues_) return Verdict{};
  return Judge(std::exchange(reported_, {}));
}

absl::StatusOr<MirrorWatch::Verdict> MirrorWatch::Judge(const Part& window) {
  const SequenceCheck::Loss loss = sequences_.Check(0, window.tally.numbers());
  if (loss.frames > 0) {
    spdlog::warn("{}: the tunnel has lost {} frames, by its sequence numbers", interface_.name,
                 loss.frames);
  }
  std::vector<std::string> doubts;
  if (loss.is_uncounted) doubts.emplace_back(kNumbersOutOfTurn);
  if (const auto hidden = FindHiddenMirror(window)) {
    doubts.push_back(*hidden);
  } else if (constexpr uint64_t kFewestOfMirror = 50; window.unnamed >= kFewestOfMirror) {
    doubts.emplace_back(
        "a mirror in ERSPAN is addressed to this host, and queries do not see inside it; set "
        "`tunnel` to \"erspan\", or to \"none\" if the tunnel is itself the traffic");
  }
  silent_ = silent_tunnels_.Find(window.heard);
  constexpr size_t kMostNamedTunnels = 8;
  for (const auto& [sender, file] : silent_ | std::views::take(kMostNamedTunnels)) {
    doubts.push_back(fmt::format(
        "a tunnel from {} was busy and has fallen silent; mend it, or if it was ended on purpose, "
        "{}",
        sender, file.empty() ? "restart the switch" : "delete " + file.string()));
  }
  NP_ASSIGN_OR_RETURN(const bool is_sent_out, IsSentOut(window.frames));
  if (is_sent_out) {
    doubts.emplace_back(
        "its traffic is outgoing, as from `tc mirred` or tcpreplay, and a switch counts only "
        "incoming frames; send it into one end of a veth pair, and read the other");
  }
  Verdict verdict = {loss.frames + window.tally.unreadable(), !doubts.empty()};
  if (window.tally.unreadable() > 0) doubts.emplace_back(kCannotUnwrap);
  doubts_.Log(interface_.name, doubts, end_);
  verdict.doubts = std::move(doubts);
  return verdict;
}

// On a quiet link, a finding holds until there are enough packets for the next.
std::optional<std::string> MirrorWatch::FindHiddenMirror(const Part& window) {
  has_unwrapped_ |= window.tally.unwrapped() > 0;
  recent_.tally.Add(window.tally);
  recent_.tally.ForgetNumbers();
  recent_.strays += window.strays;
  const uint64_t packets = recent_.tally.packets();
  const bool has_enough = packets >= TunnelTally::kEnoughPackets;
  // Before the first, it takes less, as a small mirror may be all that the link ever gets.
  constexpr uint64_t kMostStrayPackets = 9;
  if (has_enough || (!has_judged_ && packets > kMostStrayPackets))
    hidden_mirror_ = recent_.tally.FindHiddenMirror();
  if (!hidden_mirror_ && has_enough && has_unwrapped_ && 2 * recent_.strays > packets) {
    hidden_mirror_ =
        "`tunnel` is set, but most packets are outside such a tunnel and for other hosts, as a "
        "plain mirror's are";
  }
  if (has_enough) recent_ = {};
  has_judged_ |= has_enough;
  if (!hidden_mirror_ && has_judged_ && Unwraps(interface_.tunnel) && !has_unwrapped_) {
    return std::string(kNothingInTunnel);
  }
  return hidden_mirror_;
}

// A link with virtual machines on top of it sends their frames too, but gets answers.
absl::StatusOr<bool> MirrorWatch::IsSentOut(uint64_t received) {
  constexpr uint64_t kMostSentForOneReceived = 8;
  if (!sent_) return false;
  NP_ASSIGN_OR_RETURN(const int64_t all, sent_->Read());
  const auto sent = static_cast<uint64_t>(all - std::exchange(sent_before_, all));
  return sent >= kMostSentForOneReceived * (received + 1);
}

}  // namespace needlepoint
