// Tells the operator why an interface's results are degraded, without filling the log.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace needlepoint {

class DoubtLog {
 public:
  // Leaves out those that it has logged lately.
  void Log(const std::string& interface, const std::vector<std::string>& doubts, Nanos now);

 private:
  std::set<std::string> logged_;
  Nanos forget_at_ = 0;
};

}  // namespace needlepoint
