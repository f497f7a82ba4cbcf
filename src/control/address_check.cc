#include "control/address_check.h"

#include <algorithm>
#include <random>

namespace needlepoint::control {
namespace {

constexpr size_t kStreamNodesAsked = 4;
constexpr size_t kMaxWaitingForAnAddress = 16;
constexpr Nanos kSightingPatience = protocol::kSeekTimeout + kSecond;

}  // namespace

void AddressCheck::Ask(const std::string& address, std::vector<uint32_t> stream_nodes, Done done) {
  const auto [entry, is_new] = rounds_.try_emplace(address);
  Round& round = entry->second;
  if (round.waiting.size() < kMaxWaitingForAnAddress) round.waiting.push_back(std::move(done));
  if (!is_new) return;
  runtime::Environment& environment = context_.environment;
  round.number = ++begun_;
  round.awaited = {{protocol::Role::kPlanner, context_.index}};
  std::ranges::shuffle(stream_nodes, std::mt19937_64(environment.Random()));
  stream_nodes.resize(std::min(stream_nodes.size(), kStreamNodesAsked));
  for (const uint32_t id : stream_nodes) round.awaited.insert({protocol::Role::kStream, id});
  for (const protocol::NodeId node : round.awaited) environment.Send(node, protocol::Seek{address});
  const auto patience =
      static_cast<Nanos>(kSightingPatience * std::max(context_.cluster.speed, 1.0));
  environment.After(patience, [this, address, number = round.number] {
    const auto open = rounds_.find(address);
    if (open != rounds_.end() && open->second.number == number) Finish(address);
  });
}

void AddressCheck::Receive(protocol::NodeId from, const protocol::Sighting& sighting) {
  const auto open = rounds_.find(sighting.address);
  if (open == rounds_.end() || open->second.awaited.erase(from) == 0) return;
  Round& round = open->second;
  if (!round.best || sighting.kind > round.best->kind) round.best = sighting;
  if (sighting.kind == protocol::Sighting::Kind::kFound || round.awaited.empty())
    Finish(sighting.address);
}

void AddressCheck::Finish(const std::string& address) {
  const Round round = std::move(rounds_.extract(address).mapped());
  const protocol::Sighting sighting =
      round.best.value_or(protocol::Sighting{address, protocol::Sighting::Kind::kHangs});
  for (const Done& done : round.waiting) done(sighting);
}

}  // namespace needlepoint::control
