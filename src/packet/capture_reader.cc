#include "packet/capture_reader.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "packet/bytes.h"

namespace needlepoint {
namespace {

using boost::endian::endian_reverse;

constexpr uint32_t kPcapMicros = 0xa1b2c3d4;
constexpr uint32_t kPcapNanos = 0xa1b23c4d;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr size_t kPcapHeaderBytes = 24;
constexpr size_t kPcapRecordBytes = 16;
constexpr size_t kBlockFramingBytes = 12;      // The type, and the length at both ends.
constexpr Nanos kLatestTime = Nanos{1} << 62;  // In 2116. Leaves room for arithmetic on windows.

enum BlockType : uint32_t {
  kInterfaceBlock = 1,
  kObsoletePacketBlock = 2,
  kSimplePacketBlock = 3,
  kEnhancedPacketBlock = 6,
  kSectionBlock = 0x0a0d0d0a,
};

enum InterfaceOption : uint32_t { kEndOfOptions = 0, kTimeResolution = 9, kTimeOffset = 14 };

bool IsPcapMagic(uint32_t magic) { return magic == kPcapMicros || magic == kPcapNanos; }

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

}  // namespace

absl::StatusOr<CaptureReader> CaptureReader::Open(const std::filesystem::path& path) {
  NP_ASSIGN_OR_RETURN(InputFile file, InputFile::Open(path));
  CaptureReader reader(std::move(file));
  if (!reader.ReadFileHeader()) return reader.status_;
  return reader;
}

bool CaptureReader::StartsLikeCapture(const std::filesystem::path& path) {
  absl::StatusOr<InputFile> file = InputFile::Open(path);
  return file.ok() && IsCaptureStart(file->Peek(4));
}

void CaptureReader::Seek(const Position& position) {
  file_.Seek(position.offset);
  section_ = position.section;
}

inline uint32_t CaptureReader::Read16(std::string_view bytes, size_t at) const {
  const uint16_t big = Load16(bytes, at);
  return section_->big_endian ? big : endian_reverse(big);
}

inline uint32_t CaptureReader::Read32(std::string_view bytes, size_t at) const {
  return section_->big_endian ? Load32(bytes, at) : endian_reverse(Load32(bytes, at));
}

bool CaptureReader::Fail(std::string_view problem) {
  status_.Update(file_.Damaged(problem));
  return false;
}

inline bool CaptureReader::Need(size_t count, std::string_view& bytes) {
  bytes = file_.Peek(count);
  if (bytes.size() >= count) return true;
  if (bytes.empty() && file_.failure().empty()) return false;
  return Fail("the file ends inside a record; `editcap FILE NEW` keeps the whole packets");
}

bool CaptureReader::ReadFileHeader() {
  std::string_view bytes = file_.Peek(4);
  if (bytes.empty()) return Fail("the file is empty");
  if (!IsCaptureStart(bytes)) {
    return Fail(
        "not a pcap or pcapng file, plain or gzip; `editcap FILE NEW` converts other formats");
  }
  const auto section = std::make_shared<Section>();
  section_ = section;
  section->pcapng = Load32(bytes, 0) == kSectionBlock;
  if (section->pcapng) return true;

  if (!Need(kPcapHeaderBytes, bytes)) return false;
  section->big_endian = IsPcapMagic(Load32(bytes, 0));
  if (Read16(bytes, 4) != 2) return Fail(fmt::format("unknown pcap version {}", Read16(bytes, 4)));
  Interface& interface = section->interfaces.emplace_back();
  interface.link_type = Read32(bytes, 20) & 0xffff;  // The rest describes a trailing checksum.
  interface.link = FindLink(interface.link_type);
  if (Read32(bytes, 0) == kPcapNanos) interface.ticks_per_second = kSecond;
  file_.Consume(kPcapHeaderBytes);
  return true;
}

inline bool CaptureReader::SetInterface(uint32_t number, Frame& frame) {
  if (number >= section_->interfaces.size()) {
    return Fail(fmt::format("a packet is from interface {}, which is not described", number));
  }
  const Interface& interface = section_->interfaces[number];
  if (!interface.link) {
    return Fail(fmt::format("link type {} is not Ethernet, raw IP, Linux cooked or loopback",
                            interface.link_type));
  }
  frame.link = *interface.link;
  frame.in_port = number;
  return true;
}

bool CaptureReader::PeekPcap(Record& record) {
  std::string_view bytes;
  if (!Need(kPcapRecordBytes, bytes)) return false;
  const uint32_t captured = Read32(bytes, 8);
  if (captured > kMaxFrameBytes) {
    return Fail(fmt::format("a packet of {} bytes; the limit is {}", captured, kMaxFrameBytes));
  }
  record_bytes_ = kPcapRecordBytes + captured;
  if (!Need(record_bytes_, bytes) || !SetInterface(0, record.frame)) return false;
  const Nanos tick = section_->interfaces[0].ticks_per_second == kSecond ? 1 : 1'000;
  record.time = Read32(bytes, 0) * kSecond + Read32(bytes, 4) * tick;
  record.frame.bytes = {bytes.data() + kPcapRecordBytes, captured};
  record.frame.wire_length = Read32(bytes, 12);
  return true;
}

bool CaptureReader::PeekBlock(Record& record) {
  uint32_t type = 0;
  std::string_view body;
  for (; NextBlock(type, body); Advance()) {
    if (type == kEnhancedPacketBlock || type == kSimplePacketBlock ||
        type == kObsoletePacketBlock) {
      return ReadPacketBlock(type, body, record);
    }
    if (type == kInterfaceBlock && !ReadInterface(body)) return false;
    if (type == kSectionBlock && (body.size() < 16 || Read16(body, 4) != 1)) {
      return Fail("unknown pcapng version");
    }
  }
  return false;
}

bool CaptureReader::NextBlock(uint32_t& type, std::string_view& body) {
  std::string_view bytes;
  if (!Need(kBlockFramingBytes, bytes)) return false;
  type = Read32(bytes, 0);
  if (type == kSectionBlock) {
    section_ = std::make_shared<Section>(Section{true, Load32(bytes, 8) == kByteOrderMagic, {}});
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

bool CaptureReader::ReadInterface(std::string_view body) {
  if (body.size() < 8) return Fail("an interface's block is too short");
  if (section_->interfaces.size() == kMaxInterfaces) {
    return Fail(fmt::format("more than {} interfaces", kMaxInterfaces));
  }
  Interface interface = {Read16(body, 0), FindLink(Read16(body, 0)), Read32(body, 4)};
  for (body = After(body, 8); body.size() >= 4 && Read16(body, 0) != kEndOfOptions;) {
    const uint32_t option = Read16(body, 0);
    const size_t length = Read16(body, 2);
    if (4 + length > body.size()) return Fail("an interface's option runs past its block");
    if (option == kTimeResolution && length == 1) {
      const std::optional<uint64_t> rate = TicksPerSecond(Load8(body, 4));
      if (!rate) return Fail("an interface's clock is impossibly fine");
      interface.ticks_per_second = *rate;
    } else if (option == kTimeOffset && length == 8) {
      const size_t high = section_->big_endian ? 4 : 8;
      interface.offset_seconds =
          static_cast<int64_t>(uint64_t{Read32(body, high)} << 32 | Read32(body, 12 - high));
    }
    body = After(body, 4 + (length + 3) / 4 * 4);
  }
  const auto section = std::make_shared<Section>(*section_);
  section->interfaces.push_back(interface);
  section_ = section;
  return true;
}

bool CaptureReader::ReadPacketBlock(uint32_t type, std::string_view body, Record& record) {
  const size_t header_bytes = type == kSimplePacketBlock ? 4 : 20;
  if (body.size() < header_bytes) return Fail("a packet's block is too short");
  const uint32_t number = type == kEnhancedPacketBlock   ? Read32(body, 0)
                          : type == kObsoletePacketBlock ? Read16(body, 0)
                                                         : 0;
  if (!SetInterface(number, record.frame)) return false;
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
  record.frame.bytes = {body.data() + header_bytes, captured};
  return true;
}

}  // namespace needlepoint
