#include "store/plan_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/keys.h"

namespace needlepoint::store {
namespace {

constexpr Nanos kRetryDelay = 100 * kMillisecond;
constexpr Nanos kUnreadableDelay = 5 * kSecond;
constexpr size_t kPlansLoadedAtStart = 3;
constexpr int kHeadsBetweenListings = 32;  // Only a listing shows which heads were deleted.

// The slot in force in `window`, or the end.
auto Find(auto& slots, Window window) {
  auto after = slots.upper_bound(window);
  return after == slots.begin() ? slots.end() : std::prev(after);
}

}  // namespace

PlanFollower::PlanFollower(Store& store, runtime::Environment& environment, PlanParts parts,
                           std::function<void()> on_change)
    : store_(store), environment_(environment), parts_(parts), on_change_(std::move(on_change)) {}

void PlanFollower::Start() {
  List([this] { Follow(); });
}

void PlanFollower::Refresh() {
  if (std::exchange(refreshing_, true)) return;
  List([this] { refreshing_ = false; });
}

std::shared_ptr<const plan::Plan> PlanFollower::At(Window window) {
  const auto slot = Find(slots_, window);
  if (slot == slots_.end()) return nullptr;
  if (slot->second.current) return slot->second.plan;
  slot->second.wanted = true;
  LoadNext();
  return nullptr;
}

std::shared_ptr<const plan::Plan> PlanFollower::LatestLoaded(Window window) {
  if (auto plan = At(window)) return plan;
  for (auto slot = slots_.upper_bound(window); slot != slots_.begin();) {
    if (const auto& plan = (--slot)->second.plan) return plan;
  }
  return nullptr;
}

std::vector<PlanHead> PlanFollower::Heads() const {
  std::vector<PlanHead> heads;
  for (const auto& [from, slot] : slots_) heads.push_back(slot.head);
  return heads;
}

std::shared_ptr<const PlanBytes> PlanFollower::BytesOf(const std::string& body) {
  for (const auto& [from, slot] : slots_) {
    if (slot.head.body == body && At(from)) return slot.bytes;
  }
  return nullptr;
}

// The head that is known to be in force must still be there, and be the last up to the window. If
// it was deleted, so may a later one have been that this node never saw.
Condition PlanFollower::Guard(Window window) const {
  const auto slot = Find(slots_, window);
  const std::string end = PlanHeadKey(window) + '\0';
  if (slot == slots_.end()) return NoKeyIn({PlanHeads().first, end});
  return {Condition::Kind::kModifiedEquals,
          {PlanHeadKey(slot->first), end},
          slot->second.head.published};
}

Revision PlanFollower::RevisionAt(Window window) const {
  const auto slot = Find(slots_, window);
  return slot == slots_.end() ? 0 : slot->second.head.published;
}

Window PlanFollower::FirstFrom() const { return slots_.empty() ? kNever : slots_.begin()->first; }

Window PlanFollower::NextFrom(Window window) const {
  const auto next = slots_.upper_bound(window);
  return next == slots_.end() ? kNever : next->first;
}

void PlanFollower::ForgetBefore(Window window) {
  const auto kept = Find(slots_, window);
  // The fallback of LatestLoaded stays until its successor is loaded.
  if (kept == slots_.end() || !kept->second.plan) return;
  for (auto slot = slots_.begin(); slot != kept; ++slot) {
    // One that At is waiting for is about to be used.
    if (!slot->second.current) continue;
    // Freeing thousands of queries would hold up the role for tens of milliseconds.
    environment_.Offload([plan = std::move(slot->second.plan)]() mutable { plan.reset(); }, [] {});
    slot->second = {.head = slot->second.head};
  }
}

void PlanFollower::List(std::function<void()> then) {
  store_.Run({.then = {Get(PlanHeads())}}, [this, then](absl::StatusOr<TxnResult> result) {
    in_touch_ = result.ok();
    if (!result.ok()) return environment_.After(kRetryDelay, [this, then] { List(then); });
    bool changed = false;
    if (result->revision >= through_) {
      const std::vector<Entry>& heads = result->entries[0];
      changed = !Ready();
      for (size_t i = 0; i < heads.size(); ++i) {
        changed |= Note(heads[i], i + kPlansLoadedAtStart >= heads.size());
      }
      std::erase_if(slots_, [&](const auto& slot) {
        return !heads.empty() && PlanHeadKey(slot.first) < heads.front().key;
      });
      through_ = std::max<Revision>(result->revision, 1);
      unlisted_ = 0;
      LoadNext();
    }
    then();
    if (changed) on_change_();
  });
}

void PlanFollower::Follow() {
  if (unlisted_ >= kHeadsBetweenListings) return Start();
  store_.Wait(PlanHeads(), through_, [this](absl::StatusOr<Changes> changes) {
    if (!changes.ok()) return environment_.After(kRetryDelay, [this] { Start(); });
    bool changed = false;
    for (const Entry& entry : changes->puts) {
      if (entry.modified > through_) changed |= Note(entry, true);
      ++unlisted_;
    }
    through_ = std::max(through_, changes->through);
    LoadNext();
    Follow();
    if (changed) on_change_();
  });
}

bool PlanFollower::Note(const Entry& entry, bool wanted) {
  const absl::StatusOr<PlanHead> head = ParsePlanHead(entry);
  if (!head.ok()) {
    // Guards fail on a head that was not seen, so no result commits under the wrong plan.
    spdlog::error("cannot read {}: {}", entry.key, std::string(head.status().message()));
    return false;
  }
  Slot& slot = slots_[head->from];
  if (head->published <= slot.head.published) return false;
  slot.head = *head;
  slot.current = false;
  slot.wanted |= wanted;
  return true;
}

// One at a time, so that a burst of changes costs few loads.
void PlanFollower::LoadNext() {
  if (loading_) return;
  const auto slot = std::ranges::find_if(
      slots_, [](const auto& slot) { return slot.second.wanted && !slot.second.current; });
  if (slot == slots_.end()) return;
  loading_ = true;
  const PlanHead head = slot->second.head;
  LoadPlanAfter(
      last_loaded_, store_, environment_, head, parts_,
      [this, head](absl::StatusOr<StoredPlan> stored) { Loaded(head, std::move(stored)); });
}

void PlanFollower::Loaded(const PlanHead& head, absl::StatusOr<StoredPlan> stored) {
  const auto resume = [this] {
    loading_ = false;
    LoadNext();
  };
  if (absl::IsNotFound(stored.status())) {
    return environment_.After(kRetryDelay, [this, resume] { List(resume); });
  }
  if (!stored.ok()) {
    const bool unreadable = absl::IsFailedPrecondition(stored.status()) ||
                            absl::IsDataLoss(stored.status()) ||
                            absl::IsInvalidArgument(stored.status());
    if (unreadable) spdlog::error("cannot load a plan: {}", std::string(stored.status().message()));
    return environment_.After(unreadable ? kUnreadableDelay : kRetryDelay, resume);
  }
  last_loaded_ = std::move(stored->bytes);
  if (const auto slot = slots_.find(head.from); slot != slots_.end()) {
    slot->second.plan = std::move(stored->plan);
    if (parts_ == PlanParts::kProgram) slot->second.bytes = last_loaded_;
    slot->second.current = slot->second.head.published == head.published;
  }
  resume();
  on_change_();
}

}  // namespace needlepoint::store
