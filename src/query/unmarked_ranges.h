// Tells a table of ranges whose header does not mark them from a table of single hosts.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "packet/prefix.h"
#include "query/table_header.h"

namespace needlepoint::query {

class UnmarkedRanges {
 public:
  // The header outlives it.
  UnmarkedRanges(const CsvHeader& header, const std::vector<std::string>& keys);

  // Takes each row as the file has it.
  void See(uint32_t line, std::span<const std::string> cells);

  // An error if a key and another column may give ranges, of which the key would match one end.
  absl::Status Check(const std::string& path) &&;

 private:
  // What two columns' headings say that they are, from least to most like ranges.
  enum class Named { kHosts, kNothing, kFromAndTo, kEnds, kStartAndSize };

  struct Span {
    Prefix low;
    Prefix high;
    bool key_is_low = false;
  };

  struct Candidate {
    size_t key = 0;  // These two are places in a row.
    size_t other = 0;
    Named named = Named::kNothing;
    uint32_t line = 0;    // The first that may have a range, or 0.
    std::string address;  // That line's key, if it has no length.
    std::vector<Span> spans;
  };

  static Named ByHeadings(const std::string& key, const std::string& other);
  static bool AreLikeRanges(std::vector<Span> spans, bool may_cross);

  const CsvHeader& header_;
  std::vector<Candidate> candidates_;
};

}  // namespace needlepoint::query
