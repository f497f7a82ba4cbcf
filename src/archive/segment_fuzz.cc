#include "archive/block.h"
#include "archive/history.h"
#include "archive/key_filter.h"

// Checksums stop nearly all changes to a segment, so a block is also tried alone.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace archive = needlepoint::archive;
  constexpr needlepoint::Nanos kLength = needlepoint::kSecond;
  const std::string bytes(data, size);
  archive::CheckSegment(bytes).IgnoreError();
  archive::HistoryCursor::Parse(bytes).IgnoreError();
  archive::EventsForKey({R"({"key":{"ip.dst":"192.0.2.1","site":"a","n":1}})"}, bytes);
  if (const auto id = archive::SegmentId::Parse(bytes)) NP_CHECK(id->FileName() == bytes);
  const auto records = archive::DecodeBlock(bytes, "q", kLength, 0, needlepoint::kNever);
  if (!records.ok()) return 0;
  for (const auto& record : *records) NP_CHECK(record.FirstWindow() >= 0 && !record.lines.empty());
  return 0;
}
