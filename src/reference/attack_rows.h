// Which true rows the injected attacks caused.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "reference/owed_results.h"

namespace needlepoint::reference {

struct Injection {
  std::string kind;
  std::string query;    // The one that it is sized against; empty for a surge.
  double multiple = 0;  // Of that query's threshold, over a whole window.
  Nanos start = 0;
  Nanos end = 0;
  // Each list is sorted, with no prefix inside another. Sources are empty if spoofed or many.
  std::vector<Prefix> sources;
  std::vector<Prefix> victims;
  int windows_to_name = 1;        // Its rows need not be named any sooner.
  std::vector<Packet> packets;    // Of a surge: typical ones, to tell which queries it reaches.
  double packets_per_victim = 0;  // Of a surge, in a window, each from another source.
  bool abrupt = false;            // Its first window has the packets of a whole one.
  // For one that ramps up or comes in bursts: its packets in a window, over those at full strength.
  std::function<double(Window)> part_in;
};

class AttackRows {
 public:
  struct Caused {
    const query::Row* row = nullptr;
    query::Row key;
    const Injection* attack = nullptr;
    int64_t age = 0;                 // 1 in the attack's first window.
    std::optional<double> multiple;  // Of the query's threshold, if anything tells.
  };

  // Both outlive it.
  AttackRows(const OwedResults& owed_results, const std::vector<Injection>& attacks);

  // `truth` is one of the account's.
  std::vector<Caused> In(const OwedResults::Account& account, const query::Result& truth) const;

  Window surge_start() const { return surge_start_; }
  bool IsSurging(Window window) const;
  // Whether a surge's packets reach the query then.
  bool IsSurged(const query::Query& query, Window window) const;

 private:
  double Overlap(const Injection& attack, Window window) const;
  std::optional<double> Multiple(const Injection& attack, const query::Query& query, Window window,
                                 const query::Row& row) const;

  const Nanos length_;
  const std::vector<Injection>& attacks_;
  Window surge_start_ = kNever;
  std::map<const Injection*, std::set<const query::Query*>> surges_;  // With whom they reach.
};

}  // namespace needlepoint::reference
