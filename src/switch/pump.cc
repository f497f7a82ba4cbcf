#include "switch/pump.h"

#include <algorithm>
#include <atomic>

#include "base/process.h"
#include "emulator/helpers.h"
#include "packet/lane_sharer.h"

namespace needlepoint::switches {
namespace {

// Unpaced switches often outnumber the cores, and each turn starts by refilling the caches.
constexpr Nanos kUnpacedTurn = 50 * kMillisecond;

// A worker that is called and gets no core has nothing in hand, so its slice can end without it.
enum class Duty : uint8_t { kOff, kCalled, kWorking };

bool ChangeDuty(std::atomic<Duty>& duty, Duty from, Duty to) {
  return duty.compare_exchange_strong(from, to);
}

}  // namespace

struct Pump::Shared {
  void Reopen() {
    lanes.clear();
    absl::StatusOr<Lanes> opened = reopen();
    status = opened.status();
    if (opened.ok()) lanes = *std::move(opened);
    lost = dropped = shed = 0;
  }

  void BeginSamples(std::optional<uint64_t> seed, const std::shared_ptr<CopyFilter>& filter) {
    samples.assign(seed ? lanes.size() : 0, {seed.value_or(0), core_ports, filter});
    for (size_t i = 0; i < lanes.size(); ++i) lanes[i]->SampleInto(seed ? &samples[i] : nullptr);
  }

  void Work(int worker) {
    if (!ChangeDuty(duties[worker], Duty::kCalled, Duty::kWorking)) return;
    if (unpaced) AskForTurnsOf(kUnpacedTurn);
    PacketBatch& batch = batches[worker];
    while (sharer && !stopped && sharer->Read(worker, batch)) {
      if (recorder) recorder->Take(batch, worker);
      plane->Process(batch, worker);
      packets += batch.size;  // At once, as a slow replay is told from a stuck one by this.
    }
  }

  void Discard(Nanos until) {
    PacketBatch& batch = batches.front();
    for (const auto& lane : lanes) {
      if (lane->CanWait()) continue;
      for (bool more = true; more && status.ok() && !stopped; more = batch.size > 0) {
        status = lane->Read(until, batch);
      }
    }
  }

  Slice EndSlice() {
    if (sharer) status = sharer->status();
    sharer.reset();
    const uint64_t shed_before = std::exchange(shed, 0);
    const uint64_t lost_before = std::exchange(lost, 0);
    const uint64_t dropped_before = std::exchange(dropped, 0);
    uint64_t carried_over = 0;
    std::vector<std::string> down_links;
    std::vector<std::string> doubts;
    for (const auto& lane : lanes) {
      carried_over += lane->CarriedOver();
      lost += lane->Lost();
      dropped += lane->Dropped() - lane->Shed();
      shed += lane->Shed();
      for (std::string& name : lane->DownLinks()) down_links.push_back(std::move(name));
      for (std::string& doubt : lane->TakeDoubts()) doubts.push_back(std::move(doubt));
    }
    return {
        .status = status,
        .lost_packets = lost != lost_before,
        .dropped = dropped - dropped_before,
        .shed = shed - shed_before,
        .until = slice_until,
        .carried_over = carried_over,
        .can_wait = std::ranges::all_of(lanes, &PacketSource::CanWait),
        .awaits_packets = status.ok() && std::ranges::any_of(lanes, &PacketSource::AwaitsPackets),
        .down_links = std::move(down_links),
        .doubts = std::move(doubts)};
  }

  std::unique_ptr<emulator::Snapshot> Seal() {
    const auto lacks = [&](const auto& lane) { return lane->Lacks(window); };
    if (recorder) plane->ChargeMirrors(recorder->End(std::ranges::any_of(lanes, lacks)));
    std::unique_ptr<emulator::Snapshot> sealed = plane->Seal();
    if (std::ranges::any_of(lanes, lacks)) {
      sealed->MarkPartial();
      last_lacking = window;
    }
    for (const emulator::LongSnapshot& table : sealed->LongSnapshots()) {
      if (last_lacking >= table.first) table.snapshot->MarkPartial();
    }
    return sealed;
  }

