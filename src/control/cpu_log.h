// What the stream nodes have lately reported of their CPU time, for admission.
#pragma once

#include <optional>

#include "allocate/cpu_prices.h"
#include "control/context.h"

namespace needlepoint::control {

class CpuLog {
 public:
  explicit CpuLog(const Context& context) : context_(context) {}

  void Note(const protocol::UsageReport& report);

  // None where time waits for the computing, as in an unpaced replay.
  std::optional<allocate::CpuUse> Use() const;

 private:
  const Context& context_;
  allocate::CpuUse mean_{.speed = context_.cluster.speed};
};

}  // namespace needlepoint::control
