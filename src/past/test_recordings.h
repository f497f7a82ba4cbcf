// For tests: switches that record seeded traffic on virtual time, and a planner that asks them.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/dice.h"
#include "base/file.h"
#include "base/must.h"
#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "past/agent.h"
#include "past/inquiry.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "runtime/virtual_time.h"
#include "timekeeping/carried_time.h"

namespace needlepoint::past {

inline constexpr char kVictimsSources[] =
    "packets | filter ip.dst == 198.51.100.7 | reduce n = count(), b = sum(frame.len) by ip.src, "
    "tcp.dstport, switch";

class RecordingsTest : public testing::Test {
 protected:
  static constexpr uint32_t kSwitches = 3;
  static constexpr Window kFirst = 6'000;
  static constexpr Nanos kLength = 3 * kSecond;
  static constexpr uint32_t kCorePort = 9;
  static constexpr Prefix kVictim = Prefix::V4(0xc6336407);  // 198.51.100.7

  struct Switch {
    std::unique_ptr<runtime::VirtualEnvironment> environment;
    std::unique_ptr<Agent> agent;
    Agent::Options options;
  };

  void Start(int64_t samples_per_window, int64_t bytes = 1'000'000'000) {
    members_.level = protocol::kVerdictLevel;
    for (uint32_t s = 0; s < kSwitches; ++s) {
      Agent::Options& options = switches_.emplace_back().options;
      options = {topology_.switches[s], topology_.sites[topology_.switches[s].site]};
      options.place = {folder_.path() / options.self.name, kLength, bytes};
      options.place.space = [this, s] {
        return std::filesystem::space_info{.capacity = 1ULL << 40, .available = free_bytes_[s]};
      };
      options.place.sync = [this](const std::filesystem::path& path) { synced_.push_back(path); };
      options.samples_per_window = samples_per_window;
      options.workers = 2;
      options.turn = s == 1 ? 0 : 3'600 * kSecond;  // So that real time has no say.
      Restart(s);
    }
  }

  void Stop(uint32_t s) {
    switches_[s].environment.reset();
    switches_[s].agent.reset();
  }

  void Restart(uint32_t s, Nanos clock_error = 0) {
    Stop(s);
    const auto send = [this, s](protocol::NodeId /*to*/, protocol::Message message) {
      auto& report = std::get<protocol::RecordingReport>(message);
      if (tamper_) tamper_(s, report);
      if (dice_.Percent(loss_percent_)) return;
      time_.After(kMillisecond, [this, s, report]() mutable {
        int64_t& tuples = tuples_[time_.Now()] += 1;
        for (const protocol::RecordedScan& scan : report.scans)
          tuples += 1 + std::ssize(scan.groups);
        if (inquiry_) inquiry_->Receive(s, report);
      });
    };
    Switch& own = switches_[s];
    own.environment = std::make_unique<runtime::VirtualEnvironment>(time_, send, dice_.Next());
    own.environment->SetClockError(clock_error);
    own.agent = std::make_unique<Agent>(own.options, *own.environment);
  }

  void Tell(uint32_t s, protocol::Message message) {
    if (switches_[s].agent) switches_[s].agent->Receive({protocol::Role::kPlanner, 0}, message);
  }

  // As a planner does, over a link with that delay each way.
  void Probe(uint32_t s, Nanos delay = 0) {
    const Nanos reading = switches_[s].environment->Now();
    Tell(s, protocol::Pull{.sent = time_.Now() - delay, .expires = kNever, .time_agreed = true});
    if (reading > time_.Now() - delay + timekeeping::kTolerance)
      Tell(s, protocol::ClockVerdict{reading,
                                     reading <= time_.Now() + delay + timekeeping::kTolerance});
  }

