#include "control/turn.h"

#include <algorithm>
#include <span>

#include "store/keys.h"

namespace needlepoint::control {
namespace {

constexpr const char* kTurnPrefix = "planners/turns/";
constexpr const char* kWorkingKey = "planners/working";
constexpr Nanos kLookGap = 15 * kMillisecond;
constexpr int kLooksBeforePassing = 30;
constexpr Nanos kSignGap = 150 * kMillisecond;

std::vector<store::Operation> Look() {
  return {store::Get({kWorkingKey}), store::Get(store::PrefixRange(kTurnPrefix))};
}

}  // namespace

Turn::Turn(const Context& context)
    : context_(context), key_(kTurnPrefix + std::to_string(context.index)) {}

void Turn::Take(std::function<void(absl::Status)> done) {
  ++turns_;
  sign_ = 0;
  Ask({}, std::move(done));
}

// A planner that was passed over goes to the end of the line.
void Turn::Ask(std::vector<store::Operation> first_steps, std::function<void(absl::Status)> done) {
  store::Txn txn{{store::NoKeyIn({key_})}, first_steps, first_steps};
  txn.then.push_back(store::Put(key_, ""));
  for (auto* branch : {&txn.then, &txn.otherwise})
    std::ranges::move(Look(), std::back_inserter(*branch));
  context_.store.Run(std::move(txn), [this, done](absl::StatusOr<store::TxnResult> result) {
    if (!result.ok()) return done(result.status());
    const auto found = std::span(result->entries).last(2);
    const auto first = std::ranges::min_element(found[1], {}, &store::Entry::modified);
    if (first->key == key_) {
      ShowWork(turns_);
      return done(absl::OkStatus());
    }
    const store::Revision sign = first->modified + (found[0].empty() ? 0 : found[0][0].modified);
    looks_ = std::exchange(sign_, sign) == sign ? looks_ + 1 : 0;
    std::vector<store::Operation> steps;
    if (looks_ >= kLooksBeforePassing) steps.push_back(store::Delete({first->key}));
    context_.environment.After(kLookGap, [this, steps, done] { Ask(steps, done); });
  });
}

void Turn::ShowWork(int64_t turn) {
  context_.environment.After(kSignGap, [this, turn] {
    if (turn != turns_) return;
    context_.store.Run({.then = {store::Put(kWorkingKey, "")}},
                       [this, turn](const auto&) { ShowWork(turn); });
  });
}

void Turn::Give(std::function<void()> done) {
  ++turns_;
  context_.store.Run({.then = {store::Delete({key_})}}, [done](const auto&) { done(); });
}

}  // namespace needlepoint::control
