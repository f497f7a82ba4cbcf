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
  int64_t max_change_log_bytes = 0;

  Nanos WindowLength() const { return cluster.config.window_length; }
  Window WindowAt(Nanos time) const { return time / WindowLength(); }

  // Runs `work` off the role's thread and gives its value to `done`. The role may be destroyed
  // meanwhile, so `work` must own all that it uses.
  template <typename Work, typename Done>
  void Compute(Work work, Done done) const {
    auto [run, finish] = PassValue(std::move(work), std::move(done));
    environment.Offload(std::move(run), std::move(finish));
  }
  // Likewise, in that lane: see Environment::OffloadApart.
  template <typename Work, typename Done>
  void ComputeApart(size_t lane, Work work, Done done) const {
    auto [run, finish] = PassValue(std::move(work), std::move(done));
    environment.OffloadApart(lane, std::move(run), std::move(finish));
  }

 private:
  template <typename Work, typename Done>
  static auto PassValue(Work work, Done done) {
    auto value = std::make_shared<std::optional<decltype(work())>>();
    return std::pair([value, work = std::move(work)] { value->emplace(work()); },
                     [value, done = std::move(done)] { done(std::move(**value)); });
  }
};

}  // namespace needlepoint::control
