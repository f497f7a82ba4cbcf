#include "past/record.h"

#include <algorithm>
#include <bit>

#include <optional>

#include "base/compress.h"
#include "base/hash.h"
#include "base/proto.h"

namespace needlepoint::past {
namespace {

constexpr std::string_view kRecordMark = "NPRECORD";  // The format's version follows.
constexpr uint8_t kVersionWithoutDoubts = 1;
constexpr uint8_t kRecordVersion = 2;
constexpr uint64_t kLongestHead = 1 << 16;
constexpr int64_t kMostLost = int64_t{1} << 60;

static_assert(std::endian::native == std::endian::little && sizeof(Packet) == 64 &&
                  kPresentWord == 15,
              "another layout of a packet needs another version of the format");

struct Framing {
  uint64_t head_bytes = 0;
  uint64_t head_checksum = 0;
};

bool MakesSense(const RecordHead& head) {
  const auto is_prefix = [](const Prefix& net) { return net.length <= net.MaxLength(); };
  return head.weight >= 1 && head.weight <= head.one_in && head.one_in <= kSparsestRecord &&
         head.lost >= 0 && head.lost <= kMostLost && head.samples >= 0 &&
         head.samples <= kMostSamplesInRecord && std::ranges::all_of(head.nets, is_prefix);
}

// They change, so no checksum covers them.
std::string EncodeDoubts(Doubts doubts) {
  return {static_cast<char>(doubts), static_cast<char>(~doubts)};
}

// `bytes` follow a mark.
std::optional<FoundRecord> RecordAt(std::string_view bytes) {
  if (bytes.size() < 3) return std::nullopt;
  const auto version = static_cast<uint8_t>(bytes[0]);
  const bool has_doubts = version == kRecordVersion;
  const Doubts doubts = has_doubts ? static_cast<Doubts>(bytes[1]) : kUnchecked;
  if (has_doubts ? bytes.substr(1, 2) != EncodeDoubts(doubts) : version != kVersionWithoutDoubts)
    return std::nullopt;
  bytes.remove_prefix(has_doubts ? 3 : 1);
  Framing framing;
  if (bytes.size() < sizeof framing) return std::nullopt;
  bytes.copy(reinterpret_cast<char*>(&framing), sizeof framing);
  bytes.remove_prefix(sizeof framing);
  if (framing.head_bytes > std::min<uint64_t>(bytes.size(), kLongestHead)) return std::nullopt;
  const std::string_view encoded = bytes.substr(0, framing.head_bytes);
  if (HashBytes(encoded) != framing.head_checksum) return std::nullopt;
  absl::StatusOr<RecordHead> head = proto::Decode<RecordHead>(encoded);
  if (!head.ok() || !MakesSense(*head)) return std::nullopt;
  const std::string_view body = bytes.substr(encoded.size(), head->body_bytes);
  return FoundRecord{.head = *std::move(head), .body = body, .version = version, .doubts = doubts};
}

}  // namespace

std::string EncodeRecord(RecordHead head, std::span<const Packet> samples, Doubts doubts) {
  const std::string body =
      MakePatch("", {reinterpret_cast<const char*>(samples.data()), samples.size_bytes()});
  head.samples = std::ssize(samples);
  head.body_bytes = body.size();
  head.body_checksum = HashBytes(body);
  const std::string encoded = proto::Encode(head);
  const Framing framing{encoded.size(), HashBytes(encoded)};
  std::string bytes(kRecordMark);
  bytes += static_cast<char>(kRecordVersion) + EncodeDoubts(doubts);
  bytes.append(reinterpret_cast<const char*>(&framing), sizeof framing);
  return bytes + encoded + body;
}

// One of the first version has no room for doubts, so it gets a version that nobody reads.
std::pair<size_t, std::string> PatchFor(const FoundRecord& found, Doubts doubts) {
  const size_t version_at = found.offset + kRecordMark.size();
  if (found.version == kRecordVersion) return {version_at + 1, EncodeDoubts(doubts)};
  return {version_at, std::string((doubts & ~kUnchecked) != 0 ? 1 : 0, '\0')};
}

// A record that a failed write has cut short is the last of its file.
std::vector<FoundRecord> FindRecords(std::string_view file) {
  std::vector<FoundRecord> records;
  for (size_t at = 0; (at = file.find(kRecordMark, at)) != std::string_view::npos;) {
    std::optional<FoundRecord> found = RecordAt(file.substr(at + kRecordMark.size()));
    if (!found) {
      at += kRecordMark.size();
      continue;
    }
    found->offset = at;
    at = found->body.data() + found->body.size() - file.data();
    records.push_back(*std::move(found));
  }
  return records;
}

absl::StatusOr<Record> Unpack(const FoundRecord& found) {
  if (HashBytes(found.body) != found.head.body_checksum)
    return absl::DataLossError("damaged samples");
  const auto samples = static_cast<size_t>(found.head.samples);
  NP_ASSIGN_OR_RETURN(const std::string bytes,
                      ApplyPatch("", found.body, samples * sizeof(Packet)));
  Record record{found.head, std::vector<Packet>(samples), found.doubts};
  std::ranges::copy(bytes, reinterpret_cast<char*>(record.samples.data()));
  return record;
}

}  // namespace needlepoint::past
