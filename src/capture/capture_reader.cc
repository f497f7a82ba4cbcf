#include "capture/capture_reader.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "capture/pseudo_header.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

using boost::endian::endian_reverse;

constexpr uint32_t kPcapMicros = 0xa1b2c3d4;
constexpr uint32_t kPcapNanos = 0xa1b23c4d;
constexpr uint32_t kPcapModified = 0xa1b2cd34;  // Has 8 more bytes before each frame.
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr size_t kPcapHeaderBytes = 24;
constexpr size_t kPcapRecordBytes = 16;
constexpr size_t kBlockFramingBytes = 12;  // The type, and the length at both ends.
constexpr size_t kMostNameBytes = 64;
constexpr Nanos kLatestTime = Nanos{1} << 62;  // In 2116. Leaves room for arithmetic on windows.

enum BlockType : uint32_t {
  kInterfaceBlock = 1,
  kObsoletePacketBlock = 2,
  kSimplePacketBlock = 3,
  kStatisticsBlock = 5,
  kEnhancedPacketBlock = 6,
  kSectionBlock = 0x0a0d0d0a,
};

constexpr uint64_t kUnknownCount = ~uint64_t{0};
constexpr uint32_t kEndOfOptions = 0;
enum SectionOption : uint32_t { kProgram = 4 };
enum InterfaceOption : uint32_t { kName = 2, kTimeResolution = 9, kFilter = 11, kTimeOffset = 14 };
enum StatisticsOption : uint32_t { kStartTime = 2, kInterfaceDrops = 5, kSystemDrops = 7 };
enum PacketOption : uint32_t { kPacketFlags = 2, kDropCount = 4 };

bool IsPcapMagic(uint32_t magic) {
  return magic == kPcapMicros || magic == kPcapNanos || magic == kPcapModified;
}

bool IsCaptureStart(std::string_view bytes) {
  if (bytes.size() < 4) return false;
  const uint32_t magic = Load32(bytes, 0);
  return magic == kSectionBlock || IsPcapMagic(magic) || IsPcapMagic(endian_reverse(magic));
}

// The option's top bit chooses between powers of 2 and of 10.
std::optional<uint64_t> TicksPerSecond(uint32_t resolution) {
  const uint64_t base = (resolution & 0x80) != 0 ? 2 : 10;
  uint64_t ticks = 1;
  for (uint32_t power = resolution & 0x7f; power > 0; --power) {
    if (__builtin_mul_overflow(ticks, base, &ticks)) return std::nullopt;
  }
  return ticks;
}

absl::int128 ToNanos(uint64_t ticks, const CaptureReader::Interface& interface) {
  const uint64_t rate = interface.ticks_per_second;
  // The usual two rates are spared a division.
  const absl::int128 nanos = rate == kSecond     ? absl::int128(ticks)
                             : rate == 1'000'000 ? absl::int128(ticks) * 1'000
                                                 : absl::int128(ticks) * kSecond / rate;
  return nanos + absl::int128(interface.offset_seconds) * kSecond;
}

// Linux's `lo` has Ethernet headers.
Device DeviceOf(Link link, std::string_view name) {
  if (link == Link::kLoopback || name == "lo") return Device::kLoopback;
  if (link == Link::kInfiniBand) return Device::kInfiniBand;
  return link == Link::kEthernet ? Device::kEthernet : Device::kOther;
}

// Takes one of Linux's ARPHRD numbers.
Device DeviceOfLinux(uint32_t type) {
  // ipip, ip6tnl, sit, gre and ip6gre, and those without a header, such as WireGuard's.
  constexpr std::array kTunnels = {768U, 769U, 776U, 778U, 823U, 0xfffeU};
  switch (type) {
    case 1:
      return Device::kEthernet;
    case 32:
      return Device::kInfiniBand;
    case 512:
      return Device::kPpp;
    case 772:
      return Device::kLoopback;
    default:
      return std::ranges::count(kTunnels, type) > 0 ? Device::kTunnel : Device::kOther;
  }
}

// libpcap filters its first block of packets again outside the kernel. There, only a cooked header
// still has what these words ask for, so they match nothing on any other link.
bool IsLossyFilter(std::string_view filter, Link link) {
  const auto has = [&](std::string_view word) { return filter.find(word) != filter.npos; };
  return !IsCooked(link) && (has("inbound") || has("outbound") || has("ifindex"));
}

}  // namespace

