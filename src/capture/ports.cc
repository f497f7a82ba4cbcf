#include "capture/ports.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <set>

namespace needlepoint {
namespace {

constexpr size_t kMostPortsListed = 32;

std::string_view DescribeDevice(Device device) {
  switch (device) {
    case Device::kEthernet:
      return "Ethernet";
    case Device::kInfiniBand:
      return "InfiniBand";
    case Device::kPpp:
      return "PPP";
    case Device::kLoopback:
      return "loopback";
    case Device::kTunnel:
      return "tunnel";
    case Device::kOther:
      break;
  }
  return "another type";
}

}  // namespace

PortFilter PortFilter::Of(const CaptureRules& rules) {
  PortFilter filter = {rules.core_ports, rules.ports.value_or(std::vector<uint32_t>{})};
  filter.counts_outgoing = filter.only.empty();
  return filter;
}

bool PortCensus::HidesPorts(const CaptureReader::Section& section,
                            const CaptureReader::Record& record) {
  const std::string_view name = section.interfaces[record.interface].name;
  return record.device != Device::kLoopback && (name.empty() || name == "any");
}

void PortCensus::Find(const CaptureReader::Section& section, const CaptureReader::Record& record) {
  const auto port = ports_
                        .try_emplace({record.frame.in_port, record.device == Device::kLoopback},
                                     Port{record.frame.in_port, record.device})
                        .first;
  last_ = &port->second;
  const std::string& name = section.interfaces[record.interface].name;
  if (record.frame.link == Link::kLinuxCooked2 || name.empty() || name == last_->name) return;
  reuses_numbers_ |= !last_->name.empty();
  last_->name = name;
}

bool PortCensus::MayBeEntrance(const Port& port) const {
  return port.device != Device::kLoopback && port.incoming > 0 &&
         std::ranges::count(rules_.core_ports, port.number) == 0;
}

bool PortCensus::MayListWrongPort() const {
  if (!has_linux_numbers_ || !rules_.ports) return false;
  const auto is_idle = [&](uint32_t number) {
    return !ports_.contains({number, false}) && !ports_.contains({number, true});
  };
  const auto is_left_out = [&](const auto& entry) {
    return MayBeEntrance(entry.second) &&
           std::ranges::count(*rules_.ports, entry.second.number) == 0;
  };
  return std::ranges::any_of(*rules_.ports, is_idle) && std::ranges::any_of(ports_, is_left_out);
}

std::vector<const PortCensus::Port*> PortCensus::Candidates() const {
  std::vector<const Port*> candidates;
  if (rules_.ports) return candidates;
  for (const auto& [key, port] : ports_) {
    if (MayBeEntrance(port)) candidates.push_back(&port);
  }
  std::ranges::stable_sort(candidates, std::greater(), &Port::incoming);
  return candidates;
}

PortFilter PortCensus::Choose() const {
  PortFilter filter = PortFilter::Of(rules_);
  if (rules_.ports) return filter;
  const auto is_port = [](const auto& entry) { return entry.second.device != Device::kLoopback; };
  filter.counts_outgoing = std::ranges::count_if(ports_, is_port) <= 1;
  if (const std::vector<const Port*> candidates = Candidates(); candidates.size() > 1) {
    filter.only = {candidates[0]->number};
    filter.adds_loopbacks = true;
  }
  return filter;
}

std::string PortCensus::DescribeDoubt() const {
  const std::vector<const Port*> candidates = Candidates();
  std::string text = fmt::format(
      "only port {} counts, and results are degraded: a packet may pass several of these; list the "
      "ports by which traffic enters, with --ports or as `ports` under [captures.{}]",
      candidates[0]->number, rules_.switch_name);
  for (size_t i = 0; i < std::min(candidates.size(), kMostPortsListed); ++i) {
    const Port& port = *candidates[i];
    text += fmt::format("\n  port {}: {}{}{}, {} frames", port.number, absl::CHexEscape(port.name),
                        port.name.empty() ? "" : ", ", DescribeDevice(port.device), port.incoming);
  }
  if (candidates.size() > kMostPortsListed) {
    text += fmt::format("\n  and {} more", candidates.size() - kMostPortsListed);
  }
  return text;
}

std::vector<std::string> PortCensus::Warnings() const {
  std::vector<std::string> warnings;
  if (IsInDoubt()) warnings.push_back(DescribeDoubt());
  uint64_t outgoing = 0;
  std::set<uint32_t> numbers;
  for (const auto& [key, port] : ports_) {
    outgoing += port.outgoing;
    numbers.insert(port.number);
  }
  if (outgoing > 0 && !Choose().counts_outgoing) {
    warnings.push_back(fmt::format(
        "{} outgoing frames do not count, and any packets that the host itself sent are among them",
        outgoing));
  }
  // Linux's numbers are known only from the frames, so an idle port cannot be told from a wrong
  // one.
  const auto warn_of_idle = [&](std::string_view table, const std::vector<uint32_t>& named) {
    for (const uint32_t number : named) {
      if (!has_linux_numbers_ || numbers.contains(number)) continue;
      warnings.push_back(fmt::format("[{}] names port {} of `{}`, which has packets only at {}",
                                     table, number, rules_.switch_name, fmt::join(numbers, ", ")));
    }
  };
  warn_of_idle("core_ports", rules_.core_ports);
  if (rules_.ports) warn_of_idle("captures", *rules_.ports);
  if (MayListWrongPort()) {
    warnings.back() +=
        ", so results are degraded. Correct the number. If the port was idle, take it off the "
        "list, "
        "or name the others under [core_ports]";
  }
  return warnings;
}

absl::Status PortCensus::Check() const {
  if (hides_ports_ && !rules_.ports) {
    return BadInput(
        "the capture of `{0}` does not say where frames were seen; use `-y LINUX_SLL2`, or set "
        "`ports` under [captures.{0}] to \"all\", or to [0] for incoming frames; or give --ports",
        rules_.switch_name);
  }
  if (reuses_numbers_ && !rules_.ports) {
    return BadInput(
        "the capture of `{0}` gives one port number to different interfaces, as `cat` of several "
        "files does; join them with `mergecap -I any`, or set `ports` under [captures.{0}]",
        rules_.switch_name);
  }
  if (ports_.empty() || has_linux_numbers_) return absl::OkStatus();
  NP_RETURN_IF_ERROR(
      CheckPortsAreBelow(interfaces_, "core_ports", rules_.core_ports, rules_.switch_name));
  if (!rules_.ports) return absl::OkStatus();
  return CheckPortsAreBelow(interfaces_, "captures", *rules_.ports, rules_.switch_name);
}

absl::Status CheckPortsAreBelow(size_t count, std::string_view table,
                                const std::vector<uint32_t>& ports, std::string_view switch_name) {
  for (const uint32_t port : ports) {
    if (port < count) continue;
    return BadInput(
        "[{}] names port {} of `{}`, whose packets come in at {}. A pcapng file of several "
        "interfaces tells ports apart, and so does `tcpdump -i any -y LINUX_SLL2`",
        table, port, switch_name, count == 1 ? "port 0" : fmt::format("ports 0 to {}", count - 1));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint
