#include "archive/archive.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

namespace needlepoint::archive {
namespace {

constexpr size_t kSegmentsPerBatch = 64;
constexpr Nanos kDiskPatience = 20 * kSecond;  // In real time, and well within the janitor's.

// The window after the last that had a result at that revision, or 0 if the store cannot tell.
void ReadResultsEnd(store::Store& store, store::Revision revision,
                    const control::Callback<Window>& done) {
  if (revision == 0) return done(0);
  store::Txn txn{.then = store::CursorReads()};
  for (store::Operation& get : txn.then) get.as_of = revision;
  store.Run(std::move(txn), [done](const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok()) return absl::IsOutOfRange(read.status()) ? done(0) : done(read.status());
    const store::Cursors cursors = store::DecodeCursors(*read).value_or(store::Cursors{});
    Window end = 0;
    for (const auto& [query, cursor] : cursors.by_query) end = std::max(end, cursor.last + 1);
    done(end);
  });
}

}  // namespace

void Archive::Survey(Done done, bool for_client, std::optional<Window> backup_end) {
  const auto take = [=, this](const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok() || read->revision < inventory_.revision) return done(read.status());
    absl::StatusOr<Inventory> next =
        Inventory::Decode(*read, context_.cluster.config.planner_nodes,
                          context_.cluster.planner_zones, backup_end.value_or(0));
    if (!next.ok()) return done(next.status());
    if (disk_ && next->lineage_is_new && !backup_end) {
      return ReadResultsEnd(context_.store, next->epoch_revision,
                            [=, this](const absl::StatusOr<Window>& end) {
                              end.ok() ? Survey(done, for_client, *end) : done(end.status());
                            });
    }
    if (!disk_) next->lineage.start = next->floor;
    Lineage before = std::exchange(inventory_, *std::move(next)).lineage;
    before.start = std::max(before.start, inventory_.lineage.start);
    if (before != inventory_.lineage) MakePieces();
    done(absl::OkStatus());
  };
  context_.store.Run(Inventory::Reads(for_client, /*with_repeats=*/backup_end.has_value()), take);
}

uint64_t Archive::Bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, file] : files_) bytes += file.bytes;
  return bytes;
}

Window Archive::KeepFrom(int64_t windows) const {
  for (const auto& [end, piece] : std::views::reverse(current_.pieces)) {
    const SegmentId& segment = piece.segment;
    const Window unused = (segment.end - segment.first) - (piece.end - piece.first);
    windows -= std::max<int64_t>(segment.counted - unused, 0);
    if (windows <= 0) return piece.first;
  }
  return 0;
}

Windows Archive::Undone() const {
  if (disk_ && !listed_) return inventory_.lineage.Undone();
  return inventory_.undone_anywhere + Held(Layer::kUndone);
}

bool Archive::HasOnlyOwnFiles() const {
  return !files_.empty() && std::ranges::all_of(files_, [&](const auto& file) {
    return inventory_.lineage.Knows(file.second.segment);
  });
}

const Archive::Piece* Archive::Find(Layer layer, Window window) const {
  const std::map<Window, Piece>& pieces = ShelfOf(layer).pieces;
  const auto found = pieces.upper_bound(window);
  if (found == pieces.end() || window < inventory_.lineage.start) return nullptr;
  return found->second.first <= window ? &found->second : nullptr;
}

Ending Archive::EndingOf(Layer layer, const Piece& piece) const {
  if (layer == Layer::kCurrent) return inventory_.lineage.EndingOf(piece.segment.lineage);
  const Piece* next = Find(layer, piece.end);
  return {next != nullptr && next->segment.lineage == piece.segment.lineage ? kNever : piece.end};
}

void Archive::Shelf::Add(const SegmentId& segment, const Windows& valid) {
  for (const Span& span : valid - held)
    pieces[span.upper()] = {span.lower(), span.upper(), segment};
  held += valid;
}

