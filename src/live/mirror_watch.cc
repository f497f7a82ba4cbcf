#include "live/mirror_watch.h"

#include <net/if_arp.h>
#include <spdlog/spdlog.h>

namespace needlepoint {

absl::StatusOr<std::shared_ptr<MirrorWatch>> MirrorWatch::Open(const LiveInterface& interface,
                                                               const LinkState& link,
                                                               size_t queues) {
  std::optional<FrameCounter> sent;
  // A bridge's port sends others' frames all the time.
  if (link.hardware_type == ARPHRD_ETHER && link.master == 0) {
    NP_ASSIGN_OR_RETURN(sent, FrameCounter::OpenForForwarded(link));
  }
  return std::make_shared<MirrorWatch>(interface, queues, std::move(sent));
}

absl::StatusOr<MirrorWatch::Verdict> MirrorWatch::Report(Nanos end, const Part& part) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(end_, end) != end) reports_ = 0;
  reported_.frames += part.frames;
  reported_.tally.Add(part.tally);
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
  if (const auto hidden = FindHiddenMirror(window.tally)) doubts.push_back(*hidden);
  NP_ASSIGN_OR_RETURN(const bool is_sent_out, IsSentOut(window.frames));
  if (is_sent_out) {
    doubts.emplace_back(
        "its traffic is outgoing, as from `tc mirred` or tcpreplay, and a switch counts only "
        "incoming frames; send it into one end of a veth pair, and read the other");
  }
  const Verdict verdict = {loss.frames + window.tally.unreadable(), !doubts.empty()};
  if (window.tally.unreadable() > 0) doubts.emplace_back(kCannotUnwrap);
  doubts_.Log(interface_.name, doubts, end_);
  return verdict;
}

// On a quiet link, a finding holds until there are enough packets for the next.
std::optional<std::string> MirrorWatch::FindHiddenMirror(const TunnelTally& window) {
  has_unwrapped_ |= window.unwrapped() > 0;
  recent_.Add(window);
  recent_.ForgetNumbers();
  const bool has_enough = recent_.packets() >= TunnelTally::kEnoughPackets;
  // Before the first, it takes less, as a small mirror may be all that the link ever gets.
  constexpr uint64_t kMostStrayPackets = 9;
  if (has_enough || (!has_judged_ && recent_.packets() > kMostStrayPackets))
    hidden_mirror_ = recent_.FindHiddenMirror();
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
