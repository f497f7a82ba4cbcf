// Finds the records that show a packet for the second time. A router's capture of all its
// interfaces has a forwarded packet coming in and going out, and has a packet once more for each
// bond, bridge or VLAN interface that it passes.
#pragma once

#include <string>

#include "packet/directed_copies.h"
#include "packet/undirected_copies.h"

namespace needlepoint {

// Takes the records in the capture's order.
class CopyFinder {
 public:
  explicit CopyFinder(Nanos window_length)
      : copies_(window_length), on_one_link_(window_length, /*doubt_all=*/true) {}

  // Takes the record that the reader shows.
  void Add(const CaptureReader& reader, const CaptureReader::Record& record) {
    if (record.frame.link != Link::kEthernet || record.direction != Direction::kUnknown ||
        reader.HasSeveralInterfaces() || searching_one_link_) [[unlikely]] {
      Check(reader, record);
    }
  }

  // Adds a sentence to `warnings` for each finding.
  Copies Finish(std::vector<std::string>& warnings);

 private:
  void Check(const CaptureReader& reader, const CaptureReader::Record& record);
  bool ShowsBothSidesOfARouter() const { return 4 * on_one_link_.count() > searched_on_one_link_; }

  Copies copies_;
  DirectedCopies directed_;
  UndirectedCopies undirected_;
  Nanos latest_ = 0;
  bool out_of_order_ = false;

  // A capture of one interface is taken as it is, unless its start shows both sides of a router, as
  // a mirror port or a merged file may. Whether its author wants both to count cannot be known.
  bool searching_one_link_ = true;
  uint64_t searched_on_one_link_ = 0;
  Copies on_one_link_;
  UndirectedCopies by_sender_;
};

}  // namespace needlepoint