void Archive::MakePieces() {
  current_ = {};
  for (const auto& [name, file] : files_) {
    current_.Add(file.segment, inventory_.lineage.ValidIn(file.segment, Layer::kCurrent));
  }
  MakeUndonePieces();
}

// If a backup was restored twice, the lineage that ended first is the one that saw a window live.
void Archive::MakeUndonePieces() {
  std::vector<const SegmentId*> segments;
  std::map<uint64_t, Window> ends;
  for (const auto& [name, file] : files_) {
    if (inventory_.lineage.ValidIn(file.segment, Layer::kUndone).empty()) continue;
    segments.push_back(&file.segment);
    ends[file.segment.lineage] = std::max(ends[file.segment.lineage], file.segment.end);
  }
  std::ranges::stable_sort(segments, {}, [&](const SegmentId* one) { return ends[one->lineage]; });
  undone_ = {};
  for (const SegmentId* one : segments)
    undone_.Add(*one, inventory_.lineage.ValidIn(*one, Layer::kUndone));
}

absl::Status Archive::CatchingUp(Layer layer, Window window) const {
  std::vector<size_t> holders;
  for (size_t planner = 0; planner < inventory_.held.size(); ++planner) {
    if (contains(inventory_.HeldOf(layer)[planner], window)) holders.push_back(planner);
  }
  if (holders.empty())
    return absl::UnavailableError(
        fmt::format("planner {} has yet to list its history", context_.index));
  return absl::UnavailableError(
      fmt::format("planner {} is catching up on history, and needs window {} from planner {}",
                  context_.index, window, fmt::join(holders, " or ")));
}

Window Archive::Oldest() const {
  const Windows lost = inventory_.Lost();
  return lost.empty() ? inventory_.lineage.start : upper(lost);
}

Window Archive::NextKept(Window gone) const {
  return lower((inventory_.anywhere + Held() + Span(inventory_.floor, kNever)) &
               Span(gone + 1, kNever));
}

void Archive::FindOldest(Window wanted, control::Callback<Window> done) {
  Survey([=, this](const absl::Status& surveyed) {
    if (!surveyed.ok()) return done(surveyed);
    const Windows lacking =
        Windows(Span(std::max(wanted, Oldest()), inventory_.floor)) - current_.held;
    if (!lacking.empty()) return done(CatchingUp(Layer::kCurrent, lower(lacking)));
    done(Oldest());
  });
}

void Archive::ReadLayer(Layer layer, const Wanted& wanted,
                        const control::Callback<delivery::Batch>& done) {
  if (Find(layer, wanted.first) == nullptr) {
    return Survey([this, layer, done, first = wanted.first](const absl::Status& surveyed) {
      if (!surveyed.ok()) return done(surveyed);
      done(contains(layer == Layer::kCurrent ? inventory_.anywhere : Undone(), first)
               ? CatchingUp(layer, first)
               : delivery::PastRetention(first, Oldest()));
    });
  }
  std::vector<Piece> pieces;
  Window end = wanted.first;
  Ending ending;
  for (const Piece* piece = nullptr;
       pieces.size() < kSegmentsPerBatch && (piece = Find(layer, end));) {
    if (piece->segment.reach <= wanted.last) pieces.push_back({end, piece->end, piece->segment});
    end = piece->end;
    ending = EndingOf(layer, *piece);
    if (end == ending.window) break;
  }
  if (layer == Layer::kUndone) ending = {end};  // So that no later batch has a window of this one.
  // With an error, it also gives the segment that failed.
  const auto read = [disk = disk_, pieces, wanted, end, ending] {
    using Outcome = std::pair<absl::StatusOr<delivery::Batch>, SegmentId>;
    delivery::Batch batch{.end = end};
    Wanted rest = wanted;
    size_t bytes = 0;
    for (const Piece& piece : pieces) {
      rest.first = piece.first;
      auto part = ReadSegment(*disk, piece.segment, rest, piece.end, kBatchBytes, ending);
      if (!part.ok()) return Outcome(part.status(), piece.segment);
      for (const delivery::SharedRecord& record : part->records) bytes += record->Bytes();
      std::ranges::move(part->records, std::back_inserter(batch.records));
      std::ranges::move(part->damaged, std::back_inserter(batch.damaged));
      if (part->end == piece.end && bytes < kBatchBytes) continue;
      batch.end = part->end;
      break;
    }
    return Outcome(std::move(batch), SegmentId{});
  };
  context_.ComputeApart(kReadingLane, read, [this, done](auto outcome) {
    auto& [batch, failed] = outcome;
    batch.ok() ? done(std::move(batch)) : done(Unreadable(failed.FileName(), batch.status()));
  });
}

