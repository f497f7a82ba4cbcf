// Packets a second that one core reads from a capture in the page cache.
// Usage: capture_bench SCRATCH_FILE
#include <chrono>

#include "base/hash.h"
#include "capture/capture_source.h"
#include "capture/pcap_writer.h"
#include "packet/make_packet.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr int64_t kWindows = 4;

// 80% TCP and 15% IPv6, in an order that cannot be predicted.
absl::Status WriteCapture(const std::filesystem::path& path, int64_t packets,
                          size_t payload_bytes) {
  NP_ASSIGN_OR_RETURN(const auto writer, PcapWriter::Create(path));
  const std::string payload(payload_bytes, 'x');
  for (int64_t i = 0; i < packets; ++i) {
    const uint64_t draw = Mix(i);
    const Prefix address = draw % 100 < 15 ? Prefix::V6(draw, i) : Prefix::V4(draw);
    const Flow flow = {address, address, static_cast<uint16_t>(draw >> 8), 443};
    const Packet packet = Mix(draw) % 5 == 0 ? MakeUdp(flow, payload) : MakeTcp(flow, 0x10, 1'000);
    NP_RETURN_IF_ERROR(writer->Write(i * (kWindows * kSecond / packets), packet, payload));
  }
  return writer->Close();
}

absl::Status Measure(const std::filesystem::path& path, int64_t packets, size_t payload_bytes) {
  using Clock = std::chrono::steady_clock;
  NP_RETURN_IF_ERROR(WriteCapture(path, packets, payload_bytes));
  const auto start = Clock::now();
  NP_ASSIGN_OR_RETURN(CaptureIndex index, IndexCapture({{path}}, kSecond));
  const auto indexed = Clock::now();
  NP_ASSIGN_OR_RETURN(const auto source,
                      ReplayCapture(std::make_shared<CaptureIndex>(std::move(index)), 0, 0));
  int64_t read = 0;
  NP_RETURN_IF_ERROR(ReadWindows(*source, {0, kWindows - 1}, kSecond,
                                 [&](const PacketBatch& batch) { read += batch.size; }));
  const auto end = Clock::now();
  NP_CHECK(read == packets);

  const auto rate = [&](std::chrono::duration<double, std::micro> time) {
    return static_cast<double>(packets) / time.count();
  };
  fmt::print(
      "{:4} payload bytes kept: index {:5.1f}, replay {:5.1f}, both {:5.1f} million packets/s\n",
      payload_bytes, rate(indexed - start), rate(end - indexed), rate(end - start));
  std::filesystem::remove(path);
  return absl::OkStatus();
}

}  // namespace
}  // namespace needlepoint

int main(int count, char** arguments) {
  if (count != 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: capture_bench SCRATCH_FILE, which must not exist yet\n");
    return 2;
  }
  for (const auto& [packets, payload_bytes] :
       {std::pair{8'000'000, 0}, {4'000'000, 64}, {1'000'000, 700}}) {
    if (const absl::Status status = needlepoint::Measure(arguments[1], packets, payload_bytes);
        !status.ok()) {
      fmt::print(stderr, "{}\n", status.ToString());
      return 1;
    }
  }
}
