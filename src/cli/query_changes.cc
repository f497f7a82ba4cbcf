#include "cli/query_changes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <future>
#include <iostream>

#include "api/limits.h"
#include "base/wire.h"
#include "cli/expression.h"
#include "cli/text_table.h"
#include "control/conflict.h"
#include "net/credentials.h"
#include "net/trace_clock.h"
#include "query/csv_rows.h"
#include "split/warnings.h"

namespace needlepoint::cli {
namespace {

using allocate::Verdict;

constexpr int64_t kDefaultRunWindows = 5;

absl::StatusOr<std::vector<query::SourceFile>> ReadAll(const std::vector<std::string>& paths) {
  std::vector<query::SourceFile> sources;
  for (const std::string& path : paths) {
    NP_ASSIGN_OR_RETURN(auto files, query::ReadSources(path == "-" ? "/dev/stdin" : path));
    std::ranges::move(files, std::back_inserter(sources));
  }
  return sources;
}

// JSON carries only UTF-8. Other bytes do no harm in a comment, but they would in a literal.
absl::Status CheckEncoding(const LoadedQueries& loaded) {
  std::vector<query::SourceFile> sent = loaded.sources;
  std::vector<std::string> altered;
  for (query::SourceFile& file : sent) {
    const std::string text = api::Json::parse(api::Dump(file.text));
    if (std::exchange(file.text, text) != text) altered.push_back(file.path);
  }
  if (altered.empty()) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const std::vector<query::Query> received, query::Compile(sent));
  const auto meaning = [](const query::Query& q) { return wire::Encode(q.steps, q.labels); };
  if (std::ranges::equal(received, loaded.queries, {}, meaning, meaning)) return absl::OkStatus();
  return BadInput("{}: some text is not UTF-8; save the file as UTF-8, or write bytes as \\xHH",
                  absl::StrJoin(altered, ", "));
}

void PrintWarnings(const query::Query& query) {
  for (const std::string& warning : split::WarningsFor(query)) {
    fmt::print(stderr, "warning: {}: {}\n", query.name, warning);
  }
}

absl::StatusOr<std::map<std::string, int64_t>> ParseVersions(
    const std::vector<std::string>& pairs) {
  std::map<std::string, int64_t> versions;
  for (const std::string& pair : pairs) {
    const size_t equals = pair.find('=');
    int64_t version = 0;
    if (equals == std::string::npos || !absl::SimpleAtoi(pair.substr(equals + 1), &version) ||
        version < 0 || !versions.emplace(pair.substr(0, equals), version).second) {
      return BadInput("--replaces {}: write NAME=VERSION, once for each query", pair);
    }
  }
  return versions;
}

std::string OutcomeText(const Verdict& verdict) {
  switch (verdict.kind) {
    case Verdict::Kind::kAdmitted:
      return fmt::format("version {}, from window {}", verdict.version, verdict.first_window);
    case Verdict::Kind::kCoarse:
      return fmt::format("version {}, from window {}, at coarser refinement: {}", verdict.version,
                         verdict.first_window, verdict.why);
    case Verdict::Kind::kUnchanged:
      return fmt::format("unchanged, version {}", verdict.version);
    case Verdict::Kind::kRemoved:
      return fmt::format("removed, from window {}", verdict.first_window);
    case Verdict::Kind::kRefused:
      return "refused: " + verdict.why;
    case Verdict::Kind::kNotFound:
      break;
  }
  return "no such query";
}

std::string AnswerText(const control::Answer& answer, const ChangeOptions& options) {
  std::string text;
  size_t hidden = 0;
  for (size_t i = 0; i < answer.verdicts.size(); ++i) {
    const Verdict& verdict = answer.verdicts[i];
    if (verdict.kind == Verdict::Kind::kUnchanged && answer.verdicts.size() > 1 &&
        !options.explain) {
      ++hidden;
      continue;
    }
    text += Printable(verdict.name + ": " + OutcomeText(verdict)) + '\n';
    if (answer.sampling_advice.contains(verdict.name))
      text += Printable("  warning: " + answer.sampling_advice.at(verdict.name)) + '\n';
    if (options.explain && i < answer.explanations.size()) text += answer.explanations[i] + '\n';
  }
  if (hidden > 0) text += fmt::format("{} unchanged\n", hidden);
  if (options.dry_run) text += "This was a dry run: nothing has changed.\n";
  return text;
}

absl::Status StatusOf(const control::Answer& answer) {
  const auto count = [&](Verdict::Kind kind) {
    return std::ranges::count(answer.verdicts, kind, &Verdict::kind);
  };
  if (const auto refused = count(Verdict::Kind::kRefused); refused > 0) {
    return OverLimit("{} of {} refused", refused, answer.verdicts.size());
  }
  if (const auto unknown = count(Verdict::Kind::kNotFound); unknown > 0) {
    return BadInput("{} of {} not found; `needlepoint query ls` lists the queries", unknown,
                    answer.verdicts.size());
  }
  return absl::OkStatus();
}

// Asks a person before their change undoes somebody else's, and holds the request to the versions
// that they were shown. A request that fails as a dry run gives its own error.
absl::Status ConfirmOverwrites(api::Client& client, api::ChangeRequest& request) {
  const absl::StatusOr<control::Answer> tried = client.DryRun(request);
  if (absl::IsUnavailable(tried.status())) return tried.status();
  if (!tried.ok() || tried->overwritten.empty()) return absl::OkStatus();
  for (const control::Overwritten& one : tried->overwritten) {
    fmt::print(stderr, "{}\n",
               Printable(fmt::format(
                   "{0}: {1} wrote version {2}, which `needlepoint changes {0} --text` shows",
                   one.name, one.by, one.version)));
    request.replaces[one.name] = one.version;
  }
  fmt::print(stderr, "Overwrite that? [y/N] ");
  std::string reply;
  std::getline(std::cin, reply);
  if (!reply.starts_with('y') && !reply.starts_with('Y')) return OverLimit("nothing was changed");
  return absl::OkStatus();
}

// Tells when to stop waiting for a one-off query's results.
struct Owed {
  // Fails once the query has left the plan and its last result is overdue.
  absl::Status Check(api::Client& client) {
    if (!gone_from && !absl::IsNotFound(client.Get({"queries", name}).status())) {
      return absl::OkStatus();
    }
    const absl::StatusOr<api::Json> status = client.Get({"status"});
    // The watch waits out an outage.
    if (!status.ok() || !status->contains("plan")) return absl::OkStatus();
    const Window now = status->at("window");
    if (!gone_from) gone_from = std::max<Window>(now, status->at("plan").at("from"));
    if (now <= *gone_from + api::kDeadlineWindows) return absl::OkStatus();
    if (!overdue_since) overdue_since = net::SteadyNow();
    const bool may_have_expired = *gone_from - first >= windows;
    if (may_have_expired && net::SteadyNow() - *overdue_since < timeout) {
      return absl::OkStatus();
    }
    return absl::AbortedError(fmt::format(
        "{0} was removed, or its last results are overdue; `needlepoint watch {0} --from oldest` "
        "shows any that still come",
        name));
  }

