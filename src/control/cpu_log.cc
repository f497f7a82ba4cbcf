#include "control/cpu_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::control {
namespace {

constexpr double kWindowsOfCpu = 10;  // The memory of the mean.

}  // namespace

void CpuLog::Note(const protocol::UsageReport& report) {
  if (!report.cpu || report.cpu->elapsed <= 0 || report.cpu->host.stream_nodes <= 0) return;
  const auto real = [](auto amount) { return static_cast<double>(amount); };
  const auto& [elapsed, thread, process, host] = *report.cpu;
  const double seconds = real(elapsed) / kSecond;
  const double memory = kWindowsOfCpu * real(context_.WindowLength()) / kSecond / mean_.speed *
                        real(context_.cluster.config.stream_nodes);
  // The use begins at 0, so a moment's report says little: the rest is left to the list prices.
  const double weight = std::min(seconds / memory, 1.0);
  const auto add = [&](double& mean, double value) { mean += (value - mean) * weight; };
  int64_t tuples = 0;
  for (const protocol::UsageReport::Entry& entry : report.entries) tuples += entry.usage.tuples;
  add(mean_.done.results, real(report.entries.size()) / seconds);
  add(mean_.done.tuples, real(tuples) / seconds);
  add(mean_.thread_cores, real(thread) / real(elapsed));
  add(mean_.process_cores, real(process) / real(elapsed));
  const double cores = real(host.cores) / real(host.stream_nodes);
  const double store_nodes = real(host.store_nodes) / real(host.stream_nodes);
  if (mean_.host_cores == 0) {
    mean_.host_cores = cores;
    mean_.store_nodes = store_nodes;
  }
  add(mean_.host_cores, cores);
  add(mean_.store_nodes, store_nodes);
  spdlog::debug("a stream node makes {:.1f} results of {:.0f} tuples a second, on {:.3f} cores",
                mean_.done.results, mean_.done.tuples, mean_.process_cores);
}

std::optional<allocate::CpuUse> CpuLog::Use() const {
  return context_.cluster.host.cores > 0 ? std::optional(mean_) : std::nullopt;
}

}  // namespace needlepoint::control
