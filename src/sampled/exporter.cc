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
// chance. One that has only run out of traffic sends counters within the last of these.
constexpr int kDatagramsOfBusyAgent = 16;
constexpr Nanos kPromptDatagram = 100 * kMillisecond;
constexpr Nanos kLongestCounterPeriod = 65 * kSecond;

// A datagram may come again, or late, after so long. An agent whose numbers stay out of turn for
// longer has started anew.
constexpr Nanos kLongestRepeat = 10 * kSecond;
constexpr int32_t kLongestGap = 1 << 20;
constexpr int64_t kUptimeSlackMilliseconds = 2'000;

int32_t Skipped(uint32_t last, uint32_t next) { return static_cast<int32_t>(next - last - 1); }

}  // namespace

bool Exporter::SubAgent::IsBusy() const { return prompt_datagrams >= kDatagramsOfBusyAgent; }

Exporter::Exporter(std::string name, Nanos window_length, std::vector<uint32_t> core_ports)
    : name_(std::move(name)), core_ports_(std::move(core_ports)), open_(window_length) {}

void Exporter::Receive(Nanos now, std::string_view bytes) {
  if (now < heard_ - kSecond) *this = Exporter(name_, open_.StartOf(1), core_ports_);  // Clock set.
  now = std::max(now, heard_);
  if (const absl::Status parsed = ParseSflow(bytes, datagram_); !parsed.ok()) {
    return reports_.Add(now, "bad", [name = name_, parsed](int64_t times) {
      return fmt::format("Switch {} has dropped {} datagram{}. The last was {}.", name, times,
                         times == 1 ? "" : "s", std::string(parsed.message()));
    });
  }
  const std::pair id(datagram_.agent, datagram_.sub_agent);
  const bool is_new = !sub_agents_.contains(id);
  if (is_new && sub_agents_.size() == kMostSubAgents)
    return open_.NoteUnknownLoss(now - kLongestSampleDelay, now);
  SubAgent& agent = sub_agents_[id];
  if (!is_new && IsOutOfTurn(now, agent)) {
    // While others come in turn, it is a repeat, or a gap has allowed for it.
    for (size_t i = 0; i < datagram_.samples.size() && now - agent.heard > kPromptDatagram; ++i)
      NoteLoss(now - kLongestSampleDelay, now, datagram_.samples[i].one_in);
    return;
  }
  heard_ = now;
  if (!first_heard_) first_heard_ = now;
  PortChecks& ports = ports_[datagram_.agent];
  const Nanos from = Follow(now, agent, is_new);
  last_sent_ = std::max(last_sent_, agent.LastSent());
  agent.pace.Add(now, datagram_.samples.size());
  for (const FlowSample& sample : datagram_.samples) Follow(now, sample, agent, ports);
  CheckPorts(now, ports);
  Place(from, now, bytes);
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
  if (is_new) {
    if (!datagram_.samples.empty()) open_.NoteUnknownLoss(now - kLongestSampleDelay, now);
    agent.batches = Batches(now);
    return now - kLongestSampleDelay;
  }
  agent.path.Follow(now - before, ran * kMillisecond);
  const bool restarted = skipped < 0 || skipped > kLongestGap || ran < least_run;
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
    spdlog::info("the exporter of switch " + name_ + " has started anew");
    open_.NoteUnknownLoss(sent_before, now);
    ports_[datagram_.agent].Restart();
    sources_ -= std::exchange(agent.sources, {}).size();
  } else if (skipped > 0) {
    agent.presumed_lost += skipped * agent.most_samples;
    agent.presumed_at = now;
    NoteLoss(std::min(from, sent_before), now, skipped * agent.most_samples * sparsest_);
  }
  if (stalled) open_.NoteUnknownLoss(sent_before, now);
  if (now - agent.presumed_at > kLongestSampleDelay) agent.presumed_lost = 0;
  agent.prompt_datagrams = prompt ? std::min(agent.prompt_datagrams + 1, kDatagramsOfBusyAgent)
                           : now - before > kPromptDatagram ? 0
                                                            : agent.prompt_datagrams;
  return from;
}

