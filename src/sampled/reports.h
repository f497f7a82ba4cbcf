// What an operator should know of a switch's sFlow. Each sentence stays for a minute after its
// cause was last seen.
#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace needlepoint::sampled {

class Reports {
 public:
  // `describe` is kept, and is given the number of times so far.
  void Add(Nanos now, const std::string& subject, const auto& describe) {
    if (reports_.size() >= kMost && !reports_.contains(subject)) {
      std::erase_if(reports_, [=](const auto& one) { return now - one.second.last > kMemory; });
      if (reports_.size() >= kMost) return;
    }
    Report& report = reports_[subject];
    const bool is_new = now - std::exchange(report.last, now) > kMemory || report.times == 0;
    report.times = is_new ? 1 : report.times + 1;
    report.describe = describe;
    if (is_new) spdlog::warn(report.describe(1));
  }

  std::vector<std::string> Recent(Nanos now) const {
    std::vector<std::string> recent;
    for (const auto& [subject, report] : reports_) {
      if (now - report.last <= kMemory) recent.push_back(report.describe(report.times));
    }
    return recent;
  }

 private:
  static constexpr size_t kMost = 16;
  static constexpr Nanos kMemory = 60 * kSecond;

  struct Report {
    Nanos last = 0;
    int64_t times = 0;
    std::function<std::string(int64_t)> describe;
  };
  std::map<std::string, Report> reports_;
};

}  // namespace needlepoint::sampled
