// Tells the operator of the faults that a stream node meets, and of their causes.
#pragma once

#include <array>
#include <map>
#include <string>

#include "stream/finished.h"
#include "stream/links.h"

namespace needlepoint::stream {

// A fault gets a line when it begins and when it ends. Each topic has a few lines a minute, and its
// next line says how many were left out.
class FaultLog {
 public:
  FaultLog(const Context& context, const Links& links, const PendingResults& results)
      : context_(context), links_(links), results_(results) {}

  // In each step: looks whether the node reaches the store and the switches.
  void NoteReach();
  void NotePause();
  // `cause` is said of the result's owner.
  void NoteTakeover(const Pending& pending, std::string_view cause);
  void NoteCommitted(const Finished& finished);

 private:
  enum Topic : uint8_t { kStore, kReach, kPause, kTakeover, kSwitch, kTopics };
  struct Allowance {
    SlidingSum written;
    int64_t left_out = 0;
  };

  std::string_view WhyNamed(uint32_t switch_index, Window window) const;
  void Write(Topic topic, const std::string& line);

  const Context& context_;
  const Links& links_;
  const PendingResults& results_;
  std::array<Allowance, kTopics> allowances_;
  bool lacks_store_ = false;
  bool lacks_switches_ = false;
  std::map<uint32_t, Window> taken_over_;  // By owner, the latest.
  std::map<uint32_t, Window> named_;       // By switch, likewise.
};

}  // namespace needlepoint::stream
