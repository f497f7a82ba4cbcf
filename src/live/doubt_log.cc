#include "live/doubt_log.h"

#include <spdlog/spdlog.h>

namespace needlepoint {

void DoubtLog::Log(const std::string& interface, const std::vector<std::string>& doubts,
                   Nanos now) {
  constexpr Nanos kRepeatAfter = 600 * kSecond;
  if (now >= forget_at_) {
    logged_.clear();
    forget_at_ = now + kRepeatAfter;
  }
  for (const std::string& doubt : doubts) {
    if (logged_.insert(doubt).second)
      spdlog::warn("{}: results are degraded: {}", interface, doubt);
  }
}

}  // namespace needlepoint
