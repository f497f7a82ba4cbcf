#include "node/change_player.h"

#include <spdlog/spdlog.h>

#include "query/compile.h"
#include "query/limits.h"

namespace needlepoint::node {
namespace {

// Earlier would hold up operators' changes, which cannot start before a published one.
constexpr Window kWindowsAhead = 2;
constexpr Window kWindowsRepeated = 3;
constexpr size_t kMaxRefusalsKept = 1'000;
constexpr int kChecksPerWindow = 10;

}  // namespace

ChangePlayer::Queue ChangePlayer::ReadChanges(Window from, Window through) const {
  Queue changes;
  for (Window window = from; window <= through; ++window) {
    if (!node_.context().cluster.timeline.Contains(window)) continue;
    int position = 0;
    for (const traffic::QueryChange& change : deploy::ChangesAt(inputs_, scenario_.get(), window)) {
      control::Request request{.id = fmt::format("scenario-{}-{}", window, position++),
                               .changes = {{change.name}},
                               .window = window,
                               .may_start_late = true};
      if (!change.text.empty()) {
        auto compiled = query::Compile({{change.name, change.text}});
        NP_CHECK(compiled.ok() && compiled->size() == 1);  // The generator wrote it.
        request.changes[0].query = std::move(compiled->front());
      }
      const Window installed = window - control::Lookback(request);
      changes.emplace(installed, std::move(request));
    }
  }
  return changes;
}

void ChangePlayer::PlayThrough(Window window, std::function<void()> done) {
  const Window through = window + query::kMaxLookbackWindows;
  const auto read = std::make_shared<Queue>();
  node_.context().environment.Offload(
      [this, read, from = unread_, through] { *read = ReadChanges(from, through); },
      [this, read, window, done = std::move(done)] {
        queue_.merge(*read);
        SubmitDue(window, done);
      });
  unread_ = std::max(unread_, through + 1);
}

void ChangePlayer::SubmitDue(Window window, std::function<void()> done) {
  if (queue_.empty() || queue_.begin()->first > window) return done();
  const control::Context& context = node_.context();
  if (!context.cluster.unpaced && !node_.leadership().Leading()) {
    queue_.erase(queue_.begin(), queue_.lower_bound(window - kWindowsAhead - kWindowsRepeated));
    return done();
  }
  node_.Submit(queue_.begin()->second, [=, this, &context](absl::StatusOr<control::Answer> answer) {
    if (absl::IsUnavailable(answer.status())) {
      return context.environment.After(context.WindowLength() / kChecksPerWindow,
                                       [=, this] { SubmitDue(window, done); });
    }
    const std::string name = queue_.extract(queue_.begin()).mapped().changes[0].name;
    if (!answer.ok() || answer->verdicts.at(0).kind == allocate::Verdict::Kind::kRefused) {
      const std::string why =
          answer.ok() ? answer->verdicts[0].why : std::string(answer.status().message());
      spdlog::warn("refused {}: {}", name, why);
      if (refusals_.size() < kMaxRefusalsKept) refusals_.push_back(name + ": " + why);
    }
    SubmitDue(window, done);
  });
}

void ChangePlayer::PlayOnClock() {
  const control::Context& context = node_.context();
  const Window now = node_.calendar().Current();
  unread_ = std::max(unread_, now - kWindowsRepeated);
  PlayThrough(now + kWindowsAhead, [this, &context] {
    context.environment.After(context.WindowLength() / kChecksPerWindow, [this] { PlayOnClock(); });
  });
}

}  // namespace needlepoint::node
