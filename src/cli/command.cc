#include "cli/command.h"

#include <absl/strings/str_replace.h>

namespace needlepoint::cli {

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& examples, std::function<absl::Status()> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.footer("Examples:\n  " + absl::StrReplaceAll(examples, {{"\n", "\n  "}}));
  command.callback([action = std::move(action)] {
    if (absl::Status status = action(); !status.ok()) throw CommandFailure{std::move(status)};
  });
  return command;
}

}  // namespace needlepoint::cli
