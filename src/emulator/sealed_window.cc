#include "emulator/sealed_window.h"

#include <algorithm>

#include "emulator/answer.h"

namespace needlepoint::emulator {
namespace {

// No table has so many regions.
constexpr uint64_t kKeySlotsRun = program::kNoRegion;
constexpr uint64_t kLeasesRun = program::kNoRegion - 1;
constexpr uint64_t kHostCountersRun = program::kNoRegion - 2;
constexpr uint64_t kPrefixRowRun = program::kNoRegion - 3;

// The agent knows which counters of the host rows it has lent, and the leases say which were
// claimed. All others are still zero.
double HostBlocksInUse(const SealedTable& table) {
  double blocks = table.contents().claimed_blocks;
  for (const Loan& loan : table.refinement().loans())
    blocks += loan.is_net ? 1 : 1.0 / program::kBlockCounters;
  return blocks;
}

int64_t BytesHeld(const std::optional<SealedTable>& table) { return table ? table->Bytes() : 0; }

std::shared_ptr<const PinnedPackets> PinnedPacketsOf(const SealedTable& table) {
  if (table.layout().table.anonymous) return nullptr;  // Previews name none of its keys.
  auto pins = std::make_shared<PinnedPackets>(PinnedPackets{table.shared_refinement()});
  for (const RegionLayout& region : table.refinement().regions()) {
    const auto [first, end] = table.EntriesIn(region.FirstPin(), region.EndSlot());
    for (uint32_t entry = first; entry < end; ++entry)
      pins->by_slot.emplace_back(table.SlotOf(entry), table.Total(entry, 0));
  }
  return pins;
}

// See PairsByTap.
uint64_t PairsIn(const SealedTable& table, uint32_t index) {
  const RegionLayout& region = table.refinement().regions()[index];
  if (table.layout().table.skip_entries > 0)
    return table.SpillsWanted(index) << region.sample_shift;
  uint64_t packets = 0;
  const auto [first, end] = table.EntriesIn(region.first_slot, region.FirstPin());
  for (uint32_t entry = first; entry < end; ++entry)
    packets += std::min(table.ShareOfCell(entry, 0), table.layout().Ceiling(0));
  return packets;
}

}  // namespace

SealedWindow::SealedWindow(std::shared_ptr<const ProgramLayout> layout, const Topology& topology,
                           uint32_t switch_index, std::vector<SealedTable> tables,
                           std::vector<bool> partial)
    : layout_(std::move(layout)),
      names_{{topology.switches[switch_index]}, topology.sites},
      tables_(std::make_move_iterator(tables.begin()), std::make_move_iterator(tables.end())),
      partial_(std::move(partial)) {}

std::optional<program::Section> SealedWindow::Answer(const program::Ask& ask) {
  using State = program::Section::State;
  const auto found = layout_->views.find(ask.view);
  if (found == layout_->views.end()) return program::Section{.state = State::kUnknown};
  const program::View& view = *found->second;
  std::optional<SealedTable>& table = tables_[view.table];
  if (!table) return program::Section{.state = State::kUnknown};
  program::Section section = AnswerAsk(ask, view, *table, names_);
  if (partial_[view.table] && section.state == State::kComplete) section.state = State::kPartial;
  if (dropped_ && section.state == State::kComplete) {
    section.state = State::kPartial;
    section.dropped = dropped_;
  }
  if (section.Tuples() == 0) return std::nullopt;
  return section;
}

std::vector<RegisterRun> SealedWindow::TotalsOf(const program::Ask& ask) const {
  const auto found = layout_->views.find(ask.view);
  if (found == layout_->views.end()) return {};
  const program::View& view = *found->second;
  const std::optional<SealedTable>& table = tables_[view.table];
  if (!table) return {};
  const TableLayout& layout = table->layout();
  const Refinement& refinement = table->refinement();
  // Pins past the table's own are counters of the host rows.
  const double pins = refinement.slots() - (layout.slots - layout.pins);
  const double own_share = pins > layout.pins ? layout.pins / pins : 1;
  std::vector<RegisterRun> runs;
  for (const uint32_t index : view.regions) {
    const RegionLayout& region = refinement.regions()[index];
    const double time = layout.slot_read_time * (region.cells + own_share * region.pins);
    runs.push_back({uint64_t{view.table} << 32 | index, static_cast<Nanos>(time)});
  }
  if (layout.key_slots_read_time > 0)
    runs.push_back({uint64_t{view.table} << 32 | kKeySlotsRun, layout.key_slots_read_time});
  if (layout.prefix_row != nullptr && ask.by_prefix)
    runs.push_back({uint64_t{view.table} << 32 | kPrefixRowRun, layout.prefix_row_read_time});
  if (std::ranges::count(layout_->program->zoom.hosts.claimers, view.table) > 0)
    runs.push_back({kLeasesRun, layout_->leases_read_time});
  if (const double blocks = HostBlocksInUse(*table); blocks > 0) {
    runs.push_back({uint64_t{view.table} << 32 | kHostCountersRun,
                    static_cast<Nanos>(blocks * layout_->host_block_read_time)});
  }
  return runs;
}

int64_t SealedWindow::LargestTableBytes() const {
  return tables_.empty() ? 0 : BytesHeld(*std::ranges::max_element(tables_, {}, BytesHeld));
}

void SealedWindow::DropLargestTable() { std::ranges::max_element(tables_, {}, BytesHeld)->reset(); }

int64_t SealedWindow::Bytes() const {
  int64_t bytes = sizeof(*this);
  for (const auto& table : tables_) bytes += BytesHeld(table);
  return bytes;
}

const SealedTable& SealedWindow::table(size_t index) const {
  const std::optional<SealedTable>& held = tables_[index];
  NP_CHECK(held.has_value());
  return *held;
}

LastWindow SealedWindow::AsLast() const {
  LastWindow last;
  std::vector<std::vector<uint64_t>> by_region(tables_.size());
  for (size_t t = 0; t < tables_.size(); ++t) {
    last.pins.push_back(PinnedPacketsOf(table(t)));
    for (uint32_t region = 0; region < table(t).layout().regions.size(); ++region)
      by_region[t].push_back(PairsIn(table(t), region));
  }
  for (const program::View& view : layout_->program->views) {
    for (const uint32_t region : view.regions)
      last.pairs[view.tap] += by_region[view.table][region];
  }
  return last;
}

}  // namespace needlepoint::emulator
