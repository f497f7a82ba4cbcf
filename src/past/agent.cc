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

constexpr size_t kScanningLane = 1'500'000;  // Apart from the workers' and the DiskQueue's.

constexpr int64_t kMirrorsPerSample = 50;
constexpr Nanos kLeastDenseTime = 600 * kSecond;

// A victim's part is copied this long after its window, so it begins before the alert did.
constexpr Nanos kVictimDelay = 60 * kSecond;

constexpr size_t kMostJobs = 64;
constexpr Nanos kLongestSealWait = 4 * kSecond;
constexpr Nanos kTableLife = 60 * kSecond;
constexpr size_t kUnpackedGrowth = 4;  // Of a table's bytes, roughly.

bool IsValid(const protocol::AskRecording& ask) {
  return ask.first >= 0 && ask.first < kNever / 2 && ask.windows > 0 && ask.spans > 0 &&
         ask.windows <= kMostWindows / ask.spans && ask.rows >= 0 && ask.one_in > 0 &&
         ask.one_in <= kSparsestRecord &&
         (!ask.addresses || ask.addresses->size() == ask.terms.size());
}

// Where the switch was a member in that window, if it was. Empty if the planner does not say.
std::optional<std::string_view> AddressIn(const protocol::AskRecording& ask, Window window) {
  for (size_t i = 0; i < ask.terms.size(); ++i) {
    if (ask.terms[i].first <= window && window <= ask.terms[i].last)
      return ask.addresses ? (*ask.addresses)[i] : std::string_view();
  }
  return std::nullopt;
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
  return writer.Append(kVictimsRing, record->head, record->samples, record->doubts);
}

absl::Status WriteRings(RingWriter& writer, const RecordHead& whole, const Sample& sample,
                        int64_t wanted, Doubts doubts) {
  absl::Status written;
  for (const RingIndex ring : {kDenseRing, kMediumRing, kSparseRing}) {
    const int level =
        std::max(sample.level,
                 LevelFor(sample.packets, std::max<int64_t>(wanted / kRings[ring].thinner, 1)));
    if (whole.one_in > kSparsestRecord >> level) continue;
    RecordHead head = whole;
    head.weight <<= level;
    head.one_in <<= level;
    written.Update(writer.Append(ring, head, sample.AtLevel(level), doubts));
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
      judge_({options_->place.window_length, options_->may_recount, options_->time_leaps},
             environment),
      disk_(options_->place, environment) {}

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
  is_unchecked_ = !samples.checked;
  hindsights_.push_back(samples.earlier);
}

void Agent::Keep(Window window, bool is_whole) {
  for (const sampled::Hindsight& counters : std::exchange(hindsights_, {})) judge_.Hear(counters);
  const Judge::Opinion opinion = judge_.Close(window);
  PassOnVerdicts();
  if (opinion.confirmed_from) confirmed_from_ = opinion.confirmed_from;
  if ((opinion.doubts & kMisdated) != 0 || disk_.IsFull()) return;
  if ((opinion.doubts & kUndated) == 0) RefuteStintsAhead(window, opinion.stint);
  if (!head_) return;
  RecordHead head = *std::move(head_);
  head.window = window;
  head.lacks_packets |= lacks_packets_ || !is_whole;
  head.site = options_->site;
  head.stint = opinion.stint;
  head.address = options_->address;
  const Doubts doubts = opinion.doubts | (is_unchecked_ ? kUnchecked : 0);
  if (environment_.Steady() - victims_heard_ > kVictimsLife) victims_.clear();
  disk_.Write(
      [options = options_, head, doubts, victims = victims_,
       sample = std::make_shared<Sample>(sampler_.Finish())](RingWriter& writer) {
        absl::Status written =
            WriteRings(writer, head, *sample, options->samples_per_window, doubts);
        const Window earlier = head.window - kVictimDelay / options->place.window_length;
        if (!victims.empty()) written.Update(KeepVictims(writer, options->place, earlier, victims));
        return written;
      },
      [this, window](const absl::Status& written) {
        last_written_ = window;
        if (!std::exchange(failing_, !written.ok()) && failing_)
          spdlog::warn("the recording has a gap: {}", std::string(written.message()));
        StartJob();
      });
}

void Agent::PassOnVerdicts() {
  for (const Verdict& verdict : judge_.TakeVerdicts()) disk_.Amend(verdict);
}

// As after `set-time --discard`. If the files cannot be read, it is tried again.
void Agent::RefuteStintsAhead(Window closed, uint64_t own) {
  const std::optional<Window> from = std::exchange(confirmed_from_, std::nullopt);
  if (!from) return;
  const auto ahead = std::make_shared<std::set<uint64_t>>();
  disk_.Write(
      [ahead, closed](RingWriter& writer) -> absl::Status {
        NP_ASSIGN_OR_RETURN(*ahead, writer.StintsAfter(closed));
        return absl::OkStatus();
      },
      [this, ahead, own, from](const absl::Status& read) {
        if (!read.ok()) confirmed_from_ = from;
        ahead->erase(own);
        for (const uint64_t stint : *ahead) disk_.Amend({*from - 1, kNever, stint, kMisdated});
      });
}

bool Agent::Receive(protocol::NodeId from, protocol::Message& message) {
  judge_.Hear(from, message);
  PassOnVerdicts();
  StartJob();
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
    const bool is_over = now - job->answered.value_or(job->asked) > kAskLife;
    if (is_over) job->abandoned = true;
    return is_over;
  });
  std::erase_if(tables_, [&](const auto& table) { return now - table.second.second > kTableLife; });
  StartJob();
  tidying_ = !jobs_.empty() || !tables_.empty();
  if (tidying_) environment_.After(kAskPeriod, [this] { Tidy(); });
}

