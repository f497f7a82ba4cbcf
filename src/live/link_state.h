// What the kernel says of network interfaces.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace needlepoint {

// Where a link's frames come from.
enum class Feed : uint8_t {
  kOutside,  // A wire, the other end of a pair, or a program.
  kLinks,    // Its parent, or its ports.
  kTunnel,   // The IP stack of this namespace.
  kUnknown,  // Another namespace, or the kernel does not say.
};

// The other end of a pair of links.
struct OtherEnd {
  int index = 0;
  std::optional<int> namespace_id;  // If it is not in this one.
};

struct LinkState {
  bool JoinsPorts() const { return kind == "bridge" || kind == "bond" || kind == "team"; }

  int index = 0;
  std::string name;
  std::string kind;            // As `ip link` names it. A network card has none.
  uint16_t hardware_type = 0;  // An ARPHRD_ number.
  Feed feed = Feed::kUnknown;
  int parent = 0;  // The link that it lies on, if it names one in this namespace.
  bool may_have_ports = false;
  bool has_carrier = false;  // And is up.
  uint32_t carrier_changes = 0;
  bool has_xdp_program = false;
  uint32_t xdp_program_id = 0;  // If it has just one.
  // The sum of its counters of dropped and damaged incoming frames. A frame may be in several.
  uint64_t losses = 0;
  uint64_t unsent = 0;  // The outgoing frames that it has dropped.
  std::optional<OtherEnd> peer;

  int master =
      0;  // The link that it is a port of. 0 for a bond's backup, whose frames are ignored.
  // What picks its frames from those below it.
  std::string address;
  std::optional<uint32_t> id;  // Of a VLAN, or of a VXLAN that has only one.
  uint16_t udp_port = 0;
  std::string remote;  // The IP address of a GRE or IP-in-IP tunnel's other end, if it has one.
};

inline bool IsIpInIp(std::string_view kind) {
  return kind == "ipip" || kind == "sit" || kind == "ip6tnl";
}

// From the body of an RTM_NEWLINK message.
LinkState ParseLink(std::string_view message);

// Asks in the network namespace in which it was made.
class LinkTable {
 public:
  LinkTable();

  absl::StatusOr<LinkState> Named(const std::string& name) const;
  absl::StatusOr<LinkState> At(int index) const;
  absl::StatusOr<LinkState> At(
      const OtherEnd& peer) const;  // Another namespace needs CAP_NET_ADMIN.
  absl::StatusOr<std::vector<LinkState>> PortsOf(int index) const;
  absl::StatusOr<std::vector<LinkState>> All() const;

  // Those that are on, as ethtool names them.
  std::vector<std::string> Features(const std::string& interface) const;
  // Of those, the kinds of receive offload.
  std::vector<std::string> MergingFeatures(const std::string& interface) const;
  uint32_t ReceiveQueues(const std::string& interface) const;

 private:
  bool AskDriver(const std::string& interface, void* message) const;
  absl::StatusOr<std::vector<LinkState>> Ask(std::string_view request) const;
  absl::StatusOr<LinkState> AskForOne(std::string_view request) const;

  Descriptor socket_;
};

// Hears of changes to the links of the network namespace in which it was opened.
class LinkNews {
 public:
  static absl::StatusOr<LinkNews> Open();

  // Each state that a link was changed to since the last call. Fails if some were missed.
  absl::StatusOr<std::vector<LinkState>> Hear() const;

 private:
  explicit LinkNews(Descriptor socket) : socket_(std::move(socket)) {}

  Descriptor socket_;
};

// The packets that the IP stack of this thread's namespace has given up before any tunnel could
// get them: those that it could not reassemble, and UDP with a wrong checksum.
absl::StatusOr<uint64_t> IpStackLosses();

}  // namespace needlepoint
