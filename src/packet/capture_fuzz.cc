// Takes the input as a frame on each link type, and as a capture file.
#include <sys/mman.h>
#include <unistd.h>

#include "base/file.h"
#include "packet/capture_source.h"
#include "packet/cut_fields.h"
#include "packet/frame_parser.h"
#include "packet/frame_writer.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

void AsFrame(std::string_view bytes, Link link) {
  Packet packet;
  const std::string_view payload = ParseFrame({link, bytes, 1'500}, packet);
  for (size_t i = 0; i < kFields.size(); ++i) {
    if (kFields[i].storage != Storage::kOrigin) ReadField(static_cast<Field>(i), packet, payload);
  }
  WriteFrame(packet, payload);
}

// Whatever a snap length changes about a frame's fields is known to be cut.
void AsCutFrame(std::string_view bytes, Link link) {
  const auto length = static_cast<uint32_t>(bytes.size());
  const size_t snap_length = bytes.empty() ? 0 : Load8(bytes, length - 1) % length;
  Packet whole;
  Packet cut;
  const std::string_view payload = ParseFrame({link, bytes, length}, whole);
  const std::string_view kept = ParseFrame({link, bytes.substr(0, snap_length), length}, cut);
  for (size_t i = 0; i < kFields.size(); ++i) {
    const auto field = static_cast<Field>(i);
    if (kFields[i].storage == Storage::kOrigin || field == Field::kPayload) continue;
    NP_CHECK(IsCut(field, cut, kept) ||
             ReadField(field, cut, kept) == ReadField(field, whole, payload));
  }
}

// A file that passes indexing yields each of its packets once, even with little memory.
// It is given twice, as the pieces of a rotated capture.
void AsCapture(std::string_view bytes) {
  const Descriptor file(memfd_create("capture", 0));
  NP_CHECK(write(file.number(), bytes.data(), bytes.size()) == std::ssize(bytes));
  const std::string path = fmt::format("/proc/self/fd/{}", file.number());
  const auto index = IndexCapture({{path}, {path}}, kSecond);
  if (!index.ok()) return;

  int64_t unread = 0;
  CaptureReader reader = *CaptureReader::Open({path, path});
  for (CaptureReader::Record record; reader.Peek(record); reader.Advance()) {
    if (!(*index)->IsCopy(reader.record())) ++unread;
  }
  const auto source = *ReplayCapture(*index, 0, 0, /*max_held_bytes=*/500);
  for (const auto& [window, span] : (*index)->windows) {
    NP_CHECK(ReadWindows(*source, {window, window}, kSecond, [&](const PacketBatch& batch) {
               unread -= batch.size;
             }).ok());
  }
  NP_CHECK(unread == 0);
}

}  // namespace
}  // namespace needlepoint

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using needlepoint::Link;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  for (int link = 0; link <= static_cast<int>(Link::kUnknown); ++link) {
    needlepoint::AsFrame(bytes, static_cast<Link>(link));
    needlepoint::AsCutFrame(bytes, static_cast<Link>(link));
  }
  needlepoint::AsCapture(bytes);
  return 0;
}
