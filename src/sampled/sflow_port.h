// Takes one router's sFlow from a UDP port, on a thread of its own.
//
// Many switch processes of one user can share a port. Each has a socket that is connected to its
// router's address, so the kernel sorts the datagrams.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/address.h"
#include "packet/source.h"
#include "sampled/window_samples.h"

namespace needlepoint::sampled {

class SflowPort {
 public:
  struct Options {
    std::string name;  // The switch's.
    net::Address listen;
    std::string exporter;                      // An IP address. If it is empty, any on loopback.
    std::vector<std::string> other_exporters;  // Of the switches that share the port.
    Nanos window_length = 3 * kSecond;
    std::vector<uint32_t> core_ports;
    std::vector<uint32_t> unsampled_ports;
  };

  static absl::StatusOr<std::shared_ptr<SflowPort>> Open(const Options& options);
  virtual ~SflowPort() = default;

  // These are thread-safe. Only one lane may be read at a time: see Exporter.
  virtual Lanes OpenLanes() = 0;
  virtual WindowSamples Describe(Window window) = 0;
  virtual void HoldUnit(bool holds) = 0;
  virtual std::vector<std::string> Problems() = 0;
};

}  // namespace needlepoint::sampled
