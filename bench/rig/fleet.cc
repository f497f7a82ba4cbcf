#include "rig/fleet.h"

#include <absl/container/flat_hash_set.h>

#include "base/parallel.h"
#include "base/wire.h"
#include "emulator/long_tables.h"
#include "packet/timeline.h"
#include "program/periods.h"

namespace needlepoint::rig {
namespace {

// A switch that is further behind skips ahead.
constexpr Window kWindowsKeptForLaggards = 1;

absl::flat_hash_set<uint64_t> HashesOf(const Tables& tables) {
  absl::flat_hash_set<uint64_t> hashes;
  for (size_t t = 0; t < tables.entries.size(); ++t) {
    const auto& [pins, zooms, skips, loans] = tables.entries[t];
    for (const auto& loan : loans) hashes.insert(wire::Fingerprint(t, loan));
    for (const auto& pin : pins) hashes.insert(wire::Fingerprint(t, pin));
    for (const Prefix& zoom : zooms) hashes.insert(wire::Fingerprint(t, zoom));
    for (const auto& [view, elements] : skips) {
      for (const program::Key& one : elements) hashes.insert(wire::Fingerprint(t, view, one));
    }
  }
  return hashes;
}

}  // namespace

Drift Drift::Between(const Tables& asked, const Tables& cached) {
  const auto wanted = HashesOf(asked);
  const auto held = HashesOf(cached);
  const int64_t shared =
      std::ranges::count_if(wanted, [&](uint64_t hash) { return held.contains(hash); });
  return {shared, std::ssize(wanted) - shared, std::ssize(held) - shared};
}

double Drift::Percent() const {
  const int64_t differing = lacking + unasked;
  if (differing == 0) return 0;
  return 100 * static_cast<double>(differing) / static_cast<double>(shared + differing);
}

class Fleet::Plane final : public emulator::DataPlane {
 public:
  Plane(Fleet& fleet, uint32_t index, traffic::DelayByWindow delay)
      : fleet_(fleet),
        traffic_(fleet.network_.traffic),
        index_(index),
        delay_(std::move(delay)),
        long_({fleet.network_.limits, traffic_.window_length, traffic_.topology, index}) {}

  absl::Status Install(std::shared_ptr<const program::Program> program) override {
    long_.Install(*program);
    next_.program = std::move(program);
    return absl::OkStatus();
  }

  void Apply(const program::Focus& focus) override {
    items_ += 1 + focus.Items();
    next_.focus.push_back(focus);
    long_.Apply(focus);
  }

  void Prepare() override { changes_.push_back({next_.program, std::exchange(next_.focus, {})}); }

  void Begin(Window window) override {
    Prepare();
    window_ = window;
    long_.Begin(window);
    Offer offer{std::exchange(items_, 0), index_, std::exchange(changes_, {})};
    if (!delay_ || delay_(window) == 0) fleet_.NoteBegin(window, std::move(offer));
  }

  void Process(const PacketBatch& /*batch*/, int /*worker*/) override { NP_CHECK(false); }

  std::unique_ptr<emulator::Preview> Peek() override {
    Counted* const counted = fleet_.Find(window_, index_);
    return counted != nullptr ? std::move(counted->preview) : nullptr;
  }

  std::unique_ptr<emulator::Snapshot> Seal() override {
    Counted* const counted = fleet_.Find(window_, index_);
    if (long_.AnyRuns()) CountInLongTables();
    return long_.Seal(SnapshotOf(counted != nullptr ? std::exchange(*counted, {}) : Counted{}));
  }

 private:
  // They carry their counts from window to window, so they are never cached.
  void CountInLongTables() {
    const Lanes lanes = traffic_.open(index_).value();
    const auto count = [this](const PacketBatch& batch) { long_.Process(batch, 0); };
    for (const auto& lane : lanes)
      NP_CHECK(ReadWindows(*lane, {window_, window_}, traffic_.window_length, count).ok());
  }

  Fleet& fleet_;
  const Traffic& traffic_;
  const uint32_t index_;
  const traffic::DelayByWindow delay_;
  emulator::LongTables long_;
  Window window_ = 0;
  Change next_;
  std::vector<Change> changes_;
  int64_t items_ = 0;
};

Fleet::Fleet(const Network& network, const Cache& cache, double most_drift_percent)
    : network_(network),
      cache_(cache),
      most_drift_percent_(most_drift_percent),
      leader_(network.MakePlane(0)) {}

std::unique_ptr<emulator::DataPlane> Fleet::PlaneFor(uint32_t index, traffic::DelayByWindow delay) {
  return std::make_unique<Plane>(*this, index, std::move(delay));
}

void Fleet::NoteBegin(Window window, Offer offer) {
  const std::scoped_lock lock(offers_mutex_);
  Offer& best = offers_[window];
  if (std::pair(offer.items, best.index) > std::pair(best.items, offer.index))
    std::swap(best, offer);
}

Counted* Fleet::Find(Window window, uint32_t index) {
  const auto made = made_.find(window);
  return made != made_.end() ? &made->second[index] : nullptr;
}

absl::StatusOr<Tables> Fleet::Refine(Window window) {
  for (const Change& change : offers_[window].changes) {
    if (change.program != nullptr && change.program != program_) {
      NP_RETURN_IF_ERROR(leader_->Install(change.program));
      program_ = change.program;
    }
    for (const program::Focus& focus : change.focus) leader_->Apply(focus);
    leader_->Prepare();
  }
  offers_.erase(offers_.begin(), offers_.upper_bound(window));
  Tables tables{window, *program::TablesOf({}, program_), leader_->NextEntries()};
  leader_->Begin(window);
  leader_->Seal();
  return tables;
}

absl::StatusOr<WindowSource> Fleet::Make(Window window, size_t threads) {
  made_.erase(made_.begin(), made_.lower_bound(window - kWindowsKeptForLaggards));
  NP_ASSIGN_OR_RETURN(const Tables asked, Refine(window));
  const std::optional<Tables> cached = cache_.ReadTables(window);
  WindowSource source{.window = window, .counted = true};
  if (cached && wire::Encode(cached->program) == wire::Encode(asked.program)) {
    source.drift = Drift::Between(asked, *cached);
    source.counted = source.drift->Percent() > most_drift_percent_;
  }
  if (source.counted) NP_RETURN_IF_ERROR(cache_.Drop(window));
  restorer_.Begin(cached && !source.counted ? *cached : asked);

  const std::vector<uint32_t> order = network_.BusiestFirst(window);
  std::vector<Counted>& made = made_[window];
  made.resize(order.size());
  NP_RETURN_IF_ERROR(ParallelFor(order.size(), threads, [&](size_t i, size_t) -> absl::Status {
    const uint32_t index = order[i];
    NP_ASSIGN_OR_RETURN(const std::string bytes, source.counted ? Count(network_, asked, index)
                                                                : cache_.ReadSwitch(window, index));
    if (source.counted) NP_RETURN_IF_ERROR(cache_.WriteSwitch(window, index, bytes));
    NP_ASSIGN_OR_RETURN(made[index], restorer_.Restore(index, bytes));
    return absl::OkStatus();
  }));
  if (source.counted) NP_RETURN_IF_ERROR(cache_.WriteTables(asked));
  return source;
}

}  // namespace needlepoint::rig
