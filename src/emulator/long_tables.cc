#include "emulator/long_tables.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/wire.h"
#include "program/match.h"
#include "program/periods.h"

namespace needlepoint::emulator {
namespace {

// See program::MarkOfAbsence.
class SnapshotWithAbsences final : public Snapshot {
 public:
  SnapshotWithAbsences(std::unique_ptr<Snapshot> counts, uint64_t absences)
      : counts_(std::move(counts)), absences_(absences) {}

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    return counts_->Answer(Plain(ask));
  }
  std::vector<RegisterRun> TotalsOf(const program::Ask& ask) const override {
    return counts_->TotalsOf(Plain(ask));
  }
  void MarkPartial() override { counts_->MarkPartial(); }
  void MarkDropped(uint64_t packets) override { counts_->MarkDropped(packets); }
  int64_t LargestTableBytes() const override { return counts_->LargestTableBytes(); }
  void DropLargestTable() override { counts_->DropLargestTable(); }
  int64_t Bytes() const override { return counts_->Bytes(); }

 private:
  program::Ask Plain(program::Ask ask) const {
    ask.view ^= absences_;
    return ask;
  }

  const std::unique_ptr<Snapshot> counts_;
  const uint64_t absences_;
};

class SnapshotWithLongTables final : public Snapshot {
 public:
  SnapshotWithLongTables(std::unique_ptr<Snapshot> others, std::vector<LongSnapshot> tables)
      : others_(std::move(others)), long_(std::move(tables)) {}

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    const LongSnapshot* table = Find(ask.view);
    return (table != nullptr ? *table->snapshot : *others_).Answer(ask);
  }

  std::vector<RegisterRun> TotalsOf(const program::Ask& ask) const override {
    const LongSnapshot* table = Find(ask.view);
    if (table == nullptr) return others_->TotalsOf(ask);
    std::vector<RegisterRun> runs = table->snapshot->TotalsOf(ask);
    for (RegisterRun& run : runs) run.id = Mix(run.id, table->views[0]);
    return runs;
  }

  void MarkPartial() override { others_->MarkPartial(); }
  void MarkDropped(uint64_t packets) override { others_->MarkDropped(packets); }
  int64_t LargestTableBytes() const override { return others_->LargestTableBytes(); }
  void DropLargestTable() override { others_->DropLargestTable(); }
  int64_t Bytes() const override { return others_->Bytes(); }
  std::span<const LongSnapshot> LongSnapshots() const override { return long_; }

 private:
  const LongSnapshot* Find(uint64_t view) const {
    const auto found =
        std::ranges::find_if(long_, [&](const LongSnapshot& table) { return table.Has(view); });
    return found == long_.end() ? nullptr : &*found;
  }

  const std::unique_ptr<Snapshot> others_;
  const std::vector<LongSnapshot> long_;
};

class PlaneWithLongTables final : public DataPlane {
 public:
  PlaneWithLongTables(std::unique_ptr<DataPlane> others, PlaneSetup setup)
      : others_(std::move(others)), long_(std::move(setup)) {}

  void UseHelpers(std::shared_ptr<Helpers> helpers) override {
    others_->UseHelpers(std::move(helpers));
  }
  absl::Status Install(std::shared_ptr<const program::Program> program) override {
    NP_RETURN_IF_ERROR(others_->Install(program));
    long_.Install(*program);
    return absl::OkStatus();
  }
  void SetMembership(const Serves& serves) override { long_.SetMembership(serves); }
  void Apply(const program::Focus& focus) override {
    others_->Apply(focus);
    long_.Apply(focus);
  }
  std::vector<program::Focus> Wanted() const override {
    std::vector<program::Focus> wanted = others_->Wanted();
    long_.AddWanted(wanted);
    return wanted;
  }
  void Prepare() override {
    others_->Prepare();
    long_.Prepare();
  }
  void Begin(Window window) override {
    others_->Begin(window);
    long_.Begin(window);
  }
  void Process(const PacketBatch& batch, int worker) override {
    others_->Process(batch, worker);
    long_.Process(batch, worker);
  }
  std::unique_ptr<Preview> Peek() override { return long_.Peek(others_->Peek()); }
  std::vector<std::vector<program::Digest>> ReadDigests(std::span<const program::DigestAsk> asks,
                                                        const DigestFilter& filter) override {
    return others_->ReadDigests(asks, filter);
  }
  void ChargeMirrors(int64_t packets) override { others_->ChargeMirrors(packets); }
  std::unique_ptr<Snapshot> Seal() override { return long_.Seal(others_->Seal()); }

 private:
  const std::unique_ptr<DataPlane> others_;
  LongTables long_;
};

}  // namespace

struct LongTables::Table {
  Period period() const { return program->tables[0].period; }

  std::shared_ptr<const program::Program> program;
  std::unique_ptr<DataPlane> plane;
  Window counted_from = kNever;
  std::optional<Window> open;  // The last window of the period that it is counting.
  Window first = kNever;       // Of those that it is to count in that period.
  uint64_t absences = 0;       // The marks of the others so far.
  Window next = 0;             // The first that those two do not cover.
};

