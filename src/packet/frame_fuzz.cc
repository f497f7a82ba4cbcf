// Takes the input as a frame on each link type.
#include "base/status.h"
#include "packet/cut_fields.h"
#include "packet/frame_parser.h"
#include "packet/frame_survey.h"
#include "packet/frame_writer.h"

namespace needlepoint {
namespace {

void AsFrame(std::string_view bytes, Link link) {
  Packet packet;
  const std::string_view payload = ParseFrame({link, bytes, 1'500}, packet);
  for (size_t i = 0; i < kFields.size(); ++i) {
    if (kFields[i].storage != Storage::kOrigin) ReadField(static_cast<Field>(i), packet, payload);
  }
  WriteFrame(packet, payload);
  FrameSurvey().Add({link, bytes, 1'500});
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
    if (kFields[i].storage == Storage::kOrigin) continue;
    // Only the IP header tells that a mirror has cut the frame before the snap length did.
    if (field == Field::kFrameLen && whole.Bits(field) != length && !cut.Has(Field::kNetSrc)) {
      NP_CHECK(cut.Bits(field) == length);
      continue;
    }
    NP_CHECK(IsCut(field, cut, kept) ||
             ReadField(field, cut, kept) == ReadField(field, whole, payload));
  }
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
  return 0;
}
