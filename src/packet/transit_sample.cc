#include "packet/transit_sample.h"

#include <algorithm>
#include <array>

#include "packet/fingerprint.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestBridging = 5 * kMillisecond;

// It stands for the bytes that a mirror may have cut off. A router may lower a SYN's segment size.
uint32_t ChecksumOf(const IpView& ip) {
  const size_t at = ip.protocol == kProtoUdp ? 6 : ip.protocol == kProtoTcp ? 16 : 2;
  return ip.IsSyn() || ip.payload.size() < at + 2 ? 0 : Load16(ip.payload, at);
}

}  // namespace

bool TransitSample::Add(Nanos time, const Frame& frame) {
  if (std::ranges::count(core_ports_, frame.in_port) > 0) return true;
  const std::optional<IpView> ip = IpView::Of(frame);
  uint64_t key = 0;
  if (ip) {
    const Fingerprint print(*ip);
    key = print.Key({.ends = true}) + (print.HasIdentification() ? 0 : ChecksumOf(*ip));
    if (frame.in_port != last_port_) AddPort(frame.in_port);
    if (const uint64_t hash = Mix(seed_ ^ key); hash <= highest_ && print.IsNumbered()) {
      // A receiver repeats its acknowledgments, and an application may repeat a datagram.
      const bool is_unique = print.HasIdentification() ||
                             (print.HasSequenceNumber() && (print.HasTcpData() || ip->IsSyn()));
      Add(hash, {{{time, frame.in_port, static_cast<uint8_t>(ip->hops_left)}}, is_unique});
    }
  }
  if (filter_ == nullptr || filter_->Passes(ip ? key : HashBytes(frame.bytes), time)) return true;
  ++left_out_;
  return false;
}

void TransitSample::Add(const TransitSample& other) {
  for (const auto& [hash, seen] : other.lowest_) Add(hash, seen);
  for (const uint32_t port : other.ports_) AddPort(port);
  left_out_ += other.left_out_;
}

void TransitSample::AddPort(uint32_t port) {
  last_port_ = port;
  if (ports_.size() < PacketMarks::kMostPorts) ports_.insert(port);
}

void TransitSample::Add(uint64_t hash, const Seen& seen) {
  if (const auto [known, is_new] = lowest_.try_emplace(hash, seen); !is_new) {
    Sightings& all = known->second.sightings;
    for (const Sighting& one : seen.sightings) {
      if (all.size() > kMostCopies) break;
      all.insert(std::ranges::upper_bound(all, one.time, {}, &Sighting::time), one);
    }
  }
  if (lowest_.size() <= PacketMarks::kMostPackets) return;
  lowest_.erase(std::prev(lowest_.end()));
  highest_ = lowest_.rbegin()->first;
}

PacketMark::Again TransitSample::HowAgain(const Sightings& at_port, bool is_often) {
  using enum PacketMark::Again;
  if (at_port.size() == 1) return is_often ? kOften : kNo;
  const Sighting& first = at_port[0];
  const Sighting& second = at_port[1];
  if (second.time - first.time > kLatestCopy) return kMuchLater;
  if (is_often) return kOften;
  if (second.hops_left < first.hops_left) return kWithFewerHops;
  if (second.time - first.time <= kLongestBridging) return kAtOnce;
  return second.hops_left > first.hops_left ? kWithMoreHops : kSoon;
}

PacketMarks TransitSample::MarksOf(bool with_copies) const {
  PacketMarks all = {.last_id = PacketMark::IdOf(highest_)};
  for (const uint32_t port : ports_) all.by_port[port];
  for (const auto& [hash, seen] : lowest_) {
    const bool is_often = seen.sightings.size() > kMostCopies;
    std::map<uint32_t, Sightings> by_port;
    for (const Sighting& one : seen.sightings) {
      const bool is_copy = !is_often && one.time - seen.sightings[0].time <= kLatestCopy;
      if (with_copies || by_port.empty() || !is_copy) by_port[one.port].push_back(one);
    }
    for (const auto& [port, at_port] : by_port) {
      all.by_port[port].push_back({PacketMark::IdOf(hash), at_port[0].hops_left,
                                   static_cast<uint16_t>(at_port[0].time / kMillisecond),
                                   seen.is_unique, HowAgain(at_port, is_often)});
    }
  }
  return all;
}

uint32_t TransitSample::UsualCopies() const {
  std::array<uint32_t, kMostCopies + 2> packets = {};  // By how often they came.
  for (const auto& [hash, seen] : lowest_) ++packets[seen.sightings.size()];
  return std::max_element(packets.begin() + 2, packets.end() - 1) - packets.begin();
}

}  // namespace needlepoint