bool Exporter::Counts(const FlowSample& sample) const {
  return !sample.IsOfEgress() && std::ranges::count(core_ports_, sample.input) == 0;
}

void Exporter::Follow(Nanos now, const FlowSample& sample, SubAgent& agent, PortChecks& ports) {
  if (Counts(sample)) ports.AddSample(now, sample);
  samples_ingress_ |= !sample.IsOfEgress();
  if (!samples_ingress_) {
    open_.NoteUnknownLoss(now, now);
    reports_.Add(now, "egress", [name = name_](int64_t) {
      return fmt::format(
          "Switch {} gets samples only of packets that leave its router: have it sample those that "
          "come in.",
          name);
    });
  }
  const uint64_t id = uint64_t{sample.source_class} << 32 | sample.source_index;
  if (sources_ == kMostSources && !agent.sources.contains(id))
    return open_.NoteUnknownLoss(now - kLongestSampleDelay, now);
  const auto [entry, is_new] = agent.sources.try_emplace(id);
  const Source last =
      std::exchange(entry->second, {sample.sequence, sample.drops, sample.one_in, now});
  sources_ += is_new ? 1 : 0;
  const Nanos from = (is_new ? now : last.heard) - agent.path.delay() - kLongestSampleDelay;
  const uint32_t one_in = std::max(sample.one_in, last.one_in);
  if (sample.one_in != last.one_in) NoteRate(from, now, one_in);
  if (is_new) return;
  const int32_t skipped = Skipped(last.sequence, sample.sequence);
  const auto dropped = static_cast<int32_t>(sample.drops - last.drops);
  if (skipped == 0 && dropped == 0) return;
  if (skipped < -1 || skipped > kLongestGap) return open_.NoteUnknownLoss(from, now);
  const uint64_t missed = std::max(skipped, 0);
  const uint64_t presumed = std::min(missed, agent.presumed_lost);
  agent.presumed_lost -= presumed;
  // Those that were presumed lost may have had a sparser rate than any that was known then.
  NoteLoss(from, now,
           (missed - presumed + std::max(dropped, 0)) * one_in +
               (sample.one_in > last.one_in ? presumed * one_in : 0));
}

void Exporter::NoteLoss(Nanos from, Nanos now, uint64_t packets) {
  if (packets == 0) return;
  open_.NoteLoss(from, now, packets);
  ports_[datagram_.agent].AddLoss(packets);
}

void Exporter::NoteRate(Nanos from, Nanos now, uint32_t one_in) {
  sparsest_ = std::max(sparsest_, one_in);
  open_.Note(from, now,
             [=](WindowSamples& window) { window.one_in = std::max(window.one_in, one_in); });
}

void Exporter::CheckPorts(Nanos now, PortChecks& ports) {
  for (const PortCounters& counters : datagram_.counters) {
    const std::optional<PortChecks::Shortfall> found = ports.AddCounters(now, counters, open_);
    if (!found) continue;
    reports_.Add(now, "shortfall", [name = name_, found = *found](int64_t) {
      return fmt::format(
          "Port {} of switch {} counted {} packets, but its samples stand for {}. Its exporter "
          "stalled or sheds samples, so results since its previous counters may be too low.",
          found.port, name, found.counted, found.estimated);
    });
  }
}

void Exporter::Place(Nanos from, Nanos now, std::string_view bytes) {
  const bool has_room = now >= read_until_ && waiting_.Bytes() < kMostWaitingBytes;
  const bool is_dated = open_.At(from) == open_.At(now);
  for (const FlowSample& sample : datagram_.samples) {
    if (!Counts(sample)) continue;
    if (sample.link == Link::kUnknown) {
      reports_.Add(now, "headerless", [name = name_](int64_t times) {
        return fmt::format(
            "Switch {} has got {} samples without a packet's header, which count as lost.", name,
            times);
      });
    }
    if (sample.link == Link::kUnknown || !has_room) {
      open_.NoteLoss(from, now, sample.one_in);
    } else if (is_dated) {
      waiting_.Push({now, sample.one_in, FrameOf(sample, bytes)});
    } else {
      NoteUndated(from, now, sample.one_in, FrameOf(sample, bytes));
    }
  }
}

