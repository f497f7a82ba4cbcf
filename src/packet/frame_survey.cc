#include "packet/frame_survey.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "packet/cut_fields.h"
#include "packet/frame_parser.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

constexpr uint64_t kFramesAllSampled = 1'000;
constexpr uint64_t kLongestSampleStep = 1'024;

}  // namespace

void FrameSurvey::Sample(const Frame& frame) {
  next_sampled_ += frames_ < kFramesAllSampled ? 1 : 1 + Mix(frames_) % kLongestSampleStep;
  Packet packet;
  const std::string_view payload = ParseFrame(frame, packet);
  // Many captures keep only headers, so a payload that is cut is no news.
  const bool may_be_cut = frame.bytes.size() < frame.wire_length || packet.Has(Field::kNetSrc);
  for (size_t i = 0; i < static_cast<size_t>(Field::kPayload) && may_be_cut && !cut_; ++i) {
    cut_ = IsCut(static_cast<Field>(i), packet, payload);
  }
}

void FrameSurvey::CountIfUnreadable(const Frame& frame) {
  Packet packet;
  ParseFrame(frame, packet);
  if (packet.Has(Field::kNetSrc)) return;
  const Unwrapped inner = Unwrap(frame);
  const bool is_ip = inner.type == kEtherIpv4 || inner.type == kEtherIpv6;
  if (inner.cut || (is_ip && inner.rest.CutBefore(kIpv6HeaderBytes))) return;
  if (!IsLinkControl(inner.type) && unreadable_++ == 0) first_unreadable_type_ = inner.type;
}

std::vector<std::string> FrameSurvey::Warnings() const {
  std::vector<std::string> warnings;
  if (unreadable_ > 0) {
    warnings.push_back(fmt::format(
        "{} of {} frames could not be read, so queries that read IP fields are degraded{}",
        unreadable_, frames_,
        first_unreadable_type_ == kEtherExperimental
            ? ""
            : fmt::format("; the first has EtherType {:#06x}", first_unreadable_type_)));
  }
  if (cut_) {
    warnings.emplace_back(
        "the snap length or a mirror cuts off headers or DNS records, so queries that read them "
        "are degraded");
  }
  return warnings;
}

}  // namespace needlepoint
