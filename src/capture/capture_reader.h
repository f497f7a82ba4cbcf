// Reads the frames of pcap or pcapng files, compressed or not, in file order.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "capture/input_file.h"
#include "packet/frame.h"
#include "packet/packet.h"

namespace needlepoint {

inline constexpr uint32_t kMaxFrameBytes = 1 << 20;
inline constexpr uint32_t kMaxBlockBytes = 16 << 20;
inline constexpr size_t kMaxInterfaces = 4'096;

// The kind of interface at which a frame was seen.
enum class Device : uint8_t { kEthernet, kInfiniBand, kPpp, kLoopback, kTunnel, kOther };

constexpr bool IsCooked(Link link) {
  return link == Link::kLinuxCooked || link == Link::kLinuxCooked2;
}

// A capture is one file, or several pieces that are read in turn. The format is told from the
// content. Errors name the file and the offset.
class CaptureReader {
 public:
  struct Record {
    Nanos time = 0;
    Frame frame;             // Valid until the reader is next used.
    uint32_t interface = 0;  // In its section.
    Device device = Device::kOther;
    bool has_direction = false;
    bool is_outgoing = false;    // By its own mark.
    bool has_time = true;        // A pcapng simple packet block has none.
    bool is_packet = true;       // ERF also has records of metadata and of padding.
    bool follows_drops = false;  // Since its interface's last record.
  };

  // What a capture says about itself between two records.
  struct Note {
    // kLossyFilter: the interface has a capture filter under which libpcap loses its first packets.
    enum class Kind : uint8_t { kNewPiece, kNewSection, kLossyFilter, kStatistics, kCutShort };
    Kind kind = Kind::kNewPiece;
    size_t piece = 0;
    bool names_program = false;  // Of kNewSection.
    uint32_t interface = 0;      // Of kLossyFilter and kStatistics.
    // Of kStatistics.
    std::optional<uint64_t> drops;  // Since the capture began.
    std::optional<Nanos> start;
    std::optional<Nanos> time;
  };

  struct Interface {
    uint32_t link_type = 0;
    Link link = Link::kUnknown;
    uint32_t snap_length = 0;
    uint64_t ticks_per_second = 1'000'000;
    int64_t offset_seconds = 0;
    Device device = Device::kOther;
    std::string name;
  };

  // What the records at some place in a file depend on.
  struct Section {
    bool pcapng = false;
    bool big_endian = false;
    size_t pcap_record_bytes = 0;  // Of the header before each frame.
    std::vector<Interface> interfaces;
  };

  struct Position {
    uint64_t record = 0;  // How many come before it.
    size_t piece = 0;
    uint64_t offset = 0;
    std::shared_ptr<const Section> section;
  };

  static absl::StatusOr<CaptureReader> Open(std::vector<std::filesystem::path> pieces,
                                            InputFile::Opener open = Decompressor::Open);
  static bool StartsLikeCapture(const std::filesystem::path& path);

  // Shows the next record, and stays before it. False at the end, and after an error.
  [[gnu::always_inline]] bool Peek(Record& record) {
    return PeekInPiece(record) || PeekInLaterPiece(record);
  }
  // Moves past the record that Peek showed.
  void Advance() {
    file_.Consume(record_bytes_);
    ++record_;
  }
  const absl::Status& status() const { return status_; }
  // An error that names the file and the place of the next record.
  absl::Status Refuse(std::string_view problem) const { return file_.Damaged(problem); }
  // The error for a record that is not as an earlier pass found it.
  absl::Status Changed() const;

  // From now on, Peek tells `listener` of the notes that it passes.
  void Listen(std::function<void(const Note&)> listener) { listener_ = std::move(listener); }

  uint64_t record() const { return record_; }
  const Section& section() const { return *section_; }
  Position Tell() const { return {record_, piece_, file_.offset(), section_}; }
  // Takes a position from any reader of the same pieces. A failure shows in the next Peek.
  void Seek(const Position& position);

 private:
  CaptureReader(std::vector<std::filesystem::path> pieces, InputFile::Opener open, InputFile file)
      : pieces_(std::move(pieces)), open_(std::move(open)), file_(std::move(file)) {}