void Archive::Serve(protocol::NodeId peer, const protocol::FetchSegment& fetch) {
  const auto answer = [this, peer, id = fetch.id](absl::StatusOr<std::string> bytes) {
    protocol::SegmentPart part{id};
    if (bytes.ok()) part.bytes = *std::move(bytes);
    context_.environment.Send(peer, std::move(part));
  };
  const Piece* piece =
      Find(fetch.undone.value_or(false) ? Layer::kUndone : Layer::kCurrent, fetch.window);
  if (piece == nullptr) return answer(absl::NotFoundError(""));
  // The peer refuses a damaged file, and would ask for it for as long as this planner claims it.
  if (fetch.offset == 0) Check(piece->segment.FileName());
  context_.ComputeApart(
      kReadingLane,
      std::bind_front(&Disk::Read, disk_, piece->segment.FileName(), fetch.offset, kPartBytes),
      answer);
}

void Archive::UseDisk(auto work, auto done) {
  const auto give_up = std::make_shared<std::function<void()>>(
      [work, done] { done(work(absl::DeadlineExceededError("its disk does not answer"))); });
  if (hangs_) return context_.environment.After(0, *give_up);
  context_.ComputeApart(kWritingLane, std::bind_front(std::move(work), absl::OkStatus()),
                        [this, give_up, done](auto outcome) {
                          hangs_ = false;
                          if (std::exchange(*give_up, nullptr)) done(std::move(outcome));
                        });
  const auto patience = static_cast<Nanos>(kDiskPatience * std::max(1.0, context_.cluster.speed));
  context_.environment.After(patience, [this, give_up] {
    if (!*give_up) return;
    hangs_ = true;
    std::exchange(*give_up, nullptr)();
  });
}

void Archive::List(Done done) {
  const auto list = [disk = disk_](const absl::Status& usable) {
    const absl::StatusOr<Disk::Sizes> listed = usable.ok() ? disk->List() : usable;
    Disk::Sizes sizes = listed.value_or(Disk::Sizes{});
    sizes.merge(disk->Buffered());
    std::map<std::string, File> files;
    for (const auto& [name, bytes] : sizes) {
      if (const auto segment = SegmentId::Parse(name)) files[name] = {*segment, bytes};
    }
    return std::pair(std::move(files), listed.status());
  };
  UseDisk(list, [this, done](auto listed) {
    if (absl::IsDeadlineExceeded(listed.second))
      return done(listed.second);  // Its files may be whole.
    listed_ = true;
    std::tie(files_, listing_) = std::move(listed);
    MakePieces();
    done(listing_);
  });
}

void Archive::Add(Segment segment, std::function<void(absl::Status, bool)> done) {
  const File file{segment.id, segment.bytes.size()};
  auto write = [disk = disk_, listing = listing_,
                segment = std::move(segment)](absl::Status usable) {
    usable.Update(listing);
    const std::string name = segment.id.FileName();
    const absl::Status written = usable.ok() ? disk->Write(name, segment.bytes) : usable;
    return std::pair(written, written.ok() || disk->Buffer(name, segment.bytes));
  };
  UseDisk(std::move(write), [this, file, done](const auto& outcome) {
    const auto& [written, held] = outcome;
    if (held) {
      files_[file.segment.FileName()] = file;
      if (!written.ok()) buffered_.insert(file.segment.FileName());
      const Lineage& lineage = inventory_.lineage;
      current_.Add(file.segment, lineage.ValidIn(file.segment, Layer::kCurrent));
      if (!lineage.ValidIn(file.segment, Layer::kUndone).empty()) MakeUndonePieces();
    }
    done(written, held);
  });
}

