#include "past/record.h"

#include <algorithm>
#include <bit>

#include <optional>

#include "base/compress.h"
#include "base/hash.h"
#include "base/proto.h"

namespace needlepoint::past {
namespace {

constexpr std::string_view kRecordMark = "NPRECORD\x01";  // It ends with the format's version.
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

// `bytes` follow a mark.
std::optional<FoundRecord> RecordAt(std::string_view bytes) {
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
  return FoundRecord{.head = *std::move(head), .body = body};
}

}  // namespace

std::string EncodeRecord(RecordHead head, std::span<const Packet> samples) {
  const std::string body =
      MakePatch("", {reinterpret_cast<const char*>(samples.data()), samples.size_bytes()});
  head.samples = std::ssize(samples);
  head.body_bytes = body.size();
  head.body_checksum = HashBytes(body);
  const std::string encoded = proto::Encode(head);
  const Framing framing{encoded.size(), HashBytes(encoded)};
  std::string bytes(kRecordMark);
  bytes.append(reinterpret_cast<const char*>(&framing), sizeof framing);
  return bytes + encoded + body;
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
  Record record{found.head, std::vector<Packet>(samples)};
  std::ranges::copy(bytes, reinterpret_cast<char*>(record.samples.data()));
  return record;
}

}  // namespace needlepoint::past
