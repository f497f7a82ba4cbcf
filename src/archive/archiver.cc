#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include "base/time_format.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::archive {
namespace {

constexpr size_t kSegmentRecordBytes = 64 << 20;  // In memory, for each log.
// A segment is made early if the windows that wait take this part of what the store may keep.
constexpr size_t kSegmentsPerStore = 16;
constexpr size_t kSpanningPerRead = 32;
constexpr uint32_t kLabelsOnceLevel = 3;
constexpr Nanos kListingPeriod = 30 * kSecond;
constexpr Nanos kGraceOfLowerKeep = kSecond * 3'600 * 24 * 7;
constexpr uint64_t kSparedBytesPerFailure = 64 << 20;  // They make room on a disk that is full.

// Adds the results under those keys, which the store must still have.
void AddResults(store::Store& store, std::vector<std::string> keys, delivery::Batch batch,
                const control::Callback<delivery::Batch>& done) {
  if (keys.empty()) return done(std::move(batch));
  store::Txn txn;
  for (; !keys.empty() && txn.then.size() < kSpanningPerRead; keys.pop_back()) {
    txn.then.push_back(store::Get({keys.back()}));
  }
  store.Run(std::move(txn), [&store, done, keys = std::move(keys), batch = std::move(batch)](
                                const absl::StatusOr<store::TxnResult>& read) mutable {
    if (!read.ok()) return done(read.status());
    for (const std::vector<store::Entry>& found : read->entries) {
      if (found.empty()) return done(absl::AbortedError("a result has left the store"));
      absl::StatusOr<delivery::Record> record = delivery::kResultLog.Decode(found[0]);
      if (!record.ok()) continue;  // It is reported when its own window is archived.
      batch.records.push_back(std::make_shared<const delivery::Record>(*std::move(record)));
    }
    AddResults(store, std::move(keys), std::move(batch), done);
  });
}

// Adds the stretches and bundles that begin before the batch's end, and are stored after it.
// Also finds where the damaged ones began.
void AddSpanning(store::Store& store, delivery::Batch batch,
                 const control::Callback<delivery::Batch>& done) {
  const Window end = batch.end;
  Window from = end;
  for (const store::RepeatedWindows& one : batch.damaged) from = std::min(from, one.last);
  auto add = [&store, done, batch = std::move(batch)](
                 const absl::StatusOr<std::vector<store::Entry>>& spanning) mutable {
    if (!spanning.ok()) return done(spanning.status());
    std::vector<std::string> keys;
    for (const store::Entry& entry : *spanning) {
      const std::optional<store::RepeatedWindows> one = store::ParseRepeated(entry);
      if (!one) continue;
      if (one->last >= batch.end) keys.push_back(store::kResults.Key(one->last, one->query));
      for (store::RepeatedWindows& damaged : batch.damaged) {
        if (damaged.last == one->last && damaged.query == one->query) damaged = *one;
      }
    }
    // The floor shows that none was deleted before it was read.
    store.Run({.then = {store::kFloor.Read()}},
              [&store, done, keys,
               batch = std::move(batch)](const absl::StatusOr<store::TxnResult>& read) mutable {
                const auto floor =
                    read.ok() ? store::WindowMark::Decode(read->entries[0]) : read.status();
                if (!floor.ok()) return done(floor.status());
                if (*floor > batch.end) return done(delivery::PastRetention(batch.end, *floor));
                AddResults(store, std::move(keys), std::move(batch), done);
              });
  };
  store::ReadRepeats(
      store, from, [end](const auto& one) { return one.first < end; }, std::move(add));
}

}  // namespace

void Archiver::Start() {
  if (archive_.has_disk()) Beat();
}

Window Archiver::Unarchived() const {
  if (!Keeps()) return kNever;
  const Inventory& inventory = archive_.inventory();
  return lower(Windows(Span(inventory.floor, kNever)) - inventory.safe);
}

