#include "rig/counting.h"

#include <algorithm>
#include <numeric>

#include "base/wire.h"
#include "packet/timeline.h"
#include "program/preview_lead.h"

namespace needlepoint::rig {
namespace {

// A switch on the wall clock reads its lanes in turn, in slices as short as this.
constexpr Nanos kSlicesPerWindow = 100;

// The encoding follows the emulator's own structs. A table's preview repeats many of its spills,
// which compress away if the two lie together.
struct CountedTable {
  emulator::TablePreview::Contents preview;
  emulator::SealedTable::Contents sealed;
  bool partial = false;
};
struct CountedWindow {
  bool has_preview = false;
  std::vector<CountedTable> tables;
};

class NoSnapshot final : public emulator::Snapshot {
 public:
  std::optional<program::Section> Answer(const program::Ask& /*ask*/) override {
    return program::Section{.state = program::Section::State::kUnknown};
  }
  void MarkPartial() override {}
  int64_t Bytes() const override { return 0; }
};

absl::Status Feed(const Lanes& lanes, Nanos from, Nanos until, Nanos slice,
                  emulator::DataPlane& plane) {
  while (from < until) {
    from = std::min(from + slice, until);
    for (const auto& lane : lanes) {
      NP_RETURN_IF_ERROR(
          ReadUntil(*lane, from, [&](const PacketBatch& batch) { plane.Process(batch); }));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Network Network::Of(const deploy::Inputs& inputs) {
  return {inputs.config.limits, inputs.traffic,
          std::bind_front(&traffic::Scenario::LoadsIn, inputs.scenario)};
}

std::unique_ptr<emulator::SharingPlane> Network::MakePlane(uint32_t index) const {
  return emulator::SharingPlane::Create(limits, traffic.window_length, traffic.topology, index);
}

std::vector<uint32_t> Network::BusiestFirst(Window window) const {
  const std::vector<double> load = loads(window);
  std::vector<uint32_t> order(load.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t index) { return load[index]; });
  return order;
}

absl::StatusOr<std::string> Count(const Network& network, const Tables& tables, uint32_t index) {
  const Nanos length = network.traffic.window_length;
  const Nanos start = tables.window * length;
  const Nanos peek = start + length - program::PreviewLead(length);
  const auto plane = network.MakePlane(index);
  NP_RETURN_IF_ERROR(plane->Install({std::shared_ptr<void>(), &tables.program}));
  plane->BeginWith(tables.window, tables.entries);
  NP_ASSIGN_OR_RETURN(const Lanes lanes, network.traffic.open(index));
  for (const auto& lane : lanes) lane->SkipTo(start);

  NP_RETURN_IF_ERROR(Feed(lanes, start, peek, length / kSlicesPerWindow, *plane));
  const std::unique_ptr<emulator::Preview> preview = plane->Peek();
  NP_RETURN_IF_ERROR(Feed(lanes, peek, start + length, length / kSlicesPerWindow, *plane));
  const std::unique_ptr<emulator::SealedWindow> sealed = plane->SealWindow();
  if (std::ranges::any_of(lanes, [&](const auto& lane) { return lane->Lacks(tables.window); })) {
    sealed->MarkPartial();
  }

  CountedWindow counted{.has_preview = preview != nullptr};
  for (uint32_t t = 0; t < tables.program.tables.size(); ++t) {
    counted.tables.push_back(
        {preview ? preview->table(t).contents : emulator::TablePreview::Contents{},
         sealed->table(t).contents(), sealed->IsPartial(t)});
  }
  return wire::Encode(counted);
}

std::unique_ptr<emulator::Snapshot> SnapshotOf(Counted counted) {
  return counted.snapshot ? std::move(counted.snapshot) : std::make_unique<NoSnapshot>();
}

void Restorer::Begin(const Tables& tables) {
  refinements_.clear();
  const uint64_t hash = wire::Fingerprint(tables.program);
  if (std::exchange(program_hash_, hash) != hash) {
    for (emulator::LastWindow& past : pasts_) past.pins.clear();
    layout_ = std::make_shared<emulator::ProgramLayout>(
        std::make_shared<program::Program>(tables.program), network_.traffic.topology, 0,
        network_.limits);
  }
  for (uint32_t t = 0; t < tables.entries.size(); ++t) {
    refinements_.push_back(emulator::RefinementOf(*layout_, t, tables.entries[t]));
  }
}

absl::StatusOr<Counted> Restorer::Restore(uint32_t index, std::string_view bytes) {
  NP_ASSIGN_OR_RETURN(CountedWindow counted, wire::Decode<CountedWindow>(bytes));
  if (counted.tables.size() != refinements_.size()) {
    return absl::DataLossError("a cached window is of another program");
  }
  std::vector<emulator::TablePreview> previews;
  std::vector<emulator::SealedTable> tables;
  std::vector<bool> partial;
  tables.reserve(counted.tables.size());
  for (size_t t = 0; t < counted.tables.size(); ++t) {
    CountedTable& table = counted.tables[t];
    previews.push_back({refinements_[t], std::move(table.preview)});
    tables.emplace_back(layout_->tables[t], refinements_[t], std::move(table.sealed));
    partial.push_back(table.partial);
  }
  auto sealed = std::make_unique<emulator::SealedWindow>(layout_, network_.traffic.topology, index,
                                                         std::move(tables), std::move(partial));
  emulator::LastWindow past = std::exchange(pasts_[index], sealed->AsLast());
  if (!counted.has_preview) return Counted{nullptr, std::move(sealed)};
  return Counted{std::make_unique<emulator::Preview>(layout_, std::move(previews), std::move(past)),
                 std::move(sealed)};
}

}  // namespace needlepoint::rig
