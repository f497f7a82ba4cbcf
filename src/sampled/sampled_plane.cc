#include "sampled/sampled_plane.h"

#include <atomic>
#include <map>
#include <mutex>

#include "program/packet_sample.h"
#include "program/periods.h"
#include "sampled/sampled_snapshot.h"

namespace needlepoint::sampled {
namespace {

// Of a long table's open period.
struct OpenPeriod {
  Window last = 0;
  Window next = 0;        // The first that `absences` does not cover.
  uint64_t absences = 0;  // See program::MarkOfAbsence.
  std::optional<Counted> counted;
};

// Its undated samples count as lost, or they would be many.
void AddWindow(Counted window, std::optional<Counted>& period) {
  WindowSamples& own = window.samples;
  for (const UndatedSample& sample : std::exchange(own.undated, {})) own.lost += sample.one_in;
  if (!period) {
    period = std::move(window);
    return;
  }
  WindowSamples& all = period->samples;
  // The unit of no samples is any.
  if (period->packets == 0) all.unit = own.unit;
  if (window.packets == 0) own.unit = all.unit;
  all.partial |= own.partial || own.unit != all.unit;
  all.unit = std::min(all.unit, own.unit);  // The estimates are then too low, and never too high.
  all.one_in = std::max(all.one_in, own.one_in);
  all.lost += own.lost;
  all.missed += own.missed;
  all.checked &= own.checked;
  all.awaited = own.awaited;
  period->packets += window.packets;
  period->longest = std::max(period->longest, window.longest);
}

// An inspection asks for one packet in so many, and the router has done part of that thinning. On
// average no sample is taken more than once, however many copies it has.
std::shared_ptr<const program::Program> ForSamples(std::shared_ptr<const program::Program> program,
                                                   uint32_t unit, uint32_t one_in) {
  if (std::ranges::none_of(program->tables, program::IsPacketSample)) return program;
  auto own = std::make_shared<program::Program>(*program);
  for (program::Table& table : own->tables) {
    if (!program::IsPacketSample(table)) continue;
    for (program::Region& region : table.regions)
      region.thinning = std::max(2U, (std::max(region.thinning, one_in) - 1) / unit + 1);
  }
  return own;
}

class SampledPlane final : public emulator::DataPlane {
 public:
  SampledPlane(std::unique_ptr<DataPlane> plane, Running none, DescribeWindow describe,
               HoldUnit hold_unit)
      : plane_(std::move(plane)),
        describe_(std::move(describe)),
        hold_unit_(std::move(hold_unit)),
        staged_(std::make_shared<Running>(std::move(none))) {}

  absl::Status Install(std::shared_ptr<const program::Program> program) override {
    NP_RETURN_IF_ERROR(plane_->Install(ForSamples(program, unit_, one_in_)));
    Running next{std::move(program), {}, staged_->switch_index, staged_->self};
    for (const program::View& view : next.program->views) next.views[view.id] = &view;
    staged_ = std::make_shared<Running>(std::move(next));
    return absl::OkStatus();
  }
  void SetMembership(const Serves& serves) override { plane_->SetMembership(serves_ = serves); }
  void UseHelpers(std::shared_ptr<emulator::Helpers> helpers) override {
    plane_->UseHelpers(std::move(helpers));
  }
  void Apply(const program::Focus& focus) override { plane_->Apply(focus); }
  std::vector<program::Focus> Wanted() const override { return plane_->Wanted(); }
  void Prepare() override { plane_->Prepare(); }