void Archive::Flush(Done done) {
  const auto flush = [disk = disk_, listing = listing_](absl::Status usable) {
    usable.Update(listing);
    const absl::Status flushed = usable.ok() ? disk->Flush() : usable;
    return std::pair(flushed, disk->Buffered());
  };
  UseDisk(flush, [this, done](const auto& outcome) {
    buffered_.clear();
    const size_t files = files_.size();
    for (const auto& [name, bytes] : outcome.second) {
      const auto file = files_.find(name);
      if (file == files_.end()) continue;
      // One stays, to try the disk with.
      if (buffered_.empty() ||
          !contains(inventory_.on_some_disk, inventory_.lineage.ValidIn(file->second.segment))) {
        buffered_.insert(name);
      } else {
        Remove(name);
        files_.erase(file);
      }
    }
    if (files_.size() < files) MakePieces();
    done(outcome.first);
  });
}

Windows Archive::InMemory() const {
  Windows windows;
  for (const std::string& name : buffered_) {
    if (const auto file = files_.find(name); file != files_.end())
      windows += inventory_.lineage.ValidIn(file->second.segment);
  }
  return windows;
}

void Archive::Remove(const std::string& name) {
  context_.environment.OffloadApart(kWritingLane, std::bind_front(&Disk::Remove, disk_, name),
                                    [] {});
}

void Archive::RemoveExpired(uint64_t of_spared) {
  const Window start = inventory_.lineage.start;
  const Window spared = inventory_.lineage.SparedFrom(inventory_.closed);
  for (auto* pieces : {&current_.pieces, &undone_.pieces})
    pieces->erase(pieces->begin(), pieces->upper_bound(start));
  std::erase_if(files_, [&](const auto& file) {
    const SegmentId& segment = file.second.segment;
    if (segment.end > start || !inventory_.lineage.Knows(segment)) return false;
    if (segment.end > spared) {
      if (of_spared == 0 || hangs_) return false;
      of_spared -= std::min(of_spared, file.second.bytes);
    }
    Remove(file.first);
    return true;
  });
}

void Archive::CheckOne() {
  for (const auto* pieces : {&current_.pieces, &undone_.pieces}) {
    if (pieces->empty()) continue;
    const auto drawn = static_cast<ptrdiff_t>(context_.environment.Random() % pieces->size());
    Check(std::next(pieces->begin(), drawn)->second.segment.FileName());
  }
}

void Archive::Check(const std::string& name) {
  context_.ComputeApart(
      kWritingLane,
      [disk = disk_, name]() -> absl::Status {
        NP_ASSIGN_OR_RETURN(std::string bytes, disk->Read(name, 0, UINT64_MAX));
        return CheckSegment(std::move(bytes)).status();
      },
      [this, name](const absl::Status& checked) {
        if (!checked.ok()) Unreadable(name, checked).IgnoreError();
      });
}

absl::Status Archive::Unreadable(const std::string& name, const absl::Status& why) {
  const std::string message = fmt::format("planner {} cannot read its history in {}: {}",
                                          context_.index, name, std::string(why.message()));
  if (absl::IsDataLoss(why) && files_.erase(name) > 0) {
    spdlog::error("{}; the file is set aside, and its windows are archived again", message);
    context_.environment.OffloadApart(kWritingLane, std::bind_front(&Disk::SetAside, disk_, name),
                                      [] {});
    MakePieces();
  }
  return absl::UnavailableError(message);
}

}  // namespace needlepoint::archive
