// Measures what the node's work costs, for admission: see allocate/cpu_prices.h.
#pragma once

#include <optional>

#include "stream/context.h"

namespace needlepoint::stream {

class CpuMeter {
 public:
  explicit CpuMeter(const Context& context) : context_(context) {}

  // Since the last call, on the node's own thread. The first gives none, as starting is no work.
  std::optional<protocol::CpuReport> Take() {
    const runtime::Cluster& cluster = context_.cluster;
    if (cluster.host.cores == 0) return std::nullopt;
    const auto real = static_cast<double>(context_.environment.Steady()) / cluster.speed;
    const protocol::CpuReport now{static_cast<Nanos>(real), cluster.thread_cpu(),
                                  cluster.process_cpu()};
    const std::optional<protocol::CpuReport> last = std::exchange(last_, now);
    if (!last) return std::nullopt;
    return {{now.elapsed - last->elapsed, now.thread - last->thread, now.process - last->process,
             cluster.host}};
  }

 private:
  const Context& context_;
  std::optional<protocol::CpuReport> last_;
};

}  // namespace needlepoint::stream
