#include "capture/possible_copies.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestUsualDelay = kSecond;  // Of a copy that falls into another window.
constexpr size_t kMostPieces = 48;             // The longest datagram has 45 on Ethernet.

// The part of a datagram that a packet carries.
struct Piece {
  static Piece Of(const IpView& ip, const Fingerprint::Kept& kept) {
    const bool v4 = ip.source.size() == 4;
    const bool has_header = !v4 && ip.IsFragment() && ip.payload.size() >= 8;
    const size_t first =
        has_header ? Load16(ip.payload, 2) & 0xfff8 : (ip.fragment_field & 0x1fff) * 8;
    // A whole packet of IPv6 has no identification.
    const uint64_t hosts = !v4 || kept.ends ? HashBytes(ip.source, HashBytes(ip.destination)) : 0;
    const uint32_t name = ip.protocol << 16 | (kept.identification ? ip.identification : 0);
    return {Mix(hosts, v4 ? name : 0), first, first + ip.payload_length, ip.IsFragment()};
  }

  // Whether a device may have cut or joined one of the two to make the other.
  bool MayBeRecutAs(const Piece& other) const {
    if (!is_fragment) return other.is_fragment && other.end <= end;
    if (!other.is_fragment) return end <= other.end;
    return first < other.end && other.first < end && (first != other.first || end != other.end);
  }
  bool operator==(const Piece&) const = default;

  uint64_t datagram = 0;
  size_t first = 0;
  size_t end = 0;
  bool is_fragment = false;
};

// Of one window.
class SeenFrames {
 public:
  bool Has(uint64_t key, const Piece& piece, Nanos time, Nanos within) const {
    const auto same = times_.find(key);
    if (same != times_.end() && std::abs(time - same->second) <= within) return true;
    const auto known = pieces_.find(piece.datagram);
    if (known == pieces_.end()) return false;
    return known->second.size() > kMostPieces ||
           std::ranges::any_of(known->second,
                               [&](const Piece& old) { return old.MayBeRecutAs(piece); });
  }

  void Add(uint64_t key, const Piece& piece, Nanos time) {
    times_[key] = time;
    auto& pieces = pieces_[piece.datagram];
    const auto whole = std::ranges::find(pieces, false, &Piece::is_fragment);
    if (!piece.is_fragment && whole != pieces.end()) {
      whole->end = std::max(whole->end, piece.end);
    } else if (pieces.size() <= kMostPieces && std::ranges::count(pieces, piece) == 0) {
      pieces.push_back(piece);
    }
  }

 private:
  absl::flat_hash_map<uint64_t, Nanos> times_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Piece, 1>> pieces_;  // By datagram.
};

// For each window within `reach` of a doubled one, the last record that is compared with its
// frames.
std::map<Window, uint64_t> LastUses(const CaptureIndex& index, Window reach) {
  const std::set<Window> windows = index.WindowsWithPackets();
  std::map<Window, uint64_t> uses;
  for (const CaptureIndex::Run& run : index.runs) {
    for (const auto& [window, span] : run) {
      if (!index.doubled.contains(window)) continue;
      const auto end = windows.upper_bound(window + reach);
      for (auto near = windows.lower_bound(window - reach); near != end; ++near) {
        uses[*near] = std::max(uses[*near], span.last_record);
      }
    }
  }
  return uses;
}

}  // namespace

absl::Status MarkPossibleCopies(CaptureIndex& index) {
  if (index.doubled.empty()) return absl::OkStatus();
  const Likeness& likeness = index.likeness;
  const Nanos within = kLongestUsualDelay + likeness.delay;
  const Window usual_reach = kLongestUsualDelay / index.window_length + 1;
  // A copy lies near its original, or near the place to which the steady delay leads, either way.
  const Window shift = likeness.delay / index.window_length;
  const std::map<Window, uint64_t> last_uses = LastUses(index, shift + usual_reach + 1);
  std::map<Window, SeenFrames> seen;
  NP_ASSIGN_OR_RETURN(CaptureReader reader, index.OpenReader());
  for (CaptureReader::Record record; reader.record() < index.extent.packets; reader.Advance()) {
    if (!reader.Peek(record)) return reader.Changed();
    const uint64_t number = reader.record();
    while (!seen.empty() && last_uses.at(seen.begin()->first) < number) seen.erase(seen.begin());
    const Window window = WindowOf(record.time, index.window_length);
    if (!last_uses.contains(window) || !index.Take(record)) continue;
    const std::optional<IpView> ip = IpView::Of(record.frame);
    bool may_be_copy = !ip;
    if (ip) {
      const uint64_t key = Fingerprint(*ip).Key(likeness.kept);
      const Piece piece = Piece::Of(*ip, likeness.kept);
      const auto look = [&](Window first, Window last) {
        for (auto at = seen.lower_bound(first); at != seen.end() && at->first <= last; ++at) {
          may_be_copy |=
              at->second.Has(key, piece, record.time, at->first == window ? kNever : within);
        }
      };
      look(window - usual_reach, window + usual_reach);
      if (likeness.delay > 0) {
        look(window - shift - usual_reach - 1, window - shift);
        look(window + shift, window + shift + usual_reach + 1);
      }
      seen[window].Add(key, piece, record.time);
    }
    if (may_be_copy && index.doubled.contains(window)) index.doubtful.Add(number);
  }
  return absl::OkStatus();
}

}  // namespace needlepoint
