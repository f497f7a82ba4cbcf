// The segments on one planner's disk, and the reading of them. Its disk is used on other threads.
#pragma once

#include "archive/buffered_disk.h"
#include "archive/inventory.h"
#include "archive/segment.h"

namespace needlepoint::archive {

inline constexpr size_t kBatchBytes = 2 << 20;
inline constexpr size_t kPartBytes = 256 << 10;  // In a SegmentPart, but for a segment's last.
inline constexpr size_t kMaxBufferedBytes = 256 << 20;  // Of segments that wait for a failing disk.

// Threads of their own, so that a slow disk or a long reading delays neither plans nor alerts.
inline constexpr size_t kWritingLane = 0;
inline constexpr size_t kReadingLane = 1;
inline constexpr size_t kPackingLane = 3;  // It uses no disk. Feeds have the one before.

class Archive : public delivery::OlderRecords {
 public:
  using Done = std::function<void(absl::Status)>;

  // Without a disk, history starts at the store's floor.
  Archive(const control::Context& context, std::shared_ptr<Disk> disk)
      : context_(context),
        disk_(disk ? std::make_shared<BufferedDisk>(std::move(disk), kMaxBufferedBytes) : nullptr) {
  }

  bool has_disk() const { return disk_ != nullptr; }

  // Reads the inventory again. It finds `backup_end` by itself, when a new lineage needs that.
  void Survey(Done done, bool for_client = false, std::optional<Window> backup_end = std::nullopt);
  const Inventory& inventory() const { return inventory_; }

  Windows Held(Layer layer = Layer::kCurrent) const {
    return ShelfOf(layer).held & Span(inventory_.lineage.start, kNever);
  }
  Windows InMemory() const;  // Of the windows held, those that the disk has yet to take.
  // The windows whose history is that from before a restore, on whichever planner's disk.
  Windows Undone() const;
  bool HasOnlyOwnFiles() const;  // As far as the store can show.
  uint64_t Bytes() const;

  // The first window to keep, if so many windows with results are to be kept. No clock has a say,
  // and a stop or a leap of any length counts as one window.
  Window KeepFrom(int64_t windows) const;

  void FindOldest(Window wanted, control::Callback<Window> done) override;
  void Read(Wanted wanted, control::Callback<delivery::Batch> done) override {
    ReadLayer(Layer::kCurrent, wanted, done);
  }
  void ReadLayer(Layer layer, const Wanted& wanted, const control::Callback<delivery::Batch>& done);
  Window NextKept(Window gone) const override;
  void Serve(protocol::NodeId peer, const protocol::FetchSegment& fetch);

  // Finds what is on the disk now. After an error, only what is in memory is held, and nothing is
  // written.
  void List(Done done);
  // A segment that cannot be written is held in memory, if there is room.
  void Add(Segment segment, std::function<void(absl::Status written, bool held)> done);
  // Writes what is in memory. If that fails, it drops what other planners have written.
  void Flush(Done done);
  // It also removes about so many bytes of the files that are spared, the oldest first.
  void RemoveExpired(uint64_t of_spared = 0);
  // Reads one segment whole, so that damage is found while another planner has a copy.
  void CheckOne();

 private:
  // The windows that are read from one segment. Segments may overlap, but pieces do not.
  struct Piece {
    Window first = 0;
    Window end = 0;
    SegmentId segment;
  };

  struct Shelf {
    void Add(const SegmentId& segment, const Windows& valid);

    std::map<Window, Piece> pieces;  // By their ends.
    Windows held;                    // Those of the pieces.
  };

  const Shelf& ShelfOf(Layer layer) const { return layer == Layer::kCurrent ? current_ : undone_; }
  const Piece* Find(Layer layer, Window window) const;
  Ending EndingOf(Layer layer, const Piece& piece) const;
  void MakePieces();
  void MakeUndonePieces();
  absl::Status CatchingUp(Layer layer, Window window) const;
  Window Oldest() const;
  // Runs `work` in the writing lane. If the disk hangs, it is run on this thread instead, with an
  // error that it must give in place of using the disk.
  void UseDisk(auto work, auto done);
  void Remove(const std::string& name);
  void Check(const std::string& name);
  // Forgets a segment that is damaged, so that it is copied again.
  absl::Status Unreadable(const std::string& name, const absl::Status& why);

  const control::Context& context_;
  const std::shared_ptr<BufferedDisk> disk_;
  Inventory inventory_;
  struct File {
    SegmentId segment;
    uint64_t bytes = 0;
  };
  std::map<std::string, File> files_;  // By name. Also those of other lineages.
  bool listed_ = false;
  bool hangs_ = false;
  absl::Status listing_;            // The last.
  std::set<std::string> buffered_;  // The names of the files that are in memory.
  Shelf current_;
  Shelf undone_;
};

}  // namespace needlepoint::archive
