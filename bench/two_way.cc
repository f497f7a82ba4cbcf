// Makes a generated capture look like one of a real link, for bench/suites/captures.py.
//
//   two_way IN OUT PACKETS headers|whole sorted|joined
//
// Frames get one of two senders, and random identifications, sequence numbers and, if they are
// whole, payloads. `joined` writes one direction after the other, as `mergecap -a` would.
#include <absl/strings/numbers.h>

#include <fstream>
#include <random>

#include "capture/capture_reader.h"
#include "packet/frame_parser.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr uint32_t kFirstClientPort = 1'024;

struct Shape {
  uint64_t packets = 0;
  bool whole = false;
  bool joined = false;
};

void Scramble(std::string& frame, size_t at, size_t count, std::mt19937_64& random) {
  for (const size_t end = std::min(at + count, frame.size()); at < end; at += sizeof(uint64_t)) {
    const uint64_t bits = random();
    std::memcpy(&frame[at], &bits, std::min(sizeof bits, end - at));
  }
}

std::string Dress(const Frame& plain, bool is_reply, bool whole, std::mt19937_64& random) {
  Packet packet;
  const std::optional<FrameRest> transport = ParseIpHeaders(plain, packet);
  std::string frame(plain.bytes);
  if (whole) frame.resize(plain.wire_length);
  Scramble(frame, plain.bytes.size(), frame.size(), random);
  if (packet.Has(Field::kIpSrc)) Scramble(frame, kEthernetHeaderBytes + 4, 2, random);
  if (transport && packet.Bits(Field::kNetProto) == kProtoTcp) {
    Scramble(frame, transport->bytes.data() - plain.bytes.data() + 4, 8, random);
  }
  if (is_reply) std::swap_ranges(&frame[0], &frame[6], &frame[6]);
  return frame;
}

void WriteWords(std::ofstream& out, std::initializer_list<uint64_t> words) {
  std::string bytes;
  for (const uint64_t word : words)
    AppendBig(bytes, boost::endian::endian_reverse(static_cast<uint32_t>(word)), 4);
  out << bytes;
}

absl::Status Convert(const std::string& from, const std::string& to, const Shape& shape) {
  std::ofstream out(to, std::ios::binary);
  WriteWords(out, {0xa1b23c4d, 0x00040002, 0, 0, 262'144, 1});  // pcap 2.4, of Ethernet.
  std::mt19937_64 random(shape.packets);
  for (int pass = 0; pass < (shape.joined ? 2 : 1); ++pass) {
    NP_ASSIGN_OR_RETURN(CaptureReader reader, CaptureReader::Open({from}));
    for (CaptureReader::Record record; reader.record() < shape.packets; reader.Advance()) {
      if (!reader.Peek(record)) return reader.Refuse("there are too few packets");
      Packet packet;
      ParseFrame(record.frame, packet);
      const bool is_reply = packet.words[kPortsWord] >> 16 < kFirstClientPort;
      if (shape.joined && is_reply != (pass == 1)) continue;
      const std::string frame = Dress(record.frame, is_reply, shape.whole, random);
      const auto time = static_cast<uint64_t>(record.time);
      WriteWords(out, {time / kSecond, time % kSecond, frame.size(), record.frame.wire_length});
      out << frame;
    }
  }
  return out.flush() ? absl::OkStatus() : BadInput("cannot write {}", to);
}

absl::Status Run(const std::vector<std::string>& words) {
  uint64_t packets = 0;
  if (words.size() != 6 || !absl::SimpleAtoi(words[3], &packets)) {
    return BadInput("the usage is at the top of bench/two_way.cc");
  }
  return Convert(words[1], words[2], {packets, words[4] == "whole", words[5] == "joined"});
}

}  // namespace
}  // namespace needlepoint

int main(int count, char** words) {
  const absl::Status status = needlepoint::Run({words, words + count});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 2;
}
