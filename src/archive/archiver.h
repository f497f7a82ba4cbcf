// Keeps a planner's archive whole, behind the commit. Every planner runs one.
//
// It archives each closed window that the store still has, copies the others from its peers, and
// tells the store what it holds. Closed windows never change, so the planners need no agreement.
#pragma once

#include "archive/archive.h"
#include "archive/fetcher.h"
#include "archive/recent_ends.h"
#include "delivery/scales.h"

namespace needlepoint::archive {

// A segment is made once so many windows wait, or those of the retention if they are fewer.
inline constexpr Window kSegmentWindows = 100;
// A window that is due a second copy raises the alarm after one to two of these, in real time.
inline constexpr Nanos kCopyPatience = 30 * kSecond;

class Archiver {
 public:
  struct Source {
    delivery::Feed& results;
    delivery::Feed& events;
    const delivery::Scales& scales;
    const RecentEnds& ends;
    size_t max_retained_bytes = 0;
    std::function<bool()> knows_time;
    std::function<uint32_t()> level;  // Of the cluster's protocol.
  };

  struct Standing {
    std::vector<std::string> problems;  // For an operator.
    bool disk_failing = false;
    uint64_t bytes = 0;
    Window lacking = 0;  // Windows that this planner has yet to copy.
    Window unsafe = 0;   // Windows that are overdue for a second copy, or for a first.
    Window lost = 0;
  };

  Archiver(const control::Context& context, Archive& archive, Source source)
      : context_(context), archive_(archive), source_(source) {}

  void Start();
  void Receive(protocol::SegmentPart part) { fetcher_.Receive(std::move(part)); }

  // The first window that the store must keep for the archive.
  Window Unarchived() const;

  const Standing& standing() const { return standing_; }

 private:
  void Beat();
  void Work();
  void Gather();
  void StepUnlessFailed(const absl::Status& status);
  void Write(store::Txn txn);
  void Save(Segment segment);
  bool Keeps() const { return archive_.has_disk() && archive_.inventory().AgreedKeep() > 0; }
  Window WindowsIn(Nanos time) const;
  Window SegmentWindows() const;
  std::optional<Span> DueFromStore() const;
  void ArchiveFromStore(Span span);
  Windows Lacking(Layer layer) const;
  Windows LeftToOthers(Layer layer) const;
  void CopyFromPeer();
  std::string StartOf(Window window) const;
  void NameLosses(const Windows& lost, std::vector<std::string>& problems);
  void Judge();

  const control::Context& context_;
  Archive& archive_;
  const Source source_;
  Fetcher fetcher_{context_.environment, context_.cluster.speed};
  bool working_ = false;
  std::map<Layer, Windows> passed_over_;
  Nanos next_listing_ = std::numeric_limits<Nanos>::min();  // These two are on the steady clock.
  Nanos next_deadline_ = std::numeric_limits<Nanos>::min();
  Window due_ = 0;      // Earlier windows are to be safe by the next deadline,
  Window overdue_ = 0;  // and these were by the last.
  absl::Status listed_;
  absl::Status saved_;
  absl::Status read_;  // From the store, if it will not pass by itself.
  // One for which not even the archive's memory has room, so that it costs the store no more reads.
  std::optional<Segment> unsaved_;
  std::optional<Windows> lost_;
  Window lost_at_ = 0;  // The floor when those last grew.
  Windows lost_undone_;
  Window lost_undone_at_ = 0;  // What was closed when those last grew.
  Standing standing_;
};

}  // namespace needlepoint::archive
