#include "deploy/cluster_file.h"

#include <sstream>

#include "base/file.h"
#include "base/hash.h"
#include "base/process.h"
#include "base/time_format.h"
#include "config/toml_values.h"
#include "protocol/level.h"

namespace needlepoint::deploy {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kMaxThreadsPerSwitch = 256;
// With a shorter one, the wait for late samples would leave stream nodes too little time.
constexpr Nanos kShortestSflowWindow = 2 * kSecond;
constexpr size_t kMaxZoneNameBytes = 64;
constexpr Nanos kMinElectionTimeout = 10 * kMillisecond;
constexpr Nanos kMaxElectionTimeout = 50 * kSecond;        // etcd's own limit.
constexpr int64_t kMinStoreQuotaBytes = 64 << 20;          // A quarter of it is for results.
constexpr int64_t kMaxStoreQuotaBytes = int64_t{1} << 40;  // etcd maps it all.
constexpr uint64_t kStoreOwnFiles = 192;                   // etcd keeps 150 from its clients.
constexpr uint64_t kStoreConnectionsPerNode = 3;

// Values that are text in the file, and something else in a ClusterFile.
struct Path {
  std::string& value;
};
struct Duration {
  Nanos& value;
};
struct Instant {
  std::optional<Nanos>& value;
};
struct Speed {
  double& value;
};
struct Flag {  // Written only if it is set.
  bool& value;
};
struct Losses {  // Written only if there are any.
  std::vector<Timeline::Stretch>& value;
};
struct NodeLists {
  ClusterFile& cluster;
};

// A SwitchEntry as the file has it, where the keys that are present choose the source.
struct SwitchTable {
  SwitchEntry entry;
  FromCapture capture;
  std::vector<LiveInterface> interfaces;
  std::optional<net::Address> sflow;
  std::string exporter;
};

// Each table's keys, for both reading and writing.
void Fields(auto& field, CaptureExtent& extent) {
  field("first", extent.first);
  field("last", extent.last);
  field("packets", extent.packets);
  field("unread_files", extent.unread_files);
}
void Fields(auto& field, LiveInterface& interface) {
  field("name", interface.name);
  field("in_port", interface.in_port);
  field("lower_links", interface.lower_links);
  field("xdp", interface.xdp);
  field("tunnel", interface.tunnel);
}
void Fields(auto& field, SwitchTable& node) {
  field("name", node.entry.name);
  field("address", node.entry.address);
  field("threads", node.entry.threads);
  field("capture", Path{node.capture.path});
  field("interfaces", node.interfaces);
  LiveInterface only;  // A short form, which is never written.
  field("interface", only.name);
  field("lower_links", only.lower_links);
  field("tunnel", only.tunnel);
  if (only != LiveInterface{}) node.interfaces.push_back(only);
  field("sflow", node.sflow);
  field("exporter", node.exporter);
  field("site", node.entry.site);
  field("captured", node.capture.extent);
}
void Fields(auto& field, PlannerEntry& node) {
  field("address", node.address);
  field("api", node.api);
}
void Fields(auto& field, etcd::EtcdMember& node) {
  field("address", node.address);
  field("peer", node.peer);
  field("guard", node.guard);
}
void Fields(auto& field, Zone& zone) {
  field("name", zone.name);
  field("hosts", zone.hosts);
}
void Fields(auto& field, Timeline::Stretch& stretch) {
  field("first", stretch.first);
  field("last", stretch.last);
}
void Fields(auto& field, InputOptions& inputs) {
  field("queries", Path{inputs.queries});
  field("train", Path{inputs.train});
  field("scenario", Path{inputs.scenario});
  field("windows", inputs.windows);
  field("seed", inputs.seed);
}
void Fields(auto& field, NodeLists& nodes) {
  field("switch", nodes.cluster.switches);
  field("stream", nodes.cluster.streams);
  field("planner", nodes.cluster.planners);
  field("etcd", nodes.cluster.etcd);
}
void Fields(auto& field, ClusterFile& cluster) {
  field("id", cluster.id);
  field("speed", Speed{cluster.speed});
  field("start", Instant{cluster.start});
  field("credentials", Path{cluster.credentials});
  field("election_timeout", Duration{cluster.election_timeout});
  field("store_credentials", Path{cluster.store_credentials});
  field("store_quota_bytes", cluster.store_quota_bytes);
  field("scratch", cluster.scratch);
  field("memory_store", Flag{cluster.memory_store});
  field("timeline", cluster.timeline.stretches);
  field("lost", Losses{cluster.timeline.lost});
  field("inputs", cluster.inputs);
  field("nodes", NodeLists{cluster});
  field("zone", cluster.zones);
}

struct Writer {
  static std::string ToToml(const std::string& text) { return text; }
  static int64_t ToToml(std::integral auto number) { return static_cast<int64_t>(number); }
  static bool ToToml(bool flag) { return flag; }
  static double ToToml(Speed& speed) { return speed.value; }
  static std::string ToToml(net::Address& address) { return address.ToString(); }
  static std::string ToToml(Duration& duration) { return FormatDuration(duration.value); }
  static std::string ToToml(MirrorTunnel tunnel) { return std::string(NameOf(tunnel)); }
  static toml::table ToToml(SwitchEntry& node) {
    SwitchTable table{node, node.Capture() ? *node.Capture() : FromCapture{}, node.Interfaces()};
    if (const FromSflow* sflow = node.Sflow()) {
      table.sflow = sflow->listen;
      table.exporter = sflow->exporter;
    }
    return ToToml(table);
  }
  template <typename T>
  static toml::array ToToml(std::vector<T>& list) {
    toml::array array;
    for (T& element : list) array.push_back(ToToml(element));
    return array;
  }
  template <typename T>
  requires std::is_aggregate_v<T>
  static toml::table ToToml(T& value) {
    Writer writer;
    Fields(writer, value);
    return std::move(writer.table);
  }

