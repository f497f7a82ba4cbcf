#include "cli/command.h"
#include "net/credentials.h"

namespace needlepoint::cli {
namespace {

struct CertsOptions {
  std::string out;
  std::vector<std::string> hosts;
};

absl::Status Certs(const CertsOptions& options) {
  NP_RETURN_IF_ERROR(net::IssueCredentials(options.out, options.hosts));
  fmt::print(
      "Wrote credentials to {}. Keep {} off the hosts; copy the rest to each of them.\n"
      "A host that runs only switches gets the files of {}/ instead.\n",
      options.out, net::kAuthorityKeyFile, net::kSwitchFolder);
  return absl::OkStatus();
}

}  // namespace

void AddCertsCommand(CLI::App& program) {
  const auto options = std::make_shared<CertsOptions>();
  CLI::App& command = AddCommand(
      program, "certs", "Make a cluster's certificates and API tokens, or renew its certificate",
      "needlepoint certs --out credentials ams-1.example.net 192.0.2.7\n"
      "needlepoint certs --out credentials '*.telemetry.example.net'",
      [options] { return Certs(*options); });
  command.add_option("--out", options->out, "The folder for them")->type_name("DIR")->required();
  command
      .add_option("hosts", options->hosts,
                  "Names and addresses of hosts, added to those it already has")
      ->delimiter(',');
}

}  // namespace needlepoint::cli
