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
  seconds_ = std::max(std::min(seconds_ + seconds, memory), seconds);
  const auto add = [&](double& mean, double value) { mean += (value - mean) * seconds / seconds_; };
  int64_t tuples = 0;
  for (const protocol::UsageReport::Entry& entry : report.entries) tuples += entry.usage.tuples;
  add(mean_.done.results, real(report.entries.size()) / seconds);
  add(mean_.done.tuples, real(tuples) / seconds);
  add(mean_.thread_cores, real(thread) / real(elapsed));
  add(mean_.process_cores, real(process) / real(elapsed));
  add(mean_.host_cores, real(host.cores) / real(host.stream_nodes));
  add(mean_.store_nodes, real(host.store_nodes) / real(host.stream_nodes));
  spdlog::debug("a stream node makes {:.1f} results of {:.0f} tuples a second, on {:.3f} cores",
                mean_.done.results, mean_.done.tuples, mean_.process_cores);
}

std::optional<allocate::CpuUse> CpuLog::Use() const {
  return context_.cluster.host.cores > 0 ? std::optional(mean_) : std::nullopt;
}

}  // namespace needlepoint::control