absl::StatusOr<CaptureReader> CaptureReader::Open(std::vector<std::filesystem::path> pieces,
                                                  InputFile::Opener open) {
  NP_ASSIGN_OR_RETURN(InputFile file, InputFile::Open(pieces.front(), open));
  CaptureReader reader(std::move(pieces), std::move(open), std::move(file));
  if (!reader.ReadFileHeader()) return reader.status_;
  return reader;
}

bool CaptureReader::StartsLikeCapture(const std::filesystem::path& path) {
  absl::StatusOr<InputFile> file = InputFile::Open(path);
  return file.ok() && IsCaptureStart(file->Peek(4));
}

absl::Status CaptureReader::Changed() const {
  if (!status_.ok()) return status_;
  return BadInput("{} changed while it was being replayed", pieces_[piece_].string());
}

void CaptureReader::Seek(const Position& position) {
  if (position.piece != piece_ && !OpenPiece(position.piece)) return;
  file_.Seek(position.offset);
  record_ = position.record;
  section_ = position.section;
}

inline uint32_t CaptureReader::Read16(std::string_view bytes, size_t at) const {
  const uint16_t big = Load16(bytes, at);
  return section_->big_endian ? big : endian_reverse(big);
}

uint64_t CaptureReader::Read64(std::string_view bytes, size_t at) const {
  const size_t high = section_->big_endian ? 0 : 4;
  return uint64_t{Read32(bytes, at + high)} << 32 | Read32(bytes, at + 4 - high);
}

void CaptureReader::Notify(Note note) {
  note.piece = piece_;
  if (listener_) listener_(note);
}

bool CaptureReader::Fail(std::string_view problem) {
  status_.Update(file_.Damaged(problem));
  return false;
}

bool CaptureReader::EndPiece(bool inside_record) {
  if (!file_.failure().empty()) return Fail(file_.failure());
  if (inside_record || file_.ends_early()) Notify({Note::Kind::kCutShort});
  return false;
}

// A record that runs past the end was cut short, unless its header shows that it is no record.
bool CaptureReader::NeedRestOfPcapRecord(std::string_view& bytes) {
  bytes = file_.Peek(record_bytes_);
  if (bytes.size() >= record_bytes_) return true;
  if (Read32(bytes, 4) > section_->interfaces[0].ticks_per_second) return FailDamaged();
  return EndPiece(/*inside_record=*/true);
}

bool CaptureReader::OpenPiece(size_t piece) {
  absl::StatusOr<InputFile> file = InputFile::Open(pieces_[piece], open_);
  status_.Update(file.status());
  if (!file.ok()) return false;
  file_ = *std::move(file);
  piece_ = piece;
  return true;
}

bool CaptureReader::PeekInLaterPiece(Record& record) {
  while (status_.ok() && piece_ + 1 < pieces_.size() && OpenPiece(piece_ + 1)) {
    Notify({Note::Kind::kNewPiece});
    // The piece that is being written may not have its header yet.
    if (file_.Peek(kPcapHeaderBytes).size() < kPcapHeaderBytes) {
      EndPiece(/*inside_record=*/true);
    } else if (ReadFileHeader() && PeekInPiece(record)) {
      return true;
    }
  }
  return false;
}

bool CaptureReader::ReadFileHeader() {
  const std::string_view bytes = file_.Peek(kPcapHeaderBytes);
  if (bytes.empty()) return Fail("the file is empty");
  if (!IsCaptureStart(bytes)) {
    return Fail("not a pcap or pcapng file; `editcap FILE NEW` converts other formats");
  }
  if (bytes.size() < kPcapHeaderBytes) return Fail("the file ends inside its header");
  const auto section = std::make_shared<Section>();
  section_ = section;
  section->pcapng = Load32(bytes, 0) == kSectionBlock;
  if (section->pcapng) return true;

  section->big_endian = IsPcapMagic(Load32(bytes, 0));
  section->pcap_record_bytes = kPcapRecordBytes + (Read32(bytes, 0) == kPcapModified ? 8 : 0);
  if (Read16(bytes, 4) != 2) return Fail(fmt::format("unknown pcap version {}", Read16(bytes, 4)));
  Interface& interface = section->interfaces.emplace_back();
  interface.link_type = Read32(bytes, 20) & 0xffff;  // The rest describes a trailing checksum.
  interface.link = FindLink(interface.link_type);
  interface.device = DeviceOf(interface.link, "");
  if (Read32(bytes, 0) == kPcapNanos) interface.ticks_per_second = kSecond;
  file_.Consume(kPcapHeaderBytes);
  return true;
}

bool CaptureReader::FailDamaged() {
  return Fail("a record is damaged, or of another dialect; `editcap FILE NEW` converts those");
}

