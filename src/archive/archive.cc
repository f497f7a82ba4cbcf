#include "archive/archive.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

namespace needlepoint::archive {
namespace {

constexpr size_t kSegmentsPerBatch = 64;

}  // namespace

void Archive::Survey(Done done, bool for_client, bool with_repeats) {
  context_.store.Run(
      Inventory::Reads(for_client, with_repeats),
      [=, this](const absl::StatusOr<store::TxnResult>& read) {
        if (!read.ok() || read->revision < inventory_.revision) return done(read.status());
        absl::StatusOr<Inventory> next = Inventory::Decode(
            *read, context_.cluster.config.planner_nodes, context_.cluster.planner_zones);
        if (!next.ok()) return done(next.status());
        if (disk_ && next->lineage.id == 0 && !with_repeats) return Survey(done, for_client, true);
        if (!disk_) next->lineage.start = next->floor;
        const Lineage before = std::exchange(inventory_, *std::move(next)).lineage;
        if (before.id != inventory_.lineage.id || before.earlier != inventory_.lineage.earlier) {
          MakePieces();
        }
        done(absl::OkStatus());
      });
}

uint64_t Archive::Bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, file] : files_) bytes += file.bytes;
  return bytes;
}

Window Archive::KeepFrom(int64_t windows) const {
  for (const auto& [end, piece] : std::views::reverse(pieces_)) {
    const SegmentId& segment = piece.segment;
    const Window unused = (segment.end - segment.first) - (piece.end - piece.first);
    windows -= std::max<int64_t>(segment.counted - unused, 0);
    if (windows <= 0) return piece.first;
  }
  return 0;
}

const Archive::Piece* Archive::Find(Window window) const {
  const auto found = pieces_.upper_bound(window);
  if (found == pieces_.end() || window < inventory_.lineage.start) return nullptr;
  return found->second.first <= window ? &found->second : nullptr;
}

void Archive::AddPieces(const SegmentId& segment) {
  const Span valid = inventory_.lineage.ValidIn(segment);
  for (const Span& span : Windows(valid) - held_) {
    pieces_[span.upper()] = {span.lower(), span.upper(), segment};
  }
  held_ += valid;
}

void Archive::MakePieces() {
  pieces_.clear();
  held_.clear();
  for (const auto& [name, file] : files_) AddPieces(file.segment);
}

absl::Status Archive::CatchingUp(Window window) const {
  std::vector<size_t> holders;
  for (size_t planner = 0; planner < inventory_.held.size(); ++planner) {
    if (contains(inventory_.held[planner], window)) holders.push_back(planner);
  }
  return absl::UnavailableError(
      fmt::format("planner {} is catching up on history, and needs window {} from planner {}",
                  context_.index, window, fmt::join(holders, " or ")));
}

Window Archive::Oldest() const {
  const Windows lost = inventory_.Lost();
  return lost.empty() ? inventory_.lineage.start : upper(lost);
}

void Archive::FindOldest(Window wanted, control::Callback<Window> done) {
  Survey([=, this](const absl::Status& surveyed) {
    if (!surveyed.ok()) return done(surveyed);
    const Windows lacking = Windows(Span(std::max(wanted, Oldest()), inventory_.floor)) - held_;
    if (!lacking.empty()) return done(CatchingUp(lower(lacking)));
    done(Oldest());
  });
}

void Archive::Read(Wanted wanted, control::Callback<delivery::Batch> done) {
  if (Find(wanted.first) == nullptr) {
    return Survey([this, done, first = wanted.first](const absl::Status& surveyed) {
      if (!surveyed.ok()) return done(surveyed);
      done(contains(inventory_.anywhere, first) ? CatchingUp(first)
                                                : delivery::PastRetention(first, Oldest()));
    });
  }
  std::vector<Piece> pieces;
  Window end = wanted.first;
  Ending ending;
  for (const Piece* piece = nullptr; pieces.size() < kSegmentsPerBatch && (piece = Find(end));) {
    if (piece->segment.reach <= wanted.last) pieces.push_back({end, piece->end, piece->segment});
    end = piece->end;
    ending = inventory_.lineage.EndingOf(piece->segment.lineage);
    if (end == ending.window) break;
  }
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
  const Piece* piece = Find(fetch.window);
  if (piece == nullptr) return answer(absl::NotFoundError(""));
  // The peer refuses a damaged file, and would ask for it for as long as this planner claims it.
  if (fetch.offset == 0) Check(piece->segment.FileName());
  context_.ComputeApart(
      kReadingLane,
      std::bind_front(&Disk::Read, disk_, piece->segment.FileName(), fetch.offset, kPartBytes),
      answer);
}

void Archive::List(Done done) {
  context_.ComputeApart(
      kWritingLane,
      [disk = disk_]() -> absl::StatusOr<std::map<std::string, File>> {
        NP_ASSIGN_OR_RETURN(const Disk::Sizes sizes, disk->List());
        std::map<std::string, File> files;
        for (const auto& [name, bytes] : sizes) {
          if (const auto segment = SegmentId::Parse(name)) files[name] = {*segment, bytes};
        }
        return files;
      },
      [this, done](absl::StatusOr<std::map<std::string, File>> files) {
        files_.clear();
        if (files.ok()) files_.swap(*files);
        MakePieces();
        done(files.status());
      });
}

void Archive::Add(Segment segment, Done done) {
  const File file{segment.id, segment.bytes.size()};
  context_.ComputeApart(
      kWritingLane,
      std::bind_front(&Disk::Write, disk_, file.segment.FileName(), std::move(segment.bytes)),
      [this, file, done](const absl::Status& written) {
        if (written.ok()) {
          files_[file.segment.FileName()] = file;
          AddPieces(file.segment);
        }
        done(written);
      });
}

void Archive::RemoveExpired() {
  const Window start = inventory_.lineage.start;
  pieces_.erase(pieces_.begin(), pieces_.upper_bound(start));
  std::erase_if(files_, [&](const auto& file) {
    if (file.second.segment.end > start) return false;
    context_.environment.OffloadApart(kWritingLane,
                                      std::bind_front(&Disk::Remove, disk_, file.first), [] {});
    return true;
  });
}

void Archive::CheckOne() {
  if (pieces_.empty()) return;
  const auto drawn = static_cast<ptrdiff_t>(context_.environment.Random() % pieces_.size());
  Check(std::next(pieces_.begin(), drawn)->second.segment.FileName());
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