  void Begin(Window window) override {
    plane_->Begin(window);
    const bool went_back = window <= std::exchange(window_, window);
    running_ = staged_;
    in_service_ = serves_(window);
    packets_ = longest_ = 0;
    std::map<Window, OpenPeriod> before = std::exchange(periods_, {});
    for (size_t i = 0; running_->program && i < running_->program->tables.size(); ++i) {
      const Period period = running_->program->tables[i].period;
      if (!period.IsLong() || periods_.contains(period.windows)) continue;
      OpenPeriod& open = periods_[period.windows] = std::move(before[period.windows]);
      if (went_back || open.last != period.LastOf(window))
        open = {period.LastOf(window), period.FirstOf(window)};
      for (; open.next <= window; ++open.next)
        open.absences ^= serves_(open.next) ? 0 : program::MarkOfAbsence(open.next);
    }
  }

  void Process(const PacketBatch& batch, int worker) override {
    plane_->Process(batch, worker);
    uint32_t longest = 0;
    for (uint32_t i = 0; i < batch.size; ++i)
      longest = std::max(longest, LongestLengthIn(batch.packets[i]));
    const std::scoped_lock lock(counting_);
    packets_ += batch.size;
    longest_ = std::max(longest_, longest);
  }

  std::unique_ptr<emulator::Preview> Peek() override { return nullptr; }
  std::vector<std::vector<program::Digest>> ReadDigests(
      std::span<const program::DigestAsk> asks, const emulator::DigestFilter& /*filter*/) override {
    return std::vector<std::vector<program::Digest>>(asks.size());
  }

  std::unique_ptr<emulator::Snapshot> Seal() override {
    Counted counted{describe_(window_), 0, longest_};
    unit_ = counted.samples.unit;
    one_in_ = counted.samples.one_in;
    counted.packets = packets_ * unit_;
    for (const UndatedSample& sample : counted.samples.undated) {
      counted.packets += sample.one_in;
      counted.longest = std::max(counted.longest, LongestLengthIn(sample.packet));
    }
    bool goes_on = false;
    for (auto& [windows, open] : periods_) {
      if (in_service_) AddWindow(counted, open.counted);
      goes_on |= open.last > window_;
    }
    if (hold_unit_) hold_unit_(goes_on);
    std::shared_ptr<emulator::Snapshot> samples = plane_->Seal();
    std::vector<emulator::LongSnapshot> long_tables;
    for (emulator::LongSnapshot table : samples->LongSnapshots()) {
      const OpenPeriod& open = periods_[table.period.windows];
      table.snapshot = std::make_shared<SampledSnapshot>(
          table.snapshot, running_, open.counted.value_or(Counted{}), open.absences);
      long_tables.push_back(std::move(table));
    }
    return std::make_unique<SampledSnapshot>(std::move(samples), running_, std::move(counted), 0,
                                             std::move(long_tables));
  }

 private:
  const std::unique_ptr<DataPlane> plane_;
  const DescribeWindow describe_;
  const HoldUnit hold_unit_;
  std::shared_ptr<const Running> staged_;
  Serves serves_ = [](Window) { return true; };
  std::atomic<uint32_t> unit_ = 1;  // Of the last window, like the next.
  std::atomic<uint32_t> one_in_ = 1;

  // Of the open window.
  std::shared_ptr<const Running> running_;
  Window window_ = std::numeric_limits<Window>::min();
  bool in_service_ = true;
  std::map<Window, OpenPeriod> periods_;  // By their lengths.
  std::mutex counting_;                   // For the next two.
  uint64_t packets_ = 0;
  uint32_t longest_ = 0;
};

}  // namespace

DescribeWindow AtFixedRate(uint32_t one_in) {
  return [one_in](Window) { return WindowSamples{.unit = one_in, .one_in = one_in}; };
}

std::unique_ptr<emulator::DataPlane> CountSamples(std::unique_ptr<emulator::DataPlane> plane,
                                                  const Topology& topology, uint32_t switch_index,
                                                  DescribeWindow describe, HoldUnit hold_unit) {
  return std::make_unique<SampledPlane>(
      std::move(plane),
      Running{.switch_index = switch_index, .self = topology.switches[switch_index]},
      std::move(describe), std::move(hold_unit));
}

}  // namespace needlepoint::sampled
