// What a run did, for --stats and the summary.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/process.h"
#include "node/participant.h"
#include "store/result_log.h"

namespace needlepoint::replay {

class Statistics {
 public:
  explicit Statistics(const deploy::ClusterFile& cluster) : cluster_(cluster) {}

  // `delay` runs from the window's close to the result's arrival.
  void NoteResult(const store::StoredResult& result, Nanos delay);
  void NoteUsage(uint32_t stream_node, const protocol::UsageReport& usage);
  // `cores` is a process's CPU use from the first call that has it to the last.
  void NoteProcesses(const std::map<uint64_t, node::Participant::Answer>& answers);
  // Of processes that answer no probes.
  void NoteOther(std::string_view role, ResourceUse use) { others_.emplace_back(role, use); }
  void NoteRefusals(const std::vector<std::string>& refusals);
  void SetWindows(Window first, int64_t count) { first_window_ = first, windows_ = count; }

  const std::set<std::string>& refusals() const { return refusals_; }
  int64_t results() const { return results_; }
  int64_t Packets() const;

  // The keys are listed in docs/internals/checking.md.
  nlohmann::ordered_json ToJson(Nanos wall_duration) const;

 private:
  using Histogram = std::map<int64_t, int64_t>;  // Results by delay in milliseconds, rounded up.
  struct Deliveries {
    Histogram all;
    std::map<std::string, double> seconds_by_query;  // Of the results that can start an alert.
  };

  double DelaySeconds(double quantile) const;
  int64_t TuplesAfter(Window window) const;
  nlohmann::ordered_json IdleWhileThrottled() const;
  nlohmann::ordered_json FirstWindows() const;
  int64_t PeakTuplesPerSecond() const;
  nlohmann::ordered_json Processes() const;

  const deploy::ClusterFile& cluster_;
  Window first_window_ = 0;
  int64_t windows_ = 0;
  int64_t results_ = 0;
  int64_t exact_ = 0;
  int64_t late_ = 0;
  Histogram results_by_delay_;
  std::map<Window, Deliveries> first_windows_;
  std::set<Window> throttled_windows_;
  std::set<std::string> refusals_;

  int64_t tuples_ = 0;
  int64_t tuple_bytes_ = 0;
  int64_t digests_ = 0;
  int64_t request_items_ = 0;
  int64_t request_bytes_ = 0;
  int64_t node_peak_ = 0;
  std::map<int64_t, int64_t> tuples_by_tenth_;
  std::map<uint32_t, int64_t> tuples_by_node_;

  std::map<uint64_t, node::Participant::Answer> first_answers_;
  std::map<uint64_t, node::Participant::Answer> answers_;
  std::vector<std::pair<std::string, ResourceUse>> others_;
};

}  // namespace needlepoint::replay
