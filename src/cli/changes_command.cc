#include <absl/strings/str_split.h>

#include "cli/remote.h"
#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

struct ChangeLogOptions {
  Remote remote;
  std::vector<std::string> names;
  std::optional<std::string> by;
  int64_t count = INT64_MAX;
  bool text = false;
};

std::string LoggedChangeText(const api::Json& change, bool with_text) {
  const auto field = [&](const char* name) { return change.value(name, ""); };
  std::string line = fmt::format("{}  {} {} {} {}", field("time"), field("by"), field("action"),
                                 field("subject"), field("name"));
  if (field("subject") != "query" && change.value("window", Window{0}) == 0)
    return Printable(field("text").empty() ? line : line + ": " + field("text")) + '\n';
  if (field("subject") == "query") line += fmt::format(" v{}", change.value("version", 0));
  std::string text =
      fmt::format("{}, from window {}\n", Printable(line), change.value("window", Window{0}));
  if (!with_text) return text;
  for (const auto& [mark, name] : {std::pair('-', "earlier_text"), std::pair('+', "text")}) {
    const std::vector<std::string> lines = absl::StrSplit(field(name), '\n', absl::SkipEmpty());
    for (const std::string& source : lines)
      text += fmt::format("  {} {}\n", mark, Printable(source));
  }
  return text;
}

absl::Status PrintChangeLog(const ChangeLogOptions& options) {
  api::QueryString query = {{"after", std::to_string(INT64_MAX)}};
  for (const std::string& name : options.names) query.emplace_back("name", name);
  if (options.by) query.emplace_back("by", *options.by);
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  for (int64_t left = options.count; left > 0;) {
    NP_ASSIGN_OR_RETURN(api::Json page, client->Get({"change-log"}, query));
    std::string text;
    for (const api::Json& change : page["items"]) {
      text +=
          options.remote.json ? api::Dump(change) + '\n' : LoggedChangeText(change, options.text);
      if (--left == 0) break;
    }
    const absl::Status printed = Print(text);
    // A closed pipe means that a reader such as `head` has had all that it wants.
    if (!printed.ok()) return absl::IsCancelled(printed) ? absl::OkStatus() : printed;
    if (!page["next"].is_string()) break;
    query.front().second = page["next"];
  }
  return absl::OkStatus();
}

}  // namespace

void AddChangesCommand(CLI::App& program) {
  const auto options = std::make_shared<ChangeLogOptions>();
  CLI::App& command = AddCommand(program, "changes", "Print who changed what, the newest first",
                                 "needlepoint changes --count 20\n"
                                 "needlepoint changes acme_syn --text\n"
                                 "needlepoint changes --by noc --json",
                                 [options] { return PrintChangeLog(*options); });
  command.add_option("name", options->names, "Only these queries, nodes or tokens")
      ->type_name("NAME");
  command.add_option("--by", options->by, "Only what this token changed")->type_name("TOKEN");
  command.add_option("--count", options->count, "At most so many")
      ->type_name("N")
      ->check(CLI::PositiveNumber.description(""));
  command.add_flag("--text", options->text, "Add each query's earlier and new text");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
