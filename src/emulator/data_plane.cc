#include "emulator/data_plane.h"

#include <algorithm>
#include <deque>
#include <map>

#include "emulator/answer.h"
#include "emulator/cut_packets.h"
#include "emulator/kernel.h"
#include "emulator/mirror_rate.h"
#include "emulator/taps.h"
#include "program/resources.h"

namespace needlepoint::emulator {
namespace {

constexpr int64_t kMostPayloadBytes = int64_t{1} << 31;  // Spills hold 32-bit offsets.
constexpr size_t kMostFocusWaiting = 1 << 16;

class SealedWindow final : public Snapshot {
 public:
  SealedWindow(std::shared_ptr<const ProgramLayout> layout, std::vector<SealedTable> tables,
               std::vector<bool> partial, std::vector<double> slot_read_times)
      : layout_(std::move(layout)),
        tables_(std::make_move_iterator(tables.begin()), std::make_move_iterator(tables.end())),
        partial_(std::move(partial)),
        slot_read_times_(std::move(slot_read_times)) {}

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    const auto found = layout_->views.find(ask.view);
    if (found == layout_->views.end())
      return program::Section{.state = program::Section::State::kUnknown};
    const program::View& view = *found->second;
    std::optional<SealedTable>& table = tables_[view.table];
    if (!table) return program::Section{.state = program::Section::State::kUnknown};
    program::Section section = AnswerAsk(ask, view, *table, layout_->names);
    if (partial_[view.table] && section.state == program::Section::State::kComplete) {
      section.state = program::Section::State::kPartial;
    }
    if (section.Tuples() == 0) return std::nullopt;
    return section;
  }

  std::vector<RegisterRun> TotalsOf(uint64_t id) const override {
    const auto found = layout_->views.find(id);
    if (found == layout_->views.end()) return {};
    const program::View& view = *found->second;
    const std::optional<SealedTable>& table = tables_[view.table];
    if (!table) return {};
    std::vector<RegisterRun> runs;
    for (const uint32_t index : view.regions) {
      const RegionLayout& region = table->refinement().regions()[index];
      const double time = slot_read_times_[view.table] * (region.cells + region.pins);
      runs.push_back({uint64_t{view.table} << 32 | index, static_cast<Nanos>(time)});
    }
    return runs;
  }

  void MarkPartial() override { partial_.assign(tables_.size(), true); }

  int64_t LargestTableBytes() const override {
    return tables_.empty() ? 0 : BytesOf(*std::ranges::max_element(tables_, {}, BytesOf));
  }

  void DropLargestTable() override { std::ranges::max_element(tables_, {}, BytesOf)->reset(); }

  int64_t Bytes() const override {
    int64_t bytes = sizeof(*this);
    for (const auto& table : tables_) bytes += BytesOf(table);
    return bytes;
  }

 private:
  static int64_t BytesOf(const std::optional<SealedTable>& table) {
    return table ? table->Bytes() : 0;
  }

  std::shared_ptr<const ProgramLayout> layout_;
  std::vector<std::optional<SealedTable>> tables_;
  std::vector<bool> partial_;  // By table, like the next.
  std::vector<double> slot_read_times_;
};

class Emulator final : public DataPlane {
 public:
  Emulator(const SwitchLimits& limits, Nanos window_length, Topology topology,
           uint32_t switch_index, int workers)
      : limits_(limits),
        window_length_(window_length),
        topology_(std::move(topology)),
        switch_index_(switch_index),
        mirror_rate_(limits.mirrors_per_second, window_length),
        workers_(workers),
        staged_(LayOut(std::make_shared<program::Program>())) {}

  absl::Status Install(std::shared_ptr<const program::Program> program) override {
    NP_RETURN_IF_ERROR(program::Check(*program, limits_, window_length_));
    usage_ = program::UsageOf(*program, limits_);
    staged_ = LayOut(std::move(program));
    return absl::OkStatus();
  }

  void Apply(const program::Focus& focus) override {
    if (focus_.size() == kMostFocusWaiting) focus_.pop_front();
    focus_.push_back(focus);
  }

