// Some of a capture's records, by their numbers. It takes a bit for each, up to the last that it
// has.
#pragma once

#include <cstdint>
#include <vector>

namespace needlepoint {

struct RecordSet {
  void Add(uint64_t record) {
    if (record / 64 >= words.size()) words.resize(record / 64 + 1);
    words[record / 64] |= uint64_t{1} << record % 64;
  }
  bool Has(uint64_t record) const {
    return record / 64 < words.size() && (words[record / 64] >> record % 64 & 1) != 0;
  }

  std::vector<uint64_t> words;
};

}  // namespace needlepoint
