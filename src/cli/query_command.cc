#include "cli/backtest.h"
#include "cli/query_changes.h"
#include "cli/result_text.h"
#include "cli/text_table.h"
#include "split/warnings.h"

namespace needlepoint::cli {
namespace {

using api::Json;

struct ReadOptions {
  Remote remote;
  std::string name;
  std::string key;
  std::optional<Window> window;
};

absl::Status Show(const Remote& remote, const absl::StatusOr<Json>& answer,
                  const std::function<std::string(const Json&)>& describe) {
  if (!answer.ok()) return answer.status();
  return Print(remote.json ? api::Dump(*answer) + '\n' : describe(*answer));
}

std::string ListText(const Json& answer) {
  const Json failed = answer.value("failed", Json::array());
  if (answer.at("queries").empty() && failed.empty()) return "No query is running.\n";
  std::vector<std::vector<std::string>> table = {
      {"NAME", "VERSION", "FROM", "STATE", "LATEST", "ROWS", "TUPLES", "LABELS"}};
  for (const Json& query : answer["queries"]) {
    const Json& latest = query.at("latest");
    std::string state = query.at("coarse") ? "coarse" : "whole";
    if (!query.at("last_window").is_null()) state += ", until " + Plain(query["last_window"]);
    table.push_back({Plain(query.at("name")), Plain(query.at("version")),
                     Plain(query.at("first_window")), state,
                     Plain(latest.is_null() ? latest : latest.at("status")),
                     Plain(latest.is_null() ? latest : latest.at("rows")),
                     Plain(query.at("tuples")), Pairs(query.at("labels"))});
  }
  for (const Json& query : failed) {
    table.push_back({Plain(query.at("name")), Plain(query.at("version")), "-", "failed"});
  }
  return FormatTable(std::move(table)) +
         (failed.empty() ? "" : "\n`needlepoint query explain NAME` says why a query failed.\n");
}

absl::Status ShowField(const ReadOptions& options, const std::string& field) {
  return Show(options.remote, options.remote.Get({"queries", options.name}),
              [&](const Json& query) {
                std::string text = query.at(query.contains(field) ? field : "failure");
                if (IsTerminal(stdout)) text = Printable(text, /*spared=*/"\n\t");
                return text.ends_with('\n') ? text : text + '\n';
              });
}

absl::Status Why(const ReadOptions& options) {
  api::QueryString query = {{"key", options.key}};
  if (options.window) query.emplace_back("window", std::to_string(*options.window));
  return Show(options.remote, options.remote.Get({"queries", options.name, "why"}, query), WhyText);
}

absl::Status CheckQueries(const ChangeOptions& options) {
  NP_ASSIGN_OR_RETURN(const LoadedQueries loaded, LoadQueryFiles(options.paths));
  Json list = Json::array();
  std::string warnings;
  for (const query::Query& query : loaded.queries) {
    Json& entry = list.emplace_back(Json{{"name", query.name}, {"labels", query.labels}});
    entry["keys"] = entry["values"] = entry["warnings"] = Json::array();
    for (const std::string& warning : split::WarningsFor(query)) {
      entry["warnings"].push_back(warning);
      warnings += fmt::format("warning: {}: {}\n", query.name, warning);
    }
    for (const query::Column& column : query.steps.back().columns) {
      entry[column.is_value ? "values" : "keys"].push_back(column.name);
    }
  }
  return Show(options.remote, Json{{"queries", list}}, [&](const Json&) {
    return warnings + (list.size() == 1 ? "1 query is valid.\n"
                                        : fmt::format("{} queries are valid.\n", list.size()));
  });
}

void AddPaths(CLI::App& command, ChangeOptions& options) {
  command
      .add_option("paths", options.paths, "A .npq file, a folder of them, or - for standard input")
      ->type_name("PATH")
      ->required();
}

CLI::App& AddChange(CLI::App& query, const std::shared_ptr<ChangeOptions>& options,
                    const std::string& name, const std::string& description,
                    const std::string& examples) {
  CLI::App& command =
      AddCommand(query, name, description, examples, [options] { return ChangeQueries(*options); });
  auto* dry_run = command.add_flag("--dry-run", options->dry_run, "Only say what would happen");
  command.add_flag("--explain", options->explain, "Also show each plan")->needs(dry_run);
  command.add_option("--request-id", options->request.id, "Repeats under one id make one change")
      ->type_name("TEXT");
  command
      .add_option("--replaces", options->replaces,
                  "Change nothing unless the query is at this version; 0 if it must be new")
      ->type_name("NAME=VERSION")
      ->allow_extra_args(false);
  if (name != "rm") {
    command.add_flag("--overwrite", options->request.overwrite,
                     "Also replace or prune the versions that other tokens wrote");
  }
  AddRemoteOptions(command, options->remote);
  return command;
}

// The user picks one command, so they can share their options.
void AddChangeCommands(CLI::App& query) {
  const auto options = std::make_shared<ChangeOptions>();
  AddPaths(AddChange(query, options, "add", "Create or replace queries",
                     "needlepoint query add flood.npq\n"
                     "needlepoint query add flood.npq --dry-run --explain"),
           *options);

  CLI::App& apply = AddChange(query, options, "apply", "Make the running queries match a folder",
                              "needlepoint query apply queries/ --prune --dry-run\n"
                              "needlepoint query apply queries/ --prune");
  AddPaths(apply, *options);
  apply.add_flag("--prune", options->request.prune, "Remove the standing queries that it lacks");

  AddChange(query, options, "rm", "Remove queries", "needlepoint query rm acme_syn acme_dns")
      .add_option("names", options->request.remove, "The queries")
      ->type_name("NAME")
      ->required();

  CLI::App& check =
      AddCommand(query, "check", "Check query files, without a cluster",
                 "needlepoint query check queries/", [options] { return CheckQueries(*options); });
  AddPaths(check, *options);
  check.add_flag("--json", options->remote.json, "Print JSON");
}

void AddOneOffCommand(CLI::App& query) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App& command = AddCommand(
      query, "run", "Ask a question for a few windows; it expires by itself",
      "needlepoint query run -e 'packets | reduce bytes = sum(ip.len) by ip.dst | top "
      "10 by bytes'\n"
      "needlepoint query run -e 'syn_flood(acme, n = 500)' --with queries/ --windows 20\n"
      "needlepoint query run -e 'packets | reduce n = count() by ip.ttl' --from 10m --total",
      [options] { return RunQuery(*options); });
  command
      .add_option("-e,--expression", options->expression, "A query, its body, or a template call")
      ->required();
  CLI::Option* from = AddPastOptions(command, options->past);
  CLI::Option* windows = command.get_option("--windows");
  windows->description("How many results to give; 5 without --from")->remove_needs(from);
  command.add_flag("--total", options->past.total, "Give one result for all of that time")
      ->needs(from);
  command
      .add_option("--with", options->paths,
                  "Files whose constants, tables and templates it may use")
      ->type_name("PATH");
  AddRemoteOptions(command, options->remote);
}

void AddTestCommand(CLI::App& query) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App& command = AddCommand(
      query, "test", "Say when queries would have alerted, by the recording",
      "needlepoint query test flood.npq --from 2h", [options] { return TestQueries(*options); });
  AddPaths(command, *options);
  AddPastOptions(command, options->past)->required();
  AddRemoteOptions(command, options->remote);
}

