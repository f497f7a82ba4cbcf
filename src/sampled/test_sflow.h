// Writes sFlow datagrams, for tests and benchmarks.
#pragma once

#include <string>
#include <vector>

#include "packet/bytes.h"
#include "sampled/sflow_datagram.h"

namespace needlepoint::sampled {

inline std::string Words(std::initializer_list<uint64_t> words) {
  std::string bytes;
  for (const uint64_t word : words) AppendBig(bytes, word, 4);
  return bytes;
}

// A sample or a record.
inline std::string Entry(uint32_t type, const std::string& content) {
  return Words({type, content.size()}) + content;
}

// With the frame's first 128 bytes.
inline std::string FlowEntry(const FlowSample& sample, const std::string& frame,
                             bool expanded = false) {
  std::string header = frame.substr(0, 128);
  header = Words({1, frame.size() + 4, 4, header.size()}) + header;
  header.resize((header.size() + 3) / 4 * 4);
  const std::string head =
      expanded ? Words({sample.sequence, sample.source_class, sample.source_index, sample.one_in,
                        sample.pool, sample.drops, 0, sample.input, 0, sample.output})
               : Words({sample.sequence, sample.source_class << 24 | sample.source_index,
                        sample.one_in, sample.pool, sample.drops, sample.input, sample.output});
  return Entry(expanded ? 3 : 1,
               head + Words({2}) + Entry(1001, Words({1, 0, 1, 0})) + Entry(1, header));
}

inline std::string CountersEntry(uint32_t port, uint32_t packets_in,
                                 std::optional<uint32_t> bundle = {}) {
  std::string counters = Words({port, 6, 0, 0, 1, 3, 0, 0, packets_in, 0, PortCounters::kUnknown});
  counters.resize(88);
  if (!bundle) return Entry(2, Words({0, port, 1}) + Entry(1, counters));
  const std::string member = Words({0, 0, 0, 0, *bundle}) + std::string(36, '\0');
  return Entry(2, Words({0, port, 2}) + Entry(1, counters) + Entry(7, member));
}

inline std::string Datagram(uint32_t sub_agent, uint32_t sequence, uint32_t uptime_milliseconds,
                            const std::vector<std::string>& samples) {
  std::string bytes =
      Words({5, 1, 0xc0000201, sub_agent, sequence, uptime_milliseconds, samples.size()});
  for (const std::string& sample : samples) bytes += sample;
  return bytes;
}

}  // namespace needlepoint::sampled
