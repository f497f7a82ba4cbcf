#include <absl/strings/str_join.h>

#include "api/access_control.h"
#include "cli/remote.h"
#include "cli/result_text.h"
#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

struct TokenOptions {
  Remote remote;
  std::string name;
  std::vector<std::string> label;  // At most one. An optional would take an empty text for none.
  std::vector<std::string> nets;
  bool write = false;
};

// The secret is made here, so that a repeat of the request makes no second token.
absl::Status AddToken(const TokenOptions& options) {
  const std::string secret = api::NewSecret();
  api::Json body = {{"write", options.write}, {"sha256", api::Sha256Of(secret)}};
  if (!options.label.empty()) body["label"] = options.label[0];
  if (!options.nets.empty()) body["nets"] = options.nets;
  NP_ASSIGN_OR_RETURN(api::Json token, options.remote.Post({"tokens", options.name}, body));
  token["secret"] = secret;
  return Print((options.remote.json ? api::Dump(token) : secret) + '\n');
}

// The request says which token it means, as a copy may reach a planner after the name is reused.
absl::Status RevokeToken(const TokenOptions& options) {
  NP_ASSIGN_OR_RETURN(api::Json listed, options.remote.Get({"tokens"}));
  api::Json body = api::Json::object();
  for (const api::Json& token : listed["tokens"]) {
    if (token.at("name") == options.name) body["id"] = token.value("id", "");
  }
  if (body.empty()) {
    return absl::NotFoundError(
        fmt::format("no token is named `{}`; see `needlepoint token ls`", options.name));
  }
  NP_ASSIGN_OR_RETURN(const api::Json token,
                      options.remote.Post({"tokens", options.name, "revoke"}, body));
  return Print(options.remote.json ? api::Dump(token) + '\n' : options.name + ": revoked\n");
}

absl::Status ListTokens(const TokenOptions& options) {
  NP_ASSIGN_OR_RETURN(api::Json listed, options.remote.Get({"tokens"}));
  if (options.remote.json) return Print(api::Dump(listed) + '\n');
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "WRITE", "LABEL", "CREATED", "REVOKED", "ID", "NETS"}};
  for (api::Json& token : listed["tokens"]) {
    const auto nets = token.value("nets", std::vector<std::string>());
    token["nets"] = nets.empty() ? api::Json() : api::Json(absl::StrJoin(nets, ","));
    std::ranges::transform(token, std::back_inserter(rows.emplace_back()), Plain);
  }
  return Print(FormatTable(rows));
}

}  // namespace

void AddTokenCommand(CLI::App& program) {
  CLI::App& token = *program.add_subcommand("token", "Add, list and revoke named API tokens");
  token.require_subcommand(1);
  const auto options = std::make_shared<TokenOptions>();
  CLI::App& add = AddCommand(token, "add", "Make a token, and print its secret this once",
                             "needlepoint token add prometheus > prometheus.token\n"
                             "needlepoint token add noc --write\n"
                             "needlepoint token add acme --label customer=acme",
                             [options] { return AddToken(*options); });
  add.add_flag("--write", options->write, "It may make changes too");
  add.add_option("--label", options->label, "It reaches only the queries with this label")
      ->type_name("NAME=VALUE")
      ->expected(1)
      ->allow_extra_args(false);
  add.add_option("--net", options->nets,
                 "With both of those: a prefix that its queries may ask about, or `all`")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  CLI::App& list = AddCommand(token, "ls", "List the tokens", "needlepoint token ls",
                              [options] { return ListTokens(*options); });
  CLI::App& revoke =
      AddCommand(token, "revoke", "Shut a token out, and end its streams",
                 "needlepoint token revoke acme", [options] { return RevokeToken(*options); });
  for (CLI::App* command : {&add, &revoke}) {
    command->add_option("name", options->name, "The token's name")->type_name("NAME")->required();
  }
  for (CLI::App* command : {&add, &list, &revoke}) AddRemoteOptions(*command, options->remote);
}

}  // namespace needlepoint::cli
