#include "packet/cut_fields.h"

namespace needlepoint {

uint32_t CutBitsOf(Field field) {
  const uint32_t headers = Info(field).present << kCutShift;
  switch (field) {
    case Field::kIpDst:
    case Field::kNetDst:
      return headers | kCutIpv4Options;
    case Field::kNetProto:
    case Field::kNetFragment:
      return headers | kCutExtensionHeaders;
    case Field::kDnsQryName:
    case Field::kDnsQryType:
    case Field::kDnsA:
      return headers | kCutDnsMessage;
    default:
      return headers;
  }
}

bool IsCut(Field field, const Packet& packet, std::string_view payload) {
  if ((packet.words[kPresentWord] & CutBitsOf(field)) == 0) return false;
  return Info(field).storage != Storage::kDeep || IsAbsent(ReadField(field, packet, payload));
}

}  // namespace needlepoint
