#include "capture/shared_packets.h"

#include <map>
#include <set>

#include "base/hash.h"
#include "capture/capture_reader.h"
#include "capture/capture_rules.h"

namespace needlepoint {
namespace {

constexpr std::string_view kToCountBoth =
    "To count both, give --repeats count or set `repeats = \"count\"` under [captures]";

// Of its first records and their times. Nothing if they are so alike that chance may repeat them.
std::optional<uint64_t> DigestOfStart(const std::filesystem::path& piece) {
  constexpr uint64_t kMostRecords = 1'000;
  constexpr size_t kFewestDifferentFrames = 8;
  absl::StatusOr<CaptureReader> reader = CaptureReader::Open({piece});
  if (!reader.ok()) return std::nullopt;
  uint64_t digest = 0;
  std::set<uint64_t> frames;
  for (CaptureReader::Record record; reader->record() < kMostRecords && reader->Peek(record);
       reader->Advance()) {
    const uint64_t frame = HashBytes(record.frame.bytes);
    frames.insert(frame);
    digest = Mix(Mix(digest, record.time), frame);
  }
  return frames.size() < kFewestDifferentFrames ? std::nullopt : std::optional(digest);
}

// The samples would miss a copy of one piece among thousands, or of packets without numbers.
// Switches may share a file if each counts other ports of it.
absl::Status CheckNoPieceIsCopied(const std::vector<Capture>& captures, const Config& config) {
  using Start = std::tuple<uint64_t, std::optional<std::vector<uint32_t>>, std::vector<uint32_t>>;
  std::map<Start, std::pair<const Capture*, std::filesystem::path>> known;
  for (const Capture& capture : captures) {
    const CaptureRules rules = CaptureRules::Of(config, capture.switch_name);
    if (rules.counts_repeats) continue;
    for (const CapturePiece& piece : capture.pieces) {
      const std::optional<uint64_t> digest = DigestOfStart(piece.path);
      if (!digest) continue;
      const Start start = {*digest, rules.ports, rules.core_ports};
      const auto& [owner, path] = known.try_emplace(start, &capture, piece.path).first->second;
      if (owner == &capture) continue;
      return BadInput(
          "{} and {} begin with the same packets, which would count twice: move one away. {}",
          path.string(), piece.path.string(), kToCountBoth);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckShareNoPackets(const std::vector<Capture>& captures,
                                 const std::vector<PacketSample>& samples, const Config& config) {
  if (captures.size() < 2) return absl::OkStatus();
  NP_RETURN_IF_ERROR(CheckNoPieceIsCopied(captures, config));
  const auto sharing = PacketSample::FindSharing(samples);
  if (!sharing) return absl::OkStatus();
  return BadInput(
      "the captures of `{}` and `{}` have packets in common, which would count twice. If one is a "
      "copy, move it away. If traffic passes both switches, name the ports between them under "
      "[core_ports], or capture only where it enters. {}",
      captures[sharing->first].switch_name, captures[sharing->second].switch_name, kToCountBoth);
}

}  // namespace needlepoint
