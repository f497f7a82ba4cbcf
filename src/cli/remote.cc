#include "cli/remote.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/suggest.h"
#include "cli/result_text.h"
#include "net/credentials.h"
#include "planner/drain_policy.h"

namespace needlepoint::cli {
namespace {

constexpr double kMaxTimeoutSeconds = 3'600;
constexpr double kNameCheckSeconds = 0.5;  // A watch must not start late for it.

// Also as the URL that `up` prints. The credentials decide on TLS.
absl::StatusOr<net::Address> ParseApiAddress(absl::string_view text) {
  for (const char* scheme : {"http://", "https://"}) text = absl::StripPrefix(text, scheme);
  return net::Address::Parse(std::string(absl::StripSuffix(text, "/")));
}

Remote WithEnvironment(Remote remote) {
  if (remote.dir.empty() && remote.file.empty() && remote.addresses.empty()) {
    remote.dir = Variable(kDirVariable);
    remote.file = Variable(kClusterVariable);
    remote.addresses = Variable("NEEDLEPOINT_API");
  }
  return remote;
}

ClusterChoice ChoiceOf(const Remote& remote) {
  ClusterChoice choice{.file = remote.file};
  if (!remote.dir.empty()) choice.dir = remote.dir;
  return choice;
}

std::optional<uid_t> OwnerOf(const std::filesystem::path& path) {
  struct stat file = {};
  return stat(path.c_str(), &file) == 0 ? std::optional(file.st_uid) : std::nullopt;
}

absl::StatusOr<api::Endpoint> FindEndpoint(const Remote& remote) {
  api::Endpoint endpoint{.credentials = Variable("NEEDLEPOINT_CREDENTIALS")};
  if (remote.addresses.empty()) {
    const ClusterChoice choice = ChoiceOf(remote);
    NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, choice.Read());
    endpoint.addresses = cluster.ApiAddresses();
    const bool local = remote.file.empty();
    if (local || endpoint.credentials.empty()) endpoint.credentials = cluster.credentials;
    endpoint.owner = OwnerOf(choice.Path());
  }
  // Whoever owns the token's file can read the token anyway.
  if (endpoint.owner.value_or(geteuid()) == geteuid()) endpoint.owner = OwnerOf(remote.token_file);
  for (const auto address : absl::StrSplit(remote.addresses, ',', absl::SkipEmpty())) {
    NP_ASSIGN_OR_RETURN(endpoint.addresses.emplace_back(), ParseApiAddress(address));
  }
  if (!remote.credentials.empty()) endpoint.credentials = remote.credentials;
  return endpoint;
}

absl::StatusOr<api::Json> BlameInput(absl::StatusOr<api::Json> answer) {
  const absl::Status& status = answer.status();
  const bool is_input =
      absl::IsNotFound(status) || absl::IsOutOfRange(status) || absl::IsAlreadyExists(status);
  return is_input ? absl::InvalidArgumentError(status.message()) : std::move(answer);
}

}  // namespace

void AddRemoteOptions(CLI::App& command, Remote& remote) {
  const auto option = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->group("The cluster");
  };
  option("--dir", remote.dir, "DIR", "A local one; by default NEEDLEPOINT_DIR, or .needlepoint");
  option("--cluster", remote.file, "FILE", "A deployment's file; or set NEEDLEPOINT_CLUSTER");
  option("--api", remote.addresses, "HOST:PORT,...", "Its planners; or set NEEDLEPOINT_API")
      ->join(',');
  option("--credentials", remote.credentials, "DIR",
         "A folder with ca.pem and a token; or set NEEDLEPOINT_CREDENTIALS");
  option("--token-file", remote.token_file, "FILE", "The API token; or set NEEDLEPOINT_TOKEN");
  option("--timeout", remote.timeout_seconds, "SECONDS", "How long to keep trying")
      ->check(CLI::Range(0.1, kMaxTimeoutSeconds).description(""))
      ->capture_default_str();
  command.add_flag("--json", remote.json, "Print JSON");
}

