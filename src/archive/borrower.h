// Reads the history for outputs, which cannot move to another planner as a client can. What this
// planner's archive does not give is read from a peer's, so a disk that is full, fails or hangs
// stops no output.
#pragma once

#include <deque>

#include "archive/archive.h"
#include "archive/fetcher.h"

namespace needlepoint::archive {

class Borrower : public delivery::OlderRecords {
 public:
  Borrower(const control::Context& context, Archive& archive)
      : context_(context), archive_(archive) {}

  void Receive(protocol::SegmentPart part) { fetcher_.Receive(std::move(part)); }

  void FindOldest(Window wanted, control::Callback<Window> done) override {
    archive_.FindOldest(wanted, std::move(done));
  }
  void Read(Wanted wanted, control::Callback<delivery::Batch> done) override;
  Window NextKept(Window gone) const override { return archive_.NextKept(gone); }

 private:
  using SharedSegment = std::shared_ptr<const Segment>;
  struct Request {
    Wanted wanted;
    control::Callback<delivery::Batch> done;  // Null once it is answered.
    absl::Status own_failure;
    bool is_queued = false;
  };
  using SharedRequest = std::shared_ptr<Request>;

  void BorrowIfSlow(const SharedRequest& request);
  void Borrow(const SharedRequest& request);
  void BorrowFirst();
  void ReadFirst(const SharedSegment& segment);
  void FinishFirst(absl::StatusOr<delivery::Batch> batch);

  const control::Context& context_;
  Archive& archive_;
  Fetcher fetcher_{context_.environment, context_.cluster.speed};
  std::deque<SharedRequest> requests_;  // The first is under way.
  std::deque<SharedSegment>
      unfinished_;  // Those that a reader will come back to, the oldest first.
};

}  // namespace needlepoint::archive