  std::string name;
  Window first = 0;
  int64_t windows = 0;
  Nanos timeout = 0;
  std::optional<Window> gone_from;  // A window from which it has no result.
  std::optional<Nanos> overdue_since;
};

// Fails once the cluster has been down, or has owed that window's result, for `timeout`.
absl::Status CheckProgress(api::Client& client, Window window, Nanos timeout, Nanos& last_well) {
  NP_ASSIGN_OR_RETURN(const api::Json status, client.Get({"status"}));
  if (status.contains("plan") &&
      status.at("window").get<Window>() <= window + 1 + api::kDeadlineWindows)
    last_well = net::SteadyNow();
  if (net::SteadyNow() - last_well < timeout) return absl::OkStatus();
  return absl::UnavailableError("the cluster gave no result in time; see its `status`");
}

absl::StatusOr<LoadedQueries> CompileSources(std::vector<query::SourceFile> sources,
                                             const std::vector<std::string>& paths) {
  LoadedQueries loaded{std::move(sources)};
  NP_ASSIGN_OR_RETURN(loaded.queries, query::Compile(loaded.sources));
  if (loaded.queries.empty()) return BadInput("{} holds no query", absl::StrJoin(paths, ", "));
  NP_RETURN_IF_ERROR(CheckEncoding(loaded));
  return loaded;
}

// Large tables take the command as long to read as the planner, which refuses the same mistakes.
// But it would not see text that JSON has altered.
bool CanCompileMeanwhile(const std::vector<query::SourceFile>& sources) {
  constexpr size_t kLargeTableBytes = 4 << 20;
  const auto has_large_table = [](const query::SourceFile& file) {
    return file.tables && std::ranges::any_of(*file.tables, [](const auto& table) {
             return table.second->size() > kLargeTableBytes;
           });
  };
  const auto survives = [](const query::SourceFile& file) {
    return query::IsUtf8(file.text) &&
           (!file.tables || std::ranges::all_of(*file.tables, [](const auto& table) {
             return query::IsUtf8(*table.second);
           }));
  };
  return std::ranges::any_of(sources, has_large_table) && std::ranges::all_of(sources, survives);
}

}  // namespace

