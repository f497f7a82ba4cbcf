// One router's sFlow, as samples that are sorted into windows, and as what each window lacks.
//
// A sample has no time of its own. If it may be from before a boundary, as batches.h tells, it is
// undated. So are the samples after a boundary at which the exporter was behind.
// No I/O, no clock, and not thread-safe. See journal/sflow.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "sampled/batches.h"
#include "sampled/pace.h"
#include "sampled/path_delay.h"
#include "sampled/pool_check.h"
#include "sampled/port_checks.h"
#include "sampled/recent_datagrams.h"
#include "sampled/reports.h"
#include "sampled/sample_queue.h"

namespace needlepoint::sampled {

class Exporter {
 public:
  Exporter(std::string name, Nanos window_length, std::vector<uint32_t> core_ports,
           std::vector<uint32_t> unsampled_ports = {});

  void Receive(Nanos now, std::string_view bytes);

  // As a PacketSource's. A window is read and described kLongestSampleDelay behind the clock.
  void SkipTo(Nanos time);
  void Read(Nanos until, PacketBatch& batch);
  WindowSamples Describe(Window window);
  // While it is held, the unit stays as it is, so that a long table can add up several windows.
  void HoldUnit(bool holds) { holds_unit_ = holds; }

  const Reports& reports() const { return accounts_.reports; }

 private:
  using SubAgentId = std::pair<Prefix, uint32_t>;
  struct Source {
    uint32_t sequence = 0;
    uint32_t drops = 0;
    uint32_t one_in = 0;
    Nanos heard = 0;
    PoolCheck pool;
  };
  struct SubAgent {
    bool IsBusy() const;
    Nanos LastSent() const { return heard - path.delay(); }

    uint32_t sequence = 0;
    uint32_t uptime_milliseconds = 0;
    Nanos heard = 0;
    int prompt_datagrams = 0;  // The last so many each followed closely on another.
    int steady_datagrams = 0;  // The same, within the longest delay.
    size_t most_samples = 1;   // In one datagram.
    int strangers = 0;         // Datagrams in its name that it cannot have sent.
    // Of the samples that its lost datagrams were taken to hold, those that no source has missed
    // yet.
    uint64_t presumed_lost = 0;
    Nanos presumed_at = 0;
    Batches batches;
    PathDelay path;
    Pace pace;
    RecentDatagrams recent;
    absl::flat_hash_map<uint64_t, Source> sources;
  };

  bool IsOutOfTurn(Nanos now, const SubAgent& agent) const;
  void TakeOutOfTurn(Nanos now, SubAgent& agent);
  // Gives the time from which the datagram's samples may be.
  Nanos Follow(Nanos now, SubAgent& agent, bool is_new);
  void Follow(Nanos now, const FlowSample& sample, SubAgent& agent);
  void CheckPool(Nanos now, const FlowSample& sample, uint64_t lost, PoolCheck& pool);
  void NoteLimit(Nanos now, size_t limit, const char* what);
  void NoteDirection(Nanos now, bool is_ingress);
  void Place(Nanos from, const SampleQueue::Sample& sample, double share);
  void NoteUndated(Nanos from, const SampleQueue::Sample& sample);
  void UndateBacklog(Nanos boundary);
  void NoteLoss(Nanos from, Nanos now, uint64_t packets);
  void NoteRate(Nanos from, Nanos now, uint32_t one_in);
  bool Owes(const SubAgentId& id, const SubAgent& agent, Nanos end) const;
  void CheckCounters(Window window, WindowSamples& samples);
  void ForgetTheGone();
  void ChooseUnit();
  uint32_t CopiesOf(const SampleQueue::Sample& sample);

  Accounts accounts_;
  std::map<SubAgentId, SubAgent> sub_agents_;
  std::map<Prefix, PortChecks> ports_;  // By agent.
  size_t sources_ = 0;
  std::optional<Nanos> first_heard_;
  Nanos heard_ = 0;
  Nanos last_sent_ = 0;
  bool samples_ingress_ = false;
  SflowDatagram datagram_;  // The latest.

  SampleQueue waiting_;
  uint32_t copies_left_ = 0;  // Of the first that waits, if it is begun.
  Nanos read_until_ = 0;
  bool has_yielded_ = false;  // In the open window, whose unit is then fixed.
  uint32_t unit_ = 1;
  bool has_unit_ = false;
  bool holds_unit_ = false;
  uint64_t draws_ = 0;
};

}  // namespace needlepoint::sampled
