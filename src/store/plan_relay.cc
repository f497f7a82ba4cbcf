#include "store/plan_relay.h"

#include <algorithm>

#include "base/compress.h"
#include "base/hash.h"

namespace needlepoint::store {
namespace {

constexpr int kPeriodsToExpire = 4;
constexpr int kPeriodsBetweenListings = 10;  // Only a listing shows which plans were deleted.
constexpr size_t kPlansKept = 4;
constexpr size_t kProgramsKept = 8;
// When all switches start at once, their whole programs would overflow the queues.
constexpr size_t kBurstBytes = 2 << 20;
constexpr Nanos kBurstGap = 20 * kMillisecond;

}  // namespace

PlanRelay::PlanRelay(Store& store, runtime::Environment& environment,
                     std::function<void(const plan::Members&)> on_members)
    : environment_(environment),
      on_members_(std::move(on_members)),
      plans_(store, environment, PlanParts::kProgram, [this] { Changed(); }) {}

void PlanRelay::Start() {
  plans_.Start();
  Tidy();
}

void PlanRelay::SetOrigin(protocol::Origin origin) {
  origin_ = std::move(origin);
  Announce();
}

bool PlanRelay::Receive(protocol::NodeId from, const protocol::Message& message) {
  if (const auto* watch = std::get_if<protocol::WatchPlans>(&message)) {
    subscribers_[from].silent_periods = 0;
    environment_.Send(from, List(watch->revision != revision_));
  } else if (const auto* fetch = std::get_if<protocol::FetchPlan>(&message)) {
    Serve(from, subscribers_[from] = {.fetch = *fetch});
  } else {
    return false;
  }
  return true;
}

void PlanRelay::Tidy() {
  std::erase_if(subscribers_,
                [](auto& entry) { return entry.second.silent_periods >= kPeriodsToExpire; });
  for (auto& [id, subscriber] : subscribers_) ++subscriber.silent_periods;
  if (++periods_ % kPeriodsBetweenListings == 0 && plans_.Heads().size() > 1) plans_.Refresh();
  environment_.After(protocol::kWatchPeriod, [this] { Tidy(); });
}

void PlanRelay::Changed() {
  const std::vector<PlanHead> heads = plans_.Heads();
  if (heads.empty()) return;
  const Revision revision = std::ranges::max(heads, {}, &PlanHead::published).published;
  if (std::exchange(revision_, revision) != revision) Announce();
  if (const auto plan = plans_.At(kNever); plan && std::exchange(latest_, plan) != plan) {
    if (on_members_) on_members_(plan->members);
    Find(heads.back().body);  // A switch may get it elsewhere, and then ask here for a patch.
  }
  ServeAll();
  if (heads.size() > kPlansKept) plans_.ForgetBefore(heads[heads.size() - kPlansKept].from);
}

void PlanRelay::Announce() {
  const protocol::PlanList list = List(true);
  for (const auto& [id, subscriber] : subscribers_) environment_.Send(id, list);
}

protocol::PlanList PlanRelay::List(bool with_plans) const {
  protocol::PlanList list{
      .fresh = plans_.InTouch(), .origin = origin_, .revision = revision_, .oldest = FirstFrom()};
  if (!with_plans) return list;
  for (const PlanHead& head : plans_.Heads()) list.plans.push_back({head.from, head.body});
  return list;
}

// Null until it is loaded.
std::shared_ptr<PlanRelay::Program> PlanRelay::Find(const std::string& body) {
  for (const auto& program : programs_) {
    if (program->body == body) return program;
  }
  const std::shared_ptr<const PlanBytes> bytes = plans_.BytesOf(body);
  if (!bytes) return nullptr;
  if (programs_.size() == kProgramsKept) programs_.pop_front();
  return programs_.emplace_back(
      std::make_shared<Program>(Program{body, bytes, HashBytes(bytes->program)}));
}

void PlanRelay::EndBurst() {
  if (std::exchange(burst_bytes_, 0) >= kBurstBytes) ServeAll();
}

void PlanRelay::ServeAll() {
  for (auto& [id, subscriber] : subscribers_) Serve(id, subscriber);
}

void PlanRelay::Serve(protocol::NodeId to, Subscriber& subscriber) {
  if (!subscriber.fetch) return;
  const std::shared_ptr<Program> program = Find(subscriber.fetch->body);
  if (!program) return;
  const auto held = std::ranges::find_if(
      programs_, [&](const auto& other) { return other->hash == subscriber.fetch->base; });
  const auto base = held == programs_.end() ? nullptr : (*held)->bytes;
  const uint64_t base_hash = base ? subscriber.fetch->base : 0;
  const auto [packed, is_new] = program->packed.try_emplace(base_hash);
  if (!packed->second.empty()) {
    if (burst_bytes_ >= kBurstBytes) return;
    if (burst_bytes_ == 0) environment_.After(kBurstGap, [this] { EndBurst(); });
    burst_bytes_ += packed->second.size();
    subscriber.fetch.reset();
    return environment_.Send(
        to, protocol::PlanProgram{program->body, base_hash, program->bytes->program.size(),
                                  packed->second});
  }
  if (!is_new) return;
  const auto made = std::make_shared<std::string>();
  environment_.Offload(
      [made, base, bytes = program->bytes] {
        *made = base ? MakePatch(base->program, bytes->program) : Compress(bytes->program);
      },
      [this, made, program, base_hash] {
        program->packed[base_hash] = std::move(*made);
        ServeAll();
      });
}

}  // namespace needlepoint::store
