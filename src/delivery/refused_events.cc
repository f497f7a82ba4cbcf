#include "delivery/refused_events.h"

#include <algorithm>
#include <set>

#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

constexpr size_t kRefusalsPerTurn = 10;
constexpr size_t kStreakOfBrokenReceiver = 100;

std::string_view AlertOfRefused(const RefusedEvent& event) { return AlertIdIn(event.line); }

}  // namespace

RefusedEvents::RefusedEvents(std::vector<RefusedEvent> kept)
    : kept_(std::move(kept)), streak_(kept_.empty() ? 0 : kept_.back().streak) {}

void RefusedEvents::BeginRound() {
  if (!round_.empty()) return;
  std::set<std::string_view> ids;
  for (const RefusedEvent& event : kept_) {
    if (ids.insert(AlertOfRefused(event)).second) round_.emplace_back(AlertOfRefused(event));
  }
}

void RefusedEvents::TryAlert(std::string id) {
  tried_ = std::move(id);
  again_.clear();
  for (const RefusedEvent& event : kept_) {
    if (AlertOfRefused(event) == tried_) again_.push_back(event.line);
  }
}

const std::string* RefusedEvents::Next(std::string_view fresh) {
  while (again_.empty() && !round_.empty() && refusals_in_turn_ < kRefusalsPerTurn) {
    TryAlert(std::move(round_.front()));
    round_.pop_front();
  }
  if (again_.empty() && tried_ != AlertIdIn(fresh)) TryAlert(std::string(AlertIdIn(fresh)));
  return again_.empty() ? nullptr : &again_.front();
}

bool RefusedEvents::HasAlertOf(std::string_view line) const {
  return std::ranges::find(kept_, AlertIdIn(line), AlertOfRefused) != kept_.end();
}

bool RefusedEvents::HasRoomFor(std::string_view line) const {
  size_t bytes = line.size();
  for (const RefusedEvent& event : kept_) bytes += event.line.size();
  return kept_.empty() || (kept_.size() < kMaxRefusedEvents && bytes <= kMaxRefusedBytes);
}

bool RefusedEvents::CanKeep(std::string_view line) const {
  return HasRoomFor(line) || streak_ < std::max(kept_.size(), kStreakOfBrokenReceiver);
}

size_t RefusedEvents::NoteTaken(const std::string& line) {
  streak_ = 0;
  if (!kept_.empty()) kept_.back().streak = 0;
  auto end = std::ranges::find(kept_, line, &RefusedEvent::line);
  if (end != kept_.end()) end = kept_.erase(end);
  const auto earlier = std::ranges::remove(kept_.begin(), end, AlertIdIn(line), AlertOfRefused);
  const size_t given_up = earlier.size();
  kept_.erase(earlier.begin(), earlier.end());
  if (!again_.empty()) again_.pop_front();
  return given_up;
}

size_t RefusedEvents::NoteRefused(const std::string& line, Nanos now, int64_t revision,
                                  Window window) {
  if (!again_.empty()) {
    ++refusals_in_turn_;
    again_.pop_front();
    if (!again_.empty()) again_.erase(again_.begin(), again_.end() - 1);
    return std::erase_if(kept_, [&](const RefusedEvent& event) {
      return event.line == line && now - event.since > kRefusedEventLife;
    });
  }
  tried_.clear();
  size_t given_up = 0;
  for (; !HasRoomFor(line); ++given_up) kept_.erase(kept_.begin());
  kept_.push_back({line, now, ++streak_, revision, window});
  return given_up;
}

// The receiver may come back mended, so what it has just refused proves nothing.
void RefusedEvents::NoteFailure() { TryAlert(tried_); }

}  // namespace needlepoint::delivery
