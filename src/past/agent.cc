#include "past/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "packet/merged_prefixes.h"
#include "past/limits.h"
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
constexpr size_t kMostBytesOfAnswers = 12 * kMostGroupBytes;  // Past it, no other is begun.
constexpr Nanos kLongestSealWait = 4 * kSecond;
constexpr Nanos kTableLife = 60 * kSecond;
constexpr size_t kTableRoomParts = 4;  // While open questions hold over one, none unpacks more.
constexpr size_t kUnpackedGrowth = 4;  // Of a table's bytes, roughly.

bool IsValid(const protocol::AskRecording& ask) {
  return ask.first >= 0 && ask.first < kNever / 2 && ask.windows > 0 && ask.spans > 0 &&
         ask.windows <= kMostWindows / ask.spans && ask.rows >= 0 && ask.one_in > 0 &&
         ask.one_in <= kSparsestRecord &&
         (!ask.addresses || ask.addresses->size() == ask.terms.size());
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
  if ((opinion.doubts & kMisdated) != 0 || disk_.IsFull()) return;
  if (const auto failed = std::exchange(to_repeat_, {})) Confirm(*failed);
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
  if (const auto confirmation = judge_.TakeConfirmation()) Confirm(*confirmation);
}

void Agent::Confirm(const Judge::Confirmation& confirmation) {
  ++confirming_;
  const auto verdicts = std::make_shared<std::vector<Verdict>>();
  disk_.Write(
      [verdicts, confirmation](RingWriter& writer) -> absl::Status {
        NP_ASSIGN_OR_RETURN(const auto last_by_stint, writer.LastByStint(confirmation.first));
        *verdicts = confirmation.VerdictsBeside(last_by_stint);
        return absl::OkStatus();
      },
      [this, verdicts, confirmation](const absl::Status& read) {
        --confirming_;
        if (!read.ok()) to_repeat_ = confirmation;
        for (const Verdict& verdict : *verdicts) disk_.Amend(verdict);
        StartJob();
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
      jobs_, [&](const auto& job) { return job->from == from && job->id == ask.id; });
  protocol::RecordingReport report{ask.id};
  if (known != jobs_.end()) {
    // An answer may be on its way. If it was lost, the work is done again once the job is
    // forgotten.
    (*known)->asked = now;
    report.windows_read = (*known)->windows_read;
  } else if (!IsValid(ask)) {
    report.state = State::kFailed;
  } else if (HasRoomFor(ask)) {
    std::vector<query::TableRef> tables;
    for (const std::string& id : ask.tables) {
      if (const auto held = tables_.find(id); held != tables_.end()) {
        tables.push_back(held->second.first);
      } else if (!ask.packed_tables.contains(id)) {
        report.state = State::kLacksTables;
        return environment_.Send(from, report);
      }
    }
    const auto job =
        std::make_shared<Job>(Job{from, ask.id, ask.first + ask.spans * ask.windows, now});
    job->packed_bytes = PackedBytesOf(ask);
    job->answer = std::make_unique<Answer>(
        Answer::Source{options_->self.name, options_->place, options_->is_sampled}, std::move(ask),
        std::move(tables));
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
    return now - job->answered.value_or(job->asked) > kAskLife;
  });
  std::erase_if(tables_, [&](const auto& table) { return now - table.second.second > kTableLife; });
  StartJob();
  tidying_ = !jobs_.empty() || !tables_.empty();
  if (tidying_) environment_.After(kAskPeriod, [this] { Tidy(); });
}

void Agent::Rest(bool rests) {
  disk_.HoldSyncs(rests_ = rests);
  StartJob();
}

// Of those whose windows are written and judged, the one that has had the fewest turns.
std::shared_ptr<Agent::Job> Agent::NextJob() const {
  size_t bytes = 0;
  size_t table_bytes = 0;
  for (const auto& job : jobs_) {
    bytes += job->group_bytes;
    table_bytes += job->table_bytes;
  }
  // What a table takes shows only once it is unpacked.
  const bool may_unpack = table_bytes <= options_->most_table_bytes / kTableRoomParts;
  const Window overdue = (environment_.Now() - kLongestSealWait) / options_->place.window_length;
  std::shared_ptr<Job> next;
  for (const auto& job : jobs_) {
    const bool is_judged = confirming_ == 0 && !judge_.IsOpen(job->end - 1);
    const bool is_ready = (last_written_ >= job->end - 1 && is_judged) || overdue >= job->end;
    const bool has_room = bytes < kMostBytesOfAnswers && (may_unpack || job->packed_bytes == 0);
    const bool may_go = job->turns > 0 || (is_ready && has_room);
    if (!job->answered && may_go && (!next || job->turns < next->turns)) next = job;
  }
  return next;
}

void Agent::StartJob() {
  if (working_ || rests_ || jobs_.empty()) return;
  const std::shared_ptr<Job> job = NextJob();
  if (!job) return;
  working_ = true;
  std::vector<Verdict> verdicts = disk_.unwritten();
  if (const std::optional<Verdict> suspicion = judge_.Suspicion()) verdicts.push_back(*suspicion);
  const auto is_done = std::make_shared<absl::StatusOr<bool>>();
  environment_.OffloadApart(
      kScanningLane,
      [options = options_, job, verdicts, is_done] {
        if (options->yield) options->yield();
        *is_done = job->answer->Continue(options->turn, verdicts);
      },
      [this, job, is_done] {
        working_ = false;
        EndTurn(job, *is_done);
        if (!std::exchange(tidying_, true)) Tidy();
        StartJob();
      });
}

void Agent::EndTurn(const std::shared_ptr<Job>& job, const absl::StatusOr<bool>& is_done) {
  ++job->turns;
  job->windows_read = job->answer->windows_read();
  job->group_bytes = job->answer->Bytes();
  job->table_bytes = job->answer->BytesOfTables();
  const bool is_wanted = std::ranges::count(jobs_, job) > 0;
  if (is_wanted && is_done.ok() && !*is_done) return;
  const std::unique_ptr<Answer> answer = std::move(job->answer);
  job->answered = environment_.Steady();
  job->group_bytes = job->table_bytes = 0;
  HoldTables(answer->TakeTables());
  if (!is_wanted) return;
  protocol::RecordingReport report{job->id, is_done.ok() ? State::kDone : State::kFailed};
  if (is_done.ok()) {
    report.scans = answer->TakeScans();
  } else {
    spdlog::warn("cannot answer from the recording: {}", std::string(is_done.status().message()));
  }
  environment_.Send(job->from, std::move(report));
  std::erase_if(jobs_, [&](const auto& other) {
    return other != job && other->from == job->from && other->answered;
  });
}

}  // namespace needlepoint::past
