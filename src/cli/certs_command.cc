#include "cli/inputs.h"
#include "net/credentials.h"

namespace needlepoint::cli {
namespace {

struct CertsOptions {
  std::string out;
  std::vector<std::string> hosts;
  std::vector<std::string> switches;
  std::string cluster;
};

absl::Status Certs(CertsOptions options) {
  if (!options.cluster.empty()) {
    NP_ASSIGN_OR_RETURN(const deploy::ClusterFile file, deploy::ReadClusterFile(options.cluster));
    for (const deploy::SwitchEntry& node : file.switches) options.switches.push_back(node.name);
    for (const net::Address& address : file.AllAddresses()) options.hosts.push_back(address.host);
  }
  NP_RETURN_IF_ERROR(net::IssueCredentials(options.out, options.hosts, options.switches));
  fmt::print(
      "Wrote credentials to {}. Keep {} off the hosts; copy the rest to each of them.\n"
      "A host that runs only switches gets only {} and its own switches' files from {}/.\n",
      options.out, net::kAuthorityKeyFile, net::kAuthorityFile, net::kSwitchFolder);
  return absl::OkStatus();
}

}  // namespace

void AddCertsCommand(CLI::App& program) {
  const auto options = std::make_shared<CertsOptions>();
  CLI::App& command = AddCommand(
      program, "certs", "Make a cluster's certificates and API tokens, or renew its certificates",
      "needlepoint certs --out credentials ams-1.example.net 192.0.2.7\n"
      "needlepoint certs --out credentials --switch ams-3\n"
      "needlepoint certs --out credentials '*.telemetry.example.net'",
      [options] { return Certs(*options); });
  command.add_option("--out", options->out, "The folder for them")->type_name("DIR")->required();
  command
      .add_option("hosts", options->hosts,
                  "Names and addresses of hosts, added to those it already has")
      ->delimiter(',');
  command.add_option("--switch", options->switches, "A switch that gets a key, unless it has one")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      .add_option("--cluster", options->cluster, "Add the hosts and switches of this cluster file")
      ->type_name("FILE");
}

}  // namespace needlepoint::cli
