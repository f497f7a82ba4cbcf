#include "capture/copy_finder.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "base/hash.h"
#include "capture/changed_copies.h"
#include "capture/late_copies.h"
#include "capture/sealed_flows.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

// Leaves out the tags and the padding, which a bridge may change, and so where a frame is cut.
uint64_t HashStartOfPacket(const Unwrapped& inner) {
  constexpr size_t kLeastBytes = 8, kMostBytes = 40;  // Behind the IP header.
  const std::string_view ip = inner.rest.bytes;
  const bool v4 = inner.type == kEtherIpv4;
  const size_t header_bytes = v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes;
  const bool is_whole = ip.size() == inner.rest.length && ip.size() >= header_bytes;
  const size_t length = !is_whole ? 0 : v4 ? Load16(ip, 2) : header_bytes + Load16(ip, 4);
  return HashBytes(
      ip.substr(0, std::clamp(length, header_bytes + kLeastBytes, header_bytes + kMostBytes)));
}

// IPsec may show what it has decrypted as a second frame from the same sender.
bool IsEsp(const Unwrapped& inner) {
  const bool v4 = inner.type == kEtherIpv4;
  return (v4 || inner.type == kEtherIpv6) && inner.rest.Captured(kIpv4HeaderBytes) &&
         Load8(inner.rest.bytes, v4 ? 9 : 6) == kProtoEsp;
}

void SortByTime(std::vector<Sighting*>& sightings) {
  if (std::ranges::is_sorted(sightings, {}, &Sighting::time)) return;
  std::ranges::sort(sightings, {},
                    [](const Sighting* seen) { return std::pair(seen->time, seen->record); });
}

// Holds each period's sightings until it and its neighbours are decided. That is three periods,
// unless the capture is out of order.
class Periods {
 public:
  Periods(const std::map<int64_t, uint64_t>& last_records, Nanos window_length, Copies& copies)
      : last_records_(last_records),
        next_(last_records.begin()),
        window_length_(window_length),
        copies_(copies) {}

  void Add(Sighting seen) {
    if (seen.place.names_interface && place_numbers_.size() + 1 < kSeveralPlaces) {
      seen.place_number =
          place_numbers_.try_emplace(seen.place, place_numbers_.size() + 1).first->second;
    }
    held_[WindowOf(seen.time, kLongestForwarding)].push_back(seen);
    for (; next_ != last_records_.end() && IsReadAround(next_->first, seen.record); ++next_) {
      Decide(next_->first);
    }
  }

  // After the last Add, the capture must be read once more if this is true.
  bool HasSealedFlows() const { return !sealed_.empty(); }
  void AddAgain(const Sighting& seen) {
    if (sealed_.Has(seen)) LeaveOut(seen, Fate::kInDoubt);
  }

 private:
  bool IsReadAround(int64_t period, uint64_t record) const {
    return std::all_of(next_, last_records_.upper_bound(period + 1),
                       [&](const auto& last) { return last.second <= record; });
  }

  void Decide(int64_t period) {
    held_.erase(held_.begin(), held_.lower_bound(period - 1));
    std::vector<Sighting*> around;
    for (auto at = held_.begin(); at != held_.end() && at->first <= period + 1; ++at) {
      for (Sighting& seen : at->second) around.push_back(&seen);
    }
    SortByTime(around);
    DecideFates(around, period * kLongestForwarding, (period + 1) * kLongestForwarding);
    const auto doubt = [this](const Sighting& seen) { LeaveOut(seen, Fate::kInDoubt); };
    for (const Sighting& seen : held_[period]) {
      if (seen.fate != Fate::kCounts) LeaveOut(seen, seen.fate);
      if (!seen.IsLikeItsOriginal()) late_.Add(seen, doubt);
    }
    std::erase_if(around, [&](const Sighting* seen) {
      return WindowOf(seen->time, kLongestForwarding) != period;
    });
    sealed_.Learn(around);
    for (const Sighting* seen : around) {
      if (!copies_.Has(seen->record) && changed_.Add(*seen)) doubt(*seen);
    }
    FindOwnPackets(around);
  }

  void FindOwnPackets(std::span<Sighting* const> sightings) {
    for (const Sighting* seen : sightings) {
      if (copies_.Has(seen->record) || !seen->place.SendsOwnPackets()) continue;
      if (seen->place.is_core) copies_.own_at_core_ports.insert(seen->record);
      if (seen->Key(Likeness::kSource) != 0) own_addresses_.insert(seen->Key(Likeness::kSource));
    }
    // With another TTL it may be a probe, or may have come from an interface that is not captured.
    for (const Sighting* seen : sightings) {
      const Place& place = seen->place;
      if (place.is_core && place.direction == Direction::kOut && !place.SendsOwnPackets() &&
          !copies_.Has(seen->record) && own_addresses_.contains(seen->Key(Likeness::kSource))) {
        copies_.unsure_of_sender = true;
        copies_.windows_in_doubt.insert(WindowOf(seen->time, window_length_));
      }
    }
  }

  void LeaveOut(const Sighting& seen, Fate fate) {
    if (copies_.Has(seen.record)) return;
    copies_.records[seen.record] = true;
    const bool in_doubt =
        fate == Fate::kInDoubt && (!seen.place.is_core || seen.place.SendsOwnPackets());
    copies_.at_tunnel_end |= fate == Fate::kTunnelled;
    ++(in_doubt ? copies_.doubtful : copies_.certain);
    if (in_doubt) copies_.windows_in_doubt.insert(WindowOf(seen.time, window_length_));
  }

