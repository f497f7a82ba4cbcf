#include "capture/pcap_writer.h"

#include <pcap/pcap.h>

#include <system_error>

#include "capture/capture_reader.h"
#include "packet/frame_writer.h"

namespace needlepoint {

PcapWriter::PcapWriter(std::filesystem::path path, pcap_dumper* dumper)
    : path_(std::move(path)), dumper_(dumper, pcap_dump_close) {}

absl::StatusOr<std::unique_ptr<PcapWriter>> PcapWriter::Create(const std::filesystem::path& path) {
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> format(
      pcap_open_dead_with_tstamp_precision(DLT_EN10MB, kMaxFrameBytes, PCAP_TSTAMP_PRECISION_NANO),
      pcap_close);
  NP_CHECK(format != nullptr);
  pcap_dumper* dumper = pcap_dump_open(format.get(), path.c_str());
  if (dumper == nullptr) return BadInput("cannot write {}", pcap_geterr(format.get()));
  return std::unique_ptr<PcapWriter>(new PcapWriter(path, dumper));
}

absl::Status PcapWriter::Write(Nanos time, const Packet& packet, std::string_view payload) {
  if (time < 0 || time / kSecond > UINT32_MAX || packet.Bits(Field::kInPort) != 0) {
    return BadInput("{}: pcap cannot hold a packet from port {} at {} s", path_.string(),
                    packet.Bits(Field::kInPort), time / kSecond);
  }
  const std::string frame = WriteFrame(packet, payload);
  const pcap_pkthdr header = {.ts = {time / kSecond, time % kSecond},
                              .caplen = static_cast<uint32_t>(frame.size()),
                              .len = packet.Bits(Field::kFrameLen)};
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header,
            reinterpret_cast<const u_char*>(frame.data()));
  return FileStatus();
}

absl::Status PcapWriter::Write(const PacketBatch& batch) {
  for (uint32_t i = 0; i < batch.size; ++i) {
    NP_RETURN_IF_ERROR(Write(batch.times[i], batch.packets[i], batch.Payload(i)));
  }
  return absl::OkStatus();
}

absl::Status PcapWriter::Close() {
  pcap_dump_flush(dumper_.get());
  absl::Status status = FileStatus();
  dumper_.reset();
  return status;
}

absl::Status PcapWriter::FileStatus() const {
  if (std::ferror(pcap_dump_file(dumper_.get())) == 0) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("cannot write {}: {}", path_.string(), std::generic_category().message(errno)));
}

}  // namespace needlepoint
