// Every event repeats its query's labels, and earlier releases stored up to 80 kB of them. So the
// events in memory have a number in place of long labels, until they are sent.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace needlepoint::delivery {

struct LongLabels {
  bool empty() const { return by_number.empty(); }
  size_t Bytes() const;
  void Add(const LongLabels& others);

  // What an event has for these labels: their number, or themselves if they are short. The number
  // depends only on the labels.
  std::string Shorten(const std::string& labels);
  std::string Restore(const std::string& shortened) const;

  // The same for the labels of an event.
  void ShortenIn(std::string& event);
  std::string RestoreIn(std::string event) const;

  std::map<std::string, std::string> by_number;  // Both are JSON.
};

}  // namespace needlepoint::delivery