void AddReadCommands(CLI::App& query) {
  const auto options = std::make_shared<ReadOptions>();
  AddRemoteOptions(
      AddCommand(
          query, "ls", "List the running queries", "needlepoint query ls --json",
          [options] { return Show(options->remote, options->remote.Get({"queries"}), ListText); }),
      options->remote);

  const auto about_one = [&](const std::string& name, const std::string& description,
                             const std::string& examples, std::function<absl::Status()> action) {
    CLI::App& command = AddCommand(query, name, description, examples, std::move(action));
    command.add_option("name", options->name, "The query")->type_name("NAME")->required();
    AddRemoteOptions(command, options->remote);
    return &command;
  };
  about_one("show", "Print a running query's source", "needlepoint query show acme_syn > saved.npq",
            [options] { return ShowField(*options, "text"); });
  about_one("explain", "Show a query's split, stages, levels and expected tuples",
            "needlepoint query explain acme_syn",
            [options] { return ShowField(*options, "explanation"); });
  CLI::App* why = about_one("why", "Say whether a key was present, absent or unknown in a window",
                            "needlepoint query why acme_syn 198.51.100.7 --window 599715200\n"
                            "needlepoint query why amplified ip.dst=198.51.100.7,udp.srcport=123",
                            [options] { return Why(*options); });
  why->add_option("key", options->key, "A value for each key column, with commas between")
      ->type_name("KEY");
  why->add_option("--window", options->window, "The latest, if not given")->type_name("N");
}

}  // namespace

void AddQueryCommand(CLI::App& program) {
  CLI::App& query = *program.add_subcommand("query", "Add, remove and inspect a cluster's queries");
  query.require_subcommand(1);
  query.footer("`needlepoint query COMMAND --help` shows a command's options, with examples.");
  AddChangeCommands(query);
  AddReadCommands(query);
  AddOneOffCommand(query);
  AddTestCommand(query);
}

}  // namespace needlepoint::cli
