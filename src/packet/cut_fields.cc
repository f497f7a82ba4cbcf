#include "packet/cut_fields.h"

namespace needlepoint {

uint32_t CutBitsOf(Field field) {
  const uint32_t headers = Info(field).present << kCutShift & ~kCutFrameLength;
  switch (field) {
    case Field::kFrameLen:
      return kCutFrameLength;
    case Field::kIpDst:
    case Field::kNetDst:
      return headers | kCutIpv4Options;
    case Field::kNetProto:
    case Field::kNetFragment:
      return headers | kCutExtensionHeaders;
    case Field::kDnsQryName:
    case Field::kDnsQryType:
    case Field::kDnsA:
    case Field::kPayload:
      return headers | kCutPayload;
    default:
      return headers;
  }
}

bool IsCut(Field field, const Packet& packet, std::string_view payload) {
  const uint32_t cut = packet.words[kPresentWord] & CutBitsOf(field);
  if (cut == 0 || Info(field).storage != Storage::kDeep || field == Field::kPayload)
    return cut != 0;
  const bool may_be_dns = cut != kCutPayload || packet.Has(field);
  return may_be_dns && IsAbsent(ReadField(field, packet, payload));
}

}  // namespace needlepoint
