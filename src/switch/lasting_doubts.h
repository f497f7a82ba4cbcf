// Why a switch's windows lack packets, and since when, for `status`.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace needlepoint::switches {

class LastingDoubts {
 public:
  // One that is not `urgent` is told only if it lasts into a third window.
  void Note(const std::string& cause, Window window, bool urgent = false) {
    Doubt& doubt = doubts_.try_emplace(cause, Doubt{window}).first->second;
    doubt.last = window;
    doubt.is_told = urgent || window >= doubt.first + 2;
  }

  // Forgets those that the window did not have.
  void Close(Window window) {
    std::erase_if(doubts_, [&](const auto& one) { return one.second.last != window; });
  }

  std::vector<std::string> Problems(const std::string& switch_name) const {
    std::vector<std::string> problems;
    for (const auto& [cause, doubt] : doubts_) {
      if (!doubt.is_told) continue;
      problems.push_back(fmt::format("Results have named switch {} since window {}: {}.",
                                     switch_name, doubt.first, cause));
    }
    return problems;
  }

 private:
  struct Doubt {
    Window first = 0;
    Window last = 0;
    bool is_told = false;
  };

  std::map<std::string, Doubt> doubts_;  // By cause.
};

}  // namespace needlepoint::switches
