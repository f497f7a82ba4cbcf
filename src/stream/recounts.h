// Finds the live switches that count packets again which have entered at another, as one does whose
// port towards that is not in [core_ports]. It compares their samples: see packet/transit_sample.h.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "packet/packet.h"

namespace needlepoint::stream {

class Recounts {
 public:
  explicit Recounts(Nanos window_length) : window_length_(window_length) {}

  bool HasSample(Window window, uint32_t switch_index) const;
  void AddSample(Window window, uint32_t switch_index, std::vector<uint64_t> marks);

  // A node sees only the windows that it pulls, so each switch keeps the last finding against it.
  std::optional<Window> Untold(uint32_t switch_index) const;
  void Hear(uint32_t switch_index, std::optional<Window> told, Window now);

  // The switches that have done it in that window or since, as far as the samples so far show.
  std::set<uint32_t> Since(Window window);
  // The same, for a person.
  std::vector<std::string> Problems(Window window, const Topology& topology);

 private:
  struct Samples {
    std::map<uint32_t, std::vector<uint64_t>> by_switch;
    bool judged = false;
    uint64_t last_added = 0;  // Of `added_`.
  };
  struct Finding {
    Window last = 0;
    uint32_t entry = UINT32_MAX;  // A switch at which some of the packets entered, if known.
    bool told = false;
  };

  void Judge(Window window, Samples& samples);

  const Nanos window_length_;
  std::map<Window, Samples> samples_;
  uint64_t added_ = 0;
  std::map<uint32_t, Finding> found_;  // By switch.
};

}  // namespace needlepoint::stream