absl::StatusOr<LoadedQueries> LoadQueryFiles(const std::vector<std::string>& paths) {
  NP_ASSIGN_OR_RETURN(std::vector<query::SourceFile> sources, ReadAll(paths));
  return CompileSources(std::move(sources), paths);
}

std::vector<query::SourceFile> SourcesOf(const query::Query& query,
                                         const std::vector<query::SourceFile>& sources) {
  std::vector<query::SourceFile> own = query::DeclarationsOfTables(query, sources);
  own.push_back({"-e", query.text});
  return own;
}

absl::Status ChangeQueries(const ChangeOptions& options) {
  api::ChangeRequest request = options.request;
  NP_ASSIGN_OR_RETURN(request.sources, ReadAll(options.paths));
  const auto check = [&options, sources = request.sources]() -> absl::Status {
    if (options.paths.empty() || query::NeedStoredTables(sources)) return absl::OkStatus();
    NP_ASSIGN_OR_RETURN(const LoadedQueries loaded, CompileSources(sources, options.paths));
    for (const query::Query& query : loaded.queries) PrintWarnings(query);
    return absl::OkStatus();
  };
  const bool is_by_person = IsTerminal(stdin) && IsTerminal(stdout) && IsTerminal(stderr) &&
                            !options.remote.json && request.id.empty();
  const bool meanwhile = !is_by_person && CanCompileMeanwhile(request.sources);
  if (!meanwhile) NP_RETURN_IF_ERROR(check());
  std::future<absl::Status> checked;
  if (meanwhile) checked = std::async(std::launch::async, check);
  NP_ASSIGN_OR_RETURN(request.replaces, ParseVersions(options.replaces));
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  if (is_by_person && !request.overwrite && !options.dry_run && !request.sources.empty())
    NP_RETURN_IF_ERROR(ConfirmOverwrites(*client, request));
  const auto answer = options.dry_run ? client->DryRun(request) : client->Change(request);
  if (meanwhile && (!answer.ok() || answer->verdicts.empty())) NP_RETURN_IF_ERROR(checked.get());
  if (api::IsConflict(answer.status()))
    return OverLimit("{}", std::string(answer.status().message()));
  NP_RETURN_IF_ERROR(answer.status());
  NP_RETURN_IF_ERROR(Print(options.remote.json ? api::Dump(api::AnswerJson(*answer)) + '\n'
                                               : AnswerText(*answer, options)));
  for (const control::Overwritten& one : answer->overwritten) {
    fmt::print(stderr, "{}\n",
               Printable(fmt::format("warning: {0}: this overwrites version {2} by {1}, which "
                                     "`needlepoint changes {0} --text` shows",
                                     one.name, one.by, one.version)));
  }
  if (options.dry_run && !request.overwrite && !answer->overwritten.empty())
    return OverLimit("{}", control::OverwriteConflict(answer->overwritten));
  return StatusOf(*answer);
}

std::string NewRunName() {
  return std::string(control::kRunNamePrefix) + net::RandomHex(control::kRunNameBytes);
}

