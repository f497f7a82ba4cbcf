// Takes the input as a capture file.
#include <sys/mman.h>
#include <unistd.h>

#include "base/file.h"
#include "capture/capture_source.h"
#include "capture/saved_index.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

// A file that passes indexing yields each of its packets once, even with little memory.
// Only a degraded window may leave out those that are in doubt.
// The file is given twice, as the pieces of a rotated capture.
void AsCapture(std::string_view bytes) {
  const Descriptor file(memfd_create("capture", 0));
  NP_CHECK(write(file.number(), bytes.data(), bytes.size()) == std::ssize(bytes));
  const std::string path = fmt::format("/proc/self/fd/{}", file.number());
  const auto index = IndexCapture({{path}, {path}}, kSecond);
  if (!index.ok()) return;

  int64_t unread = 0;
  CaptureReader reader = *CaptureReader::Open({path, path});
  for (CaptureReader::Record record; reader.Peek(record); reader.Advance()) {
    if (index->doubtful.Has(reader.record())) {
      NP_CHECK(boost::icl::contains(index->lacking, WindowOf(record.time, kSecond)));
    } else if (index->filter.Counts(record)) {
      ++unread;
    }
  }
  const auto passed_on = DecodeIndex(EncodeIndex(*index), {{path}, {path}}, kSecond, {});
  NP_CHECK(passed_on.has_value());
  const auto source =
      *ReplayCapture(std::make_shared<CaptureIndex>(*passed_on), 0, 0, /*max_held_bytes=*/500);
  for (const Window window : index->WindowsWithPackets()) {
    NP_CHECK(ReadWindows(*source, {window, window}, kSecond, [&](const PacketBatch& batch) {
               unread -= batch.size;
             }).ok());
  }
  NP_CHECK(unread == 0);
}

}  // namespace
}  // namespace needlepoint

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  needlepoint::AsCapture({data, size});
  return 0;
}
