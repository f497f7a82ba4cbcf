#include "capture/capture_index.h"

#include <boost/range/adaptor/reversed.hpp>

#include "capture/false_lengths.h"
#include "capture/file_stamp.h"
#include "capture/overlap_check.h"
#include "capture/possible_copies.h"
#include "capture/repeat_check.h"
#include "capture/segment_sizes.h"
#include "capture/tunnel_check.h"
#include "packet/frame_parser.h"
#include "packet/frame_survey.h"
#include "packet/protocols.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr uint64_t kMostRecordsLate = 20'000;  // A replay can hold so many whole frames.
constexpr size_t kMostRuns = 16;

// Names do not give the order: a ring of files wraps around, and some programs number backwards.
void SortByFirstPacket(std::vector<CapturePiece>& pieces) {
  if (pieces.size() == 1) return;
  std::map<std::filesystem::path, std::pair<bool, Nanos>> starts;  // Those with no header go last.
  for (const CapturePiece& piece : pieces) {
    absl::StatusOr<CaptureReader> reader = CaptureReader::Open({piece.path});
    CaptureReader::Record record;
    starts[piece.path] = {!reader.ok(), reader.ok() && reader->Peek(record) ? record.time : kNever};
  }
  std::ranges::stable_sort(pieces, {}, [&](const CapturePiece& piece) {
    return std::pair(starts[piece.path], piece.number);
  });
}

// A replay would have to hold, or read again, all that lies between a later window and this one.
bool BeginsRun(const CaptureIndex& index, Window window, uint64_t record) {
  const auto later = index.runs.back().upper_bound(window);
  return index.runs.size() < kMostRuns && later != index.runs.back().end() &&
         record - later->second.start.record > kMostRecordsLate;
}

void StartSpansAtEarliestRecords(CaptureIndex::Run& run) {
  const CaptureReader::Position* later = nullptr;
  for (auto& [window, earlier] : boost::adaptors::reverse(run)) {
    if (later != nullptr && later->record < earlier.start.record) earlier.start = *later;
    later = &earlier.start;
  }
}

// A pcap file does not name Linux's `lo`. Its Ethernet addresses are 0, but so are those of an
// anonymised capture, so the IP addresses must be a host's own too.
bool IsOnLoopback(const CaptureReader::Record& record, const IpView& ip) {
  constexpr size_t kAddressBytes = 12;
  if (record.device == Device::kLoopback) return true;
  if (record.frame.link != Link::kEthernet ||
      record.frame.bytes.find_first_not_of('\0') < kAddressBytes) {
    return false;
  }
  const auto is_local = [](std::string_view address) {
    return address.size() == 4 ? address[0] == 127
                               : address.find_first_not_of('\0') == 15 && address[15] == 1;
  };
  return ip.source == ip.destination || is_local(ip.source) || is_local(ip.destination);
}

// 0 if it is not IP, or is shorter than it claims to be.
uint32_t IpLengthOnWire(const Frame& frame) {
  Packet packet;
  ParseIpHeaders(frame, packet);
  const uint32_t length = packet.Bits(Field::kNetLen);
  return length <= frame.wire_length ? length : 0;
}

// Looks at the frames that count, for signs that they are not one packet each.
class FrameChecks {
 public:
  explicit FrameChecks(const CaptureRules& rules) : rules_(rules) {}

  void Add(uint64_t number, const CaptureReader::Record& record, Window window, bool counts) {
    if (counts) survey_.Add(record.frame);
    const std::optional<IpView> ip = IpView::Of(record.frame);
    if (ip && counts) lengths_.Add(record.frame, *ip);
    if (!ip || IsOnLoopback(record, *ip)) return;
    // A SYN sets a limit even if it does not count itself.
    const Fit fit = rules_.mtu < kLongestIpPacket ? segments_.Add(*ip) : Fit::kFits;
    if (!counts) return;
    if (!rules_.counts_repeats) repeats_.Add(*ip, record.frame.in_port, record.time, window);
    const uint32_t length = LengthOverMtu(record);
    if (length == 0 && fit == Fit::kFits) return;
    longest_ = std::max(longest_, length);
    has_merged_segments_ |= length == 0;
    // A flood need not keep to its victim's size, and must still be seen.
    if (length > 0 || fit == Fit::kHoldsTwo) merged_.Add(number);
    with_merged_.insert(window);
  }

