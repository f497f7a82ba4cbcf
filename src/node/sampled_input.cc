#include "node/sampled_input.h"

#include "base/hash.h"
#include "sampled/sampled_plane.h"
#include "sampled/thinned_lanes.h"

namespace needlepoint::node {
namespace {

constexpr uint32_t kSampledSwitchLevel = 3;
constexpr uint32_t kAwaitedCountersLevel = 4;

}  // namespace

bool AwaitsUpgrade(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                   const plan::Members& members, bool answers_probes) {
  return file.IsSampled(entry) && members.level < kSampledSwitchLevel &&
         (answers_probes || !plan::FindSwitch(members.topology, entry.name));
}

absl::StatusOr<SampledInput> SampledInput::Open(const deploy::ClusterFile& file,
                                                const deploy::SwitchEntry& entry, bool follows) {
  SampledInput input;
  input.entry_ = entry;
  input.seed_ = HashBytes(entry.name, file.inputs.seed.value_or(0));
  const Config& config = file.config;
  if (config.sampled_one_in.contains(entry.name))
    input.one_in_ = config.sampled_one_in.at(entry.name);
  const deploy::FromSflow* sflow = entry.Sflow();
  if (sflow == nullptr) return input;
  if (follows) return BadInput("two processes cannot both get a router's sFlow");
  sampled::SflowPort::Options options{entry.name, sflow->listen, sflow->exporter};
  for (const deploy::SwitchEntry& other : file.switches) {
    if (other.Sflow() != nullptr && other.Sflow()->listen == sflow->listen)
      options.other_exporters.push_back(other.Sflow()->exporter);
  }
  options.window_length = config.window_length;
  if (config.core_ports.contains(entry.name)) options.core_ports = config.core_ports.at(entry.name);
  if (config.unsampled_ports.contains(entry.name))
    options.unsampled_ports = config.unsampled_ports.at(entry.name);
  NP_ASSIGN_OR_RETURN(input.port_, sampled::SflowPort::Open(options));
  return input;
}

// A scenario has every packet, so its switch draws the sample itself.
absl::StatusOr<Lanes> SampledInput::OpenLanes(const switches::OpenLanes& others) const {
  if (port_) return port_->OpenLanes();
  NP_ASSIGN_OR_RETURN(Lanes lanes, others());
  if (one_in_ == 0 || !entry_.Reads<deploy::FromScenario>()) return lanes;
  return sampled::Thin(std::move(lanes), one_in_, seed_);
}

absl::Status SampledInput::Admit(const plan::Members& members, const runtime::Cluster& cluster,
                                 uint32_t id, std::unique_ptr<emulator::DataPlane>& plane,
                                 const std::shared_ptr<past::Agent>& recorder) const {
  if (!port_ && one_in_ == 0) return absl::OkStatus();
  if (members.level < kSampledSwitchLevel) {
    return BadInput(
        "switch {} is sampled, which the cluster's older nodes cannot read: finish the upgrade "
        "first",
        entry_.name);
  }
  if (plane) return BadInput("switch {} is sampled, so it must count its own packets", entry_.name);
  sampled::DescribeWindow describe = sampled::AtFixedRate(one_in_);
  sampled::HoldUnit hold_unit;
  if (port_) {
    NoteLevel(members.level);
    describe = [port = port_, level = level_](Window window) {
      sampled::WindowSamples samples = port->Describe(window);
      if (*level < kAwaitedCountersLevel) samples.awaited = 0;
      return samples;
    };
    hold_unit = std::bind_front(&sampled::SflowPort::HoldUnit, port_);
  }
  if (recorder) {
    describe = [describe, recorder](Window window) {
      sampled::WindowSamples samples = describe(window);
      recorder->Describe(samples);
      return samples;
    };
  }
  plane = sampled::CountSamples(
      emulator::DataPlane::Create(cluster.config.limits, cluster.config.window_length,
                                  cluster.topology, id, static_cast<int>(entry_.threads)),
      cluster.topology, id, std::move(describe), std::move(hold_unit));
  return absl::OkStatus();
}

switches::DelayByWindow SampledInput::Delay() const {
  if (!port_) return nullptr;
  return [](Window) { return sampled::kLongestSampleDelay; };
}

std::vector<std::string> SampledInput::Problems() const {
  return port_ ? port_->Problems() : std::vector<std::string>();
}

}  // namespace needlepoint::node
