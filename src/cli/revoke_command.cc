#include "cli/inputs.h"
#include "cli/terminal.h"
#include "net/credentials.h"
#include "node/logged_commands.h"
#include "store/revocations.h"

namespace needlepoint::cli {
namespace {

constexpr Nanos kRevocationTimeout = 10 * kSecond;

absl::Status Revoke(const ClusterChoice& choice, const std::string& name) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile file, choice.Read());
  if (file.credentials.empty()) {
    return BadInput("this cluster's switches have no keys: use `needlepoint node rm`");
  }
  const std::filesystem::path folder = file.credentials;
  const std::filesystem::path key_file = folder / net::kSwitchFolder / net::SwitchKeyFile(name);
  NP_ASSIGN_OR_RETURN(const auto self, node::Participant::Observe(file));
  if (const absl::Status read = self->FollowPlans(kRevocationTimeout); !read.ok()) {
    return absl::UnavailableError(fmt::format("cannot read the store, so nothing was revoked: {}",
                                              std::string(read.message())));
  }
  if (std::ranges::count(self->cluster().switches, name, &deploy::SwitchEntry::name) == 0 &&
      !std::filesystem::exists(key_file)) {
    return BadInput("the cluster has no switch {}", name);
  }
  const absl::StatusOr<std::string> fingerprint = net::ReplaceSwitchKey(folder, name);
  const auto write = self->loop().Await<absl::StatusOr<store::Txn>>([&](auto done) {
    store::RevokeAllBut(self->store(), name, fingerprint.value_or(""), net::WallNow(), done);
  });
  const absl::Status stored =
      write.ok() ? node::LogCommand(*self, {.subject = "switch", .name = name, .action = "revoked"},
                                    *write)
                 : write.status();
  if (!stored.ok()) {
    return absl::UnavailableError(
        fmt::format("the store did not confirm the revocation, so run this again: {}",
                    std::string(stored.message())));
  }
  if (!fingerprint.ok()) {
    return Print(
        fmt::format("Revoked every key of switch {}. It has no new one: {}.\n"
                    "To give it one, run this again where {} is.\n",
                    name, std::string(fingerprint.status().message()), net::kAuthorityKeyFile));
  }
  return Print(fmt::format(
      "Revoked the keys of switch {}. Copy its new one to its host, and restart it:\n  {}\n", name,
      key_file.string()));
}

}  // namespace

void AddRevokeCommand(CLI::App& node) {
  const auto cluster = std::make_shared<ClusterChoice>();
  const auto name = std::make_shared<std::string>();
  CLI::App& command =
      AddCommand(node, "revoke", "Have the cluster refuse a switch's keys, and make it a new one",
                 "needlepoint node revoke ams-3 --cluster site/cluster.toml",
                 [=] { return Revoke(*cluster, *name); });
  command.add_option("name", *name, "The switch")->type_name("NAME")->required();
  AddClusterOptions(command, *cluster);
}

}  // namespace needlepoint::cli