absl::StatusOr<deploy::ClusterFile> Remote::ReadClusterFile() const {
  const Remote named = WithEnvironment(*this);
  if (!named.addresses.empty()) return absl::NotFoundError("only its planners are named");
  return ChoiceOf(named).Read();
}

std::optional<std::string> Remote::LocalDir() const {
  const Remote named = WithEnvironment(*this);
  if (!named.file.empty() || !named.addresses.empty()) return std::nullopt;
  return named.dir.empty() ? ClusterChoice().dir : named.dir;
}

absl::StatusOr<std::unique_ptr<api::Client>> Remote::Connect() const {
  NP_ASSIGN_OR_RETURN(api::Endpoint endpoint, FindEndpoint(WithEnvironment(*this)));
  endpoint.timeout = static_cast<Nanos>(timeout_seconds * kSecond);
  endpoint.token = Variable("NEEDLEPOINT_TOKEN");
  if (!token_file.empty()) {
    NP_ASSIGN_OR_RETURN(endpoint.token, net::ReadToken(token_file));
  }
  return api::Client::Open(std::move(endpoint));
}

absl::StatusOr<api::Json> Remote::Get(const std::vector<std::string>& path,
                                      const api::QueryString& query) const {
  NP_ASSIGN_OR_RETURN(const auto client, Connect());
  return BlameInput(client->Get(path, query));
}

absl::StatusOr<api::Json> Remote::Post(const std::vector<std::string>& path,
                                       const api::Json& body) const {
  NP_ASSIGN_OR_RETURN(const auto client, Connect());
  return BlameInput(client->Post(path, body));
}

std::string DescribeUnknownQueries(Remote remote, std::vector<std::string> names, bool events) {
  if (events) std::erase(names, planner::kDrainEventsName);
  if (names.empty()) return "";
  remote.timeout_seconds = std::min(remote.timeout_seconds, kNameCheckSeconds);
  absl::StatusOr<api::Json> listed = remote.Get({"queries"});
  if (!listed.ok()) return "";
  std::vector<std::string> known;
  for (const char* list : {"queries", "failed"}) {
    for (const api::Json& query : (*listed)[list]) known.push_back(query.value("name", ""));
  }
  std::vector<std::string> lines;
  for (const std::string& name : names) {
    if (std::ranges::count(known, name) > 0) continue;
    const std::string hint = DidYouMean(name, known);
    lines.push_back(
        fmt::format("no query is named `{}`{}{}", name, hint.empty() ? "" : "; ", hint));
  }
  return absl::StrJoin(lines, "\n");
}

std::function<std::string(const std::string&)> LineFormat(const Remote& remote, bool events) {
  if (remote.json || !IsTerminal(stdout))
    return [](const std::string& line) { return line + '\n'; };
  return [describe = events ? EventText : ResultText](const std::string& line) {
    return describe(api::Json::parse(line));
  };
}

absl::Status PrintLog(const Remote& remote, const std::string& log, const api::QueryString& query,
                      const std::function<bool(const std::string& line)>& last,
                      const std::function<absl::Status()>& check) {
  NP_ASSIGN_OR_RETURN(const auto client, remote.Connect());
  const auto show = LineFormat(remote, log == "events");
  absl::Status printed;
  const auto take = [&](const std::string& line) {
    printed = Print(show(line));
    return printed.ok() && !last(line);
  };
  const auto notify = [](const std::string& notice) {
    fmt::print(stderr, "needlepoint: {}\n", notice);
  };
  NP_RETURN_IF_ERROR(client->Watch(log, query, take, notify, check));
  // A closed pipe means that a reader such as `head` has had all that it wants.
  return absl::IsCancelled(printed) ? absl::OkStatus() : printed;
}

}  // namespace needlepoint::cli
