// What an output sends its lines to.
#pragma once

#include <deque>

#include "api/limits.h"
#include "delivery/subscription.h"

namespace needlepoint::api {

// Takes one call at a time. It must outlive the running of its loop.
class Sink {
 public:
  using Lines = std::deque<delivery::Delivery>;
  struct Outcome {
    size_t finished = 0;  // Of the first lines. With a failure, it is one that was refused.
    absl::Status failure;
    Nanos pause = 0;  // At least this long, before the next call.
    bool blames_line = false;
  };
  virtual ~Sink() = default;

  // Starts a sentence, and has no secret.
  virtual std::string Name() const = 0;

  // Whether a line that comes again, after another planner has sent later ones, undoes those.
  virtual bool IsMisledByRepeats() const { return false; }

  // Whether a call may hang for much longer than an operator should wait to hear of it.
  virtual bool MayHang() const { return false; }

  // What the next leader's sink must know of the receiver's state, as text.
  virtual std::string Memory() const { return ""; }
  virtual void Recall(const std::string& /*memory*/) {}

  // After a call that found the receiver to have lost lines that it took: a position before those.
  // The sink sends nothing until this is taken.
  virtual std::optional<delivery::Position> TakeRewind() { return std::nullopt; }

  // That the next call would send.
  virtual size_t MostLines() const { return kMaxBatchEvents; }

  // Sends some of the first lines. A line may come a second time.
  virtual void Send(const Lines& lines, std::function<void(Outcome)> done) = 0;

  // Called now and then while no line waits, and first when this planner takes over.
  virtual void Refresh(bool is_first, std::function<void(absl::Status)> done) = 0;

  // A refresh can leave posts to be made. They come one at a time, whenever no line waits.
  virtual bool HasReposts() const { return false; }
  virtual void Repost(std::function<void(absl::Status)> done) { done(absl::OkStatus()); }
  virtual void DropReposts() {}
};

}  // namespace needlepoint::api