  void operator()(std::string_view key, auto&& value) { table.insert(key, ToToml(value)); }
  void operator()(std::string_view key, std::string& text) {
    if (!text.empty()) table.insert(key, text);
  }
  template <typename T>
  requires std::same_as<T, LiveInterface> || std::same_as<T, Zone>
  void operator()(std::string_view key, std::vector<T>& list) {
    if (!list.empty()) table.insert(key, ToToml(list));
  }
  void operator()(std::string_view key, Path path) { (*this)(key, path.value); }
  void operator()(std::string_view key, Flag flag) {
    if (flag.value) table.insert(key, true);
  }
  void operator()(std::string_view key, Losses losses) {
    if (!losses.value.empty()) (*this)(key, losses.value);
  }
  void operator()(std::string_view key, Instant instant) {
    if (!instant.value) return;
    table.insert(key, FormatInstant(*instant.value));
  }
  template <typename T>
  void operator()(std::string_view key, std::optional<T>& value) {
    if (value) (*this)(key, *value);
  }

  toml::table table;
};

std::string NeedsOneSource(const SwitchEntry& node) {
  return fmt::format("switch {} needs one source: a capture, an interface, sFlow or the scenario",
                     node.name);
}

// Keeps the first error.
class Reader {
 public:
  explicit Reader(fs::path file) : file_(std::move(file)) {}

  const absl::Status& status() const { return status_; }