bool CaptureReader::FailTooLarge(uint32_t captured) {
  return Fail(fmt::format("a packet of {} bytes; the limit is {}", captured, kMaxFrameBytes));
}

bool CaptureReader::ReadPseudoHeader(uint32_t link_type, Record& record) {
  return TakePseudoHeader(link_type, record) ||
         Fail(fmt::format("link type {} is not supported", link_type));
}

bool CaptureReader::ReadCookedHeader(Record& record) {
  constexpr uint32_t kOutgoing = 4;
  const std::string_view bytes = record.frame.bytes;
  const bool second = record.frame.link == Link::kLinuxCooked2;
  if (second && bytes.size() >= 8) record.frame.in_port = Load32(bytes, 4);
  if (bytes.size() >= (second ? 11 : 4)) {
    record.has_direction = true;
    record.is_outgoing = Load8(bytes, second ? 10 : 1) == kOutgoing;
    record.device = DeviceOfLinux(Load16(bytes, second ? 8 : 2));
  }
  return record.frame.in_port <= kHighestPort || FailDamaged();
}

bool CaptureReader::PeekBlock(Record& record) {
  uint32_t type = 0;
  std::string_view body;
  for (; NextBlock(type, body); file_.Consume(record_bytes_)) {
    if (type == kEnhancedPacketBlock || type == kSimplePacketBlock ||
        type == kObsoletePacketBlock) {
      return ReadPacketBlock(type, body, record);
    }
    if (type == kInterfaceBlock && !ReadInterface(body)) return false;
    if (type == kStatisticsBlock && !ReadStatistics(body)) return false;
    if (type == kSectionBlock && !ReadSection(body)) return false;
  }
  return false;
}

bool CaptureReader::NextBlock(uint32_t& type, std::string_view& body) {
  std::string_view bytes;
  if (!Need(kBlockFramingBytes, bytes)) return false;
  type = Read32(bytes, 0);
  if (type == kSectionBlock) {
    section_ = std::make_shared<Section>(Section{true, Load32(bytes, 8) == kByteOrderMagic});
    if (Read32(bytes, 8) != kByteOrderMagic) return Fail("a section has no byte-order mark");
  }
  record_bytes_ = Read32(bytes, 4);
  if (record_bytes_ < kBlockFramingBytes || record_bytes_ > kMaxBlockBytes) {
    return Fail(fmt::format("a block of {} bytes; the limits are {} and {}", record_bytes_,
                            kBlockFramingBytes, kMaxBlockBytes));
  }
  if (!Need(record_bytes_, bytes)) return false;
  if (Read32(bytes, record_bytes_ - 4) != record_bytes_) {
    return Fail("the lengths at the two ends of a block differ");
  }
  body = {bytes.data() + 8, record_bytes_ - kBlockFramingBytes};
  return true;
}

// Calls visit(code, value) for each.
template <typename Visit>
bool CaptureReader::ReadOptions(std::string_view options, Visit visit) {
  while (options.size() >= 4 && Read16(options, 0) != kEndOfOptions) {
    const size_t length = Read16(options, 2);
    if (4 + length > options.size()) return Fail("an option runs past its block");
    visit(Read16(options, 0), options.substr(4, length));
    options = After(options, 4 + (length + 3) / 4 * 4);
  }
  return status_.ok();
}

bool CaptureReader::ReadSection(std::string_view body) {
  if (body.size() < 16 || Read16(body, 4) != 1) return Fail("unknown pcapng version");
  Note note = {Note::Kind::kNewSection};
  const bool read = ReadOptions(After(body, 16), [&](uint32_t code, std::string_view /*value*/) {
    note.names_program |= code == kProgram;
  });
  if (read) Notify(note);
  return read;
}

bool CaptureReader::ReadInterface(std::string_view body) {
  if (body.size() < 8) return Fail("an interface's block is too short");
  if (section_->interfaces.size() == kMaxInterfaces) {
    return Fail(fmt::format("more than {} interfaces", kMaxInterfaces));
  }
  Interface interface = {Read16(body, 0), FindLink(Read16(body, 0)), Read32(body, 4)};
  const bool read = ReadOptions(After(body, 8), [&](uint32_t code, std::string_view value) {
    if (code == kTimeResolution && value.size() == 1) {
      const std::optional<uint64_t> rate = TicksPerSecond(Load8(value, 0));
      if (!rate) Fail("an interface's clock is impossibly fine");
      interface.ticks_per_second = rate.value_or(1);
    } else if (code == kName) {
      interface.name = value.substr(0, std::min(value.find('\0'), kMostNameBytes));
    } else if (code == kFilter && IsLossyFilter(value, interface.link)) {
      Notify({.kind = Note::Kind::kLossyFilter,
              .interface = static_cast<uint32_t>(section_->interfaces.size())});
    } else if (code == kTimeOffset && value.size() == 8) {
      interface.offset_seconds = static_cast<int64_t>(Read64(value, 0));
    }
  });
  if (!read) return false;
  interface.device = DeviceOf(interface.link, interface.name);
  const auto section = std::make_shared<Section>(*section_);
  section->interfaces.push_back(interface);
  section_ = section;
  return true;
}