// It reads the inventory even while it works, so that a disk that hangs raises the alarm too.
void Archiver::Beat() {
  archive_.Survey([this](const absl::Status& surveyed) {
    if (surveyed.ok()) {
      Judge();
      if (!working_ && !saved_.ok()) archive_.RemoveExpired(kSparedBytesPerFailure);
      if (!std::exchange(working_, true)) Work();
    } else if (!store::MayPass(surveyed)) {
      standing_.problems = {
          fmt::format("Nothing is archived: {}.", std::string(surveyed.message()))};
    }
    context_.environment.After(control::kBeat, [this] { Beat(); });
  });
}

void Archiver::StepUnlessFailed(const absl::Status& status) {
  working_ = status.ok();
  if (!working_) return;
  archive_.Survey([this](const absl::Status& surveyed) {
    working_ = surveyed.ok();
    if (working_) Work();
  });
}

// Does the most urgent thing, and then looks again.
void Archiver::Work() {
  const Inventory& inventory = archive_.inventory();
  Lineage lineage = inventory.WithUndoneNoted();
  if (lineage.id == 0) {
    lineage.id = context_.environment.Random() | 1;
    return Write(inventory.PutLineage(lineage));
  }
  // What is dated after the restore was made by a wrong clock.
  if (contains(lineage.Undone(), kNever - 1) && source_.knows_time()) {
    lineage.SetUndone(lineage.Undone() -
                      Span(context_.WindowAt(context_.environment.Now()), kNever));
  }
  // After a stop, the closed windows are about to catch up.
  const Window behind =
      std::max<Window>(context_.WindowAt(context_.environment.Now()) - inventory.closed, 0);
  lineage.SetKeep(inventory.AgreedKeep(), inventory.closed, behind + WindowsIn(kGraceOfLowerKeep));
  if (lineage != inventory.lineage || inventory.lineage_is_new)
    return Write(inventory.PutLineage(lineage));
  if (context_.environment.Steady() >= next_listing_) {
    return archive_.List([this](const absl::Status& listed) {
      next_listing_ = context_.environment.Steady() + kListingPeriod;
      listed_ = listed;
      archive_.RemoveExpired();
      archive_.CheckOne();
      StepUnlessFailed(absl::OkStatus());
    });
  }
  const Windows held = archive_.Held();
  const Windows undone = archive_.Held(Layer::kUndone);
  const Windows in_memory = archive_.InMemory();
  const Nanos keep = context_.cluster.config.history_keep;
  if (held != inventory.held.at(context_.index) ||
      in_memory != inventory.in_memory.at(context_.index) ||
      undone != inventory.held_undone.at(context_.index) ||
      keep != inventory.keeps.at(context_.index)) {
    return Write(inventory.PutHeld(context_.index, held, in_memory, undone, keep));
  }
  const Window kept = Keeps() ? archive_.KeepFrom(WindowsIn(inventory.AgreedKeep())) : kNever;
  lineage.start = std::min(kept, inventory.floor);
  if (lineage.start > inventory.lineage.start) return Write(inventory.PutLineage(lineage));
  working_ = Keeps();
  if (!working_) return;
  if (saved_.ok()) return Gather();
  archive_.Flush([this](const absl::Status& flushed) {
    if (!unsaved_) saved_ = flushed;
    Gather();
  });
}

void Archiver::Gather() {
  if (unsaved_) return Save(*std::exchange(unsaved_, std::nullopt));
  if (const std::optional<Span> due = DueFromStore()) return ArchiveFromStore(*due);
  read_ = absl::OkStatus();
  CopyFromPeer();
}

Windows Archiver::Lacking(Layer layer) const {
  return archive_.inventory().OnlyArchived(layer) - archive_.Held(layer);
}

// While its disk fails, a planner spends its memory only on the windows that no disk has.
Windows Archiver::LeftToOthers(Layer layer) const {
  if (saved_.ok()) return {};
  const Inventory& inventory = archive_.inventory();
  return layer == Layer::kCurrent ? inventory.on_some_disk : inventory.undone_anywhere;
}

