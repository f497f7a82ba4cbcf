// Takes the input as frames under each setting of `tunnel`, and as sequence numbers.
#include <set>

#include "base/status.h"
#include "packet/frame_parser.h"
#include "packet/tunnel_tally.h"

namespace needlepoint {
namespace {

// The inner frame lies within the outer one, and both ways to take it agree.
void AsFrame(const Frame& outer, std::optional<MirrorTunnel> setting, TunnelTally& tally) {
  Frame tallied = outer;
  Frame taken = outer;
  const bool counts = tally.Take(setting, tallied);
  NP_CHECK(counts == TakeMirrored(setting, taken));
  if (!counts) return;
  NP_CHECK(taken.bytes == tallied.bytes && taken.wire_length >= taken.bytes.size());
  NP_CHECK(taken.bytes.begin() >= outer.bytes.begin() && taken.bytes.end() <= outer.bytes.end());
  Packet packet;
  ParseFrame(taken, packet);
}

// A snap length leaves a tunnel's frame known as such, or in doubt. On other ports than its own,
// VXLAN is told by the frame inside, which must be there.
void AsCutFrame(const Frame& whole, size_t snap_length) {
  Frame cut = whole;
  cut.bytes = whole.bytes.substr(0, snap_length);
  if (!FindTunnel(whole).IsOf(MirrorTunnel::kGre)) return;
  const Tunnel found = FindTunnel(cut);
  NP_CHECK(found.IsOf(MirrorTunnel::kGre) || found.outer == Tunnel::Outer::kUnknown);
}

// While the check has no doubt, the numbers that came and those that it calls lost cover the range.
void AsNumbers(std::string_view bytes) {
  constexpr uint32_t kFirst = UINT32_MAX - 100;
  SequenceCheck check;
  SequenceNumbers numbers;
  numbers.Add(0, {kFirst, 1});
  std::set<uint32_t> seen = {0};
  uint64_t lost = 0;
  for (size_t i = 0; i < bytes.size(); ++i) {
    if (const uint32_t offset = Load8(bytes, i); offset != 0) {
      numbers.Add(0, {kFirst + offset, 1});
      seen.insert(offset);
      continue;
    }
    const SequenceCheck::Loss loss = check.Check(0, std::exchange(numbers, {}));
    if (loss.is_uncounted) return;
    lost += loss.frames;
    NP_CHECK(seen.size() + lost > *seen.rbegin());
  }
}

}  // namespace
}  // namespace needlepoint

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace needlepoint;  // NOLINT(google-build-using-namespace)
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  for (const Link link : {Link::kEthernet, Link::kRawIp}) {
    const Frame frame = {link, bytes, static_cast<uint32_t>(size)};
    if (IsPlainlyNoTunnel(frame)) NP_CHECK(FindTunnel(frame).outer != Tunnel::Outer::kTunnel);
    TunnelTally tally;
    AsFrame(frame, std::nullopt, tally);
    for (const char* name : {"none", "erspan", "gre", "vxlan"}) {
      AsFrame(frame, FindMirrorTunnel(name), tally);
    }
    tally.FindHiddenMirror();
    SequenceCheck().Check(0, tally.numbers(), tally.numbers());
    if (size > 0) AsCutFrame(frame, Load8(bytes, size - 1) % size);
  }
  AsNumbers(bytes);
  return 0;
}