  bool unpaced = false;
  Lanes lanes;
  OpenLanes reopen;
  std::vector<uint32_t> core_ports;
  std::vector<TransitSample> samples;     // By lane.
  std::vector<PacketBatch> batches;       // By worker.
  std::vector<std::atomic<Duty>> duties;  // Likewise.
  std::unique_ptr<emulator::DataPlane> plane;
  std::shared_ptr<Recorder> recorder;  // May be null.
  const std::shared_ptr<emulator::Helpers> helpers = std::make_shared<emulator::Helpers>();
  Window window = 0;                   // The open one.
  std::optional<Window> last_lacking;  // The latest that a lane lacked packets of.
  uint64_t lost = 0;
  uint64_t dropped = 0;
  uint64_t shed = 0;
  Nanos slice_until = 0;
  std::optional<LaneSharer> sharer;  // During a slice, unless the lanes have failed.
  std::atomic<int64_t> packets = 0;
  std::atomic<bool> stopped = false;
  absl::Status status;
};

Pump::Pump(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& environment,
           Lanes lanes, int workers, OpenLanes reopen, std::unique_ptr<emulator::DataPlane> plane)
    : environment_(environment), shared_(std::make_shared<Shared>()) {
  workers = std::max(1, workers);
  shared_->unpaced = cluster.unpaced;
  shared_->lanes = std::move(lanes);
  shared_->reopen = std::move(reopen);
  shared_->core_ports = cluster.topology.switches[index].core_ports;
  shared_->batches.resize(workers);
  shared_->duties = std::vector<std::atomic<Duty>>(workers);
  offloaded_.resize(workers);
  shared_->plane =
      plane ? std::move(plane)
            : emulator::DataPlane::Create(cluster.config.limits, cluster.config.window_length,
                                          cluster.topology, index, workers);
  shared_->plane->UseHelpers(shared_->helpers);
}

Pump::~Pump() { shared_->stopped = true; }

void Pump::RecordWith(std::shared_ptr<Recorder> recorder) {
  shared_->recorder = std::move(recorder);
}

bool Pump::CanReopen() const { return shared_->reopen != nullptr; }

bool Pump::HasSeveralLanes() const { return shared_->lanes.size() > 1; }

int64_t Pump::packets() const { return shared_->packets; }

std::vector<program::Focus> Pump::Wanted() const { return shared_->plane->Wanted(); }

TransitSample Pump::SampledPackets() const {
  TransitSample all(0, {});
  for (const TransitSample& sample : shared_->samples) all.Add(sample);
  return all;
}

void Pump::Offload(int worker, std::function<void()> work, std::function<void()> done) {
  if (!light_) return environment_.OffloadApart(worker, std::move(work), std::move(done));
  work();
  environment_.After(0, std::move(done));
}

int Pump::FreeWorker() const {
  return static_cast<int>(std::ranges::find(offloaded_, false) - offloaded_.begin()) % workers();
}

void Pump::OffloadToAll(const std::function<void()>& work, const std::function<void()>& done) {
  ++helpers_round_;
  for (int worker = 0; worker < (light_ ? 1 : workers()); ++worker) {
    const auto led = std::make_shared<bool>();
    Offload(
        worker,
        [shared = shared_, round = helpers_round_, work, led] {
          *led = shared->helpers->Join(round, work);
        },
        [led, done] {
          if (*led) done();
        });
  }
}

void Pump::Prepare(Change change, std::optional<Opening> opening,
                   std::function<void(absl::Status)> done) {
  auto installed = std::make_shared<absl::Status>();
  const auto is_empty = [&](const auto& lane) { return lane->IsEmpty(opening->window); };
  light_ = shared_->unpaced && opening && !opening->reopen && !change.program &&
           !shared_->lanes.empty() && std::ranges::all_of(shared_->lanes, is_empty);
  auto work = [shared = shared_, installed, change = std::move(change), opening] {
    if (change.program) *installed = shared->plane->Install(change.program);
    if (change.serves && installed->ok()) shared->plane->SetMembership(change.serves);
    for (const program::Focus& focus : change.focus) shared->plane->Apply(focus);
    if (!opening) return shared->plane->Prepare();
    if (opening->reopen) shared->Reopen();
    for (const auto& lane : shared->lanes) lane->SkipTo(opening->from);
    shared->BeginSamples(opening->sample_seed, opening->copy_filter);
    shared->window = opening->window;
    if (shared->recorder) shared->recorder->Begin();
    shared->plane->Begin(opening->window);
  };
  auto then = [installed, done = std::move(done)] { done(*installed); };
  opening ? Offload(FreeWorker(), std::move(work), std::move(then))
          : environment_.Offload(std::move(work), std::move(then));
}

void Pump::Discard(Nanos until, std::function<void(Slice)> done) {
  environment_.OffloadApart(
      0, [shared = shared_, until] { shared->Discard(until); },
      [this, done = std::move(done)] { done(shared_->EndSlice()); });
}

void Pump::Run(Nanos until, Nanos shed_until, int crew, std::function<void(Slice)> done) {
  for (const auto& lane : shared_->lanes) lane->ShedUntil(shed_until);
  if (shared_->status.ok()) shared_->sharer.emplace(shared_->lanes, until, shared_->batches.size());
  shared_->slice_until = until;
  slice_done_ = std::move(done);
  // Those that have not come back from an earlier slice may still be without a core.
  crew_ = 0;
  for (int free = 0; free < std::max(crew, 1) && crew_ < workers(); ++crew_)
    free += offloaded_[crew_] ? 0 : 1;
  CallCrew();
}

void Pump::Reinforce() {
  if (!slice_done_ || crew_ == workers()) return;
  crew_ = std::min(2 * crew_, workers());
  CallCrew();
}

void Pump::Extend(Nanos until) {
  std::optional<LaneSharer>& sharer = shared_->sharer;
  if (!sharer || !sharer->HasIdled() || until <= sharer->until()) return;
  shared_->slice_until = until;
  sharer->Extend(until);
  CallCrew();
}

void Pump::CallCrew() {
  for (int worker = 0; worker < crew_; ++worker) {
    if (ChangeDuty(shared_->duties[worker], Duty::kOff, Duty::kCalled) && !offloaded_[worker])
      Wake(worker);
  }
}

void Pump::Wake(int worker) {
  offloaded_[worker] = true;
  Offload(
      worker, [shared = shared_, worker] { shared->Work(worker); },
      [this, worker] {
        offloaded_[worker] = false;
        std::atomic<Duty>& duty = shared_->duties[worker];
        // It may have been too late for one slice, and been called again for the next.
        if (duty == Duty::kCalled) return Wake(worker);
        if (ChangeDuty(duty, Duty::kWorking, Duty::kOff)) EndSliceIfOver();
      });
}

void Pump::EndSliceIfOver() {
  const auto works = [](const std::atomic<Duty>& duty) { return duty == Duty::kWorking; };
  if (std::ranges::any_of(shared_->duties, works)) return;
  // They may all have left just as the slice was extended.
  if (shared_->sharer && !shared_->sharer->HasEnded()) return CallCrew();
  for (std::atomic<Duty>& duty : shared_->duties) ChangeDuty(duty, Duty::kCalled, Duty::kOff);
  if (std::ranges::any_of(shared_->duties, works)) return;
  Slice slice = shared_->EndSlice();
  slice.crew = crew_;
  std::exchange(slice_done_, nullptr)(std::move(slice));
}

void Pump::Peek(std::function<void(std::unique_ptr<emulator::Preview>)> done) {
  auto preview = std::make_shared<std::unique_ptr<emulator::Preview>>();
  OffloadToAll([shared = shared_, preview] { *preview = shared->plane->Peek(); },
               [preview, done = std::move(done)] { done(std::move(*preview)); });
}

void Pump::ReadDigests(std::shared_ptr<const std::vector<program::DigestAsk>> asks,
                       emulator::DigestFilter filter,
                       std::function<void(std::vector<std::vector<program::Digest>>)> done) {
  auto digests = std::make_shared<std::vector<std::vector<program::Digest>>>();
  Offload(
      FreeWorker(),
      [shared = shared_, asks = std::move(asks), filter = std::move(filter), digests] {
        *digests = shared->plane->ReadDigests(*asks, filter);
      },
      [digests, done = std::move(done)] { done(std::move(*digests)); });
}

void Pump::Seal(std::function<void(std::unique_ptr<emulator::Snapshot>)> done) {
  auto sealed = std::make_shared<std::unique_ptr<emulator::Snapshot>>();
  OffloadToAll([shared = shared_, sealed] { *sealed = shared->Seal(); },
               [sealed, done = std::move(done)] { done(std::move(*sealed)); });
}

}  // namespace needlepoint::switches
