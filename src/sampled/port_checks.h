// Accounts for the ports of one sFlow agent: it checks their counters against their samples, and
// decides how far a sample counts whose direction is unclear. See journal/sflow-accounting.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "sampled/audit.h"
#include "sampled/open_windows.h"
#include "sampled/reports.h"
#include "sampled/sflow_datagram.h"

namespace needlepoint::sampled {

inline constexpr Nanos kLongestCounterPeriod = 65 * kSecond;

// What all the agents of one switch share.
struct Accounts {
  void ReportSilence(Nanos now, const Prefix& agent, uint32_t sub_agent);

  std::string name;  // The switch's.
  std::vector<uint32_t> core_ports;
  std::vector<uint32_t> unsampled_ports;  // Their counters are not compared with samples.
  OpenWindows open;
  Reports reports;
  size_t ports = 0;
  uint32_t sparsest = 0;  // Of all sources' rates, if any is known.
};

// How far counters have got. Several agents' add up in one.
struct Coverage {
  bool has_counters = false;
  bool lacks_counters = false;  // Some port has samples that no counters can confirm.
  // All ports' counters have been compared with their samples between these.
  Nanos from = 0;
  Nanos until = kNever;
};

class PortChecks {
 public:
  static constexpr size_t kMostPorts = 131'072;  // Of all agents.

  PortChecks(Prefix agent, Nanos now) : agent_(agent), began_(now) {}

  // Gives the chance with which it is to count in lower bounds. It raises upper bounds in any case.
  // None if its packet is counted at another port or switch.
  std::optional<double> AddSample(Nanos now, const FlowSample& sample, Accounts& accounts);
  void AddLoss(uint64_t packets) { lost_ += packets; }  // That a gap has shown, at any port.
  void AddCounters(Nanos now, uint32_t sub_agent, const PortCounters& counters, Accounts& accounts);
  void AddMember(Nanos now, const BundleMember& member, Accounts& accounts);
  void Restart(uint32_t sub_agent);

  // Whether a port fell short around then, so that its samples may have waited in a queue.
  bool WasShortAt(Nanos time) const;
  // Whether the port's counters have agreed with its samples in a span that began since then.
  bool HasAgreedSince(uint32_t port, Nanos time) const;
  bool HasCountersOf(uint32_t port) const;
  bool Awaits(uint32_t sub_agent) const;  // The counters of any port.
  size_t size() const { return ports_.size(); }

  // Adds what the window lacks. A port's shortfall is taken to go on until its next counters.
  // `last_sent` tells when a sub-agent was last heard to send.
  void Describe(Window window, const std::function<Nanos(uint32_t)>& last_sent,
                WindowSamples& samples, Coverage& coverage, Accounts& accounts);

 private:
  struct Port {
    bool is_ignored = false;
    bool is_virtual = false;  // Its packets also pass other ports, where they may be sampled.
    uint32_t bundle = 0;
    uint32_t former_bundle = 0;       // A link is in none while it is down, and then comes back.
    std::optional<Nanos> joined_at;   // Since then it may be in a bundle that it has not named.
    std::optional<Nanos> sampled_at;  // Of a sample that its counters should count.
    std::optional<Nanos> entered_at;  // Of one that clearly came in there.
    std::optional<Nanos> left_at;
    std::optional<Nanos> unclear_at;
    int64_t one_in = 0;

    std::optional<Nanos> polled_at;  // Its counters last came, from that sub-agent.
    uint32_t sub_agent = 0;
    Nanos period = 0;
    std::optional<PortCounters> reading;  // With which `open` began.
    uint64_t lost_at_reading = 0;
    Span open;
    Nanos checked_from = kNever;
    Nanos checked_until = 0;
    Nanos agreed_from = 0;  // Its last span began, if that agreed.

    ShortfallWatch shortfalls;
    uint64_t missed = 0;    // In the last span, like the next.
    uint64_t trickled = 0;  // Too few to have had a sample for sure.
    // Its last run of shortfalls began with that span, was last seen, and ended at a reading.
    Nanos short_from = kNever;
    Nanos short_at = 0;
    Nanos short_until = 0;

    ExcessWatch excesses;
    double share = 1;  // Of its samples, that its counters bear out.
  };

  Port* Find(Nanos now, uint32_t index, Accounts& accounts);
  bool EnteredElsewhere(Nanos now, const FlowSample& sample, const Port& source) const;
  bool MayHaveJoined(Nanos now, const FlowSample& sample, Port& port) const;
  void CreditInput(Nanos now, const FlowSample& sample, bool is_bundle, Accounts& accounts);
  double ShareOfUnclear(Nanos now, const FlowSample& sample, Port& port, Accounts& accounts);
  bool IsJudged(const Port& port) const;
  std::optional<Span> Close(Nanos now, const PortCounters& counters, Port& port) const;
  void CheckShortfall(Nanos now, uint32_t index, const Span& span, Port& port, Accounts& accounts);
  void CheckExcess(Nanos now, uint32_t index, const Span& span, Port& port, Accounts& accounts);
  void NoteEgress(Nanos now, Nanos since, Port& port, Accounts& accounts);

  Prefix agent_;
  Nanos began_;
  absl::flat_hash_map<uint32_t, Port> ports_;
  Port spare_;  // Stands for any past the limit.
  uint64_t lost_ = 0;
  bool has_too_many_ = false;
  bool has_counters_ = false;
  // Unclear samples count in full once a busy port's counters have agreed, unless there is any sign
  // that the agent samples at egress.
  bool has_agreed_ = false;
  bool trusts_unclear_ = false;
  std::optional<Nanos> left_at_;  // The latest of any port, like the next.
  std::optional<Nanos> unclear_at_;
};

}  // namespace needlepoint::sampled