absl::StatusOr<std::vector<query::Result>> AskForOneWindow(const Remote& remote,
                                                           const std::string& text,
                                                           const std::set<std::string>& spare) {
  const api::ChangeRequest request{.sources = {{"-", text}}, .windows = 1};
  NP_ASSIGN_OR_RETURN(const std::vector<query::Query> queries, query::Compile(request.sources));
  NP_ASSIGN_OR_RETURN(const auto client, remote.Connect());
  NP_ASSIGN_OR_RETURN(const control::Answer answer, client->Change(request));
  for (const Verdict& verdict : answer.verdicts) {
    if (verdict.kind == Verdict::Kind::kRefused && !spare.contains(verdict.name))
      return OverLimit("{}", OutcomeText(verdict));
  }
  std::vector<query::Result> results;
  for (const query::Query& query : queries) {
    const auto verdict = std::ranges::find(answer.verdicts, query.name, &Verdict::name);
    if (verdict == answer.verdicts.end()) return absl::InternalError("a query got no verdict");
    if (verdict->kind == Verdict::Kind::kRefused) continue;
    Owed owed{query.name, verdict->first_window, request.windows,
              static_cast<Nanos>(remote.timeout_seconds * kSecond)};
    Nanos last_well = net::SteadyNow();
    const auto check = [&]() -> absl::Status {
      NP_RETURN_IF_ERROR(CheckProgress(*client, owed.first, owed.timeout, last_well));
      return owed.Check(*client);
    };
    absl::StatusOr<query::Result> result;
    const auto take = [&](const std::string& line) {
      result = query::ParseResult(line, query.steps.back().columns);
      return false;
    };
    NP_RETURN_IF_ERROR(client->Watch("results",
                                     {{"query", query.name}, {"from", std::to_string(owed.first)}},
                                     take, nullptr, check, true));
    NP_RETURN_IF_ERROR(result.status());
    results.emplace_back(*std::move(result)).query = query.name;
  }
  return results;
}

absl::Status RunQuery(const ChangeOptions& options) {
  const std::string name = NewRunName();
  NP_ASSIGN_OR_RETURN(std::vector<query::SourceFile> sources, ReadAll(options.paths));
  sources.push_back({"-e", WrapExpression(name, options.expression)});
  NP_RETURN_IF_ERROR(query::ReadTables(sources));
  NP_ASSIGN_OR_RETURN(const std::vector<query::Query> queries, query::Compile(sources));
  const auto query = std::ranges::find(queries, name, &query::Query::name);
  if (query == queries.end()) return BadInput("-e holds no query");
  PrintWarnings(*query);

  api::ChangeRequest request = options.request;
  request.sources = SourcesOf(*query, sources);
  NP_RETURN_IF_ERROR(CheckEncoding({request.sources, {*query}}));
  if (!options.past.from.empty()) {
    const auto show = LineFormat(options.remote, /*events=*/false);
    const absl::Status asked =
        AskAboutPast(options.remote, request.sources, options.past,
                     [&](const api::Json& result) { return Print(show(api::Dump(result))); });
    // A closed pipe means that a reader such as `head` has had all that it wants.
    return absl::IsCancelled(asked) ? absl::OkStatus() : asked;
  }
  request.windows = options.past.windows.value_or(kDefaultRunWindows);
  if (request.windows > api::kMaxExpiringWindows)
    return BadInput("--windows: a live query runs for 1 to {} windows", api::kMaxExpiringWindows);
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  NP_ASSIGN_OR_RETURN(const control::Answer answer, client->Change(request));
  fmt::print(stderr, "{}", AnswerText(answer, options));
  NP_RETURN_IF_ERROR(StatusOf(answer));
  int64_t printed = 0;
  const Owed all{name, answer.verdicts.at(0).first_window, request.windows,
                 static_cast<Nanos>(options.remote.timeout_seconds * kSecond)};
  Owed owed = all;
  return PrintLog(
      options.remote, "results", {{"query", name}, {"from", std::to_string(all.first)}},
      [&](const std::string&) {
        owed = all;  // A slow reader, such as a pager, does not make the next one overdue.
        return ++printed == request.windows;
      },
      [&] { return owed.Check(*client); });
}

}  // namespace needlepoint::cli
