#include "archive/borrower.h"

namespace needlepoint::archive {
namespace {

constexpr size_t kMaxUnfinishedSegments = 4;
constexpr Nanos kOwnDiskPatience = 2 * kSecond;  // In real time.

}  // namespace

void Borrower::Read(Wanted wanted, control::Callback<delivery::Batch> done) {
  const auto request = std::make_shared<Request>(Request{std::move(wanted), std::move(done)});
  BorrowIfSlow(request);
  archive_.Read(request->wanted, [this, request](absl::StatusOr<delivery::Batch> own) {
    if (!request->done) return;
    if (!absl::IsUnavailable(own.status()))
      return std::exchange(request->done, nullptr)(std::move(own));
    request->own_failure = own.status();
    Borrow(request);
  });
}

// The own disk may still answer first, and no peer may have the window.
void Borrower::BorrowIfSlow(const SharedRequest& request) {
  const double speed = std::max(1.0, context_.cluster.speed);
  context_.environment.After(static_cast<Nanos>(kOwnDiskPatience * speed), [this, request] {
    if (request->done) Borrow(request);
  });
}

void Borrower::Borrow(const SharedRequest& request) {
  if (std::exchange(request->is_queued, true)) return;
  requests_.push_back(request);
  if (requests_.size() == 1) BorrowFirst();
}

void Borrower::BorrowFirst() {
  const Inventory& inventory = archive_.inventory();
  const Window first = requests_.front()->wanted.first;
  const auto kept = std::ranges::find_if(unfinished_, [&](const SharedSegment& segment) {
    return contains(inventory.lineage.ValidIn(segment->id), first);
  });
  if (kept != unfinished_.end()) {
    const SharedSegment segment = std::move(*kept);
    unfinished_.erase(kept);
    return ReadFirst(segment);
  }
  fetcher_.Fetch(inventory, Layer::kCurrent, first, context_.index,
                 [this](absl::StatusOr<Segment> segment) {
                   if (!segment.ok()) return FinishFirst(segment.status());
                   ReadFirst(std::make_shared<const Segment>(*std::move(segment)));
                 });
}

void Borrower::ReadFirst(const SharedSegment& segment) {
  const Lineage& lineage = archive_.inventory().lineage;
  const Span valid = lineage.ValidIn(segment->id);
  const Wanted& wanted = requests_.front()->wanted;
  if (!contains(valid, wanted.first))
    return FinishFirst(absl::UnavailableError("the store was restored meanwhile"));
  context_.ComputeApart(
      kPackingLane,
      [segment, valid, wanted, ending = lineage.EndingOf(segment->id.lineage)] {
        return ReadSegment(*segment, wanted, valid.upper(), kBatchBytes, ending);
      },
      [this, segment, valid](absl::StatusOr<delivery::Batch> batch) {
        if (batch.ok() && batch->end < valid.upper()) unfinished_.push_back(segment);
        if (unfinished_.size() > kMaxUnfinishedSegments) unfinished_.pop_front();
        FinishFirst(std::move(batch));
      });
}

void Borrower::FinishFirst(absl::StatusOr<delivery::Batch> batch) {
  const SharedRequest request = std::move(requests_.front());
  requests_.pop_front();
  request->is_queued = false;
  if (!requests_.empty()) BorrowFirst();
  if (!request->done) return;
  if (!batch.ok() && request->own_failure.ok()) return BorrowIfSlow(request);
  std::exchange(request->done, nullptr)(batch.ok() ? std::move(batch) : request->own_failure);
}

}  // namespace needlepoint::archive
