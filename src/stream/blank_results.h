// The results of windows that no switch holds any more.
#pragma once

#include <optional>

#include "stream/finished.h"
#include "stream/links.h"
#include "stream/run_setup.h"

namespace needlepoint::stream {

class BlankResults {
 public:
  BlankResults(const Context& context, const RunFactory& make_run, store::PlanFollower& plans,
               const Links& links)
      : context_(context), make_run_(make_run), plans_(plans), links_(links) {}

  // Whether no switch that answers this node could say anything about the window.
  bool IsDropped(const plan::Plan& plan, Window window) const;

  // For a window that is dropped. If many that follow would get the same result, it is repeated in
  // them, up to `last` at most. None while a plan is being loaded.
  std::optional<Finished> Make(const Pending& pending, Window last);

 private:
  std::optional<Finished> MakeOne(const Pending& pending);

  const Context& context_;
  const RunFactory& make_run_;
  store::PlanFollower& plans_;
  const Links& links_;
};

}  // namespace needlepoint::stream