  uint32_t Read16(std::string_view bytes, size_t at) const;
  uint32_t Read32(std::string_view bytes, size_t at) const;
  uint64_t Read64(std::string_view bytes, size_t at) const;
  void Notify(Note note);

  // These return false at the end or after Fail.
  bool Fail(std::string_view problem);
  bool FailDamaged();
  bool FailTooLarge(uint32_t captured);
  bool Need(size_t count, std::string_view& bytes);
  bool NeedRestOfPcapRecord(std::string_view& bytes);
  bool EndPiece(bool inside_record);
  bool OpenPiece(size_t piece);
  bool ReadFileHeader();
  [[gnu::always_inline]] bool PeekInPiece(Record& record) {
    return section_->pcapng ? PeekBlock(record) : PeekPcap(record);
  }
  bool PeekInLaterPiece(Record& record);
  bool PeekPcap(Record& record);
  bool PeekBlock(Record& record);
  bool NextBlock(uint32_t& type, std::string_view& body);
  template <typename Visit>
  bool ReadOptions(std::string_view options, Visit visit);
  bool ReadSection(std::string_view body);
  bool ReadInterface(std::string_view body);
  bool ReadStatistics(std::string_view body);
  bool ReadPacketBlock(uint32_t type, std::string_view body, Record& record);
  bool ReadPacketOptions(std::string_view options, Record& record);
  bool ReadPseudoHeader(uint32_t link_type, Record& record);
  bool ReadCookedHeader(Record& record);
  bool SetInterface(uint32_t number, Record& record);

  std::vector<std::filesystem::path> pieces_;
  InputFile::Opener open_;
  size_t piece_ = 0;
  uint64_t record_ = 0;
  std::function<void(const Note&)> listener_;
  InputFile file_;
  std::shared_ptr<const Section> section_;  // Replaced, never changed: positions share it.
  size_t record_bytes_ = 0;
  absl::Status status_;
};

// What each packet of a pcap file passes through is in line.

inline uint32_t CaptureReader::Read32(std::string_view bytes, size_t at) const {
  return section_->big_endian ? Load32(bytes, at)
                              : boost::endian::endian_reverse(Load32(bytes, at));
}

inline bool CaptureReader::Need(size_t count, std::string_view& bytes) {
  bytes = file_.Peek(count);
  return bytes.size() >= count || EndPiece(/*inside_record=*/!bytes.empty());
}

// The record has its time and bytes.
[[gnu::always_inline]] inline bool CaptureReader::SetInterface(uint32_t number, Record& record) {
  const Interface& interface = section_->interfaces[number];
  record.frame.link = interface.link;
  record.interface = record.frame.in_port = number;
  record.device = interface.device;
  record.is_packet = true;
  if (IsCooked(interface.link)) [[unlikely]] {
    return ReadCookedHeader(record);
  }
  return interface.link != Link::kUnknown || ReadPseudoHeader(interface.link_type, record);
}

[[gnu::always_inline]] inline bool CaptureReader::PeekPcap(Record& record) {
  std::string_view bytes;
  const size_t header_bytes = section_->pcap_record_bytes;
  if (!Need(header_bytes, bytes)) return false;
  const uint32_t captured = Read32(bytes, 8);
  if (captured > kMaxFrameBytes) return FailTooLarge(captured);
  record_bytes_ = header_bytes + captured;
  if (bytes.size() < record_bytes_ && !NeedRestOfPcapRecord(bytes)) return false;
  const Nanos tick = section_->interfaces[0].ticks_per_second == kSecond ? 1 : 1'000;
  const Nanos fraction = Read32(bytes, 4) * tick;
  record.time = Read32(bytes, 0) * kSecond + fraction;
  // A crash may leave a file's end filled with zeros.
  if (fraction > kSecond || (captured == 0 && record.time == 0)) return FailDamaged();
  record.frame.bytes = {bytes.data() + header_bytes, captured};
  record.frame.wire_length = Read32(bytes, 12);
  record.has_direction = record.is_outgoing = false;
  record.has_time = true;
  record.follows_drops = false;
  return SetInterface(0, record);
}

}  // namespace needlepoint
