// How a command joins the program. Each has a file of its own, and a line here and in main.cc.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"

namespace needlepoint::cli {

// Carries a command's failure to main, which prints it and picks the exit status:
// 2 for kInvalidArgument, 3 for kResourceExhausted, 1 for anything else.
struct CommandFailure {
  absl::Status status;
};

// `examples` is one command line a line. `action` runs if the user picks the command.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& examples, std::function<absl::Status()> action);

void AddBackupCommands(CLI::App& program);
void AddCertsCommand(CLI::App& program);
void AddDemoCommand(CLI::App& program);
void AddRunCommand(CLI::App& program);
void AddUpCommand(CLI::App& program);
void AddDownCommand(CLI::App& program);
void AddStatusCommand(CLI::App& program);
void AddTimelineCommand(CLI::App& program);
void AddSetTimeCommand(CLI::App& program);
void AddSchemaCommand(CLI::App& program);
void AddInitCommand(CLI::App& program);
void AddHostCommand(CLI::App& program);
void AddCollectCommand(CLI::App& program);
void AddRoleCommands(CLI::App& program);
void AddDrainCommands(CLI::App& program);
void AddNodeCommand(CLI::App& program);
void AddRevokeCommand(CLI::App& node);
void AddRestartCommand(CLI::App& node);
void AddQueryCommand(CLI::App& program);
void AddWatchCommand(CLI::App& program);
void AddInspectCommand(CLI::App& program);
void AddHistoryCommand(CLI::App& program);
void AddChangesCommand(CLI::App& program);
void AddTokenCommand(CLI::App& program);
void AddCheckCommand(CLI::App& program);
void AddGenCommand(CLI::App& program);
void AddReferenceCommand(CLI::App& program);

}  // namespace needlepoint::cli
