// How old a sub-agent's samples can be, by when its datagrams come.
//
// After a silence, it sends what has piled up in a batch of datagrams. Those hold samples that were
// taken since the batch before, and the first two also hold what that one left over.
// See journal/sflow.md.
#pragma once

#include "sampled/window_samples.h"

namespace needlepoint::sampled {

class Batches {
 public:
  struct Arrival {
    Nanos came = 0;
    Nanos silence = 0;  // Since the last came.
    Nanos sent = 0;
    Nanos sent_before = 0;
    bool has_samples = false;
    bool prompt = false;  // It has samples, and follows too closely on the last to be a timer's.
    bool ends_stall = false;
  };

  explicit Batches(Nanos first_heard = 0) : from_(first_heard - kLongestSampleDelay) {}

  // Gives the time from which the datagram's samples may be.
  Nanos Follow(const Arrival& datagram);

 private:
  Nanos from_;  // Of the samples that come until `until_`.
  Nanos until_ = 0;
  Nanos left_over_from_ = 0;
  int left_over_ = 0;  // So many more of its datagrams may hold older samples.
  Nanos at_work_until_ = 0;
};

}  // namespace needlepoint::sampled