// The planner repeats its question, and the work then begins anew.
void Agent::Rest(bool rests) {
  disk_.HoldSyncs(rests_ = rests);
  if (!rests || !working_) return StartJob();
  working_->abandoned = true;
  jobs_.remove(working_);
}

void Agent::StartJob() {
  const auto can_start = [&](const std::shared_ptr<Job>& job) {
    const Window end = job->ask.first + job->ask.spans * job->ask.windows;
    return !job->answered &&
           ((last_written_ >= end - 1 && !judge_.IsOpen(end - 1)) ||
            (environment_.Now() - kLongestSealWait) / options_->place.window_length >= end);
  };
  const auto next = std::ranges::find_if(jobs_, can_start);
  if (working_ || rests_ || next == jobs_.end()) return;
  working_ = *next;
  working_->verdicts = disk_.unwritten();
  if (const std::optional<Verdict> suspicion = judge_.Suspicion())
    working_->verdicts.push_back(*suspicion);
  const auto work = [options = options_, job = *next] {
    if (options->yield) options->yield();
    job->report = {job->ask.id, State::kDone};
    if (const absl::Status answered = Answer(*options, *job); !answered.ok() && !job->abandoned) {
      spdlog::warn("cannot answer from the recording: {}", std::string(answered.message()));
      job->report = {job->ask.id, State::kFailed};
    }
  };
  environment_.OffloadApart(kScanningLane, work, [this, job = *next] {
    working_.reset();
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
  RingReader reader(options.place, job.verdicts);
  Dice dice(ask.id);
  for (const auto& [lag, scans] : by_lag) {
    const auto suffices = [&, &scans = scans](const std::vector<Prefix>& nets) {
      return std::ranges::all_of(scans, [&](size_t i) { return scanned.scans[i].KeepsTo(nets); });
    };
    for (int64_t span = 0; span < ask.spans; ++span) {
      const Window first = ask.first + (span - lag) * ask.windows;
      bool has_strays = false;
      bool is_unchecked = false;
      for (Window window = first; window < first + ask.windows; ++window) {
        if (job.abandoned) return absl::CancelledError("");
        job.windows_read += lag == by_lag.begin()->first ? 1 : 0;
        const std::optional<std::string_view> address = AddressIn(ask, window);
        const std::optional<Record> record = reader.Read(window, suffices, address.value_or(""));
        // It took itself for a member, and a restore may have made the plans forget that it was.
        has_strays |= record && !address;
        if (!record || !address) continue;
        is_unchecked |=
            (record->doubts & kUnchecked) != 0 && (options.is_sampled || record->head.stint != 0);
        for (const size_t i : scans) groups[i].Add(*record, ask.one_in, dice);
      }
      for (const size_t i : scans) {
        auto& scan = job.report.scans[span * groups.size() + i] = groups[i].Finish(ask.rows);
        scan.lacks_packets |= has_strays;
        if (is_unchecked && ask.addresses) scan.unchecked = true;
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::past