void Exporter::NoteUndated(Nanos from, Nanos now, uint32_t one_in, const Frame& frame) {
  UndatedSample undated{.one_in = one_in};
  ParseFrame(frame, undated.packet);
  // What was cut off could make it count anywhere.
  const bool is_readable = (undated.packet.words[kPresentWord] & kCutAnything & ~kCutPayload) == 0;
  open_.Note(from, now, [&](WindowSamples& window) {
    if (is_readable && window.undated.size() < kMostUndated)
      return window.undated.push_back(undated);
    window.lost += one_in;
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
    if (sample.time >= boundary)
      NoteUndated(boundary - 1, sample.time, sample.one_in, sample.frame);
    waiting_.Pop(sample);
  }
}

void Exporter::SkipTo(Nanos time) {
  for (; !waiting_.IsEmpty() && waiting_.Front().time < time; copies_left_ = 0)
    waiting_.Pop(waiting_.Front());
  UndateBacklog(open_.StartOf(open_.At(time)));
  read_until_ = time;
  has_yielded_ = false;
  ChooseUnit();
}

// It also forgets the sources and the sub-agents that have long been silent.
void Exporter::ChooseUnit() {
  const auto is_gone = [this](const auto& entry) {
    return entry.second.heard < heard_ - kSourceMemory;
  };
  std::erase_if(sub_agents_, is_gone);
  std::erase_if(ports_, [this](const auto& entry) {
    const auto next = sub_agents_.lower_bound({entry.first, 0});
    return next == sub_agents_.end() || next->first.first != entry.first;
  });
  uint32_t densest = ~0U;
  uint32_t sparsest = 0;
  sources_ = 0;
  for (auto& [id, agent] : sub_agents_) {
    absl::erase_if(agent.sources, is_gone);
    sources_ += agent.sources.size();
    for (const auto& [index, source] : agent.sources) {
      densest = std::min(densest, source.one_in);
      sparsest = std::max(sparsest, source.one_in);
    }
  }
  if (sparsest > 0) sparsest_ = sparsest;
  if (sparsest > 0) unit_ = std::max(densest, sparsest / kUsualMostCopies);
}

uint32_t Exporter::CopiesOf(const SampleQueue::Sample& sample) {
  if (sample.one_in == unit_) return 1;
  const Nanos time = sample.time;
  NoteRate(time, time, sample.one_in);
  if (sample.one_in / unit_ > kMostCopies) {
    open_.NoteLoss(time, time, sample.one_in);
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
    for (; copies_left_ > 0 && !batch.Full(); --copies_left_)
      AddFrame(sample.time, sample.frame, batch);
    if (copies_left_ == 0) waiting_.Pop(sample);
  }
}

WindowSamples Exporter::Describe(Window window) {
  const Nanos start = open_.StartOf(window);
  const Nanos end = open_.StartOf(window + 1);
  UndateBacklog(end);
  WindowSamples samples = open_.Seal(window);
  samples.unit = unit_;
  samples.one_in = (std::max(samples.one_in, sparsest_) + unit_ - 1) / unit_ * unit_;
  // Only a later datagram shows that the window's last ones have come.
  const auto owes_one = [&](const auto& entry) {
    const SubAgent& agent = entry.second;
    return agent.IsBusy() && agent.LastSent() < end && agent.heard > end - kLongestCounterPeriod;
  };
  // Without a sample, nothing tells its rate, or that it samples at all.
  samples.partial |= first_heard_.value_or(end) > start || last_sent_ < end || sources_ == 0 ||
                     std::ranges::any_of(sub_agents_, owes_one);
  bool checked = !ports_.empty();
  for (auto& [agent, ports] : ports_) {
    ports.Describe(start, end, samples);
    checked &= samples.checked;
  }
  samples.checked = checked;
  return samples;
}

}  // namespace needlepoint::sampled