  const std::map<int64_t, uint64_t>& last_records_;
  std::map<int64_t, uint64_t>::const_iterator next_;  // To be decided.
  const Nanos window_length_;
  Copies& copies_;
  std::map<int64_t, std::vector<Sighting>> held_;
  absl::flat_hash_map<Place, uint16_t> place_numbers_;
  LateCopies late_;
  ChangedCopies changed_;
  SealedFlows sealed_;
  absl::flat_hash_set<uint64_t> own_addresses_;
};

}  // namespace

std::vector<std::string> Copies::Warnings() const {
  std::vector<std::string> warnings;
  if (certain > 0) {
    warnings.push_back(
        fmt::format("{} frames show a packet for the second time, and are left out", certain));
  }
  if (at_tunnel_end) {
    warnings.emplace_back(
        "a tunnel ends here, and its packets count only as they came in; to query the traffic "
        "inside, capture only the tunnel's interface");
  }
  if (doubtful > 0) {
    warnings.push_back(fmt::format(
        "{} frames may show a packet for the second time, so they are left out and their windows "
        "are degraded; to be sure, capture with `tcpdump -i any -y LINUX_SLL2 -Q in`",
        doubtful));
  }
  if (unsure_of_sender) {
    warnings.emplace_back(
        "packets with an unusual TTL leave by a core port from the host's own address; it may have "
        "sent them or passed them on, so their windows are degraded");
  }
  return warnings;
}

void CopyFinder::NotePlace(const CaptureReader::Record& record) {
  const std::string_view bytes = record.frame.bytes;
  if (record.frame.link != Link::kEthernet || record.direction != Direction::kUnknown ||
      bytes.size() < kEthernetHeaderBytes) {
    has_several_places_ = true;
    return;
  }
  const std::pair place(record.interface, uint64_t{Load32(bytes, 6)} << 16 | Load16(bytes, 10));
  if (records_ == 1) first_place_ = place;
  const Unwrapped inner = Unwrap(record.frame);
  const bool repeats = repeats_.Add(HashStartOfPacket(inner), record.time);
  has_several_places_ =
      place != first_place_ || (repeats && Sight(record, kMaxFrameBytes).is_numbered);
  if (IsEsp(inner)) {
    const uint32_t length = record.frame.wire_length;
    esp_lengths_ += std::exchange(last_esp_length_, length) != length;
  }
}

template <typename Visit>
absl::Status CopyFinder::ReadAgain(const std::vector<std::filesystem::path>& pieces,
                                   Visit visit) const {
  NP_ASSIGN_OR_RETURN(CaptureReader reader, CaptureReader::Open(pieces));
  for (CaptureReader::Record record; reader.record() < records_; reader.Advance()) {
    if (!reader.Peek(record)) return reader.Changed();
    const auto last = last_records_.find(WindowOf(record.time, kLongestForwarding));
    if (last == last_records_.end() || last->second < reader.record()) return reader.Changed();
    visit(record, reader.record());
  }
  return absl::OkStatus();
}

// For one sender's frames. It takes a small part of the time and memory that all the rules need.
absl::StatusOr<bool> CopyFinder::ShowsIpsecEnd(
    const std::vector<std::filesystem::path>& pieces) const {
  constexpr uint64_t kLeastLengths = 8;  // SealedFlows can learn nothing from fewer.
  constexpr size_t kRecordsAtOnce = 16'384;
  if (esp_lengths_ < kLeastLengths) return false;
  SealedFlows sealed;
  std::vector<Sighting> part;
  NP_RETURN_IF_ERROR(ReadAgain(pieces, [&](const CaptureReader::Record& record, uint64_t number) {
    if (!sealed.empty()) return;
    Sighting& seen = part.emplace_back(Sight(record, kMaxFrameBytes));
    seen.record = number;
    seen.may_be_sealed &= seen.carried.is_esp;
    if (part.size() < kRecordsAtOnce && number + 1 < records_) return;
    std::vector<Sighting*> in_order;
    for (Sighting& one : part) in_order.push_back(&one);
    SortByTime(in_order);
    sealed.Learn(in_order);
    part.clear();
  }));
  return !sealed.empty();
}

absl::StatusOr<Copies> CopyFinder::Finish(const std::vector<std::filesystem::path>& pieces,
                                          Nanos window_length,
                                          const std::vector<uint32_t>& core_ports) const {
  Copies copies;
  if (!has_several_places_ && !repeats_.MayShowBridge()) {
    NP_ASSIGN_OR_RETURN(const bool shows_ipsec_end, ShowsIpsecEnd(pieces));
    if (!shows_ipsec_end) return copies;
  }
  size_t depth = kMaxFrameBytes;
  const auto limit_depth = [&](const CaptureReader::Record& record, uint64_t /*number*/) {
    const Unwrapped frame = Unwrap(record.frame);
    if (frame.rest.CutBefore(frame.rest.length)) {
      depth = std::min(depth, frame.cut ? 0 : frame.rest.bytes.size());
    }
  };
  if (has_cut_frames_) NP_RETURN_IF_ERROR(ReadAgain(pieces, limit_depth));

  copies.records.resize(records_);
  Periods periods(last_records_, window_length, copies);
  const auto read_into = [&](auto add) {
    return ReadAgain(pieces, [&](const CaptureReader::Record& record, uint64_t number) {
      Sighting seen = Sight(record, depth);
      seen.record = number;
      seen.place.is_core = std::ranges::count(core_ports, record.frame.in_port) > 0;
      std::invoke(add, periods, seen);
    });
  };
  NP_RETURN_IF_ERROR(read_into(&Periods::Add));
  if (periods.HasSealedFlows()) NP_RETURN_IF_ERROR(read_into(&Periods::AddAgain));
  return copies;
}

}  // namespace needlepoint