  void Finish(CaptureIndex& index) {
    std::ranges::copy(survey_.Warnings(), std::back_inserter(index.warnings));
    for (const Window window : with_merged_) index.lacking.add(window);
    index.doubtful = std::move(merged_);
    index.is_uncut = lengths_.ShowsNoCut();
    if (longest_ > 0) {
      index.warnings.push_back(fmt::format(
          "IP packets of up to {} bytes are over the MTU of {}, so they do not count and their "
          "windows are degraded. For jumbo frames, give --mtu or set `mtu` under [captures.{}]. "
          "Otherwise offload has merged packets: {}",
          longest_, rules_.mtu, rules_.switch_name, kTurnOffloadOff));
    }
    if (has_merged_segments_) {
      index.warnings.push_back(
          fmt::format("TCP segments are longer than their handshake allows, so their windows are "
                      "degraded, and those of twice the size do not count. Offload may have merged "
                      "them: {}. To count each as one packet, give --mtu {}",
                      kTurnOffloadOff, kLongestIpPacket));
    }
    index.doubled = repeats_.Finish();
    index.sample = repeats_.sample();
    index.likeness = repeats_.likeness();
    for (const Window window : index.doubled) index.lacking.add(window);
    if (!index.doubled.empty()) {
      index.warnings.push_back(fmt::format(
          "many packets come twice, as from a mirror of both sides of a device, so {} windows are "
          "degraded and count no frame that may be a copy. Capture one side. To count "
          "every frame, give --repeats count or set `repeats = \"count\"` under [captures.{}]",
          index.doubled.size(), rules_.switch_name));
    }
  }

 private:
  using Fit = SegmentSizes::Fit;

  static constexpr uint32_t kLongestIpPacket = 65'535;
  static constexpr std::string_view kTurnOffloadOff =
      "before capturing, run `ethtool -K NAME gro off lro off tso off gso off`";

  // 0 if the packet fits its link.
  uint32_t LengthOverMtu(const CaptureReader::Record& record) const {
    const size_t link_bytes = record.frame.link == Link::kEthernet ? kEthernetHeaderBytes : 0;
    if (record.frame.wire_length <= rules_.mtu + link_bytes) return 0;
    if (record.device == Device::kInfiniBand) return 0;
    const uint32_t length = IpLengthOnWire(record.frame);
    return length > rules_.mtu ? length : 0;
  }

  const CaptureRules& rules_;
  FrameSurvey survey_;
  FalseLengths lengths_;
  RepeatCheck repeats_;
  SegmentSizes segments_;
  RecordSet merged_;
  std::set<Window> with_merged_;
  uint32_t longest_ = 0;              // Of the packets over the MTU.
  bool has_merged_segments_ = false;  // Within it.
};

// Where no port has a frame for so long that a replay skips it, none has entered.
void MarkAllLacking(CaptureIndex& index) {
  for (const Timeline::Stretch& stretch : ReplayTimeline(index.WindowsWithPackets()).stretches) {
    index.lacking.add(WindowSet::interval_type(stretch.first, stretch.last));
  }
}

// What a core port brings leaves by another port, and was counted where it entered the network.
// Without directions, only twins show that a capture has such frames.
class TransitCheck {
 public:
  explicit TransitCheck(const CaptureRules& rules)
      : rules_(rules),
        applies_(!rules.core_ports.empty() && !rules.ports && !rules.counts_repeats) {}

  void Add(const CaptureReader::Record& record, Window window) {
    if (!applies_ || record.has_direction) return;
    const bool is_core = std::ranges::count(rules_.core_ports, record.frame.in_port) > 0;
    (is_core ? has_core_ : has_others_) = true;
    if (const std::optional<IpView> ip = IpView::Of(record.frame)) {
      repeats_.Add(*ip, record.frame.in_port, record.time, window);
    }
  }

  void Finish(CaptureIndex& index) {
    if (!has_core_ || !has_others_ || repeats_.Finish().empty()) return;
    MarkAllLacking(index);
    index.counts_nothing = true;
    index.warnings.push_back(fmt::format(
        "packets show at several ports, with no direction, so what a core port brought may count "
        "again as it leaves. Its switch counts nothing, and results are degraded. Capture with "
        "`tcpdump -i any -y LINUX_SLL2`; or, if the other ports have incoming frames only, give "
        "--ports or set `ports` under [captures.{}]",
        rules_.switch_name));
  }

 private:
  const CaptureRules& rules_;
  const bool applies_;
  RepeatCheck repeats_;
  bool has_core_ = false;
  bool has_others_ = false;
};

// Fills in the index's spans and known times, and passes each record and its window to `visit`.
// The reader's listener sets `starts_piece`.
template <typename Visit>
absl::Status ReadSpans(CaptureReader& reader, bool& starts_piece, CaptureIndex& index,
                       Visit visit) {
  index.runs.emplace_back();
  CaptureIndex::Span* span = nullptr;
  Window window = 0;  // Of `span`.
  for (CaptureReader::Record record; reader.Peek(record); reader.Advance()) {
    if (!record.has_time) {
      return reader.Refuse("a simple packet block has no time, so it belongs to no window");
    }
    if (std::exchange(starts_piece, false)) index.known_times[reader.record()] = record.time;
    if (const Nanos into = record.time - window * index.window_length;
        span == nullptr || into < 0 || into >= index.window_length) {
      window = WindowOf(record.time, index.window_length);
      if (BeginsRun(index, window, reader.record())) index.runs.emplace_back();
      const auto [entry, is_new] =
          index.runs.back().try_emplace(window, CaptureIndex::Span{reader.Tell()});
      span = &entry->second;
      if (is_new) index.known_times[reader.record()] = record.time;
    }
    span->last_record = reader.record();
    span->last_time = record.time;
    visit(record, window);
  }
  for (CaptureIndex::Run& run : index.runs) {
    StartSpansAtEarliestRecords(run);
    for (const auto& [key, last] : run) index.known_times[last.last_record] = last.last_time;
  }
  return reader.status();
}