  void Prepare() override {
    // Before its first program runs, a switch has all the time that it needs to write entries.
    const bool running = layout_ != nullptr && !layout_->tables.empty();
    if (!writes_left_) {
      writes_left_ =
          running ? program::PerWindow(limits_.entry_writes_per_second, window_length_) : kNever;
    }
    if (staged_ != nullptr) {
      *writes_left_ -= usage_.fixed_entries;
      prepared_ = std::exchange(staged_, nullptr);
      taps_.Adopt(prepared_);
    }
    for (const program::Focus& focus : std::exchange(focus_, {})) taps_.Apply(focus);
    *writes_left_ -= taps_.Refine(*writes_left_);
  }

  void Begin(Window window) override {
    Prepare();
    writes_left_.reset();
    window_ = window;
    if (prepared_ != nullptr) Load(std::exchange(prepared_, nullptr));
    spill_pool_ = layout_->program->spill_pool;
    for (size_t t = 0; t < states_.size(); ++t)
      states_[t].Begin(taps_.refinement(t), window, spill_pool_);
    taps_.Age();
    uint64_t draws = Mix(layout_->program->secret, Mix(window, switch_index_));
    for (Worker& worker : workers_) worker.scratch.draws = draws = Mix(draws);
    const int64_t spare_bytes =
        limits_.agent_memory_bytes / program::kSnapshotsHeld - usage_.snapshot_bytes;
    payload_room_ = std::min(kMostPayloadBytes, usage_.payload_bytes + spare_bytes);
  }

  void Process(const PacketBatch& batch, int worker_index) override {
    Worker& worker = workers_[worker_index];
    Classified& classified = worker.classified;
    layout_->classifier.Run(batch, classified);
    if (batch.cut != 0) worker.cut_packets->Withhold(batch, classified);
    if (batch.size == 0) return;
    const auto [earliest, latest] = std::ranges::minmax(std::span(batch.times).first(batch.size));
    const uint32_t first = mirror_rate_.SecondOf(earliest, window_);
    if (first == mirror_rate_.SecondOf(latest, window_))
      return RunKernels(batch, first, PacketMask::First(batch.size), worker);
    std::map<uint32_t, PacketMask> by_second;
    for (uint32_t i = 0; i < batch.size; ++i) {
      PacketMask& mask = by_second[mirror_rate_.SecondOf(batch.times[i], window_)];
      mask.words[i / 64] |= uint64_t{1} << i % 64;
    }
    for (const auto& [second, mask] : by_second) RunKernels(batch, second, mask, worker);
  }

  std::unique_ptr<Preview> Peek() override {
    if (2 * running_bank_bytes_ >
        program::PerWindow(limits_.register_read_bytes_per_second, window_length_))
      return nullptr;
    Flush();
    std::vector<TablePreview> tables;
    for (TableState& state : states_) tables.push_back(state.Peek());
    return std::make_unique<Preview>(layout_, std::move(tables), last_pairs_);
  }

  std::unique_ptr<Snapshot> Seal() override {
    std::vector<bool> partial(states_.size());
    for (Worker& worker : workers_) worker.cut_packets->TakePartial(partial);
    Flush();
    std::vector<SealedTable> tables;
    tables.reserve(states_.size());
    for (TableState& state : states_) tables.push_back(state.Seal(seal_scratch_));
    NotePairs(tables);
    return std::make_unique<SealedWindow>(layout_, std::move(tables), std::move(partial),
                                          slot_read_times_);
  }

 private:
  struct Worker {
    Classified classified;
    std::unique_ptr<CutPackets> cut_packets;
    KernelScratch scratch;
    std::vector<std::unique_ptr<Kernel>> kernels;  // By table.
  };

  std::shared_ptr<const ProgramLayout> LayOut(
      std::shared_ptr<const program::Program> program) const {
    return std::make_shared<ProgramLayout>(std::move(program), topology_, switch_index_, limits_);
  }

  // For those of the batch's packets that came in one second.
  static void RunKernels(const PacketBatch& batch, uint32_t second, const PacketMask& packets,
                         Worker& worker) {
    if (second != worker.scratch.second) {
      for (const auto& kernel : worker.kernels) kernel->ApplyWaiting();
      worker.scratch.second = second;
    }
    for (uint32_t t = 0; t < worker.kernels.size(); ++t) {
      PacketMask mask = worker.classified.tables[t];
      for (uint32_t w = 0; w < PacketMask::kWords; ++w) mask.words[w] &= packets.words[w];
      if (mask.Any()) worker.kernels[t]->Process(batch, mask, worker.classified);
    }
  }

