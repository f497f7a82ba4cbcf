// Finds the live switches that count packets again which have entered at another, as one does whose
// port towards that is not in [core_ports]. It compares their samples: see packet/transit_sample.h.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet/copy_evidence.h"
#include "packet/packet.h"
#include "protocol/messages.h"

namespace needlepoint::stream {

class Recounts {
 public:
  using Span = protocol::WindowSpan;

  explicit Recounts(Nanos window_length) : window_length_(window_length) {}

  bool HasSamples() const { return !samples_.empty(); }  // Only live switches send any.
  bool HasSample(Span span, uint32_t switch_index) const;
  std::vector<Span> LongSamplesOf(uint32_t switch_index) const;
  // What a long window's samples show is put down to its first window. Shorter results have samples
  // of their own, and so need not suffer for what was over before them.
  void AddSample(Span span, uint32_t switch_index, std::span<const uint64_t> marks);

  // A node sees only the windows that it pulls, so each switch keeps the last finding against it.
  std::optional<Window> Untold(uint32_t switch_index) const;
  void Hear(uint32_t switch_index, std::optional<Window> told, Window now);

  // The switches that have done it in that window or since, as far as the samples so far show.
  std::set<uint32_t> Since(Window window);
  // For a person: those that samples have shown which end in that window or since.
  std::vector<std::string> Problems(Window window, const Topology& topology);

 private:
  struct Samples {
    std::map<uint32_t, PacketMarks> by_switch;
    std::optional<CopyPoll> poll;  // Unset if out of date.
    uint64_t last_added = 0;       // Of `added_`.
  };
  struct Finding {
    Window last = 0;
    std::optional<CopyWay> way;  // Of some of the packets, if known.
    bool told = false;
    Window sampled_through = 0;  // The end of the latest sample here that has shown it.
  };

  using Evidence = std::map<Window, CopyEvidence>;  // By the length of its spans.

  void Judge(Span windows, Samples& samples, Evidence& evidence);

  const Nanos window_length_;
  std::map<Span, Samples> samples_;
  uint64_t added_ = 0;
  uint64_t judged_ = 0;  // Of `added_`.
  Evidence settled_;     // Of the samples that it no longer holds, to which no switch can add.
  std::map<uint32_t, Finding> found_;  // By switch.
};

}  // namespace needlepoint::stream
