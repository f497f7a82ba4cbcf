// Runs this node's lookout, in the windows in which it has a post, and sends switches its pins.
// Nothing waits for it: if it is lost or late, the keys are pinned one window later.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "fetch/lookout.h"
#include "stream/committer.h"
#include "stream/puller.h"
#include "stream/questions.h"

namespace needlepoint::stream {

class LookAhead {
 public:
  LookAhead(const Context& context, PendingResults& results, Puller& puller, Committer& committer)
      : context_(context), results_(results), puller_(puller), committer_(committer) {}

  void Advance();

 private:
  void Begin(Window window);
  void Ask();
  void Conclude();

  const Context& context_;
  PendingResults& results_;
  Puller& puller_;
  Committer& committer_;
  std::optional<Window> window_;  // The last that it looked at.
  std::shared_ptr<const plan::Plan> plan_;
  Nanos read_time_ = 0;  // Of its program.
  std::optional<fetch::Lookout> lookout_;
  std::optional<Questions> questions_;  // Of the latest round.
  Nanos round_due_ = 0;                 // In awake time.
};

}  // namespace needlepoint::stream
