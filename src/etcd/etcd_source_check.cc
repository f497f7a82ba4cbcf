#include "etcd/etcd_source_check.h"

#include <spdlog/spdlog.h>

namespace needlepoint::etcd {
namespace {

constexpr Nanos kAuditSlice = kSecond;
constexpr Nanos kConclusionLife = 60 * kSecond;

}  // namespace

void SourceCheck::Reset() {
  audit_.reset();
  damaged_leader_.reset();
  is_sound_.reset();
}

void SourceCheck::Begin(size_t member) {
  Audit& audit = audit_.emplace(loop_, options_, tls_, member);
  audit.Distrust(options_.self);
  audit.TakeAsWitness(options_.Database());
  if (damaged_leader_) audit.Distrust(*damaged_leader_);
}

absl::StatusOr<bool> SourceCheck::Advance() {
  if (is_sound_ && net::SteadyNow() - concluded_ > kConclusionLife) Reset();
  if (is_sound_) return *is_sound_;
  if (!audit_) {
    // A leader that this member cannot reach will hand over to the one that it can.
    std::optional<size_t> source;
    for (size_t other = 0; other < options_.members.size(); ++other) {
      if (other == options_.self || !admin_.HasQuorum(other)) continue;
      if (!source || admin_.Leads(other)) source = other;
    }
    if (!source) return absl::UnavailableError("no other member answers");
    Begin(*source);
  }
  if (absl::Status advanced = Conclude(); !advanced.ok()) {
    if (audit_ && !admin_.HasQuorum(audit_->member())) Reset();
    return advanced;
  }
  return absl::UnavailableError("it is checking the copy of the store that it is to take");
}

absl::Status SourceCheck::Conclude() {
  Audit& audit = audit_.value();
  NP_RETURN_IF_ERROR(audit.Continue(kAuditSlice));
  if (!audit.done()) return absl::OkStatus();
  const size_t member = audit.member();
  const bool is_sound = audit.damage().empty();
  if (is_sound && damaged_leader_ && admin_.Leads(*damaged_leader_)) {
    NP_RETURN_IF_ERROR(admin_.HandLeadership(*damaged_leader_, member));
    spdlog::warn("handed the leadership to member {}, whose copy is sound", member);
  }
  for (const Damage& damage : audit.damage())
    spdlog::error("on member {}, {}", member, Describe(damage));
  if (audit.CanBeRepaired() && !damaged_leader_) {
    damaged_leader_ = member;
    for (size_t other = 0; other < options_.members.size(); ++other) {
      if (other != options_.self && other != member) Begin(other);
    }
    return absl::OkStatus();
  }
  is_sound_ = is_sound;
  concluded_ = net::SteadyNow();
  audit_.reset();
  return absl::OkStatus();
}

}  // namespace needlepoint::etcd
