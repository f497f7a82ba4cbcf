#include "switch/digest_news.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace needlepoint::switches {
namespace {

constexpr size_t kMostKeysRemembered = 1 << 16;

// Ordinary heavy keys are far more than victims, so a key is news only if it runs so many times
// ahead of its pace in the last window, or has this part of the threshold at one switch.
constexpr double kLeapOfPace = 2;
constexpr uint64_t kLargePartDivisor = 4;
constexpr uint64_t kFollowedStepsInStep = 8;
// Ordinary traffic hardly ever brings this part of a threshold as news.
constexpr uint64_t kUrgentPartDivisor = 32;

uint64_t NameOf(const DigestNews::Subject& subject) {
  return HashWords(subject.key, absl::HashOf(subject.node, subject.ask.tap));
}

}  // namespace

void DigestNews::MoveTo(Window window, double progress) {
  progress_ = progress;
  const Window before = std::exchange(window_, window);
  if (before == window) return;
  last_ = std::exchange(open_, {});
  open_.reserve(last_.size());
  if (before + 1 != window) last_.clear();
}

std::optional<DigestNews::News> DigestNews::Judge(const Subject& subject, uint64_t count) {
  const uint64_t threshold = subject.threshold;
  const uint64_t step = subject.ask.step;
  const bool followed = std::ranges::any_of(subject.ask.followed, [&](const program::Key& key) {
    return std::ranges::equal(key, subject.key);
  });
  const uint64_t name = NameOf(subject);
  if (open_.size() >= kMostKeysRemembered && !followed && !open_.contains(name)) return {};
  const auto [known, is_new] = open_.try_emplace(name);
  Progress& own = known->second;
  if (const auto last = is_new ? last_.find(name) : last_.end(); last != last_.end())
    own.last_seen = last->second.seen;
  own.seen = std::max(own.seen, count);
  const uint64_t sent = own.sent;
  if (count <= sent) return {};
  const bool has_leapt =
      !own.last_seen ||
      static_cast<double>(count) >
          kLeapOfPace * progress_ * static_cast<double>(*own.last_seen) + static_cast<double>(step);
  const bool is_news =
      (sent <= threshold && count > threshold) ||
      (followed ? count - sent >= step / kFollowedStepsInStep
                : count - sent >= sent && (count >= threshold / kLargePartDivisor || has_leapt));
  if (!is_news) return {};
  const uint64_t news = std::min(count, threshold + 1) - std::min(sent, threshold + 1);
  if (news == 0 && !followed) return {};
  return News{followed || news > threshold / kUrgentPartDivisor,
              static_cast<double>(news) / static_cast<double>(threshold)};
}

void DigestNews::NoteSent(const Subject& subject, uint64_t count) {
  open_[NameOf(subject)].sent = count;
}

}  // namespace needlepoint::switches
