// One window's samples, as a recording's files hold them. docs/operations/recording.md has the
// format.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "packet/packet.h"
#include "past/doubts.h"

namespace needlepoint::past {

inline constexpr int64_t kMostSamplesInRecord = 1 << 20;
inline constexpr int64_t kSparsestRecord = int64_t{1} << 40;

// Files hold these, so a field may only be appended.
struct RecordHead {
  Window window = 0;
  int64_t weight = 1;  // The packets that each sample stands for.
  int64_t one_in = 1;  // The same, with the copies that a router's sample of another rate has.
  int64_t lost = 0;    // What the samples stood for that a router failed to deliver.
  bool lacks_packets = false;
  std::string site;
  std::vector<Prefix> nets;  // If there are any, it has only the packets from or to them. Merged.
  int64_t samples = 0;
  uint64_t body_bytes = 0;
  uint64_t body_checksum = 0;
  // Stands for one process with one setting of its clock. Version 1 has neither this nor the next.
  uint64_t stint = 0;
  std::string address;  // The switch's, as the plan had it.
};

struct Record {
  RecordHead head;
  std::vector<Packet> samples;
  Doubts doubts = 0;
};

// Its body is neither checked nor unpacked yet.
struct FoundRecord {
  RecordHead head;
  size_t offset = 0;  // In the file.
  std::string_view body;
  uint8_t version = 0;
  Doubts doubts = 0;
};

// It sets the head's fields about the body itself.
std::string EncodeRecord(RecordHead head, std::span<const Packet> samples, Doubts doubts = 0);

// What to write at which offset of its file, so that the record has these doubts.
std::pair<size_t, std::string> PatchFor(const FoundRecord& found, Doubts doubts);

// Safe on any bytes. Goes on after what is damaged, or of another format.
std::vector<FoundRecord> FindRecords(std::string_view file);

// kDataLoss if the body is damaged.
absl::StatusOr<Record> Unpack(const FoundRecord& found);

}  // namespace needlepoint::past
