// Writes packets as a pcap file of Ethernet frames, with times in nanoseconds.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "packet/packet.h"

struct pcap_dumper;

namespace needlepoint {

class PcapWriter {
 public:
  // Replaces the file.
  static absl::StatusOr<std::unique_ptr<PcapWriter>> Create(const std::filesystem::path& path);

  // Refuses what the format cannot hold: an in_port but 0, or a time outside 1970 to 2106.
  absl::Status Write(Nanos time, const Packet& packet, std::string_view payload);
  absl::Status Write(const PacketBatch& batch);

  // Tells whether everything was written. Nothing may be written afterwards.
  absl::Status Close();

 private:
  PcapWriter(std::filesystem::path path, pcap_dumper* dumper);
  absl::Status FileStatus() const;

  const std::filesystem::path path_;
  std::unique_ptr<pcap_dumper, void (*)(pcap_dumper*)> dumper_;
};

}  // namespace needlepoint
