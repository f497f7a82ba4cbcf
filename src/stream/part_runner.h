// Runs parts of peers' runs, with what is left of this node's share of the budget.
#pragma once

#include <map>
#include <vector>

#include "stream/job_maker.h"

namespace needlepoint::stream {

// It holds one part for each peer, and commits nothing. A part that it drops is missing from its
// next pong, and the peer then finds another node.
class PartRunner {
 public:
  PartRunner(const Context& context, const DebtBook& book, JobMaker& maker)
      : context_(context), book_(book), maker_(maker) {}

  void Receive(uint32_t owner, messages::Delegate request);
  void Receive(uint32_t owner, const messages::Collect& collect);

  // Begins the parts of windows up to `closed`.
  void Begin(Window closed);

  // Stops the parts that are over, and answers for those that are asked for.
  void Conclude();

  // Drops those that have hardly begun, as they will do better elsewhere.
  void DeclineFresh();
  void AbandonAll() { parts_.clear(); }

  // Adds those that may want more rounds.
  void List(std::vector<Job*>& jobs) const;

  // Parts that are not over, whether or not they have begun.
  int64_t Unfinished() const;
  bool Empty() const { return parts_.empty(); }

  void Describe(uint32_t owner, messages::Pong& pong) const;

 private:
  struct Part {
    messages::Delegate request;
    Nanos received = 0;  // In awake time.
    std::unique_ptr<Job> job;
    std::optional<Nanos> ready;  // Since when it has been over.
    std::optional<messages::Collect> collect;
    bool answered = false;
  };

  const Debt* Find(const messages::Delegate& request) const;
  bool IsForlorn(const Part& part) const;
  void Answer(uint32_t owner, Part& part);

  const Context& context_;
  const DebtBook& book_;
  JobMaker& maker_;
  std::map<uint32_t, Part> parts_;  // By owner.
};

}  // namespace needlepoint::stream