  // A third is a SYN flood from 16 sources.
  Packet Draw() {
    const auto number = [&](int64_t high) { return static_cast<uint32_t>(dice_.Magnitude(high)); };
    if (dice_.Percent(33))
      return MakeTcp({Prefix::V4(0x0b000000 + number(15)), kVictim, 4'000, 443}, 0x02);
    Flow flow{Prefix::V4(0x0a000000 + number(60'000)), Prefix::V4(0xc0000200 + number(255)),
              static_cast<uint16_t>(number(3)), 80};
    if (dice_.Percent(10)) flow = {Prefix::V6(1, number(9)), Prefix::V6(2, number(9)), 123, 123};
    Packet packet = dice_.Percent(30)
                        ? MakeUdp(flow, std::string(number(900), 'x'))
                        : MakeTcp(flow, dice_.Pick({0x02, 0x10, 0x11}), number(1'400));
    packet.SetBits(Field::kInPort, dice_.Percent(5) ? kCorePort : number(2));
    return packet;
  }

  // Each switch gets so many packets in each window, whether it runs or not.
  void Play(int64_t windows, int64_t packets) {
    for (const Window end = window_ + windows; window_ < end; ++window_) {
      time_.RunUntil((window_ + 1) * kLength);
      for (uint32_t s = 0; s < kSwitches; ++s) {
        Agent* agent = switches_[s].agent.get();
        if (agent != nullptr) agent->Begin();
        for (int64_t left = packets; left > 0;) {
          for (batch_->Clear(); left > 0 && batch_->size < 500; --left) {
            packets_.push_back({s, window_ * kLength, Draw()});
            batch_->Add(window_ * kLength, packets_.back().packet, {});
          }
          if (agent != nullptr) agent->Take(*batch_, static_cast<int>(dice_.Below(2)));
        }
        if (agent == nullptr) continue;
        if (probes_) Probe(s);
        if (samples_ && switches_[s].options.is_sampled) agent->Describe(*samples_);
        mirrored_ = agent->End(/*lacks_packets=*/false);
        agent->Keep(window_, is_whole_);
      }
      time_.RunFor(kMillisecond);
    }
  }

  std::shared_ptr<const Question> Open(Request request) {
    auto question =
        Must(Question::Make(std::move(request), config_, {.stretches = {{kFirst}}},
                            time_.Now() / kLength, members_, drains_, plan_from_, undone_));
    inquiry_ = std::make_shared<Inquiry>(question, planner_, allowance_);
    inquiry_->Start();
    return question;
  }

  std::vector<query::Result> Ask(Request request) {
    const auto question = Open(std::move(request));
    std::vector<query::Result> results;
    for (int beat = 0; beat < 100'000 && std::ssize(results) < question->spans; ++beat) {
      time_.RunFor(10 * kMillisecond);
      for (const std::string& line : inquiry_->lines())
        results.push_back(Must(query::ParseResult(line, question->scanned.steps.back().columns)));
      inquiry_->Release(std::ssize(results));
    }
    EXPECT_EQ(results.size(), question->spans);
    return results;
  }

  // The results from window `from` on, each of which must hold the true answer.
  std::vector<query::Result> Checked(const query::Query& query, Window from = kFirst) {
    const std::vector<query::Result> results = Ask({query, from, window_ - 1});
    Traffic traffic = MemoryTraffic(topology_, kLength, packets_);
    const std::vector<query::Result> truths = Must(reference::EvaluateAll(traffic, {query}));
    for (const query::Result& result : results) {
      const auto truth = std::ranges::find(truths, result.window, &query::Result::window);
      if (truth == truths.end()) {
        ADD_FAILURE() << "no true answer for window " << result.window << " of " << query.text;
        continue;
      }
      EXPECT_EQ(reference::FindFault(result, *truth), std::nullopt) << query.text;
    }
    return results;
  }
  std::vector<query::Result> Checked(const std::string& body, Window from = kFirst) {
    return Checked(query::CompileBody(body), from);
  }

  static std::vector<std::string> MissingIn(const query::Result& result) {
    return result.affected.empty() ? std::vector<std::string>() : result.affected[0].switches;
  }

  std::vector<std::filesystem::path> FilesOf(uint32_t s, std::string_view ring = "") const {
    std::vector<std::filesystem::path> files(
        std::filesystem::directory_iterator(switches_[s].options.place.folder), {});
    std::erase_if(files, [&](const std::filesystem::path& file) {
      return !file.filename().string().starts_with(ring);
    });
    return files;
  }

  // A letter for each window: exact, sampled, or the name of a missing switch.
  std::string Outcomes(const std::string& body = kVictimsSources) {
    std::string outcomes;
    for (const query::Result& result : Checked(body))
      outcomes += !MissingIn(result).empty() ? MissingIn(result)[0] : result.IsExact() ? "=" : "~";
    return outcomes;
  }

  const TemporaryFolder folder_;
  const Topology topology_ = {{{"a", 0, {kCorePort}}, {"b", 0, {kCorePort}}, {"c", 1, {kCorePort}}},
                              {"ams", "fra"}};
  Config config_;
  plan::Members members_ = plan::FirstMembers(topology_, 1);
  std::vector<plan::Drain> drains_;
  Window plan_from_ = kFirst;
  Dice dice_{1};
  runtime::VirtualTime time_{kFirst * kLength};
  Window window_ = kFirst;
  std::vector<MemoryPacket> packets_;
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  std::deque<Switch> switches_;
  std::vector<uintmax_t> free_bytes_ = std::vector<uintmax_t>(kSwitches, 1ULL << 39);
  bool is_whole_ = true;
  bool probes_ = true;
  std::optional<sampled::WindowSamples> samples_;
  std::vector<protocol::WindowSpan> undone_;
  int64_t mirrored_ = 0;
  std::vector<std::filesystem::path> synced_;

  int64_t loss_percent_ = 0;
  std::function<void(uint32_t, protocol::RecordingReport&)> tamper_;
  std::map<Nanos, int64_t> tuples_;  // By when they came.
  int64_t spare_tuples_ = 1'000'000;
  const std::shared_ptr<Allowance> allowance_ =
      std::make_shared<Allowance>([this] { return spare_tuples_; });
  runtime::VirtualEnvironment planner_{
      time_, [this](protocol::NodeId to, const protocol::Message& message) {
        if (!dice_.Percent(loss_percent_))
          time_.After(kMillisecond, [=, this] { Tell(to.index, message); });
      }};
  std::shared_ptr<Inquiry> inquiry_;
};

}  // namespace needlepoint::past
