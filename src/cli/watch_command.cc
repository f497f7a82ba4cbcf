#include <cstdio>
#include <fstream>

#include "base/file.h"
#include "cli/remote.h"

namespace needlepoint::cli {
namespace {

struct WatchOptions {
  Remote remote;
  std::vector<std::string> names;
  std::string from;
  bool events = false;
  int64_t count = 0;
  std::string out;
};

// As a full disk or a crash may leave it.
bool EndsInsideALine(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) return false;
  char last = '\n';
  std::ifstream(path).seekg(-1, std::ios::end).get(last);
  return last != '\n';
}

absl::Status Watch(const WatchOptions& options) {
  api::QueryString query;
  for (const std::string& name : options.names) query.emplace_back("query", name);
  if (!options.from.empty()) query.emplace_back("from", options.from);
  // A name may be that of a past query, or of one that is yet to come, so this is no error.
  if (const auto unknown = DescribeUnknownQueries(options.remote, options.names, options.events);
      !unknown.empty()) {
    fmt::print(stderr, "needlepoint: watching, though {}\n", unknown);
  }
  // Appending loses nothing when a watch is started again.
  if (!options.out.empty() && std::freopen(options.out.c_str(), "a", stdout) == nullptr) {
    return absl::InvalidArgumentError(SystemError("cannot write " + options.out).message());
  }
  if (EndsInsideALine(options.out)) std::putchar('\n');
  int64_t printed = 0;
  return PrintLog(options.remote, options.events ? "events" : "results", query,
                  [&](const std::string&) { return ++printed == options.count; });
}

}  // namespace

void AddWatchCommand(CLI::App& program) {
  const auto options = std::make_shared<WatchOptions>();
  CLI::App& command = AddCommand(program, "watch",
                                 "Stream results or alerts, with no gap or repeat across failures",
                                 "needlepoint watch\n"
                                 "needlepoint watch acme_syn acme_dns --from 599715200 --json\n"
                                 "needlepoint watch --events --from oldest",
                                 [options] { return Watch(*options); });
  command.add_option("names", options->names, "Only these queries")->type_name("NAME");
  command.add_option("--from", options->from, "Start at this window, or at `oldest`")
      ->type_name("WINDOW");
  command.add_flag("--events", options->events,
                   "Alerts' start, update and end, in place of results");
  command.add_option("--count", options->count, "Stop after so many")
      ->type_name("N")
      ->check(CLI::Range(int64_t{1}, kNever).description(""));
  command.add_option("--out", options->out, "Append JSON Lines to this file")->type_name("FILE");
  AddRemoteOptions(command, options->remote);
}

}  // namespace needlepoint::cli
