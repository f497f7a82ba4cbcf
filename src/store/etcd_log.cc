#include "store/etcd_log.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <set>

#include "base/file.h"
#include "base/wire.h"

namespace needlepoint::store {
namespace {

namespace fs = std::filesystem;

// A segment of the write-ahead log is a series of protobuf records, each behind a 64-bit word that
// holds its length and its padding. A record has a type, a running checksum and data.
constexpr size_t kMaxSegmentBytes = 1 << 30;
constexpr size_t kWordBytes = 8;
enum RecordType : uint8_t { kEntry = 2, kChecksumSeed = 4, kSnapshot = 5 };

// CRC-32C, carried on from an earlier value.
uint32_t ExtendChecksum(uint32_t checksum, std::string_view bytes) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t i = 0; i < table.size(); ++i) {
      table[i] = i;
      for (int bit = 0; bit < 8; ++bit) table[i] = table[i] >> 1 ^ (table[i] & 1) * 0x82f63b78U;
    }
    return table;
  }();
  checksum = ~checksum;
  for (const char byte : bytes) checksum = kTable[(checksum ^ byte) & 0xff] ^ checksum >> 8;
  return ~checksum;
}

// These messages have only numbers, by field, and at most one field of bytes.
struct Fields {
  std::array<uint64_t, 8> numbers{};
  std::string_view bytes;
};

// Throws cereal::Exception if the message is cut short.
Fields ParseFields(std::string_view message) {
  Fields fields;
  for (wire::Reader in(message); !in.bytes.empty();) {
    const uint64_t tag = in.Varint();
    if (tag % 8 == 0) {
      fields.numbers[tag / 8 % fields.numbers.size()] = in.Varint();
    } else {
      const size_t length = in.Length();
      fields.bytes = in.bytes.substr(0, length);
      in.bytes.remove_prefix(length);
    }
  }
  return fields;
}

// Stops at the first record that is torn or damaged, as etcd does.
LogEnd ReadSegment(std::string_view segment, LogEnd end) {
  uint32_t checksum = 0;
  try {
    while (segment.size() >= kWordBytes) {
      const uint64_t word =
          boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(segment.data()));
      const uint64_t length = word & ((uint64_t{1} << 56) - 1);
      const uint64_t framed = kWordBytes + length + (word >> 56 & 7);
      if (length == 0 || framed > segment.size()) break;
      const Fields record = ParseFields(segment.substr(kWordBytes, length));
      segment.remove_prefix(framed);
      const uint64_t type = record.numbers[1];
      checksum = type == kChecksumSeed ? record.numbers[2] : ExtendChecksum(checksum, record.bytes);
      if (checksum != record.numbers[2]) break;
      if (type == kEntry) {
        const Fields entry = ParseFields(record.bytes);
        end = {.term = entry.numbers[2], .index = entry.numbers[3]};  // It replaces any later ones.
      } else if (type == kSnapshot) {
        const Fields snapshot = ParseFields(record.bytes);
        end = std::max(end, {.term = snapshot.numbers[2], .index = snapshot.numbers[1]});
      }
    }
  } catch (const cereal::Exception&) {
    return end;  // The last record is torn.
  }
  return end;
}

}  // namespace

LogEnd ReadLogEnd(const fs::path& data_folder) {
  std::set<fs::path> segments;
  std::error_code missing;
  for (const auto& file : fs::directory_iterator(data_folder / "member" / "wal", missing)) {
    if (file.path().extension() == ".wal") segments.insert(file.path());
  }
  // The last segment may have only just been begun.
  while (segments.size() > 2) segments.erase(segments.begin());
  LogEnd end;
  for (const fs::path& segment : segments) {
    end = ReadSegment(ReadFile(segment, kMaxSegmentBytes).value_or(""), end);
  }
  return end;
}

}  // namespace needlepoint::store