  void Read(const toml::node& node, std::string& text) {
    text = node.value_or("");
    Expect(node.is_string(), node, "expected text in quotes");
  }
  template <std::integral T>
  void Read(const toml::node& node, T& number) {
    number = static_cast<T>(node.value_exact<int64_t>().value_or(0));
    Expect(node.is_integer(), node, "expected a whole number");
  }
  void Read(const toml::node& node, bool& flag) {
    flag = node.value_or(false);
    Expect(node.is_boolean(), node, "expected true or false");
  }
  void Read(const toml::node& node, Speed& speed) {
    status_.Update(ReadValue(node, "speed", Ranged<double>{&speed.value, 0, kMaxSpeed}));
  }
  void Read(const toml::node& node, net::Address& address) {
    const auto parsed = net::Address::Parse(node.value_or(""));
    if (parsed.ok()) address = *parsed;
    Expect(parsed.ok(), node, std::string(parsed.status().message()));
  }
  void Read(const toml::node& node, Path& path) {
    Read(node, path.value);
    if (!path.value.empty()) path.value = fs::absolute(file_).parent_path() / path.value;
  }
  void Read(const toml::node& node, Duration& duration) {
    const std::optional<Nanos> parsed = ParseDuration(node.value_or(""));
    duration.value = parsed.value_or(0);
    Expect(parsed.has_value(), node, R"(expected a duration such as "250ms")");
  }
  void Read(const toml::node& node, Flag& flag) { Read(node, flag.value); }
  void Read(const toml::node& node, Losses& losses) { Read(node, losses.value); }
  void Read(const toml::node& node, Instant& instant) {
    instant.value = ParseInstant(node.value_or(""));
    Expect(instant.value.has_value(), node, R"(expected a time such as "2030-01-31T12:00:00Z")");
  }
  void Read(const toml::node& node, MirrorTunnel& tunnel) {
    const std::optional<MirrorTunnel> named = FindMirrorTunnel(node.value_or(""));
    tunnel = named.value_or(MirrorTunnel::kNone);
    Expect(named.has_value(), node, fmt::format("expected {}", kMirrorTunnelChoices));
  }
  void Read(const toml::node& node, SwitchEntry& entry) {
    SwitchTable table;
    Read(node, table);
    entry = std::move(table.entry);
    if (!table.capture.path.empty()) entry.source = std::move(table.capture);
    Expect(table.sflow || table.exporter.empty(), node,
           "`exporter` needs `sflow`, the address that it sends to");
    if (table.sflow) {
      Expect(entry.Reads<FromScenario>(), node, NeedsOneSource(entry));
      entry.source = FromSflow{*table.sflow, table.exporter};
    }
    if (table.interfaces.empty()) return;
    // Validate has a better message for settings without a name.
    Expect(entry.Reads<FromScenario>() || table.interfaces[0].name.empty(), node,
           NeedsOneSource(entry));
    entry.source = FromInterfaces{std::move(table.interfaces)};
  }
  template <typename T>
  void Read(const toml::node& node, std::optional<T>& value) {
    Read(node, value.emplace());
  }
  template <typename T>
  void Read(const toml::node& node, std::vector<T>& list) {
    if (!Expect(node.is_array(), node, "expected a list")) return;
    for (const toml::node& element : *node.as_array()) Read(element, list.emplace_back());
  }
  template <typename T>
  requires std::is_aggregate_v<T>
  void Read(const toml::node& node, T& value) {
    if (!Expect(node.is_table(), node, "expected a table")) return;
    std::vector<std::string> known;
    auto field = [&](std::string_view key, auto&& target) {
      known.emplace_back(key);
      if (const toml::node* found = node.as_table()->get(key)) Read(*found, target);
    };
    Fields(field, value);
    for (const auto& [key, child] : *node.as_table()) {
      if (std::ranges::count(known, key.str()) > 0) continue;
      status_.Update(UnknownNameAt(key.source(), "key", key, known));
    }
  }

 private:
  bool Expect(bool holds, const toml::node& node, std::string_view problem) {
    if (!holds) status_.Update(ErrorAt(node.source(), problem));
    return holds;
  }

