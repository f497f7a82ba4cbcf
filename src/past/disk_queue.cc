#include "past/disk_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace needlepoint::past {
namespace {

constexpr size_t kWritingLane = 1'000'000;  // A switch's workers have the first ones.
constexpr size_t kSyncingLane = kWritingLane + 1;

constexpr int kMostWaitingWrites = 4;
constexpr Nanos kShortestSyncGap = 2 * kSecond;
constexpr Nanos kSyncGapOfDisk = 100 * kMillisecond;  // The store may need its time too.

}  // namespace

DiskQueue::DiskQueue(const Place& place, runtime::Environment& environment)
    : environment_(environment),
      writer_(std::make_shared<RingWriter>(place, environment.Random())),
      sync_gap_(std::max(kShortestSyncGap, place.switches * kSyncGapOfDisk)),
      synced_(environment.Steady() - static_cast<Nanos>(environment.Random() % sync_gap_)) {}

bool DiskQueue::IsFull() const {
  return writes_ - (being_written_ > 0 ? 1 : 0) >= kMostWaitingWrites;
}

void DiskQueue::Write(std::function<absl::Status(RingWriter&)> work,
                      std::function<void(const absl::Status&)> done) {
  WriteVerdicts();
  Run(std::move(work), std::move(done));
}

void DiskQueue::Run(std::function<absl::Status(RingWriter&)> work,
                    std::function<void(const absl::Status&)> done) {
  ++writes_;
  const auto outcome = std::make_shared<std::pair<absl::Status, std::set<std::filesystem::path>>>();
  environment_.OffloadApart(
      kWritingLane,
      [writer = writer_, outcome, work = std::move(work)] {
        outcome->first = work(*writer);
        outcome->second = writer->TakeChanged();
      },
      [this, outcome, done = std::move(done)] {
        --writes_;
        unsynced_.merge(outcome->second);
        Sync();
        done(outcome->first);
      });
}

void DiskQueue::Amend(const Verdict& verdict) {
  Verdict* last = unwritten_.size() > being_written_ ? &unwritten_.back() : nullptr;
  if (last != nullptr && last->stint == verdict.stint && last->raises == verdict.raises &&
      last->lifts == verdict.lifts && last->first <= verdict.first &&
      last->last >= verdict.first - 1) {
    last->last = std::max(last->last, verdict.last);
  } else {
    unwritten_.push_back(verdict);
  }
  WriteVerdicts();
}

void DiskQueue::WriteVerdicts() {
  if (being_written_ > 0 || unwritten_.empty()) return;
  being_written_ = unwritten_.size();
  Run([verdicts = unwritten_](RingWriter& writer) { return writer.Amend(verdicts); },
      [this](const absl::Status& written) {
        const auto count = static_cast<ptrdiff_t>(std::exchange(being_written_, 0));
        if (!std::exchange(amending_fails_, !written.ok()) && amending_fails_)
          spdlog::warn("cannot mark the recording yet: {}", std::string(written.message()));
        if (amending_fails_) return;
        unwritten_.erase(unwritten_.begin(), unwritten_.begin() + count);
        WriteVerdicts();
      });
}

void DiskQueue::Sync() {
  const Nanos now = environment_.Steady();
  if (syncing_ || holds_syncs_ || unsynced_.empty() || now - synced_ < sync_gap_) return;
  syncing_ = true;
  synced_ = now;
  environment_.OffloadApart(
      kSyncingLane,
      [sync = writer_->place().sync, paths = std::exchange(unsynced_, {})] {
        std::ranges::for_each(paths, sync);
      },
      [this] { syncing_ = false; });
}

}  // namespace needlepoint::past
