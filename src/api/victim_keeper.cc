#include "api/victim_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "allocate/past.h"
#include "api/protocol.h"
#include "base/hash.h"
#include "control/token_nets.h"
#include "packet/merged_prefixes.h"
#include "past/limits.h"

namespace needlepoint::api {
namespace {

using VictimClaims = VictimKeeper::Claims;
using WritersNets = std::vector<std::shared_ptr<const control::TokenNets>>;

// A wider key would fill the ring with everybody's traffic.
constexpr int kWidestVictimV4 = 16;
constexpr int kWidestVictimV6 = 32;

void AddAddressesIn(const Json& json, std::vector<Prefix>& victims) {
  if (json.is_structured()) {
    for (const Json& part : json) AddAddressesIn(part, victims);
  } else if (json.is_string()) {
    const std::optional<Prefix> victim = ParsePrefix(json.get<std::string>());
    if (victim && victim->length >= (victim->v6 ? kWidestVictimV6 : kWidestVictimV4))
      victims.push_back(*victim);
  }
}

bool MayNameVictims(const std::string& event) { return !event.starts_with(R"({"event":"end")"); }

// Only an end can have other labels than the rest of its record.
std::map<std::string, std::string> LabelsOfVictims(const delivery::SharedRecord& record) {
  std::map<std::string, std::string> labels;
  const auto line = std::ranges::find_if(record->lines, MayNameVictims);
  if (line == record->lines.end()) return labels;
  const Json event =
      Json::parse(record->long_labels.RestoreIn(*line), nullptr, /*allow_exceptions=*/false);
  if (!event.contains("labels")) return labels;
  for (const auto& label : event["labels"].items()) {
    if (label.value().is_string()) labels[label.key()] = label.value().get<std::string>();
  }
  return labels;
}

// The holders of each kind take turns, and each puts its latest claims first. True if any went.
bool KeepFairShares(VictimClaims& claims) {
  if (claims.size() <= past::kMostVictims) return false;
  std::vector<std::pair<size_t, VictimClaims::iterator>> turns;
  turns.reserve(claims.size());
  for (auto claim = claims.begin(); claim != claims.end(); ++claim) turns.emplace_back(0, claim);
  std::ranges::stable_sort(turns, std::greater(),
                           [](const auto& turn) { return turn.second->second.noted; });
  for (const size_t kind : {2, 1, 0}) {
    std::unordered_map<size_t, size_t> taken;
    for (auto& [turn, claim] : turns) turn = taken[claim->second.holders.at(kind)]++;
    std::ranges::stable_sort(turns, {}, [](const auto& turn) { return turn.first; });
  }
  for (size_t i = past::kMostVictims; i < turns.size(); ++i) claims.erase(turns[i].second);
  return true;
}

// `writers` has the nets of each label whose tokens might have written the query. Also says whether
// the record had more victims than there are places.
std::pair<VictimClaims, bool> ClaimsOf(const delivery::SharedRecord& record, size_t tenant,
                                       const WritersNets& writers) {
  VictimClaims claims;
  for (const std::string& line : record->lines) {
    if (!MayNameVictims(line)) continue;
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    std::vector<Prefix> victims;
    for (const char* field : {"key", "prefixes"}) {
      if (event.contains(field)) AddAddressesIn(event[field], victims);
    }
    const size_t alert = HashBytes(event.contains("id") ? Dump(event["id"]) : line);
    for (const Prefix& victim : victims) {
      if (std::ranges::all_of(writers, [&](const auto& nets) { return nets->Has(victim); }))
        claims.try_emplace({tenant, victim},
                           VictimKeeper::Claim{{tenant, HashBytes(record->query), alert}});
    }
  }
  const bool were_more = KeepFairShares(claims);
  return {std::move(claims), were_more};
}

}  // namespace

VictimKeeper::VictimKeeper(planner::PlannerNode& node, const control::TokenBook& tokens)
    : node_(node), tokens_(tokens) {
  if (node.context().cluster.config.recording_bytes == 0 || node.context().cluster.unpaced) return;
  Subscribe();
}

// It begins with the events whose victims are still to be kept. Judging those takes the tokens.
void VictimKeeper::Subscribe() {
  const control::Context& context = node_.context();
  const auto retry = [this, &context] {
    context.environment.After(control::kBeat, [this] { Subscribe(); });
  };
  if (!tokens_.Labels()) return retry();
  subscribed_in_ = node_.calendar().Current();
  delivery::Subscription::Open(
      node_.events(),
      {.from = std::max<Window>(subscribed_in_ - context.WindowAt(past::kVictimsLife), 0),
       .from_oldest = true,
       .expand = delivery::Subscription::Expand::kNone,
       .skips_damaged = true},
      [this, retry](absl::StatusOr<std::shared_ptr<delivery::Subscription>> events) {
        if (!events.ok()) return retry();
        events_ = *std::move(events);
        Read();
      });
}

void VictimKeeper::Read() {
  events_->Next([this](const absl::StatusOr<delivery::Subscription::Page>& page) {
    const control::Context& context = node_.context();
    if (!page.ok()) return context.environment.After(control::kBeat, [this] { Subscribe(); });
    for (const delivery::Delivery& line : *page) {
      if (line.index > 0) continue;
      context.Compute(std::bind_front(LabelsOfVictims, line.record),
                      std::bind_front(&VictimKeeper::Judge, this, line.record));
    }
    events_->TakeSkipped();
    context.environment.After(0, [this] { Read(); });
  });
}

// A token chooses its queries' other labels, so its own comes first in telling the tenant.
void VictimKeeper::Judge(const delivery::SharedRecord& record,
                         const std::map<std::string, std::string>& labels) {
  std::string tenant;
  WritersNets writers;
  for (const auto& [label, value] : labels) {
    auto nets = tokens_.NetsOfWriters(label, value);
    if (!nets) continue;
    writers.push_back(std::move(nets));
    tenant += fmt::format("{}={},", label, value);
  }
  if (const auto customer = labels.find(allocate::kCustomerLabel);
      tenant.empty() && customer != labels.end())
    tenant = fmt::format("{}={},", customer->first, customer->second);
  node_.context().Compute(std::bind_front(ClaimsOf, record, HashBytes(tenant), std::move(writers)),
                          [this, window = record->window](const std::pair<Claims, bool>& found) {
                            Note(found.first, found.second, window);
                          });
}

void VictimKeeper::Note(const Claims& claims, bool were_more, Window window) {
  const Nanos age =
      std::max<Window>(subscribed_in_ - 1 - window, 0) * node_.context().WindowLength();
  const Nanos noted = node_.context().environment.Steady() - std::min(age, past::kVictimsLife);
  for (const auto& [key, claim] : claims) {
    Claim& known = noted_.try_emplace(key, Claim{.noted = noted}).first->second;
    known = {claim.holders, std::max(known.noted, noted)};
  }
  has_dropped_ |= were_more;
  if (noted_.size() > 2 * past::kMostVictims) has_dropped_ |= KeepFairShares(noted_);
  if (!noted_.empty() && !std::exchange(announcing_, true)) Announce();
}

void VictimKeeper::Announce() {
  runtime::Environment& environment = node_.context().environment;
  std::erase_if(noted_, [&](const auto& one) {
    return environment.Steady() - one.second.noted > past::kVictimsLife;
  });
  has_dropped_ |= KeepFairShares(noted_);
  if (std::exchange(has_dropped_, false) && node_.leadership().Leading())
    spdlog::info("alerts name over {} victims, so the recordings keep only some of them longer",
                 past::kMostVictims);
  announcing_ = !noted_.empty();
  if (announcing_) environment.After(past::kVictimsPeriod, [this] { Announce(); });
  const control::SharedSnapshot& latest = node_.latest().Cached();
  if (!node_.leadership().Leading() || !latest ||
      latest->plan->members.level < protocol::kRecordingLevel)
    return;
  std::vector<Prefix> victims;
  victims.reserve(noted_.size());
  for (const auto& [key, claim] : noted_) victims.push_back(key.second);
  protocol::KeepRecorded keep;
  for (const Prefix& victim : Merged(std::move(victims))) keep.nets.push_back(FormatPrefix(victim));
  for (const uint32_t id : latest->plan->members.SwitchesIn(node_.calendar().Current()))
    environment.Send({protocol::Role::kSwitch, id}, keep);
}

}  // namespace needlepoint::api
