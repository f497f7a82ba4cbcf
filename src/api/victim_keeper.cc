#include "api/victim_keeper.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "api/protocol.h"
#include "packet/merged_prefixes.h"
#include "past/limits.h"

namespace needlepoint::api {
namespace {

constexpr Nanos kVictimKeptFor = 600 * kSecond;
constexpr int kWidestVictim = 16;  // A wider key would fill the ring with everybody's traffic.

void AddAddressesIn(const Json& json, std::vector<Prefix>& victims) {
  if (json.is_structured()) {
    for (const Json& part : json) AddAddressesIn(part, victims);
  } else if (json.is_string()) {
    const std::optional<Prefix> victim = ParsePrefix(json.get<std::string>());
    if (victim && victim->length >= kWidestVictim) victims.push_back(*victim);
  }
}

std::vector<Prefix> VictimsOf(const delivery::SharedRecord& record) {
  std::vector<Prefix> victims;
  for (const std::string& line : record->lines) {
    if (victims.size() >= past::kMostVictims || line.starts_with(R"({"event":"end")")) continue;
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    for (const char* field : {"key", "prefixes"}) {
      if (event.contains(field)) AddAddressesIn(event[field], victims);
    }
  }
  return Merged(std::move(victims));
}

}  // namespace

VictimKeeper::VictimKeeper(planner::PlannerNode& node) : node_(node) {
  if (node.context().cluster.config.recording_bytes == 0 || node.context().cluster.unpaced) return;
  node.events().Observe([this](const delivery::SharedRecord& record) {
    if (!node_.leadership().Leading()) return;
    node_.context().Compute(std::bind_front(VictimsOf, record),
                            std::bind_front(&VictimKeeper::Note, this));
  });
}

void VictimKeeper::Note(const std::vector<Prefix>& victims) {
  for (const Prefix& victim : victims) {
    if (noted_.size() < past::kMostVictims || noted_.contains(victim))
      noted_[victim] = node_.context().environment.Steady();
  }
  if (!noted_.empty() && !std::exchange(announcing_, true)) Announce();
}

void VictimKeeper::Announce() {
  runtime::Environment& environment = node_.context().environment;
  std::erase_if(
      noted_, [&](const auto& one) { return environment.Steady() - one.second > kVictimKeptFor; });
  announcing_ = !noted_.empty();
  if (!announcing_) return;
  environment.After(past::kVictimsPeriod, [this] { Announce(); });
  const control::SharedSnapshot& latest = node_.latest().Cached();
  if (!node_.leadership().Leading() || !latest ||
      latest->plan->members.level < protocol::kRecordingLevel)
    return;
  protocol::KeepRecorded keep;
  for (const auto& [victim, noted] : noted_) keep.nets.push_back(FormatPrefix(victim));
  for (const uint32_t id : latest->plan->members.SwitchesIn(node_.calendar().Current()))
    environment.Send({protocol::Role::kSwitch, id}, keep);
}

}  // namespace needlepoint::api
