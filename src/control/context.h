// What the parts of a planner share.
#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "allocate/planner.h"
#include "runtime/environment.h"
#include "store/store.h"

namespace needlepoint::control {

inline constexpr Nanos kBeat = kSecond;  // The pace of background work.
inline constexpr Nanos kRetryDelay = 100 * kMillisecond;

template <typename T>
using Callback = std::function<void(absl::StatusOr<T>)>;

struct Context {
  runtime::Cluster cluster;
  uint32_t index = 0;
  runtime::Environment& environment;
  store::Store& store;
  std::shared_ptr<allocate::Planner> planner;

  Nanos WindowLength() const { return cluster.config.window_length; }
  Window WindowAt(Nanos time) const { return time / WindowLength(); }

  // Runs `work` off the role's thread and gives its value to `done`. The role may be destroyed
  // meanwhile, so `work` must own all that it uses.
  template <typename Work, typename Done>
  void Compute(Work work, Done done) const {
    auto value = std::make_shared<std::optional<decltype(work())>>();
    environment.Offload([value, work = std::move(work)] { value->emplace(work()); },
                        [value, done = std::move(done)] { done(std::move(**value)); });
  }
};

}  // namespace needlepoint::control
