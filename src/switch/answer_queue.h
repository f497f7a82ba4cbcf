// Sends answers as far as a pull's credit goes, and keeps the rest for later pulls.
//
// It is only a cache: a stream node that is told that an answer is forgotten asks again.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/messages.h"

namespace needlepoint::switches {

class AnswerQueue {
 public:
  static constexpr int64_t kMaxBytes = 64 << 20;
  static constexpr Nanos kLongestWait = 4 * kSecond;  // For the next credit.

  // Empty for silence.
  using Answerer = absl::FunctionRef<std::optional<program::Section>(const program::Ask&)>;

  // Tickets should start at random, so that those of an earlier process match none of this one's.
  explicit AnswerQueue(uint64_t first_ticket, int64_t max_bytes = kMaxBytes)
      : max_bytes_(max_bytes), next_ticket_(first_ticket / 2 + 1) {}

  // Fills in the report's sections, and what it says of the turns. `now` never goes back.
  void Serve(protocol::Pull& pull, Nanos now, Answerer answer, protocol::Report& report);

  // Forgets the answers that have waited too long, and then the oldest while there are too many.
  void Trim(Nanos now);

 private:
  struct Queued {
    std::vector<program::Section> sections;
    std::vector<program::Ask> asks;  // If it may be cut.
    int64_t bytes = 0;
    Nanos since = 0;
  };

  void Keep(Queued queued, protocol::Report& report);
  std::optional<Queued> Take(uint64_t ticket);

  const int64_t max_bytes_;
  std::map<uint64_t, Queued> queued_;  // By ticket, and so the oldest first.
  int64_t bytes_ = 0;
  uint64_t next_ticket_;
};

}  // namespace needlepoint::switches
