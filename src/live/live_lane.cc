#include "live/live_lane.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/hash.h"
#include "packet/frame_parser.h"
#include "packet/transit_sample.h"

namespace needlepoint {
namespace {

constexpr Nanos kFirstWarningsAfter = 10 * kSecond;
constexpr Nanos kWarningPeriod = 600 * kSecond;
constexpr Nanos kDropLogPeriod = 3 * kSecond;
constexpr Nanos kLookPeriod = 4 * kMillisecond;
constexpr Nanos kStaysBusyFor = kSecond;
constexpr Nanos kToleratedClockError = kSecond / 4;
constexpr Nanos kTimeInKernel = kMillisecond;  // From a frame's stamp to its place in a queue.
// After this long, frames that the kernel still holds back count as lost.
constexpr Nanos kLongestHoldBack = kSecond;

}  // namespace

LiveLane::LiveLane(std::vector<Input> inputs, std::vector<InterfaceWatch> watches,
                   Nanos window_length, std::function<Nanos()> clock)
    : inputs_(std::move(inputs)),
      watches_(std::move(watches)),
      window_length_(window_length),
      clock_(std::move(clock)),
      opened_(clock_()) {}

void LiveLane::SkipTo(Nanos time) {
  if (time < opened_) ++lost_;
  boundary_ = time;
  carried_over_ = 0;
  if (time > read_until_) skip_until_ = read_until_ = reported_until_ = time;
}

absl::Status LiveLane::Read(Nanos until, PacketBatch& batch) {
  batch.Clear();
  const Nanos settled = until + kTimeInKernel;
  while (read_until_ < until) {
    const Nanos left = settled - clock_();
    // If much is left, the clock was set back.
    const bool more_may_come = left > 0 && left < kToleratedClockError;
    awaited_.clear();
    ++first_input_;
    for (size_t i = 0; i < inputs_.size(); ++i) {
      Input& input = inputs_[(first_input_ + i) % inputs_.size()];
      if (Take(input, until, batch) && (more_may_come || input.queue->HoldsBack(settled))) {
        awaited_.push_back({input.queue->socket(), POLLIN});
      }
    }
    if (batch.size > 0) break;
    if (awaited_.empty() || left <= -kLongestHoldBack) {
      if (more_may_come) Await(left);  // The links must be looked at afterwards.
      lost_ += awaited_.size();
      read_until_ = until;
      return EndSlice();
    }
    Await(more_may_come ? left : kLongestHoldBack);
  }
  return absl::OkStatus();
}

// Gives whether it stopped because the queue was empty.
bool LiveLane::Take(Input& input, Nanos until, PacketBatch& batch) {
  for (FrameQueue& queue = *input.queue; !batch.Full(); queue.Advance()) {
    const FrameQueue::Received* received = queue.Peek();
    if (received == nullptr) return true;
    if (received->time >= until) [[unlikely]] {
      if (received->time <= clock_() + kToleratedClockError) break;
      ++lost_;  // The clock was set back. To wait for that time would hold up all later frames.
    } else if (received->merged && (!input.is_loopback || received->time == 0)) [[unlikely]] {
      // Its lengths and flags are those of no real packet.
      ++lost_;
      ++input.merged;
      has_seen_merging_ = true;
    } else if (received->time >= std::max(skip_until_, shed_until_)) {
      Frame frame = received->frame;
      frame.in_port = input.in_port;
      if (!input.watch->Take(received->time, window_length_, frame, input.unreported)) continue;
      input.survey.Add(frame);
      if (sample_ != nullptr && !sample_->Add(received->time, frame)) continue;
      if (received->time < boundary_) [[unlikely]]
        carried_over_ += Mix(received->time);
      AddFrame(std::max(received->time, read_until_), frame, batch);
    } else if (received->time + received->time_error >= skip_until_) {
      ++dropped_;
      shed_ += received->time + received->time_error < shed_until_;
    }
  }
  return false;
}

void LiveLane::Await(Nanos longest) {
  if (std::ranges::count(awaited_, FrameQueue::kNoSocket, &pollfd::fd) > 0)
    longest = std::min(longest, kLookPeriod);
  const timespec timeout = {longest / kSecond, longest % kSecond};
  if (ppoll(awaited_.data(), awaited_.size(), &timeout, nullptr) <= 0) return;
  for (const pollfd& polled : awaited_) {
    // A link that goes down leaves an error, which would end every wait until it is read.
    int error = 0;
    socklen_t size = sizeof(error);
    if ((polled.revents & POLLERR) != 0) getsockopt(polled.fd, SOL_SOCKET, SO_ERROR, &error, &size);
  }
}

absl::Status LiveLane::EndSlice() {
  for (Input& input : inputs_) {
    if (input.queue->FillsFast()) busy_until_ = read_until_ + kStaysBusyFor;
    const std::optional<uint64_t> drops = input.queue->TakeDrops();
    // Where frames are merged, their number does not bound the packets.
    if (!drops || (*drops > 0 && has_seen_merging_)) ++lost_;
    dropped_ += drops.value_or(0);
    input.dropped += drops.value_or(0);
  }
  NP_RETURN_IF_ERROR(ReportWindow());
  LogDrops();
  LogWarnings();
  for (InterfaceWatch& watch : watches_) {
    NP_ASSIGN_OR_RETURN(const std::vector<std::string> doubts, watch.Doubts(read_until_));
    if (!doubts.empty()) ++lost_;
    NoteDoubts(watch.name(), doubts);
  }
  for (const Input& input : inputs_) {
    if (!input.queue->IsBound()) return CannotCapture(input.interface, "it was replaced");
  }
  return absl::OkStatus();
}

// Only whole windows are judged, as the lanes' frames may overtake each other at any slice's end.
absl::Status LiveLane::ReportWindow() {
  const Nanos before = std::exchange(reported_until_, read_until_);
  if (window_length_ != kNever && before / window_length_ == read_until_ / window_length_) {
    return absl::OkStatus();
  }
  for (Input& input : inputs_) {
    const auto verdict = input.watch->Report(read_until_, std::exchange(input.unreported, {}));
    if (!verdict.ok()) return CannotCapture(input.interface, verdict.status());
    dropped_ += verdict->dropped;
    if (verdict->is_in_doubt) ++lost_;
    NoteDoubts(input.interface, verdict->doubts);
  }
  return absl::OkStatus();
}

void LiveLane::NoteDoubts(const std::string& interface, const std::vector<std::string>& doubts) {
  for (const std::string& doubt : doubts) {
    std::string told =
        doubt.starts_with(interface + ' ') ? doubt : fmt::format("{}: {}", interface, doubt);
    if (std::ranges::count(doubts_, told) == 0) doubts_.push_back(std::move(told));
  }
}

std::vector<std::string> LiveLane::DownLinks() const {
  std::vector<std::string> names;
  for (const InterfaceWatch& watch : watches_) {
    for (std::string& name : watch.DownLinks()) names.push_back(std::move(name));
  }
  for (const Input& input : inputs_) {
    for (std::string& name : input.watch->SilentTunnelNames()) names.push_back(std::move(name));
  }
  return names;
}

void LiveLane::LogDrops() {
  if (read_until_ < log_drops_at_) return;
  for (Input& input : inputs_) {
    if (input.dropped == 0) continue;
    spdlog::warn(
        "{}: {} frames were dropped, as the switch fell behind; it may need more `threads`",
        input.interface, std::exchange(input.dropped, 0));
    log_drops_at_ = read_until_ + kDropLogPeriod;
  }
}

void LiveLane::LogWarnings() {
  if (warn_at_ == kNever) warn_at_ = read_until_ + kFirstWarningsAfter;
  if (read_until_ < warn_at_) return;
  warn_at_ = read_until_ + kFirstWarningsAfter;
  for (Input& input : inputs_) {
    std::vector<std::string> warnings = std::exchange(input.survey, {}).Warnings();
    if (input.merged > 0) {
      warnings.push_back(fmt::format(
          "{} frames were each merged from several packets, so results are degraded; turn off gro "
          "and lro here, and on a virtual link tso, gso and tx-udp-segmentation at the sender",
          std::exchange(input.merged, 0)));
    }
    for (const std::string& warning : warnings) spdlog::warn("{}: {}", input.interface, warning);
    if (!warnings.empty()) warn_at_ = read_until_ + kWarningPeriod;
  }
}

}  // namespace needlepoint
