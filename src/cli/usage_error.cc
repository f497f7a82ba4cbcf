#include "cli/usage_error.h"

#include "base/suggest.h"

namespace needlepoint::cli {
namespace {

std::string DescribeStray(const CLI::App& command, const std::string& word) {
  std::vector<std::string> known;
  if (word.starts_with('-')) {
    for (const CLI::Option* option : command.get_options()) {
      if (option->nonpositional()) known.push_back(option->get_name());
    }
    return DescribeUnknown("option", word.substr(0, word.find('=')), known);
  }
  for (const CLI::App* child : command.get_subcommands({})) known.push_back(child->get_name());
  return known.empty() ? fmt::format("`{}` needs an option before it", word)
                       : DescribeUnknown("command", word, known);
}

}  // namespace

std::string DescribeUsageError(const CLI::App* program, const CLI::Error& error) {
  const CLI::App* command = program;
  std::string path = program->get_name();
  while (command->remaining().empty() && !command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += ' ' + command->get_name();
  }
  const std::vector<std::string> strays = command->remaining();
  return fmt::format("needlepoint: {}\n`{} --help` shows the usage.\n",
                     strays.empty() ? error.what() : DescribeStray(*command, strays.front()), path);
}

}  // namespace needlepoint::cli