  const fs::path file_;
  absl::Status status_;
};

absl::Status ValidateInterfaces(const SwitchEntry& node) {
  std::set<std::string> names;
  for (const LiveInterface& interface : node.Interfaces()) {
    if (interface.name.empty())
      return BadInput("switch {} has settings for an interface, but no interface is named",
                      node.name);
    if (!names.insert(interface.name).second) {
      return BadInput("switch {} would read {} twice", node.name, interface.name);
    }
    if (interface.in_port < 0 || interface.in_port > kHighestPort) {
      return BadInput("the in_port of {} at switch {} must be from 0 to {}", interface.name,
                      node.name, kHighestPort);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateSflow(const ClusterFile& cluster, const SwitchEntry& node) {
  const FromSflow& own = *node.Sflow();
  const auto is_any = [](const std::string& host) { return host == "0.0.0.0" || host == "::"; };
  const std::optional<Prefix> exporter = ParsePrefix(own.exporter);
  if (!own.exporter.empty() && (!exporter || own.exporter.find('/') != std::string::npos))
    return BadInput("the exporter of switch {} must be an IP address, not '{}'", node.name,
                    own.exporter);
  if (!exporter && !own.listen.IsLoopback() && !is_any(own.listen.host)) {
    return BadInput("switch {} takes sFlow on {}, so it needs its router's address as `exporter`",
                    node.name, own.listen.ToString());
  }
  if (cluster.speed != 1 || !cluster.timeline.stretches.empty() ||
      cluster.config.window_length < kShortestSflowWindow) {
    return BadInput(
        "switch {} takes sFlow, so it needs speed 1, no timeline and a window of at least {}",
        node.name, FormatDuration(kShortestSflowWindow));
  }
  for (const SwitchEntry& other : cluster.switches) {
    const FromSflow* theirs = other.Sflow();
    if (&other == &node || theirs == nullptr || other.address.host != node.address.host) continue;
    if (theirs->listen.port != own.listen.port ||
        (theirs->listen != own.listen && !is_any(own.listen.host)))
      continue;
    if (!exporter || is_any(own.listen.host) || exporter == ParsePrefix(theirs->exporter)) {
      return BadInput(
          "switches {} and {} share port {}, so each needs an exporter of its own, and the port "
          "needs one of the host's addresses in place of 0.0.0.0 or ::",
          node.name, other.name, own.listen.port);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateSwitches(const ClusterFile& cluster) {
  std::set<std::string> names;
  for (const SwitchEntry& node : cluster.switches) {
    if (node.name.empty() || !names.insert(node.name).second) {
      return BadInput("each switch needs a name of its own, which '{}' is not", node.name);
    }
    if (node.threads < 1 || node.threads > kMaxThreadsPerSwitch) {
      return BadInput("switch {} must have 1 to {} threads", node.name, kMaxThreadsPerSwitch);
    }
    NP_RETURN_IF_ERROR(ValidateInterfaces(node));
    if (node.Sflow() != nullptr) NP_RETURN_IF_ERROR(ValidateSflow(cluster, node));
    if (cluster.IsSampled(node) && cluster.config.strategy == Strategy::kSampling)
      return BadInput("switch {} is sampled, which the `sampling` strategy does not allow for",
                      node.name);
    if (node.Reads<FromScenario>() && cluster.inputs.scenario.empty()) {
      return BadInput("{}", NeedsOneSource(node));
    }
    if (node.Reads<FromInterfaces>() &&
        (cluster.speed != 1 || !cluster.timeline.stretches.empty())) {
      return BadInput("switch {} reads an interface, so it needs speed 1 and no timeline",
                      node.name);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateZones(const ClusterFile& cluster) {
  std::set<std::string> names;
  std::set<std::string> hosts;
  for (const Zone& zone : cluster.zones) {
    if (zone.name.empty() || zone.name.size() > kMaxZoneNameBytes ||
        !names.insert(zone.name).second) {
      return BadInput("each zone needs a name of its own, of at most {} bytes, which '{}' is not",
                      kMaxZoneNameBytes, zone.name);
    }
    for (const std::string& host : zone.hosts) {
      if (!hosts.insert(net::WithoutFinalDot(host)).second)
        return BadInput("{} is listed twice in the zones", host);
    }
  }
  if (names.empty()) return absl::OkStatus();
  ClusterFile core = cluster;
  core.switches.clear();
  for (const net::Address& address : core.AllAddresses()) {
    if (cluster.ZoneOf(address.host).empty())
      return BadInput("{} is in no zone, and runs more than switches", address.host);
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<LiveInterface> SwitchEntry::Interfaces() const {
  const auto* live = std::get_if<FromInterfaces>(&source);
  return live != nullptr ? live->interfaces : std::vector<LiveInterface>();
}

absl::Status ClusterFile::Validate() const {
  if (id.empty()) return BadInput("the cluster needs an id");
  if (switches.empty() || streams.empty() || planners.empty()) {
    return BadInput("the cluster needs a switch, a stream node and a planner");
  }
  if (etcd.size() != 1 && etcd.size() != 3) {
    return BadInput("the store needs one etcd member or three, not {}", etcd.size());
  }
  if (memory_store && !scratch) return BadInput("only `run` can keep a store in memory");
  if (speed == 0 && timeline.stretches.empty()) return BadInput("speed 0 needs a timeline");
  Window previous = -1;
  for (const Timeline::Stretch& stretch : timeline.stretches) {
    if (stretch.first <= std::exchange(previous, stretch.last) || stretch.last < stretch.first) {
      return BadInput("the timeline's windows must ascend from 0");
    }
  }
  if (inputs.windows.value_or(1) < 1) return BadInput("windows must be at least 1");
  if (election_timeout < kMinElectionTimeout || election_timeout > kMaxElectionTimeout) {
    return BadInput("the election timeout must be from {}ms to {}s",
                    kMinElectionTimeout / kMillisecond, kMaxElectionTimeout / kSecond);
  }
  if (store_quota_bytes < kMinStoreQuotaBytes || store_quota_bytes > kMaxStoreQuotaBytes) {
    return BadInput("store_quota_bytes must be from {} (64 MiB) to {} (1 TiB)", kMinStoreQuotaBytes,
                    kMaxStoreQuotaBytes);
  }
  std::set<std::string> seen;
  for (const net::Address& address : AllAddresses()) {
    if (address.port == 0) return BadInput("a node lacks one of its addresses");
    if (!seen.insert(address.ToString()).second) {
      return BadInput("two nodes have the address {}", address.ToString());
    }
    if (!address.IsLoopback() && credentials.empty()) {
      return BadInput(
          "{} is not on loopback, so the cluster needs credentials: see "
          "`needlepoint certs`",
          address.ToString());
    }
  }
  NP_RETURN_IF_ERROR(ValidateZones(*this));
  return ValidateSwitches(*this);
}

fs::path ClusterFile::IndexFileOf(const SwitchEntry& node) const {
  return read_from.parent_path() / "indexes" / fmt::format("{:016x}", HashBytes(node.name));
}

Topology ClusterFile::MakeTopology() const {
  Config sited{.core_ports = config.core_ports};
  std::vector<std::string> names;
  for (const SwitchEntry& node : switches) {
    names.push_back(node.name);
    if (std::string site = SiteOf(node); !site.empty()) sited.sites[site].push_back(node.name);
  }
  return needlepoint::MakeTopology(sited, names);
}

std::string ClusterFile::SiteOf(const SwitchEntry& node) const {
  if (!node.site.empty()) return node.site;
  for (const auto& [site, names] : config.sites) {
    if (std::ranges::count(names, node.name) > 0) return site;
  }
  return "";
}

std::string ClusterFile::ZoneOf(const std::string& host) const {
  for (const Zone& zone : zones) {
    if (std::ranges::count(zone.hosts, net::WithoutFinalDot(host), net::WithoutFinalDot) > 0)
      return zone.name;
  }
  return "";
}

void ClusterFile::Follow(const plan::Members& members, Window present, Moves moves) {
  using protocol::Role;
  const auto address_of = [](const plan::Member& member) {
    return net::Address::Parse(member.address).value_or(net::Address{});
  };
  removed.clear();
  // The plans know a member's id better than its place in the file does.
  for (net::Address& address : streams) {
    const auto is_here = [&](const plan::Member& member) {
      return member.ServesFrom(present) && member.address == address.ToString();
    };
    const bool in_plans = static_cast<size_t>(&address - streams.data()) < members.streams.size();
    if (in_plans && std::ranges::any_of(members.streams, is_here)) address = {};
  }
  for (uint32_t id = 0; id < members.streams.size(); ++id) {
    const plan::Member& member = members.streams[id];
    const bool listed = id < streams.size() && streams[id].port != 0;
    streams.resize(std::max<size_t>(streams.size(), id + 1));
    const bool serves = member.ServesFrom(present);
    if (!listed || (moves == Moves::kPast && serves)) streams[id] = address_of(member);
    if (!serves && !(listed && member.address.empty())) removed.insert({Role::kStream, id});
  }
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    const std::string& name = members.topology.switches[id].name;
    const std::vector<uint32_t> selves = members.SwitchesNamed(name, present);
    if (id != (selves.empty() ? plan::FindSwitch(members.topology, name) : selves[0])) continue;
    const plan::Member& member = members.switches[id];
    const auto index = static_cast<uint32_t>(std::ranges::find(switches, name, &SwitchEntry::name) -
                                             switches.begin());
    if (index == switches.size()) {
      switches.push_back({.name = name});
    }
    if (selves.empty()) removed.insert({Role::kSwitch, index});
    if (std::exchange(switches[index].address, address_of(member)) != address_of(member)) {
      unlisted.insert({Role::kSwitch, index});
    }
  }
}

plan::Members ClusterFile::MakeMembers() const {
  plan::Members members{.topology = MakeTopology(),
                        .level = protocol::BuildLevel(),
                        .share = config.budget / config.stream_nodes};
  for (const SwitchEntry& node : switches) members.switches.push_back({node.address.ToString()});
  for (const net::Address& address : streams)
    members.streams.push_back({.address = address.ToString(), .zone = ZoneOf(address.host)});
  return members;
}

std::vector<net::Address> ClusterFile::ApiAddresses() const {
  std::vector<net::Address> addresses;
  for (const PlannerEntry& node : planners) addresses.push_back(node.api);
  return addresses;
}

std::vector<net::Address> ClusterFile::StoreAddresses() const {
  std::vector<net::Address> addresses;
  for (const etcd::EtcdMember& node : etcd) addresses.push_back(node.address);
  return addresses;
}

std::vector<net::Address> ClusterFile::AllAddresses() const {
  std::vector<net::Address> all = streams;
  for (const SwitchEntry& node : switches) all.push_back(node.address);
  for (const PlannerEntry& node : planners) all.insert(all.end(), {node.address, node.api});
  for (const etcd::EtcdMember& node : etcd)
    all.insert(all.end(), {node.address, node.peer, node.guard});
  return all;
}

etcd::EtcdOptions ClusterFile::EtcdOptionsOf(size_t member, fs::path folder) const {
  return {.cluster_id = id,
          .members = etcd,
          .self = member,
          .folder = std::move(folder),
          .credentials = StoreCredentials(),
          .election_timeout = election_timeout,
          .quota_bytes = store_quota_bytes,
          .scratch = scratch};
}

absl::Status ClusterFile::RaiseOpenFileLimitForStore() const {
  const uint64_t nodes = config.stream_nodes + config.planner_nodes;
  const uint64_t needed = kStoreOwnFiles + kStoreConnectionsPerNode * nodes;
  const uint64_t limit = RaiseOpenFileLimit();
  if (limit >= needed) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "this cluster needs {} open files, and the limit is {}: raise `ulimit -Hn`", needed, limit));
}

absl::StatusOr<ClusterFile> ReadClusterFile(const fs::path& path) {
  NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, kMaxConfigBytes));
  return ParseClusterFile(text, path);
}

absl::StatusOr<ClusterFile> ParseClusterFile(const std::string& text, const fs::path& path) {
  ClusterFile cluster{.read_from = path};
  NP_ASSIGN_OR_RETURN(cluster.config, ParseConfig(text, path, {}, {"cluster"}));
  const toml::table root = toml::parse(text, path.string());  // ParseConfig checked the syntax.
  if (!root.contains("cluster")) return BadInput("{} has no [cluster] table", path.string());
  Reader reader(path);
  reader.Read(*root.get("cluster"), cluster);
  NP_RETURN_IF_ERROR(reader.status());
  if (const absl::Status valid = cluster.Validate(); !valid.ok()) {
    return BadInput("{}: {}", path.string(), std::string(valid.message()));
  }
  cluster.config.stream_nodes = std::ssize(cluster.streams);
  cluster.config.planner_nodes = std::ssize(cluster.planners);
  cluster.config.store_nodes = std::ssize(cluster.etcd);
  if (!root["stream"]["spare_zone"]) cluster.config.spare_zone = !cluster.zones.empty();
  return cluster;
}

absl::Status WriteClusterFile(ClusterFile cluster, const fs::path& path) {
  NP_RETURN_IF_ERROR(cluster.Validate());
  // Its folder can then be moved.
  for (std::string* folder : {&cluster.credentials, &cluster.store_credentials}) {
    const fs::path own(*folder);
    if (own.parent_path() == fs::absolute(path).parent_path()) *folder = own.filename();
  }
  const toml::table root{{"cluster", Writer::ToToml(cluster)}};
  std::ostringstream text;
  text << FormatConfig(cluster.config) << '\n'
       << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  // An output's URL often holds its password.
  const bool secret = cluster.HasOutputs();
  return ReplaceFile(path, text.str(), secret ? Readers::kOwner : Readers::kAnyone);
}

}  // namespace needlepoint::deploy
