// Checks a router's samples against its ports' counters, as an exporter that stalls or sheds
// samples may leave no gap in its sequence numbers. A loss within the sampling noise does not show.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "sampled/open_windows.h"
#include "sampled/sflow_datagram.h"

namespace needlepoint::sampled {

class PortChecks {
 public:
  struct Shortfall {
    uint32_t port = 0;
    int64_t counted = 0;
    int64_t estimated = 0;
  };

  void AddSample(Nanos now, const FlowSample& sample);
  void AddLoss(uint64_t packets) { lost_ += packets; }  // That a gap has shown, at any port.
  std::optional<Shortfall> AddCounters(Nanos now, const PortCounters& counters, OpenWindows& open);
  void Restart();
  // Whether a port fell short around then, so that its samples may have waited in a queue.
  bool WasShortAt(Nanos time) const;

  // Says whether it is checked. A port's shortfall is taken to go on until its next check.
  void Describe(Nanos start, Nanos end, WindowSamples& window);

 private:
  // Between two readings of the counters.
  struct Span {
    int64_t counted = 0;
    int64_t estimated = 0;
    int64_t lost = 0;
    int64_t one_in = 1;
  };
  struct Port {
    std::optional<PortCounters> reading;  // The last.
    Nanos read_at = 0;
    Nanos checked_from = 0;
    uint64_t lost_at_reading = 0;
    Span open;
    Span last;
    std::optional<Nanos> sampled_at;
    uint64_t missed = 0;  // In the last span.
    // Its last run of shortfalls began with that span, was last seen, and ended at a reading.
    Nanos short_from = kNever;
    Nanos short_at = 0;
    Nanos short_until = 0;
  };

  Port* Find(uint32_t index);
  static bool FallsShort(const Span& span);

  absl::flat_hash_map<uint32_t, Port> ports_;
  uint64_t lost_ = 0;
  bool has_too_many_ = false;
};

}  // namespace needlepoint::sampled
