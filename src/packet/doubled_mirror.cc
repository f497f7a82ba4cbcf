#include "packet/doubled_mirror.h"

#include <fmt/format.h>

#include <algorithm>

namespace needlepoint {
namespace {

// Packets that their senders repeat outvote the copies, though the mirror may double them too.
bool MayHideCopies(const PacketMarks& sample) {
  constexpr int64_t kFewestRepeated = 16;
  return std::ranges::any_of(sample.by_port, [](const auto& port) {
    const std::vector<PacketMark>& marks = port.second;
    const int64_t often = std::ranges::count(marks, PacketMark::Again::kOften, &PacketMark::again);
    return often >= kFewestRepeated;
  });
}

}  // namespace

CopyPoll DoubledMirror::PollOf(const TransitSample& sample) const {
  PacketMarks all = sample.Marks();
  std::map<uint32_t, PacketMarks> by_port;
  for (auto& [port, marks] : all.by_port) by_port[port] = {{{port, std::move(marks)}}, all.last_id};
  return {by_port, {.latest_copy = LatestCopyIn(window_length_), .within_ports = true}};
}

bool DoubledMirror::HasCounted(const TransitSample& so_far) const {
  return filter_ == nullptr && !CopyEvidence(evidence_).Add(PollOf(so_far)).empty();
}

bool DoubledMirror::Close(const TransitSample& sample) {
  constexpr int64_t kLongestStay = 1 << 15;
  const std::vector<CopyWay> ways = evidence_.Add(PollOf(sample));
  if (ways.empty()) {
    if (way_ && MayHideCopies(sample.Marks())) return false;
    way_.reset();
    if (++windows_without_ >= stays_for_) filter_.reset();
    return false;
  }
  way_ = ways[0];
  windows_without_ = 0;
  const bool has_counted = filter_ == nullptr;
  if (has_counted) {
    filter_ = std::make_shared<CopyFilter>();
    stays_for_ = std::min(2 * stays_for_, kLongestStay);
  }
  filter_->SetCopies(sample.UsualCopies());
  return has_counted;
}

std::optional<std::string> DoubledMirror::Problem() const {
  if (!way_) return std::nullopt;
  if (way_->entry == way_->port) {
    return fmt::format(
        "its mirror shows packets twice at `in_port` {}, so the copies are left out; mirror only "
        "what each port receives",
        way_->port);
  }
  return fmt::format(
      "packets come to `in_port` {} and again to {}, so the copies are left out; mirror only one "
      "side of the router, or list the other under [core_ports]",
      way_->entry, way_->port);
}

}  // namespace needlepoint
