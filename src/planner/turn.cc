#include "planner/turn.h"

#include <algorithm>

#include "store/keys.h"

namespace needlepoint::planner {
namespace {

constexpr const char* kPrefix = "planners/turns/";
constexpr Nanos kLookGap = 15 * kMillisecond;
constexpr int kLooksBeforePassing = 40;

}  // namespace

Turn::Turn(const Context& context)
    : context_(context), key_(kPrefix + std::to_string(context.index)) {}

void Turn::Take(std::function<void(absl::Status)> done) {
  first_ = 0;
  Ask({.then = {store::Put(key_, ""), store::Get(store::PrefixRange(kPrefix))}}, std::move(done));
}

void Turn::Ask(store::Txn txn, std::function<void(absl::Status)> done) {
  context_.store.Run(std::move(txn), [this, done](absl::StatusOr<store::TxnResult> result) {
    if (!result.ok()) return done(result.status());
    const std::vector<store::Entry>& line = result->entries.back();
    const auto first = std::ranges::min_element(line, {}, &store::Entry::modified);
    const bool passed_over = std::ranges::count(line, key_, &store::Entry::key) == 0;
    if (passed_over || first->key == key_) return done(absl::OkStatus());
    looks_ = std::exchange(first_, first->modified) == first->modified ? looks_ + 1 : 0;
    store::Txn next{.then = {store::Get(store::PrefixRange(kPrefix))}};
    if (looks_ >= kLooksBeforePassing)
      next.then.insert(next.then.begin(), store::Delete({first->key}));
    context_.environment.After(kLookGap, [this, next, done] { Ask(next, done); });
  });
}

void Turn::Give(std::function<void()> done) {
  context_.store.Run({.then = {store::Delete({key_})}}, [done](const auto&) { done(); });
}

}  // namespace needlepoint::planner
