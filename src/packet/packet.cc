#include "packet/packet.h"

#include "base/status.h"
#include "packet/dns.h"

namespace needlepoint {

Value ReadField(Field field, const Packet& packet, std::string_view payload) {
  const Storage storage = Info(field).storage;
  NP_CHECK(storage != Storage::kOrigin);
  if (!packet.Has(field)) return {};
  if (storage == Storage::kBits) return int64_t{packet.Bits(field)};
  if (storage == Storage::kAddress) return packet.Address(field);
  switch (field) {
    case Field::kDnsQryName:
      return DnsQueryName(payload);
    case Field::kDnsQryType:
      return DnsQueryType(payload);
    case Field::kDnsA:
      return DnsFirstAddress(payload);
    default:
      return std::string(payload);
  }
}

Value ReadField(Field field, const PacketBatch& batch, uint32_t i, const Topology& topology) {
  if (field == Field::kSwitch) return topology.switches[batch.switch_index].name;
  if (field == Field::kSite) return topology.sites[topology.switches[batch.switch_index].site];
  const bool deep = Info(field).storage == Storage::kDeep;
  return ReadField(field, batch.packets[i], deep ? batch.Payload(i) : std::string_view());
}

}  // namespace needlepoint