  void NotePairs(const std::vector<SealedTable>& tables) {
    std::vector<std::vector<uint64_t>> by_region(tables.size());
    for (size_t t = 0; t < tables.size(); ++t) {
      const TableState& state = states_[t];
      for (const RegionLayout& region : state.refinement->regions()) {
        const uint32_t index = by_region[t].size();
        uint64_t& packets = by_region[t].emplace_back();
        if (state.layout.table.skip_entries > 0) {
          packets = state.Pairs(index);
          continue;
        }
        const auto [first, end] = tables[t].EntriesIn(region.first_slot, region.FirstPin());
        for (uint32_t entry = first; entry < end; ++entry) packets += tables[t].Total(entry, 0);
      }
    }
    last_pairs_.clear();
    for (const program::View& view : layout_->program->views) {
      for (const uint32_t region : view.regions)
        last_pairs_[view.tap] += by_region[view.table][region];
    }
  }

  void Flush() {
    for (Worker& worker : workers_) {
      for (const auto& kernel : worker.kernels) kernel->Flush();
    }
    mirror_rate_.DropExcess(states_);
  }

  void Load(std::shared_ptr<const ProgramLayout> layout) {
    running_bank_bytes_ = usage_.bank_bytes;
    for (Worker& worker : workers_) worker.kernels.clear();
    states_.clear();
    layout_ = std::move(layout);
    slot_read_times_.clear();
    size_t bytes = 0;
    size_t update_words = 0;
    for (const TableLayout& table : layout_->tables) {
      slot_read_times_.push_back(static_cast<double>(program::ReadTime(table.table, limits_)) /
                                 table.slots);
      bytes += TableState::BytesOf(table, workers_.size());
      update_words = std::max(update_words, UpdateWords(table));
    }
    if (!memory_ || memory_->size() < bytes) memory_.emplace(bytes);
    memory_->TakeBack();
    for (const TableLayout& table : layout_->tables)
      states_.emplace_back(table, *memory_, workers_.size());
    for (int w = 0; w < std::ssize(workers_); ++w) {
      workers_[w].cut_packets = std::make_unique<CutPackets>(*layout_->program, layout_->origin);
      KernelScratch& scratch = workers_[w].scratch;
      scratch.prepared.words.resize(update_words);
      scratch.aside.words.resize(update_words);
      for (TableState& state : states_) {
        workers_[w].kernels.push_back(Kernel::For(state, w, scratch, payload_room_));
      }
    }
  }

  const SwitchLimits limits_;
  const Nanos window_length_;
  const Topology topology_;
  const uint32_t switch_index_;
  const MirrorRate mirror_rate_;
  std::vector<Worker> workers_;

  std::shared_ptr<const ProgramLayout> staged_;
  program::ProgramUsage usage_;  // Of the program that was installed last.
  std::deque<program::Focus> focus_;
  Taps taps_;
  std::shared_ptr<const ProgramLayout> prepared_;  // The taps have it, but it does not run yet.
  std::optional<int64_t> writes_left_;             // For the next Begin, once any are prepared.

  std::shared_ptr<const ProgramLayout> layout_;
  Window window_ = 0;
  int64_t running_bank_bytes_ = 0;
  std::vector<double> slot_read_times_;  // By table, in nanoseconds.
  std::optional<RegisterMemory> memory_;
  std::deque<TableState> states_;
  std::atomic<int64_t> payload_room_ = 0;
  std::atomic<int64_t> spill_pool_ = 0;
  std::vector<uint32_t> seal_scratch_;
  PairsByTap last_pairs_;
};

}  // namespace

std::unique_ptr<DataPlane> DataPlane::Create(const SwitchLimits& limits, Nanos window_length,
                                             const Topology& topology, uint32_t switch_index,
                                             int workers) {
  NP_CHECK(workers > 0 && switch_index < topology.switches.size());
  return std::make_unique<Emulator>(limits, window_length, topology, switch_index, workers);
}

}  // namespace needlepoint::emulator