bool CaptureReader::ReadStatistics(std::string_view body) {
  if (body.size() < 12) return Fail("a block of statistics is too short");
  Note note = {.kind = Note::Kind::kStatistics, .interface = Read32(body, 0)};
  const auto time_at = [&](std::string_view bytes, size_t at) -> std::optional<Nanos> {
    const uint64_t ticks = uint64_t{Read32(bytes, at)} << 32 | Read32(bytes, at + 4);
    if (ticks == 0 || note.interface >= section_->interfaces.size()) return std::nullopt;
    const absl::int128 time = ToNanos(ticks, section_->interfaces[note.interface]);
    return time < 0 || time > kLatestTime ? std::nullopt : std::optional(static_cast<Nanos>(time));
  };
  note.time = time_at(body, 4);
  const bool read = ReadOptions(After(body, 12), [&](uint32_t code, std::string_view value) {
    if (value.size() != 8) return;
    if (code == kStartTime) note.start = time_at(value, 0);
    if ((code == kInterfaceDrops || code == kSystemDrops) && Read64(value, 0) != kUnknownCount) {
      note.drops = note.drops.value_or(0) + Read64(value, 0);
    }
  });
  if (read) Notify(note);
  return read;
}

bool CaptureReader::ReadPacketBlock(uint32_t type, std::string_view body, Record& record) {
  const size_t header_bytes = type == kSimplePacketBlock ? 4 : 20;
  if (body.size() < header_bytes) return Fail("a packet's block is too short");
  const uint32_t number = type == kEnhancedPacketBlock   ? Read32(body, 0)
                          : type == kObsoletePacketBlock ? Read16(body, 0)
                                                         : 0;
  if (number >= section_->interfaces.size()) {
    return Fail(fmt::format("a packet is from interface {}, which is not described", number));
  }
  const Interface& interface = section_->interfaces[number];
  record.frame.wire_length = Read32(body, header_bytes - 4);

  uint32_t captured = record.frame.wire_length;
  absl::int128 time = 0;  // A simple block has none.
  if (type != kSimplePacketBlock) {
    captured = Read32(body, 12);
    time = ToNanos(uint64_t{Read32(body, 4)} << 32 | Read32(body, 8), interface);
  } else if (interface.snap_length != 0) {
    captured = std::min(captured, interface.snap_length);
  }
  if (captured > std::min<size_t>(body.size() - header_bytes, kMaxFrameBytes)) {
    return Fail(fmt::format("a packet of {} bytes is larger than its block, or than {}", captured,
                            kMaxFrameBytes));
  }
  if (time < 0 || time > kLatestTime) return Fail("a packet's time is outside 1970 to 2116");
  record.time = static_cast<Nanos>(time);
  record.has_time = type != kSimplePacketBlock;
  record.frame.bytes = {body.data() + header_bytes, captured};
  record.has_direction = record.is_outgoing = false;
  record.follows_drops =
      type == kObsoletePacketBlock && Read16(body, 2) != 0 && Read16(body, 2) != 0xffff;
  const std::string_view options = After(body, header_bytes + (size_t{captured} + 3) / 4 * 4);
  if (type != kSimplePacketBlock && !options.empty() && !ReadPacketOptions(options, record)) {
    return false;
  }
  return SetInterface(number, record);
}

bool CaptureReader::ReadPacketOptions(std::string_view options, Record& record) {
  return ReadOptions(options, [&](uint32_t code, std::string_view value) {
    if (code == kPacketFlags && value.size() == 4) {
      record.has_direction = (Read32(value, 0) & 3) != 0;
      record.is_outgoing = (Read32(value, 0) & 3) == 2;
    } else if (code == kDropCount && value.size() == 8) {
      record.follows_drops |= Read64(value, 0) != 0 && Read64(value, 0) != kUnknownCount;
    }
  });
}

}  // namespace needlepoint
