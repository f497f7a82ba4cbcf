#include "past/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <utility>

#include "packet/merged_prefixes.h"
#include "past/groups.h"
#include "past/limits.h"
#include "past/scans.h"
#include "query/compile.h"
#include "query/table.h"

namespace needlepoint::past {
namespace {

using State = protocol::RecordingReport::State;

constexpr size_t kWritingLane = 1'000'000;  // A switch's workers have the first ones.
constexpr size_t kScanningLane = kWritingLane + 1;

constexpr int64_t kMirrorsPerSample = 50;
constexpr Nanos kLeastDenseTime = 600 * kSecond;
constexpr int kMostWaitingWrites = 4;

// A victim's part is copied this long after its window, so it begins before the alert did.
constexpr Nanos kVictimDelay = 60 * kSecond;
constexpr Window kLongestRecountLag = 100;
constexpr Nanos kLongestPullDelay = 2 * kSecond;

constexpr size_t kMostJobs = 64;
constexpr Nanos kLongestSealWait = 4 * kSecond;
constexpr Nanos kTableLife = 60 * kSecond;
constexpr size_t kUnpackedGrowth = 4;  // Of a table's bytes, roughly.

bool IsValid(const protocol::AskRecording& ask) {
  return ask.first >= 0 && ask.first < kNever / 2 && ask.windows > 0 && ask.spans > 0 &&
         ask.windows <= kMostWindows / ask.spans && ask.rows >= 0 && ask.one_in > 0 &&
         ask.one_in <= kSparsestRecord;
}

size_t PackedBytesOf(const protocol::AskRecording& ask) {
  size_t bytes = 0;
  for (const auto& [id, packed] : ask.packed_tables) bytes += packed.size();
  return bytes;
}

absl::Status KeepVictims(RingWriter& writer, const Place& place, Window window,
                         const std::vector<Prefix>& nets) {
  std::optional<Record> record = RingReader(place).Read(window);
  if (!record) return absl::OkStatus();
  std::erase_if(record->samples, [&](const Packet& packet) {
    // One that is cut may be a victim's.
    if ((packet.words[kPresentWord] & (kHasIp << kCutShift | kCutIpv4Options)) != 0) return false;
    return !packet.Has(Field::kNetSrc) || !(Holds(nets, packet.Address(Field::kNetSrc)) ||
                                            Holds(nets, packet.Address(Field::kNetDst)));
  });
  record->head.nets = nets;
  return writer.Append(kVictimsRing, record->head, record->samples);
}

absl::Status WriteRings(RingWriter& writer, const RecordHead& whole, const Sample& sample,
                        int64_t wanted) {
  absl::Status written;
  for (const RingIndex ring : {kDenseRing, kMediumRing, kSparseRing}) {
    const int level =
        std::max(sample.level,
                 LevelFor(sample.packets, std::max<int64_t>(wanted / kRings[ring].thinner, 1)));
    if (whole.one_in > kSparsestRecord >> level) continue;
    RecordHead head = whole;
    head.weight <<= level;
    head.one_in <<= level;
    written.Update(writer.Append(ring, head, sample.AtLevel(level)));
  }
  return written;
}

}  // namespace

int64_t SamplesPerWindow(const Config& config, int64_t bytes) {
  const double by_disk = static_cast<double>(bytes * kRings[kDenseRing].percent) / 100 /
                         sizeof(Packet) / static_cast<double>(kLeastDenseTime);
  const double by_mirror =
      static_cast<double>(config.limits.mirrors_per_second) / kMirrorsPerSample / kSecond;
  return std::llround(
      std::min(std::min(by_disk, by_mirror) * static_cast<double>(config.window_length),
               kMostSamplesInRecord / 4.0));
}

Agent::Agent(Options options, runtime::Environment& environment)
    : options_(std::make_shared<const Options>(std::move(options))),
      environment_(environment),
      sampler_(options_->self, options_->samples_per_window, options_->workers,
               environment.Random()),
      writer_(std::make_shared<RingWriter>(options_->place, environment.Random())) {}

void Agent::Begin() {
  sampler_.Begin();
  head_ = options_->is_sampled ? std::nullopt : std::optional(RecordHead{});
}

int64_t Agent::End(bool lacks_packets) {
  lacks_packets_ = lacks_packets;
  return sampler_.Mirrored();
}

void Agent::Describe(const sampled::WindowSamples& samples) {
  RecordHead head{.weight = samples.unit,
                  .one_in = std::max(samples.unit, samples.one_in),
                  .lost = static_cast<int64_t>(samples.lost),
                  .lacks_packets = samples.partial || samples.missed > 0};
  for (const sampled::UndatedSample& sample : samples.undated) head.lost += sample.one_in;
  head_ = std::move(head);
}

void Agent::Keep(Window window, bool is_whole) {
  // What was recorded under a clock that has since gone back is of other windows than it says. That
  // is dropped only once the cluster has confirmed the clock. The process that this one replaces
  // may have this window too.
  may_have_later_ |= std::exchange(last_kept_, window) >= window;
  if (was_timely_ && std::exchange(may_have_later_, false)) {
    recounted_.reset();
    DropFrom(window + 1);
  }
  const bool is_misdated = std::exchange(was_untimely_, false) && !was_timely_;
  was_timely_ = false;
  if (!head_ || is_misdated || writes_ >= kMostWaitingWrites) return;
  RecordHead head = *std::move(head_);
  head.window = window;
  head.lacks_packets |= lacks_packets_ || !is_whole;
  head.site = options_->site;
  if (environment_.Steady() - victims_heard_ > kVictimsLife) victims_.clear();
  Write(
      [options = options_, head, victims = victims_,
       sample = std::make_shared<Sample>(sampler_.Finish())](RingWriter& writer) {
        absl::Status written = WriteRings(writer, head, *sample, options->samples_per_window);
        const Window earlier = head.window - kVictimDelay / options->place.window_length;
        if (!victims.empty()) written.Update(KeepVictims(writer, options->place, earlier, victims));
        return written;
      },
      window);
}

void Agent::Write(std::function<absl::Status(RingWriter&)> work, std::optional<Window> window) {
  ++writes_;
  const auto written = std::make_shared<absl::Status>();
  environment_.OffloadApart(
      kWritingLane,
      [writer = writer_, written, work = std::move(work)] { *written = work(*writer); },
      [this, written, window] {
        --writes_;
        if (!window) return;
        last_written_ = window;
        if (!std::exchange(failing_, !written->ok()) && failing_)
          spdlog::warn("the recording has a gap: {}", std::string(written->message()));
        StartJob();
      });
}

// Packets that another switch has counted must not be recorded twice.
void Agent::Hear(const protocol::Pull& pull) {
  const Nanos now = environment_.Now();
  const bool is_timely = now >= pull.earliest && now <= pull.expires &&
                         pull.sent > now - kLongestPullDelay && pull.sent < now + kLongestPullDelay;
  if (pull.time_agreed) (is_timely ? was_timely_ : was_untimely_) = true;
  if (!pull.recounted || !last_kept_ || pull.recounted <= recounted_ ||
      *pull.recounted > *last_kept_ || *pull.recounted < *last_kept_ - kLongestRecountLag)
    return;
  recounted_ = pull.recounted;
  DropFrom(*pull.recounted);
}

void Agent::DropFrom(Window first) {
  const auto drop = [first](RingWriter& writer) {
    writer.DropFrom(first);
    return absl::OkStatus();
  };
  Write(drop, std::nullopt);
}

bool Agent::Receive(protocol::NodeId from, protocol::Message& message) {
  if (const auto* pull = std::get_if<protocol::Pull>(&message)) Hear(*pull);
  if (from.role != protocol::Role::kPlanner) return false;
  if (auto* ask = std::get_if<protocol::AskRecording>(&message)) {
    Ask(from, std::move(*ask));
    return true;
  }
  const auto* keep = std::get_if<protocol::KeepRecorded>(&message);
  if (keep == nullptr) return false;
  std::vector<Prefix> nets;
  for (const std::string& net :
       std::span(keep->nets).first(std::min(keep->nets.size(), kMostVictims))) {
    if (const std::optional<Prefix> prefix = ParsePrefix(net)) nets.push_back(*prefix);
  }
  victims_ = Merged(std::move(nets));
  victims_heard_ = environment_.Steady();
  return true;
}

void Agent::Ask(protocol::NodeId from, protocol::AskRecording ask) {
  const Nanos now = environment_.Steady();
  const auto known = std::ranges::find_if(
      jobs_, [&](const auto& job) { return job->from == from && job->ask.id == ask.id; });
  protocol::RecordingReport report{ask.id};
  if (known != jobs_.end()) {
    // An answer may be on its way. If it was lost, the work is done again once the job is
    // forgotten.
    (*known)->asked = now;
    report.windows_read = (*known)->windows_read;
  } else if (!IsValid(ask)) {
    report.state = State::kFailed;
  } else if (HasRoomFor(ask)) {
    const auto job = std::make_shared<Job>();
    for (const std::string& id : ask.tables) {
      if (const auto held = tables_.find(id); held != tables_.end()) {
        job->tables.push_back(held->second.first);
      } else if (!ask.packed_tables.contains(id)) {
        report.state = State::kLacksTables;
        return environment_.Send(from, report);
      }
    }
    job->from = from;
    job->packed_bytes = PackedBytesOf(ask);
    job->ask = std::move(ask);
    job->asked = now;
    jobs_.push_back(job);
    if (!std::exchange(tidying_, true)) Tidy();
    return StartJob();
  }
  environment_.Send(from, report);
}

// One that finds none is taken when the planner repeats it.
bool Agent::HasRoomFor(const protocol::AskRecording& ask) const {
  size_t waiting = 0;
  for (const auto& job : jobs_) waiting += job->answered ? 0 : job->packed_bytes;
  return jobs_.size() < kMostJobs &&
         (ask.packed_tables.empty() || waiting < options_->most_table_bytes / kUnpackedGrowth);
}

void Agent::HoldTables(const std::vector<query::TableRef>& used) {
  for (const query::TableRef& table : used) tables_[table->id()] = {table, environment_.Steady()};
  size_t bytes = 0;
  std::multimap<Nanos, query::TableRef> others;  // By their last use.
  for (const auto& [id, held] : tables_) {
    bytes += held.first->BytesInMemory();
    if (std::ranges::count(used, held.first) == 0) others.emplace(held.second, held.first);
  }
  for (const auto& [last_use, table] : others) {
    if (bytes <= options_->most_table_bytes) break;
    bytes -= table->BytesInMemory();
    tables_.erase(table->id());
  }
}

void Agent::Tidy() {
  const Nanos now = environment_.Steady();
  std::erase_if(jobs_, [&](const std::shared_ptr<Job>& job) {
    return job->abandoned = now - job->answered.value_or(job->asked) > kAskLife;
  });
  std::erase_if(tables_, [&](const auto& table) { return now - table.second.second > kTableLife; });
  StartJob();
  tidying_ = !jobs_.empty() || !tables_.empty();
  if (tidying_) environment_.After(kAskPeriod, [this] { Tidy(); });
}

void Agent::StartJob() {
  const auto can_start = [&](const std::shared_ptr<Job>& job) {
    const Window end = job->ask.first + job->ask.spans * job->ask.windows;
    return !job->answered &&
           (last_written_ >= end - 1 ||
            (environment_.Now() - kLongestSealWait) / options_->place.window_length >= end);
  };
  const auto next = std::ranges::find_if(jobs_, can_start);
  if (working_ || next == jobs_.end()) return;
  working_ = true;
  const auto work = [options = options_, job = *next] {
    if (options->yield) options->yield();
    job->report = {job->ask.id, State::kDone};
    if (const absl::Status answered = Answer(*options, *job); !answered.ok() && !job->abandoned) {
      spdlog::warn("cannot answer from the recording: {}", std::string(answered.message()));
      job->report = {job->ask.id, State::kFailed};
    }
  };
  environment_.OffloadApart(kScanningLane, work, [this, job = *next] {
    working_ = false;
    job->answered = environment_.Steady();
    HoldTables(std::exchange(job->tables, {}));
    if (!job->abandoned) environment_.Send(job->from, std::move(job->report));
    std::erase_if(jobs_, [&](const auto& other) {
      return other != job && other->from == job->from && other->answered;
    });
    if (!std::exchange(tidying_, true)) Tidy();
    StartJob();
  });
}

absl::Status Agent::Answer(const Options& options, Job& job) {
  const protocol::AskRecording& ask = job.ask;
  for (auto& [id, packed] : std::exchange(job.ask.packed_tables, {})) {
    NP_ASSIGN_OR_RETURN(query::TableRef table, query::Table::Unpack(std::move(packed), id));
    job.tables.push_back(std::move(table));
  }
  NP_ASSIGN_OR_RETURN(std::vector<query::Query> queries, query::CompileStored({"-", ask.query}));
  if (queries.size() != 1) return BadInput("a question must have one query");
  NP_ASSIGN_OR_RETURN(
      const ScannedQuery scanned,
      DivideIntoScans(std::move(queries[0]), ask.windows * options.place.window_length));
  if (scanned.Fingerprint() != ask.fingerprint) return BadInput("the planner has another release");

  std::map<int64_t, std::vector<size_t>> by_lag;
  std::deque<Groups> groups;
  for (size_t i = 0; i < scanned.scans.size(); ++i) {
    by_lag[scanned.scans[i].lag].push_back(i);
    groups.emplace_back(scanned.scans[i], options.self.name,
                        kMostGroupBytes / scanned.scans.size());
  }
  job.report.scans.resize(ask.spans * groups.size());
  RingReader reader(options.place);
  Dice dice(ask.id);
  for (const auto& [lag, scans] : by_lag) {
    const auto suffices = [&, &scans = scans](const std::vector<Prefix>& nets) {
      return std::ranges::all_of(scans, [&](size_t i) { return scanned.scans[i].KeepsTo(nets); });
    };
    for (int64_t span = 0; span < ask.spans; ++span) {
      const Window first = ask.first + (span - lag) * ask.windows;
      for (Window window = first; window < first + ask.windows; ++window) {
        if (job.abandoned) return absl::CancelledError("");
        job.windows_read += lag == by_lag.begin()->first ? 1 : 0;
        if (!IsIn(ask.terms, window)) continue;
        const std::optional<Record> record = reader.Read(window, suffices);
        for (size_t i = 0; record && i < scans.size(); ++i)
          groups[scans[i]].Add(*record, ask.one_in, dice);
      }
      for (const size_t i : scans)
        job.report.scans[span * groups.size() + i] = groups[i].Finish(ask.rows);
    }
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::past
