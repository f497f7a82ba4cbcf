#include "capture/capture_source.h"

#include <spdlog/spdlog.h>

#include "packet/frame_parser.h"
#include "packet/memory_source.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

size_t HeldBytes(const MemoryPacket& held) { return sizeof(held) + held.payload.size(); }

// Reads one run, window after window.
class RunReader {
 public:
  RunReader(const CaptureIndex& index, const CaptureIndex::Run& run, CaptureReader reader,
            size_t max_held_bytes)
      : index_(index), run_(run), reader_(std::move(reader)), max_held_bytes_(max_held_bytes) {}

  void SkipTo(Nanos time) { from_ = std::max(from_, time); }

  // The first that may have packets left, or kNever.
  Window NextWindow() const {
    const auto next = run_.lower_bound(WindowOf(from_, index_.window_length));
    return next == run_.end() ? kNever : next->first;
  }

  // Puts packets of that window into the empty batch. If none is left at all, moves past it.
  absl::Status Read(Window window, Nanos until, PacketBatch& batch) {
    const CaptureIndex::Span& span = run_.at(window);
    const Nanos end = (window + 1) * index_.window_length;
    Enter(window, span);
    NP_RETURN_IF_ERROR(ReadFile(span, std::min(until, end), end, batch));
    if (until < end) return absl::OkStatus();
    ReleaseHeld(window, batch);
    if (batch.size == 0) from_ = end;
    return absl::OkStatus();
  }

 private:
  void Enter(Window window, const CaptureIndex::Span& span) {
    while (!held_.empty() && held_.begin()->first < window) Forget(held_.begin());
    if (window >= first_unheld_ || reader_.record() < span.start.record) {
      reader_.Seek(span.start);
      first_unheld_ = kNever;
    }
  }

  // Stops at a packet of this window that is not before `until`.
  absl::Status ReadFile(const CaptureIndex::Span& span, Nanos until, Nanos end,
                        PacketBatch& batch) {
    NP_RETURN_IF_ERROR(reader_.status());
    CaptureReader::Record record;
    auto known = index_.known_times.lower_bound(reader_.record());  // The span's last is one.
    for (; !batch.Full() && reader_.record() <= span.last_record; reader_.Advance()) {
      if (!reader_.Peek(record)) return reader_.Changed();
      if (reader_.record() == known->first) [[unlikely]] {
        if (record.time != known->second) return reader_.Changed();
        ++known;
      }
      if (record.time < from_ || !index_.Take(record)) continue;
      if (index_.doubtful.Has(reader_.record())) continue;
      if (record.time >= end) {
        Hold(record);
      } else if (record.time < until) {
        AddFrame(record.time, record.frame, batch);
      } else {
        break;
      }
    }
    return absl::OkStatus();
  }

  void Hold(const CaptureReader::Record& record) {
    const Window window = WindowOf(record.time, index_.window_length);
    if (window >= first_unheld_) return;
    MemoryPacket& held = held_[window].emplace_back(MemoryPacket{.time = record.time});
    held.payload = ParseFrame(record.frame, held.packet);
    held_bytes_ += HeldBytes(held);
    while (held_bytes_ > max_held_bytes_) {
      first_unheld_ = held_.rbegin()->first;
      Forget(std::prev(held_.end()));
    }
  }

  void ReleaseHeld(Window window, PacketBatch& batch) {
    const auto found = held_.find(window);
    if (found == held_.end()) return;
    for (auto& packets = found->second; !batch.Full() && !packets.empty(); packets.pop_back()) {
      const MemoryPacket& held = packets.back();
      if (held.time >= from_) batch.Add(held.time, held.packet, held.payload);
      held_bytes_ -= HeldBytes(held);
    }
  }

  void Forget(std::map<Window, std::vector<MemoryPacket>>::iterator window) {
    for (const MemoryPacket& held : window->second) held_bytes_ -= HeldBytes(held);
    held_.erase(window);
  }

  const CaptureIndex& index_;
  const CaptureIndex::Run& run_;
  CaptureReader reader_;
  const size_t max_held_bytes_;

  Nanos from_ = 0;  // Every earlier packet has been yielded or skipped.
  std::map<Window, std::vector<MemoryPacket>> held_;
  size_t held_bytes_ = 0;
  Window first_unheld_ = kNever;  // From this window on, packets were passed over.
};

class CaptureSource : public PacketSource {
 public:
  CaptureSource(std::shared_ptr<const CaptureIndex> index, std::vector<RunReader> runs,
                uint32_t switch_index, uint32_t site_index)
      : index_(std::move(index)),
        runs_(std::move(runs)),
        switch_index_(switch_index),
        site_index_(site_index) {}

  bool Lacks(Window window) const override {
    // Interfaces are written in turns, so what was added may be a little older than the last
    // packet.
    const bool is_late = window >= WindowOf(index_->extent.last - kSecond, index_->window_length);
    return boost::icl::contains(index_->lacking, window) || (is_late && HasGrown());
  }

  bool IsEmpty(Window window) const override {
    return std::ranges::none_of(index_->runs,
                                [&](const auto& run) { return run.contains(window); });
  }

  bool CanWait() const override { return true; }

  void SkipTo(Nanos time) override {
    for (RunReader& run : runs_) run.SkipTo(time);
  }

  absl::Status Read(Nanos until, PacketBatch& batch) override {
    batch.Clear();
    batch.switch_index = switch_index_;
    batch.site_index = site_index_;
    const Nanos length = index_->window_length;
    for (Window window = NextWindow(); window != kNever && window * length < until;
         window = NextWindow()) {
      for (RunReader& run : runs_) {
        if (run.NextWindow() == window) NP_RETURN_IF_ERROR(run.Read(window, until, batch));
        if (batch.size > 0) return absl::OkStatus();
      }
      if (until < (window + 1) * length) break;
    }
    return absl::OkStatus();
  }

 private:
  Window NextWindow() const {
    Window next = kNever;
    for (const RunReader& run : runs_) next = std::min(next, run.NextWindow());
    return next;
  }

  bool HasGrown() const {
    const auto is_new_or_longer = [&](const auto& file) {
      const auto known = index_->sizes.find(file.first);
      return known == index_->sizes.end() ||
             (known->second != file.second &&
              std::ranges::count(index_->pieces, file.first.filename(),
                                 &std::filesystem::path::filename) > 0);
    };
    const bool grown = std::ranges::any_of(SizesOfPieces(index_->pieces[0]), is_new_or_longer);
    if (grown && !std::exchange(warned_, true)) {
      spdlog::warn("{} is still being written, so results are degraded from its last packet on",
                   index_->pieces.back().string());
    }
    return grown;
  }

  const std::shared_ptr<const CaptureIndex> index_;
  std::vector<RunReader> runs_;
  const uint32_t switch_index_;
  const uint32_t site_index_;
  mutable bool warned_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PacketSource>> ReplayCapture(
    std::shared_ptr<const CaptureIndex> index, uint32_t switch_index, uint32_t site_index,
    size_t max_held_bytes) {
  std::vector<RunReader> runs;
  for (const CaptureIndex::Run& run : index->runs) {
    // The last run is nearly all of a shuffled capture, so half of the memory is its own.
    const size_t half = max_held_bytes / 2;
    const size_t share = half / index->runs.size() + (&run == &index->runs.back() ? half : 0);
    NP_ASSIGN_OR_RETURN(CaptureReader reader, index->OpenReader());
    runs.emplace_back(*index, run, std::move(reader), share);
  }
  return std::make_unique<CaptureSource>(std::move(index), std::move(runs), switch_index,
                                         site_index);
}

}  // namespace needlepoint