// The newest first, as readers want those most. What only a planner that is down has is passed
// over until the rest is copied, as each try costs seconds.
void Archiver::CopyFromPeer() {
  const auto left = [this](Layer one) {
    return Lacking(one) - passed_over_[one] - LeftToOthers(one);
  };
  const Layer layer = left(Layer::kCurrent).empty() ? Layer::kUndone : Layer::kCurrent;
  const Windows lacking = left(layer);
  working_ = !lacking.empty();
  if (!working_) return passed_over_.clear();
  // A later lineage's stretch would seem to cover the undone windows of an earlier one.
  const Window window = layer == Layer::kUndone ? lower(lacking) : upper(lacking) - 1;
  fetcher_.Fetch(archive_.inventory(), layer, window, context_.index,
                 [=, this](absl::StatusOr<Segment> segment) {
                   if (segment.ok()) return Save(*std::move(segment));
                   Windows elsewhere;
                   for (const Windows& held : archive_.inventory().HeldOf(layer)) {
                     if (!contains(held, window)) elsewhere += held;
                   }
                   passed_over_[layer] += lacking - elsewhere;
                   CopyFromPeer();
                 });
}

void Archiver::Write(store::Txn txn) {
  context_.store.Run(std::move(txn), [this](const absl::StatusOr<store::TxnResult>& written) {
    StepUnlessFailed(written.status());
  });
}

void Archiver::Save(Segment segment) {
  unsaved_ = segment;
  archive_.Add(std::move(segment), [this](const absl::Status& saved, bool held) {
    if (!saved.ok()) saved_ = saved;  // Only a flush shows that no earlier segment waits.
    if (held) unsaved_.reset();
    StepUnlessFailed(held ? absl::OkStatus() : saved);
  });
}

// The time may be kNever.
Window Archiver::WindowsIn(Nanos time) const {
  return time / context_.WindowLength() + (time % context_.WindowLength() > 0 ? 1 : 0);
}

Window Archiver::SegmentWindows() const {
  return std::min(kSegmentWindows, WindowsIn(context_.cluster.config.retention));
}

std::optional<Span> Archiver::DueFromStore() const {
  const Inventory& inventory = archive_.inventory();
  const Windows waiting = Windows(Span(inventory.floor, inventory.closed)) - archive_.Held() -
                          LeftToOthers(Layer::kCurrent);
  if (waiting.empty()) return std::nullopt;
  const Span span = *waiting.begin();
  const std::map<Window, size_t>& weights = source_.scales.bytes();
  size_t bytes = 0;
  for (auto at = weights.lower_bound(span.lower()); at != weights.end(); ++at) bytes += at->second;
  const bool due = inventory.closed - span.lower() >= SegmentWindows() ||
                   bytes >= source_.max_retained_bytes / kSegmentsPerStore ||
                   source_.ends.AreManyIn(span.lower(), span.upper());
  return due ? std::optional(span) : std::nullopt;
}

void Archiver::ArchiveFromStore(Span span) {
  using delivery::Batch;
  const auto unless_failed = [this](std::function<void(Batch)> then) {
    return [this, then = std::move(then)](absl::StatusOr<Batch> batch) {
      read_ = store::MayPass(batch.status()) ? absl::OkStatus() : batch.status();
      batch.ok() ? then(*std::move(batch)) : StepUnlessFailed(batch.status());
    };
  };
  const auto save = [this, span, lineage = archive_.inventory().lineage.id](const Batch& events,
                                                                            Batch results) {
    SegmentExtras extras{results.damaged, events.damaged, source_.level() >= kLabelsOnceLevel};
    std::erase_if(extras.damaged_events, [&](const auto& one) { return one.last >= results.end; });
    context_.ComputeApart(
        kPackingLane,
        [=, length = context_.WindowLength(), results = std::move(results)] {
          const auto later =
              std::ranges::lower_bound(events.records, results.end, {}, &delivery::Record::window);
          return MakeSegment(span.lower(), results.end, lineage, length, results.records,
                             {events.records.begin(), later}, extras);
        },
        std::bind_front(&Archiver::Save, this));
  };
  const auto read_results = [=, this](const Batch& events) {
    delivery::ReadBatch(source_.results, {}, span.lower(), events.end, kSegmentRecordBytes,
                        unless_failed([=, this](Batch results) {
                          AddSpanning(context_.store, std::move(results),
                                      unless_failed(std::bind_front(save, events)));
                        }));
  };
  delivery::ReadBatch(source_.events, {}, span.lower(), span.upper(), kSegmentRecordBytes,
                      unless_failed(read_results));
}

