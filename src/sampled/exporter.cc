#include "sampled/exporter.h"

#include "base/hash.h"
#include "packet/frame_parser.h"

namespace needlepoint::sampled {
namespace {

constexpr size_t kMostSubAgents = 1'024;
constexpr size_t kMostSources = 65'536;
constexpr size_t kMostUndated = 1'024;  // In a window. More count as lost.
constexpr size_t kMostWaitingBytes = 512 << 20;
constexpr Nanos kSourceMemory = 300 * kSecond;

// The unit follows the densest rate, unless the sparsest would then take more copies than the first
// of these. A sample that comes to take more than the second counts as lost.
constexpr uint32_t kUsualMostCopies = 64;
constexpr uint32_t kMostCopies = 128;

// A sub-agent that has sent so many datagrams, each so soon after the last, does not fall silent by
// chance. One that has only run out of traffic sends counters within kLongestCounterPeriod.
constexpr int kDatagramsOfBusyAgent = 16;
constexpr Nanos kPromptDatagram = 100 * kMillisecond;

// A datagram may come again, or late, after so long. An agent whose numbers stay out of turn for
// longer has started anew.
constexpr Nanos kLongestRepeat = RecentDatagrams::kMemory;
constexpr int kStrangersOfSecondExporter = 8;
constexpr int32_t kLongestGap = 1 << 20;
constexpr int64_t kUptimeSlackMilliseconds = 2'000;

int32_t Skipped(uint32_t last, uint32_t next) { return static_cast<int32_t>(next - last - 1); }

}  // namespace

bool Exporter::SubAgent::IsBusy() const { return prompt_datagrams >= kDatagramsOfBusyAgent; }

Exporter::Exporter(std::string name, Nanos window_length, std::vector<uint32_t> core_ports,
                   std::vector<uint32_t> unsampled_ports)
    : accounts_{std::move(name), std::move(core_ports), std::move(unsampled_ports),
                OpenWindows(window_length)} {}

void Exporter::Receive(Nanos now, std::string_view bytes) {
  if (now < heard_ - kSecond) {  // The clock was set.
    *this = Exporter(accounts_.name, accounts_.open.StartOf(1), accounts_.core_ports,
                     accounts_.unsampled_ports);
  }
  now = std::max(now, heard_);
  if (const absl::Status parsed = ParseSflow(bytes, datagram_); !parsed.ok()) {
    return accounts_.reports.Add(now, "bad", [name = accounts_.name, parsed](int64_t times) {
      return fmt::format("Switch {} has dropped {} datagram{}. The last was {}.", name, times,
                         times == 1 ? "" : "s", std::string(parsed.message()));
    });
  }
  const SubAgentId id(datagram_.agent, datagram_.sub_agent);
  const bool is_new = !sub_agents_.contains(id);
  if (is_new && sub_agents_.size() == kMostSubAgents)
    return NoteLimit(now, kMostSubAgents, "sub-agents");
  SubAgent& agent = sub_agents_[id];
  if (!is_new && IsOutOfTurn(now, agent)) return TakeOutOfTurn(now, agent);
  heard_ = now;
  if (!first_heard_) first_heard_ = now;
  PortChecks& ports = ports_.try_emplace(datagram_.agent, datagram_.agent, now).first->second;
  const Nanos from = Follow(now, agent, is_new);
  last_sent_ = std::max(last_sent_, agent.LastSent());
  agent.pace.Add(now, datagram_.samples.size());
  for (const BundleMember& member : datagram_.members) ports.AddMember(now, member, accounts_);
  for (const FlowSample& sample : datagram_.samples) {
    Follow(now, sample, agent);
    const std::optional<double> share = ports.AddSample(now, sample, accounts_);
    if (!samples_ingress_) NoteDirection(now, share || sample.DirectionIn() == Direction::kIngress);
    if (share) Place(from, {now, sample.one_in, FrameOf(sample, bytes), sample.stripped}, *share);
  }
  for (const PortCounters& counters : datagram_.counters)
    ports.AddCounters(now, datagram_.sub_agent, counters, accounts_);
}

void Exporter::NoteLimit(Nanos now, size_t limit, const char* what) {
  accounts_.open.NoteUnknownLoss(now - kLongestSampleDelay, now);
  accounts_.reports.Add(now, what, [name = accounts_.name, limit, what](int64_t) {
    return fmt::format(
        "Switch {} hears from over {} {}, and cannot follow the rest: give each router a switch of "
        "its own.",
        name, limit, what);
  });
}

void Exporter::NoteDirection(Nanos now, bool is_ingress) {
  samples_ingress_ = is_ingress;
  if (is_ingress) return;
  accounts_.open.NoteUnknownLoss(now, now);
  accounts_.reports.Add(now, "egress", [name = accounts_.name](int64_t) {
    return fmt::format(
        "Switch {} gets samples only of packets that leave its router: have it sample those that "
        "come in.",
        name);
  });
}

void Exporter::TakeOutOfTurn(Nanos now, SubAgent& agent) {
  const bool is_own = agent.recent.Has(datagram_.sequence, datagram_.uptime_milliseconds);
  // While others come in turn, its own is a repeat, or a gap has allowed for it.
  if (is_own && now - agent.heard <= kPromptDatagram) return;
  for (const FlowSample& sample : datagram_.samples)
    NoteLoss(now - kLongestSampleDelay, now, sample.one_in);
  if (is_own) return;
  agent.strangers = std::min(agent.strangers + 1, kStrangersOfSecondExporter);
  if (agent.strangers < kStrangersOfSecondExporter) return;
  // Nothing tells what else that exporter has sent, or holds back.
  accounts_.open.NoteUnknownLoss(now - kLongestSampleDelay, now);
  accounts_.reports.Add(
      now, "twin",
      [name = accounts_.name, agent = datagram_.agent, sub = datagram_.sub_agent](int64_t) {
        return fmt::format(
            "Switch {} gets two series of datagrams from sub-agent {} of agent {}, and counts only "
            "one. Unless its exporter has just restarted, give each exporter a sub-agent of its "
            "own.",
            name, sub, FormatPrefix(agent));
      });
}

// Its uptime tells a repeat from a new start. Where it cannot, the samples are not counted.
bool Exporter::IsOutOfTurn(Nanos now, const SubAgent& agent) const {
  const int32_t skipped = Skipped(agent.sequence, datagram_.sequence);
  if (skipped == 0 || now - agent.heard > kLongestRepeat) return false;
  const auto ran = static_cast<int32_t>(datagram_.uptime_milliseconds - agent.uptime_milliseconds);
  const int64_t longest_run = (now - agent.heard) / kMillisecond + kUptimeSlackMilliseconds;
  if (datagram_.uptime_milliseconds <= longest_run && ran < -kLongestRepeat / kMillisecond)
    return false;
  return ran < 0 || (ran == 0 && skipped < 0) || ran > longest_run;
}

Nanos Exporter::Follow(Nanos now, SubAgent& agent, bool is_new) {
  const int32_t skipped = Skipped(agent.sequence, datagram_.sequence);
  const auto ran = static_cast<int32_t>(datagram_.uptime_milliseconds - agent.uptime_milliseconds);
  const Nanos sent_before = agent.LastSent();
  const Nanos before = std::exchange(agent.heard, now);
  const int64_t least_run =
      (skipped > 0 ? (now - before) / kMillisecond : 0) - kUptimeSlackMilliseconds;
  agent.sequence = datagram_.sequence;
  agent.uptime_milliseconds = datagram_.uptime_milliseconds;
  agent.most_samples = std::max(agent.most_samples, datagram_.samples.size());
  const bool restarted = is_new || skipped < 0 || skipped > kLongestGap || ran < least_run;
  agent.recent.Add(now, agent.sequence, agent.uptime_milliseconds, restarted);
  if (is_new) {
    if (!datagram_.samples.empty()) accounts_.open.NoteUnknownLoss(now - kLongestSampleDelay, now);
    agent.batches = Batches(now);
    return now - kLongestSampleDelay;
  }
  agent.path.Follow(now - before, ran * kMillisecond);
  if (restarted) agent.path = {};
  const bool stalled = skipped == 0 && agent.IsBusy() && now - before > kLongestSampleDelay;
  const bool prompt = now - before <= kPromptDatagram && !datagram_.samples.empty();
  const Nanos from = agent.batches.Follow({.came = now,
                                           .silence = now - before,
                                           .sent = agent.LastSent(),
                                           .sent_before = sent_before,
                                           .has_samples = !datagram_.samples.empty(),
                                           .prompt = prompt,
                                           .ends_stall = stalled});
  if (restarted) {
    spdlog::info("the exporter of switch " + accounts_.name + " has started anew");
    accounts_.open.NoteUnknownLoss(sent_before, now);
    ports_.at(datagram_.agent).Restart(datagram_.sub_agent);
    agent.strangers = 0;
    sources_ -= std::exchange(agent.sources, {}).size();
  } else if (skipped > 0) {
    agent.presumed_lost += skipped * agent.most_samples;
    agent.presumed_at = now;
    NoteLoss(std::min(from, sent_before), now,
             skipped * agent.most_samples * std::max(accounts_.sparsest, 1U));
  }
  if (stalled) accounts_.open.NoteUnknownLoss(sent_before, now);
  if (now - agent.presumed_at > kLongestSampleDelay) agent.presumed_lost = 0;
  agent.prompt_datagrams = prompt ? std::min(agent.prompt_datagrams + 1, kDatagramsOfBusyAgent)
                           : now - before > kPromptDatagram ? 0
                                                            : agent.prompt_datagrams;
  agent.steady_datagrams = now - before > kLongestSampleDelay
                               ? 0
                               : std::min(agent.steady_datagrams + 1, kDatagramsOfBusyAgent);
  return from;
}

void Exporter::Follow(Nanos now, const FlowSample& sample, SubAgent& agent) {
  const uint64_t id = uint64_t{sample.source_class} << 32 | sample.source_index;
  if (sources_ == kMostSources && !agent.sources.contains(id))
    return NoteLimit(now, kMostSources, "sampled ports");
  const auto [entry, is_new] = agent.sources.try_emplace(id);
  Source& source = entry->second;
  sources_ += is_new ? 1 : 0;
  const Nanos from = (is_new ? now : source.heard) - agent.path.delay() - kLongestSampleDelay;
  const uint32_t rate_before = std::exchange(source.one_in, sample.one_in);
  const uint32_t one_in = std::max(sample.one_in, rate_before);
  if (sample.one_in != rate_before) NoteRate(from, now, one_in);
  const int32_t skipped = Skipped(std::exchange(source.sequence, sample.sequence), sample.sequence);
  const auto dropped =
      static_cast<int32_t>(sample.drops - std::exchange(source.drops, sample.drops));
  source.heard = now;
  if (is_new || skipped < -1 || skipped > kLongestGap) {
    if (!is_new) accounts_.open.NoteUnknownLoss(from, now);
    source.pool = PoolCheck(now, sample.pool);
    return;
  }
  const uint64_t missed = std::max(skipped, 0);
  const uint64_t lost = missed + std::max(dropped, 0);
  CheckPool(now, sample, lost * one_in, source.pool);
  if (lost == 0) return;
  const uint64_t presumed = std::min(missed, agent.presumed_lost);
  agent.presumed_lost -= presumed;
  // Those that were presumed lost may have had a sparser rate than any that was known then.
  NoteLoss(from, now, (lost - (sample.one_in > rate_before ? 0 : presumed)) * one_in);
}

void Exporter::CheckPool(Nanos now, const FlowSample& sample, uint64_t lost, PoolCheck& pool) {
  const std::optional<Span> found = pool.Add(now, sample, lost);
  if (!found) return;
  // A pool may also count packets that are not to be sampled, such as those that leave.
  if (ports_.at(datagram_.agent).HasAgreedSince(sample.CountedAt(), pool.short_since()))
    return pool.Distrust();
  accounts_.open.NoteMissed(found->from, now, found->MostMissed());
  accounts_.reports.Add(
      now, "pool", [name = accounts_.name, source = sample.source_index, all = *found](int64_t) {
        return fmt::format(
            "Source {} of switch {} says that {} packets passed it, but its samples stand for {}. "
            "Its "
            "exporter sheds samples, or states the wrong rate.",
            source, name, all.counted, all.sampled);
      });
}

void Exporter::NoteLoss(Nanos from, Nanos now, uint64_t packets) {
  if (packets == 0) return;
  accounts_.open.NoteLoss(from, now, packets);
  ports_.at(datagram_.agent).AddLoss(packets);
}

void Exporter::NoteRate(Nanos from, Nanos now, uint32_t one_in) {
  accounts_.sparsest = std::max(accounts_.sparsest, one_in);
  accounts_.open.Note(
      from, now, [=](WindowSamples& window) { window.one_in = std::max(window.one_in, one_in); });
}

void Exporter::Place(Nanos from, const SampleQueue::Sample& sample, double share) {
  const Nanos now = sample.time;
  if (sample.frame.link == Link::kUnknown) {
    accounts_.reports.Add(now, "headerless", [name = accounts_.name](int64_t times) {
      return fmt::format(
          "Switch {} has got {} samples without a packet's header, which count as lost.", name,
          times);
    });
  }
  if (sample.frame.link == Link::kUnknown || now < read_until_ ||
      waiting_.Bytes() >= kMostWaitingBytes)
    return accounts_.open.NoteLoss(from, now, sample.one_in);
  const bool is_sure = share == 1 || static_cast<double>(Mix(now, ++draws_)) < share * 0x1p64;
  if (is_sure && accounts_.open.At(from) == accounts_.open.At(now)) return waiting_.Push(sample);
  NoteUndated(from, sample);
}

void Exporter::NoteUndated(Nanos from, const SampleQueue::Sample& sample) {
  UndatedSample undated{.one_in = sample.one_in};
  ParseFrame(sample.frame, undated.packet);
  sample.stripped.Restore(undated.packet);
  // What was cut off could make it count anywhere.
  const bool is_readable = (undated.packet.words[kPresentWord] & kCutAnything & ~kCutPayload) == 0;
  accounts_.open.Note(from, sample.time, [&](WindowSamples& window) {
    if (is_readable && window.undated.size() < kMostUndated)
      return window.undated.push_back(undated);
    window.lost += sample.one_in;
  });
}

// The samples after a boundary still wait when it is reached, so what came since can tell.
void Exporter::UndateBacklog(Nanos boundary) {
  Nanos until = boundary;
  for (auto& [id, agent] : sub_agents_) until = std::max(until, agent.pace.CaughtUpAfter(boundary));
  for (const auto& [agent, ports] : ports_) {
    if (ports.WasShortAt(boundary)) until = boundary + kLongestSampleDelay;
  }
  for (; !waiting_.IsEmpty() && waiting_.Front().time < until; copies_left_ = 0) {
    const SampleQueue::Sample sample = waiting_.Front();
    if (sample.time >= boundary) NoteUndated(boundary - 1, sample);
    waiting_.Pop(sample);
  }
}

void Exporter::SkipTo(Nanos time) {
  for (; !waiting_.IsEmpty() && waiting_.Front().time < time; copies_left_ = 0)
    waiting_.Pop(waiting_.Front());
  UndateBacklog(accounts_.open.StartOf(accounts_.open.At(time)));
  read_until_ = time;
  has_yielded_ = false;
  ChooseUnit();
}

// A sub-agent is kept while it owes a datagram, and a source's rate while its counters come.
void Exporter::ForgetTheGone() {
  const Nanos long_ago = heard_ - kSourceMemory;
  std::erase_if(sub_agents_, [&](const auto& entry) {
    const auto& [id, agent] = entry;
    return agent.heard < long_ago && !Owes(id, agent, heard_) &&
           !ports_.at(id.first).Awaits(id.second);
  });
  accounts_.ports = sources_ = 0;
  std::erase_if(ports_, [this](const auto& entry) {
    const auto next = sub_agents_.lower_bound({entry.first, 0});
    return next == sub_agents_.end() || next->first.first != entry.first;
  });
  for (const auto& [agent, ports] : ports_) accounts_.ports += ports.size();
  for (auto& [id, agent] : sub_agents_) {
    absl::erase_if(agent.sources, [&, &ports = ports_.at(id.first)](const auto& entry) {
      return entry.second.heard < long_ago &&
             !(std::in_range<uint32_t>(entry.first) && ports.HasCountersOf(entry.first));
    });
    sources_ += agent.sources.size();
  }
}

void Exporter::ChooseUnit() {
  uint32_t densest = ~0U;
  uint32_t sparsest = 0;
  for (const auto& [id, agent] : sub_agents_) {
    for (const auto& [index, source] : agent.sources) {
      densest = std::min(densest, source.one_in);
      sparsest = std::max(sparsest, source.one_in);
    }
  }
  if (sparsest == 0) return;
  accounts_.sparsest = sparsest;
  if (std::exchange(has_unit_, true) && holds_unit_ && sparsest / unit_ <= kMostCopies) return;
  unit_ = std::max(densest, sparsest / kUsualMostCopies);
}

uint32_t Exporter::CopiesOf(const SampleQueue::Sample& sample) {
  if (sample.one_in == unit_) return 1;
  const Nanos time = sample.time;
  NoteRate(time, time, sample.one_in);
  if (sample.one_in / unit_ > kMostCopies) {
    accounts_.open.NoteLoss(time, time, sample.one_in);
    return 0;
  }
  return sample.one_in / unit_ + (Mix(time, ++draws_) % unit_ < sample.one_in % unit_ ? 1 : 0);
}

void Exporter::Read(Nanos until, PacketBatch& batch) {
  batch.Clear();
  read_until_ = std::max(read_until_, until);
  while (!batch.Full() && !waiting_.IsEmpty()) {
    const SampleQueue::Sample sample = waiting_.Front();
    if (sample.time >= until) break;
    if (!std::exchange(has_yielded_, true)) ChooseUnit();
    if (copies_left_ == 0) copies_left_ = CopiesOf(sample);
    for (; copies_left_ > 0 && !batch.Full(); --copies_left_) {
      AddFrame(sample.time, sample.frame, batch);
      sample.stripped.Restore(batch.packets[batch.size - 1]);
    }
    if (copies_left_ == 0) waiting_.Pop(sample);
  }
}

// Only a later datagram shows that a window's last ones have come. Where counters of its ports
// come, they tell in the end whether a sub-agent has only run out of traffic.
bool Exporter::Owes(const SubAgentId& id, const SubAgent& agent, Nanos end) const {
  if (agent.LastSent() >= end) return false;
  if (agent.IsBusy() && agent.heard > end - kLongestCounterPeriod) return true;
  const bool has_stopped = agent.IsBusy() || (agent.steady_datagrams >= kDatagramsOfBusyAgent &&
                                              agent.LastSent() < end - kLongestSampleDelay);
  const PortChecks& ports = ports_.at(id.first);
  const auto has_counters = [&ports](const auto& source) {
    return std::in_range<uint32_t>(source.first) && ports.HasCountersOf(source.first);
  };
  return has_stopped && !std::ranges::any_of(agent.sources, has_counters) &&
         !ports.Awaits(id.second);
}

void Exporter::CheckCounters(Window window, WindowSamples& samples) {
  Coverage coverage;
  for (auto& [agent, ports] : ports_) {
    const auto last_sent = [this, &address = agent](uint32_t sub_agent) {
      const auto found = sub_agents_.find({address, sub_agent});
      return found != sub_agents_.end() ? found->second.LastSent() : heard_;
    };
    ports.Describe(window, last_sent, samples, coverage, accounts_);
  }
  Hindsight& earlier = samples.earlier;
  const Window until = std::min(accounts_.open.At(coverage.until), window + 1);
  samples.awaited = window + 1 - until;
  if (coverage.has_counters && !coverage.lacks_counters && coverage.from < coverage.until) {
    earlier.confirmed_from = accounts_.open.At(coverage.from - 1) + 1;
    earlier.confirmed_until = std::max(until, earlier.confirmed_from);
  }
  samples.checked &= earlier.confirmed_from <= window && window < earlier.confirmed_until &&
                     samples.missed == 0 && !samples.partial;
  earlier.confirmed_until = std::min(earlier.confirmed_until, window);
}

WindowSamples Exporter::Describe(Window window) {
  const Nanos start = accounts_.open.StartOf(window);
  const Nanos end = accounts_.open.StartOf(window + 1);
  UndateBacklog(end);
  WindowSamples samples = accounts_.open.Seal(window);
  samples.unit = unit_;
  samples.one_in = (std::max(samples.one_in, accounts_.sparsest) + unit_ - 1) / unit_ * unit_;
  // Without a sample, nothing tells its rate, or that it samples at all.
  samples.partial |= first_heard_.value_or(end) > start || last_sent_ < end || sources_ == 0;
  for (const auto& [id, agent] : sub_agents_) {
    if (!Owes(id, agent, end)) continue;
    samples.partial = true;
    if (agent.heard < end - kLongestCounterPeriod)
      accounts_.ReportSilence(end + kLongestSampleDelay, id.first, id.second);
  }
  CheckCounters(window, samples);
  ForgetTheGone();
  return samples;
}

}  // namespace needlepoint::sampled
