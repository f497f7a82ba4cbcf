#include "cli/past_question.h"

#include <utility>

#include "cli/terminal.h"
#include "past/limits.h"

namespace needlepoint::cli {
namespace {

constexpr int kMostFruitlessAsks = 4;

api::QueryString ParametersOf(const PastOptions& options) {
  api::QueryString parameters = {{"from", options.from}};
  if (options.to) parameters.emplace_back("to", *options.to);
  if (options.windows) parameters.emplace_back("windows", std::to_string(*options.windows));
  if (options.total) parameters.emplace_back("total", "true");
  if (options.one_in > 1) parameters.emplace_back("one_in", std::to_string(options.one_in));
  return parameters;
}

std::string ProgressText(const api::Json& page) {
  return fmt::format("Read {} of {} windows{}", GroupDigits(page.value("windows_done", 0)),
                     GroupDigits(page.value("windows", 0)),
                     page.value("awaits_budget", false) ? "; waiting for spare budget" : "");
}

}  // namespace

CLI::Option* AddPastOptions(CLI::App& command, PastOptions& options) {
  CLI::Option* from =
      command.add_option("--from", options.from, "Ask the recording from this time, age or window")
          ->type_name("TIME")
          ->check([](const std::string& text) { return text.empty() ? "it needs a time" : ""; });
  command.add_option("--to", options.to, "Likewise; by default the last window that has closed")
      ->type_name("TIME")
      ->needs(from);
  command.add_option("--windows", options.windows, "With --from: how many windows to cover")
      ->type_name("N")
      ->check(CLI::Range(int64_t{1}, past::kMostWindows).description(""))
      ->needs(from);
  return from;
}

absl::Status AskAboutPast(const Remote& remote, const std::vector<query::SourceFile>& sources,
                          const PastOptions& options,
                          const std::function<absl::Status(const api::Json& result)>& take) {
  NP_ASSIGN_OR_RETURN(const auto client, remote.Connect());
  const api::Json body = api::Json::parse(api::FormatChangeRequest({.sources = sources}));
  PastOptions rest = options;
  ProgressLine progress;
  for (int fruitless = 0; fruitless < kMostFruitlessAsks; ++fruitless) {
    NP_ASSIGN_OR_RETURN(const api::Json question, client->Post({"past"}, body, ParametersOf(rest)));
    if (question.contains("begins")) {
      fmt::print(stderr,
                 "needlepoint: the cluster began later, so this covers only the time from {}\n",
                 question.value("begins", ""));
    }
    const Window last = question.value("last_window", Window{0});
    rest = {std::to_string(question.value("first_window", Window{0})), std::to_string(last),
            std::nullopt, options.total, options.one_in};
    for (api::Json next = 0; true;) {
      const absl::StatusOr<api::Json> page =
          client->Get({"past", question.value("id", "")}, {{"after", next.dump()}});
      if (absl::IsNotFound(page.status())) break;
      NP_RETURN_IF_ERROR(page.status());
      for (const api::Json& result : page->at("items")) {
        progress.Clear();
        NP_RETURN_IF_ERROR(take(result));
        const Window window = result.at("window");
        if (window == last) return absl::OkStatus();
        rest.from = std::to_string(window + 1);
        fruitless = 0;
      }
      progress.Show(ProgressText(*page));
      next = page->at("next");
    }
  }
  return absl::UnavailableError("the planners keep losing the question");
}

}  // namespace needlepoint::cli