std::string Archiver::StartOf(Window window) const {
  return FormatInstant(window * context_.WindowLength());
}

void Archiver::NameLosses(const Windows& lost, std::vector<std::string>& problems) {
  const Inventory& inventory = archive_.inventory();
  if (const Windows frail = inventory.OnlyArchived(Layer::kCurrent) - inventory.on_some_disk;
      !frail.empty()) {
    problems.push_back(
        fmt::format("Some history from {} on is only in the planners' memory, so do not restart "
                    "them all until one can archive.",
                    StartOf(lower(frail))));
  }
  // Nothing mends a loss, so it is an alarm only for one retention.
  if (lost_ && !(lost - *lost_).empty()) lost_at_ = inventory.floor;
  lost_ = lost;
  if (!lost.empty() && inventory.floor - std::max(upper(lost), lost_at_) <
                           WindowsIn(context_.cluster.config.retention)) {
    problems.push_back(fmt::format(
        "History from {} on has a gap: results left the store, and no planner has them.",
        StartOf(lost.rbegin()->lower())));
  }
  const Windows before = std::exchange(lost_undone_, inventory.LostUndone());
  if (!(lost_undone_ - before).empty()) lost_undone_at_ = inventory.closed;
  if (!lost_undone_.empty() &&
      inventory.closed - lost_undone_at_ < WindowsIn(context_.cluster.config.retention)) {
    problems.push_back(fmt::format(
        "History from {} on has a gap: a restore undid results, and no planner has them any more.",
        StartOf(lower(lost_undone_))));
  }
}

void Archiver::Judge() {
  if (!Keeps()) {
    standing_ = {.bytes = archive_.Bytes()};
    return;
  }
  const Inventory& inventory = archive_.inventory();
  if (const Nanos now = context_.environment.Steady(); now >= next_deadline_) {
    next_deadline_ =
        now + static_cast<Nanos>(kCopyPatience * std::max(1.0, context_.cluster.speed));
    if (due_ == 0) due_ = inventory.floor;  // What had left the store was due before this start.
    overdue_ = std::exchange(due_, inventory.closed - SegmentWindows());
  }
  const Window first = std::max(inventory.lineage.start, context_.cluster.timeline.AtOrAfter(0));
  const Windows lost = inventory.Lost() & Span(first, kNever);
  const Windows unsafe = Windows(Span(first, overdue_)) - inventory.safe - lost;
  const absl::Status& disk = listed_.ok() ? saved_ : listed_;
  std::vector<std::string> problems;
  if (!disk.ok()) {
    problems.push_back(fmt::format(
        "Planner {} cannot archive: {}. Mend the disk, make room on it, or lower `[history] keep`.",
        context_.index, std::string(disk.message())));
  }
  if (!read_.ok()) {
    problems.push_back(fmt::format("Planner {} cannot archive: {}.", context_.index,
                                   std::string(read_.message())));
  }
  if (!unsafe.empty()) {
    problems.push_back(
        fmt::format("Too few planners have archived the results from {} on. The store keeps what "
                    "it has of them "
                    "until it needs the room, so bring back a planner or its disk.",
                    StartOf(lower(unsafe))));
  }
  NameLosses(lost, problems);
  const auto count = [](const Windows& windows) { return static_cast<Window>(length(windows)); };
  Standing next{
      .problems = std::move(problems),
      .disk_failing = !disk.ok(),
      .bytes = archive_.Bytes(),
      .lacking = count((Lacking(Layer::kCurrent) + Lacking(Layer::kUndone)) & Span(first, kNever)),
      .unsafe = count(unsafe),
      .lost = count(lost + lost_undone_)};
  if (next.problems.size() != standing_.problems.size()) {
    for (const std::string& problem : next.problems) spdlog::error("{}", problem);
    if (next.problems.empty()) spdlog::info("the archive is in order again");
  }
  standing_ = std::move(next);
}

}  // namespace needlepoint::archive
