// Reads the frames of a pcap or pcapng file, compressed or not, in file order.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/status.h"
#include "packet/frame_parser.h"
#include "packet/input_file.h"

namespace needlepoint {

inline constexpr uint32_t kMaxFrameBytes = 1 << 20;
inline constexpr uint32_t kMaxBlockBytes = 16 << 20;
inline constexpr size_t kMaxInterfaces = 4'096;

// The format is told from the content. Errors name the file and the offset.
class CaptureReader {
 public:
  struct Record {
    Nanos time = 0;
    Frame frame;  // Valid until the reader is next used.
  };

  struct Interface {
    uint32_t link_type = 0;
    std::optional<Link> link;
    uint32_t snap_length = 0;
    uint64_t ticks_per_second = 1'000'000;
    int64_t offset_seconds = 0;
  };

  // What the records at some place in a file depend on.
  struct Section {
    bool pcapng = false;
    bool big_endian = false;
    std::vector<Interface> interfaces;
  };

  struct Position {
    uint64_t offset = 0;
    std::shared_ptr<const Section> section;
  };

  static absl::StatusOr<CaptureReader> Open(const std::filesystem::path& path);
  static bool StartsLikeCapture(const std::filesystem::path& path);

  // Shows the next record, and stays before it. False at the end, and after an error.
  bool Peek(Record& record) { return section_->pcapng ? PeekBlock(record) : PeekPcap(record); }
  // Moves past the record that Peek showed.
  void Advance() { file_.Consume(record_bytes_); }
  const absl::Status& status() const { return status_; }

  uint64_t offset() const { return file_.offset(); }
  Position Tell() const { return {offset(), section_}; }
  // Takes a position from any reader of the same file.
  void Seek(const Position& position);

 private:
  explicit CaptureReader(InputFile file) : file_(std::move(file)) {}

  uint32_t Read16(std::string_view bytes, size_t at) const;
  uint32_t Read32(std::string_view bytes, size_t at) const;

  // These return false at the end or after Fail.
  bool Fail(std::string_view problem);
  bool Need(size_t count, std::string_view& bytes);
  bool ReadFileHeader();
  bool PeekPcap(Record& record);
  bool PeekBlock(Record& record);
  bool NextBlock(uint32_t& type, std::string_view& body);
  bool ReadInterface(std::string_view body);
  bool ReadPacketBlock(uint32_t type, std::string_view body, Record& record);
  bool SetInterface(uint32_t number, Frame& frame);

  InputFile file_;
  std::shared_ptr<const Section> section_;  // Replaced, never changed: positions share it.
  size_t record_bytes_ = 0;
  absl::Status status_;
};

}  // namespace needlepoint
