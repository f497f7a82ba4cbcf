#include "cli/inputs.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

namespace needlepoint::cli {
namespace {

// An empty list is "all".
std::vector<uint32_t> ParsePortsOption(const std::string& text) {
  std::vector<uint32_t> ports;
  if (text == "all") return ports;
  for (const auto& number : absl::StrSplit(text, ',')) {
    if (!absl::SimpleAtoi(number, &ports.emplace_back()) || ports.back() > kHighestPort) {
      throw CLI::ValidationError("--ports", "give `all`, or port numbers such as 2,3");
    }
  }
  return ports;
}

void AddCaptureOptions(CLI::App& command, CaptureSettings& settings, CLI::Option* traces) {
  const auto finish = [&](CLI::Option* option, const std::string& type) {
    return option->type_name(type)->group("Inputs")->needs(traces);
  };
  finish(command.add_option_function<std::string>(
             "--ports", [&](const std::string& text) { settings.ports = ParsePortsOption(text); },
             "The ports by which traffic enters the captures, such as 2,3; or all"),
         "LIST");
  finish(command.add_option("--mtu", settings.mtu, "The captured links' MTU, if it is not 1500"),
         "N")
      ->check(CLI::Range(kLeastMtu, kMostMtu).description(""));
  finish(
      command.add_option_function<std::string>(
          "--repeats", [&](const std::string& word) { settings.counts_repeats = word == "count"; },
          "`count` turns off the `check` for packets that were captured twice"),
      "WORD")
      ->check(CLI::IsMember({"check", "count"}).description(""));
}

}  // namespace

void AddInputOptions(CLI::App& command, deploy::InputOptions& options) {
  const auto path = [&](const std::string& name, std::string& value, const std::string& type,
                        const std::string& description) {
    return command.add_option(name, value, description)->type_name(type)->group("Inputs");
  };
  const auto number = [&](const std::string& name, auto& value, const std::string& description) {
    return command.add_option(name, value, description)->type_name("N")->group("Inputs");
  };
  path("--queries", options.queries, "PATH", "A .npq file, or a folder of them");
  auto* traces = path("--traces", options.traces, "DIR", "Captures, one for each switch");
  path("--train", options.train, "DIR", "Captures to plan from");
  auto* scenario =
      path("--scenario", options.scenario, "FILE", "Generated switches, traffic and queries")
          ->excludes(traces);
  number("--windows", options.windows, "Only the first N windows");
  number("--seed", options.seed, "Replaces the scenario's seed")->needs(scenario);
  number("--first-window", options.first_window, "Moves the scenario to start at this window")
      ->needs(scenario);
  path("--config", options.config, "FILE", "Settings, in TOML");
  path("--strategy", options.strategy, "NAME", "A baseline planner, such as sonata");
  AddCaptureOptions(command, options.captures, traces);
  AddTunnelOption(command, options.captures.tunnel)->group("Inputs")->excludes(scenario);
}

absl::StatusOr<std::vector<LiveInterface>> ParseInterfaces(const std::string& list) {
  std::vector<LiveInterface> interfaces;
  std::vector<size_t> unnumbered;
  for (const auto& item : absl::StrSplit(list, ',')) {
    const std::vector<std::string> parts = absl::StrSplit(item, absl::MaxSplits(':', 1));
    LiveInterface interface = {.name = parts[0], .in_port = std::ssize(interfaces)};
    if (parts[0].empty() || (parts.size() > 1 && !absl::SimpleAtoi(parts[1], &interface.in_port))) {
      return BadInput("'{}' is not a list of interfaces, such as eth0 or eth0:1,eth1:2", list);
    }
    if (parts.size() == 1) unnumbered.push_back(interfaces.size());
    interfaces.push_back(std::move(interface));
  }
  for (const size_t i : unnumbered) {
    if (std::ranges::count(interfaces, interfaces[i].in_port, &LiveInterface::in_port) == 1)
      continue;
    return BadInput("give {} its number too: by its place it is {}, like another",
                    interfaces[i].name, i);
  }
  return interfaces;
}

CLI::Option* AddInterfaceOption(CLI::App& command, std::vector<LiveInterface>& interfaces) {
  const auto parse = [&interfaces](const std::string& list) {
    const auto parsed = ParseInterfaces(list);
    if (!parsed.ok())
      throw CLI::ValidationError("--interface", std::string(parsed.status().message()));
    interfaces = *parsed;
  };
  return command
      .add_option_function<std::string>("--interface", parse,
                                        "Live interfaces for a switch to read")
      ->type_name("NAME[:IN_PORT],...");
}

CLI::Option* AddTunnelOption(CLI::App& command, std::optional<MirrorTunnel>& tunnel) {
  const auto parse = [&tunnel](const std::string& name) {
    tunnel = FindMirrorTunnel(name);
    if (!tunnel)
      throw CLI::ValidationError("--tunnel", fmt::format("give {}", kMirrorTunnelChoices));
  };
  return command
      .add_option_function<std::string>(
          "--tunnel", parse, "The tunnel that brings the mirror: erspan, gre, vxlan or none")
      ->type_name("KIND");
}

std::vector<deploy::SwitchEntry> SflowOptions::Switches(const std::string& loopback_name) const {
  if (!listen) return {};
  if (exporters.empty()) return {{.name = loopback_name, .source = deploy::FromSflow{*listen}}};
  std::vector<deploy::SwitchEntry> switches;
  for (const std::string& text : exporters) {
    const size_t equals = text.find('=');
    switches.push_back({.name = text.substr(0, equals),
                        .source = deploy::FromSflow{*listen, text.substr(equals + 1)}});
  }
  return switches;
}

CLI::Option* AddSflowOptions(CLI::App& command, SflowOptions& options) {
  const auto parse = [&options](const std::string& text) {
    const auto parsed = net::Address::Parse(text);
    if (!parsed.ok()) throw CLI::ValidationError("--sflow", std::string(parsed.status().message()));
    options.listen = *parsed;
  };
  auto* sflow =
      command.add_option_function<std::string>("--sflow", parse, "Where to take routers' sFlow")
          ->type_name("HOST:PORT");
  command
      .add_option("--exporter", options.exporters,
                  "The address that a router sends from, unless it is on loopback")
      ->type_name("[NAME=]ADDRESS")
      ->allow_extra_args(false)
      ->needs(sflow);
  return sflow;
}

std::filesystem::path ClusterChoice::Path() const {
  return file.empty() ? std::filesystem::path(dir) / deploy::kClusterFileName
                      : std::filesystem::path(file);
}

absl::StatusOr<deploy::ClusterFile> ClusterChoice::Read() const {
  if (file.empty() && !std::filesystem::exists(Path())) {
    return absl::NotFoundError(
        fmt::format("there is no cluster in {}; `needlepoint up` starts one", dir));
  }
  return deploy::ReadClusterFile(Path());
}

std::string Variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// The variables are defaults. CLI11's own envname() also applies to the commands that were not
// typed, and so would overwrite what was typed for another that shares `choice`.
void AddDirOption(CLI::App& command, ClusterChoice& choice) {
  if (const std::string dir = Variable(kDirVariable); !dir.empty()) choice.dir = dir;
  command
      .add_option("--dir", choice.dir,
                  "Where the cluster's state lives on this machine; or set NEEDLEPOINT_DIR")
      ->type_name("DIR")
      ->capture_default_str();
}

void AddNodeOptions(CLI::App& command, ClusterChoice& choice) {
  AddDirOption(command, choice);
  choice.file = Variable(kClusterVariable);
  command.add_option("--cluster", choice.file, "A deployment's file; or set NEEDLEPOINT_CLUSTER")
      ->type_name("FILE");
}

void AddClusterOptions(CLI::App& command, ClusterChoice& choice) {
  AddNodeOptions(command, choice);
  command.get_option("--dir")->each([&command, &choice](const std::string& /*dir*/) {
    if (command.count("--cluster") == 0) choice.file.clear();
  });
}

}  // namespace needlepoint::cli
