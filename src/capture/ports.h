// Which of a capture's frames count. That depends on where a frame was seen, and never on what it
// holds: the same bytes can be a copy or a second packet. See journal/capture-rule.md.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "capture/capture_reader.h"
#include "capture/capture_rules.h"

namespace needlepoint {

struct PortFilter {
  // The frames that the settings leave, whatever ports the capture has.
  static PortFilter Of(const CaptureRules& rules);

  bool CountsPort(uint32_t port, bool is_loopback) const {
    if (std::ranges::find(core_ports, port) != core_ports.end()) return false;
    return only.empty() || (is_loopback && adds_loopbacks) ||
           std::ranges::find(only, port) != only.end();
  }
  bool Counts(const CaptureReader::Record& record) const {
    return record.is_packet && (counts_outgoing || !record.is_outgoing) &&
           CountsPort(record.frame.in_port, record.device == Device::kLoopback);
  }

  bool operator==(const PortFilter&) const = default;

  std::vector<uint32_t> core_ports;
  std::vector<uint32_t> only;   // If it is empty, any port.
  bool adds_loopbacks = false;  // To `only`.
  bool counts_outgoing = true;
};

// Learns a capture's ports from its records, and applies the rule to them.
class PortCensus {
 public:
  explicit PortCensus(CaptureRules rules) : rules_(std::move(rules)) {}
  PortCensus(const PortCensus&) = delete;
  PortCensus& operator=(const PortCensus&) = delete;

  void Add(const CaptureReader::Section& section, const CaptureReader::Record& record) {
    if (last_ == nullptr || last_->number != record.frame.in_port || last_->device != record.device)
        [[unlikely]] {
      Find(section, record);
    }
    interfaces_ = std::max(interfaces_, section.interfaces.size());
    has_linux_numbers_ |= record.frame.link == Link::kLinuxCooked2;
    ++(record.is_outgoing ? last_->outgoing : last_->incoming);
    hides_ports_ |= record.frame.link == Link::kLinuxCooked && HidesPorts(section, record);
  }

  void StartSection() { last_ = nullptr; }

  PortFilter Choose() const;
  // Whether Choose has picked one of several ports, at which other packets may have entered.
  bool IsInDoubt() const { return Candidates().size() > 1; }
  // Whether `ports` has one of Linux's numbers without a frame, while frames came in at a port that
  // no setting names.
  bool MayListWrongPort() const;
  bool HasSeveralInterfaces() const { return interfaces_ > 1; }
  std::vector<std::string> Warnings() const;
  // Bad input if the settings name a port that the capture cannot have, or if it does not tell
  // its ports apart and they do not say what counts.
  absl::Status Check() const;

 private:
  struct Port {
    uint32_t number = 0;
    Device device = Device::kOther;
    std::string name;
    uint64_t incoming = 0;  // Or of no known direction.
    uint64_t outgoing = 0;
  };

  static bool HidesPorts(const CaptureReader::Section& section,
                         const CaptureReader::Record& record);
  void Find(const CaptureReader::Section& section, const CaptureReader::Record& record);
  bool MayBeEntrance(const Port& port) const;
  // Those that only `ports` can choose between, the busiest first.
  std::vector<const Port*> Candidates() const;
  std::string DescribeDoubt() const;

  const CaptureRules rules_;
  std::map<std::pair<uint32_t, bool>, Port> ports_;  // By number, and whether it is a loopback.
  Port* last_ = nullptr;
  size_t interfaces_ = 0;  // The most that a section describes.
  bool has_linux_numbers_ = false;
  bool hides_ports_ = false;
  bool reuses_numbers_ = false;  // Its sections give one number to interfaces of different names.
};

// `table` is the setting that lists `ports`.
absl::Status CheckPortsAreBelow(size_t count, std::string_view table,
                                const std::vector<uint32_t>& ports, std::string_view switch_name);

}  // namespace needlepoint