// The frames that pass `assumed` are checked, so the index holds only if it has the same filter.
absl::StatusOr<CaptureIndex> IndexAssuming(const PortFilter& assumed,
                                           const std::vector<CapturePiece>& pieces,
                                           const CaptureRules& rules, const CaptureExtent& before,
                                           CaptureIndex index) {
  for (const CapturePiece& piece : pieces) index.pieces.push_back(piece.path);
  NP_ASSIGN_OR_RETURN(
      CaptureReader reader,
      CaptureReader::Open(index.pieces,
                          std::bind_front(&UnpackedCopies::OpenAndKeep, &index.copies)));
  LossFinder losses(pieces, index.window_length);
  PortCensus ports(rules);
  OverlapCheck overlaps;
  bool starts_piece = true;
  reader.Listen([&, wanted = PortFilter::Of(rules)](const CaptureReader::Note& note) {
    using Kind = CaptureReader::Note::Kind;
    starts_piece |= note.kind == Kind::kNewPiece;
    if (note.kind == Kind::kNewSection) ports.StartSection();
    if (note.kind == Kind::kNewSection || note.kind == Kind::kNewPiece)
      overlaps.StartPart(note.piece);
    if (note.kind != Kind::kLossyFilter || wanted.CountsPort(note.interface, false)) {
      losses.Add(note);
    }
  });
  FrameChecks checks(rules);
  TransitCheck transit(rules);
  TunnelCheck tunnels(rules.tunnel);
  const auto visit = [&](CaptureReader::Record& record, Window window) {
    losses.Add(record, window);
    overlaps.Add(reader.record(), record);
    if (!record.is_packet) return;
    ports.Add(reader.section(), record);
    const bool counts = assumed.Counts(record);
    if (!(counts ? tunnels.Take(record.frame, window) : TakeMirrored(rules.tunnel, record.frame)))
      return;
    if (Unwraps(rules.tunnel)) record.device = Device::kOther;  // It was mirrored elsewhere.
    transit.Add(record, window);
    checks.Add(reader.record(), record, window, counts);
  };
  NP_RETURN_IF_ERROR(ReadSpans(reader, starts_piece, index, visit));

  index.extent = losses.Extent(reader.record());
  index.extent.unread_files = index.sizes.size() - std::min(index.sizes.size(), pieces.size());
  if (ports.HasSeveralInterfaces()) losses.AllowForTurns();
  losses.Compare(before, index.extent);
  index.lacking = losses.Finish();
  index.filter = ports.Choose();
  index.countable = ports.Check();
  if (index.filter == assumed) index.countable.Update(overlaps.Finish(index));
  index.warnings = ports.Warnings();
  if (ports.IsInDoubt() || ports.MayListWrongPort()) MarkAllLacking(index);
  tunnels.Finish(index);
  checks.Finish(index);
  transit.Finish(index);
  std::ranges::copy(losses.causes(), std::back_inserter(index.warnings));
  return index;
}

}  // namespace

std::set<Window> CaptureIndex::WindowsWithPackets() const {
  std::set<Window> windows;
  for (const Run& run : runs) {
    for (const auto& [window, span] : run) windows.insert(window);
  }
  return windows;
}

CaptureIndex BeginIndex(const std::vector<CapturePiece>& pieces, Nanos window_length,
                        const CaptureRules& rules) {
  CaptureIndex index = {.sizes = SizesOfPieces(pieces[0].path),
                        .window_length = window_length,
                        .tunnel = rules.tunnel};
  std::map<std::string, uint64_t> files;
  for (const auto& [path, size] : index.sizes) files[path.filename()] = 0;
  for (const CapturePiece& piece : pieces) files[piece.path.filename()] = StampOfFile(piece.path);
  index.basis = wire::Fingerprint(files, window_length, rules, StampOfFile("/proc/self/exe"));
  return index;
}

// Only the whole capture shows its ports. So one of several ports is read twice, unless the
// settings say which count.
absl::StatusOr<CaptureIndex> IndexCapture(std::vector<CapturePiece> pieces, Nanos window_length,
                                          const CaptureRules& rules, const CaptureExtent& before) {
  SortByFirstPacket(pieces);
  CaptureIndex index;
  for (PortFilter assumed = PortFilter::Of(rules);;) {
    CaptureIndex begun = BeginIndex(pieces, window_length, rules);
    if (begun.basis == index.basis) begun.copies = index.copies;
    NP_ASSIGN_OR_RETURN(index, IndexAssuming(assumed, pieces, rules, before, std::move(begun)));
    if (std::exchange(assumed, index.filter) == index.filter) break;
  }
  NP_RETURN_IF_ERROR(MarkPossibleCopies(index));
  return index;
}

}  // namespace needlepoint