// Tests of `switch` and `site` are settled first, so that the table counts on when another switch
// joins their lists.
uint64_t LongTables::LayoutOf(program::Program own) const {
  const auto is_of_origin = [](const program::Test& test) {
    return Info(test.field).storage == Storage::kOrigin;
  };
  const auto fails = [&, index = setup_.switch_index](const program::Test& test) {
    const uint32_t id = test.field == Field::kSwitch ? index : setup_.topology.switches[index].site;
    return is_of_origin(test) && program::InRanges(test.ranges, id & test.mask) == test.negated;
  };
  std::set<program::Rule> rules;
  for (program::Rule& rule : std::exchange(own.tables[0].match, {})) {
    if (std::ranges::any_of(rule, fails)) continue;
    std::erase_if(rule, is_of_origin);
    rules.insert(std::move(rule));
  }
  own.tables[0].match.assign(rules.begin(), rules.end());
  return wire::Fingerprint(own);
}

auto LongTables::Make(program::Program own, const program::Program& whole) const
    -> absl::StatusOr<std::shared_ptr<Table>> {
  for (program::View& view : own.views) {
    view = *std::ranges::find(whole.views, view.id, &program::View::id);  // With its first pins.
    view.table = 0;
  }
  NP_RETURN_IF_ERROR(program::Place(own, setup_.limits));
  const program::ProgramUsage usage = program::UsageOf(own, setup_.limits);
  PlaneSetup setup = setup_;
  setup.limits.mirrors_per_second = program::MirrorsPerSecond(own.tables[0], setup.window_length);
  setup.limits.agent_memory_bytes =
      program::kSnapshotsHeld * usage.snapshot_bytes + usage.kept_bytes;
  auto table = std::make_shared<Table>(Table{std::make_shared<program::Program>(std::move(own))});
  if (table->period().windows > kLongestQueryWindow / setup.window_length)
    return BadInput("its period is too long");
  table->plane = MakePlane(setup, table->period());
  NP_RETURN_IF_ERROR(table->plane->Install(table->program));
  return table;
}

void LongTables::Install(const program::Program& checked) {
  Tables known = std::exchange(staged_, {});
  known.insert(running_.begin(), running_.end());
  for (program::Program& own : program::LongTablesOf(checked)) {
    const uint64_t layout = LayoutOf(own);
    const auto table = known.contains(layout) ? known[layout] : Make(std::move(own), checked);
    if (table.ok()) {
      staged_[layout] = *table;
    } else {
      spdlog::error("cannot run a long table: {}", std::string(table.status().message()));
    }
  }
}

void LongTables::Apply(const program::Focus& focus) {
  for (const auto& [layout, table] : staged_) {
    if (std::ranges::count(table->program->views, focus.tap, &program::View::tap) > 0)
      table->plane->Apply(focus);
  }
}

void LongTables::AddWanted(std::vector<program::Focus>& wanted) const {
  for (const auto& [layout, table] : staged_)
    std::ranges::move(table->plane->Wanted(), std::back_inserter(wanted));
}

void LongTables::Prepare() {
  for (const auto& [layout, table] : staged_) {
    if (table->period().LastOf(window_) == window_) table->plane->Prepare();
  }
}

// A switch can skip windows, and go back to ones that it has forgotten.
void LongTables::Begin(Window window) {
  const bool went_back = window <= std::exchange(window_, window);
  running_ = staged_;
  counts_ = serves_(window);
  for (const auto& [layout, table] : running_) {
    if (went_back || table->counted_from == kNever) table->counted_from = window;
    const Window last = table->period().LastOf(window);
    if (table->open != last || went_back) {
      if (std::exchange(table->open, last)) table->plane->Seal();
      table->plane->Begin(last);
      table->first = kNever;
      table->absences = 0;
      table->next = table->period().FirstOf(window);
    }
    for (; table->next <= window; ++table->next) {
      if (serves_(table->next)) {
        table->first = std::min(table->first, table->next);
      } else {
        table->absences ^= program::MarkOfAbsence(table->next);
      }
    }
  }
}

void LongTables::Process(const PacketBatch& batch, int worker) {
  if (!counts_) return;
  for (const auto& [layout, table] : running_) table->plane->Process(batch, worker);
}

// The others have a preview only if there is time to read the whole program twice.
std::unique_ptr<Preview> LongTables::Peek(std::unique_ptr<Preview> others) {
  for (const auto& [layout, table] : running_) {
    if (!others || table->open != window_) continue;
    if (const std::unique_ptr<Preview> own = table->plane->Peek()) others->Include(std::move(*own));
  }
  return others;
}

std::unique_ptr<Snapshot> LongTables::Seal(std::unique_ptr<Snapshot> others) {
  std::vector<LongSnapshot> ended;
  for (const auto& [layout, table] : running_) {
    if (table->open != window_) continue;
    table->open.reset();
    const Period period = table->period();
    std::unique_ptr<Snapshot> counts = table->plane->Seal();
    if (table->absences != 0)
      counts = std::make_unique<SnapshotWithAbsences>(std::move(counts), table->absences);
    LongSnapshot& sealed = ended.emplace_back(
        LongSnapshot{.snapshot = std::move(counts),
                     .first = std::min(table->first, window_),
                     .counted_from = table->counted_from,
                     .kept_for = window_ + table->program->tables[0].periods_kept * period.windows,
                     .period = period});
    for (const program::View& view : table->program->views)
      sealed.views.push_back(view.id ^ table->absences);
  }
  if (ended.empty()) return others;
  return std::make_unique<SnapshotWithLongTables>(std::move(others), std::move(ended));
}

std::unique_ptr<DataPlane> WithLongTables(std::unique_ptr<DataPlane> plane, PlaneSetup setup) {
  return std::make_unique<PlaneWithLongTables>(std::move(plane), std::move(setup));
}

}  // namespace needlepoint::emulator
