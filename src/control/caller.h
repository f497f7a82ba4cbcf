// Who asks, and what they may see and do.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace needlepoint::control {

// By default the cluster itself, which may do anything.
struct Caller {
  bool IsLimited() const { return !label.empty(); }
  bool Sees(const std::map<std::string, std::string>& labels) const {
    const auto found = labels.find(label);
    return !IsLimited() || (found != labels.end() && found->second == label_value);
  }

  std::string name = "(cluster)";  // One in parentheses has no named token.
  std::string sha256;              // Of a named token's secret.
  bool writes = true;
  std::string label;  // If set, it reaches only the queries that have this label, with that value.
  std::string label_value;
  std::vector<std::string> nets;  // If it also writes: see token_nets.h.
};

}  // namespace needlepoint::control
