// Takes the input as a recording's file, and then as a body whose checksum is right.
#include <cstdint>
#include <string>

#include "base/hash.h"
#include "past/record.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace needlepoint;  // NOLINT(google-build-using-namespace)
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  static const std::string kWhole = past::EncodeRecord({.window = 7}, std::vector<Packet>(3));
  const std::string file = kWhole + bytes + kWhole.substr(size % kWhole.size()) + bytes;
  const std::vector<past::FoundRecord> records = past::FindRecords(file);
  NP_CHECK(!records.empty() && past::Unpack(records[0]).ok());
  for (const past::FoundRecord& found : records) {
    const absl::StatusOr<past::Record> record = past::Unpack(found);
    NP_CHECK(!record.ok() || std::ssize(record->samples) == found.head.samples);
  }
  const past::RecordHead head{.samples = std::ssize(bytes) % 8, .body_checksum = HashBytes(bytes)};
  past::Unpack({.head = head, .body = bytes}).status().IgnoreError();
  return 0;
}
