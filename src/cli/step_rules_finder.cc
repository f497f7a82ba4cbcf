#include "cli/step_rules_finder.h"

#include <utility>

namespace needlepoint::cli {

StepRulesFinder::StepRulesFinder(api::Client& client, std::string name, const api::Json& running)
    : client_(client), name_(std::move(name)) {
  if (!running.is_object()) return;
  running_version_ = running.value("version", int64_t{0});
  running_ = {running.value("not_sums", std::set<std::string>()),
              running.value("keys_repeat", false), running.value("sums", std::set<std::string>())};
}

// A token that is limited to a label may not read them.
void StepRulesFinder::ReadChanges() {
  std::vector<api::Json>& changes = changes_.emplace();
  for (api::Json after = std::to_string(INT64_MAX); after.is_string();) {
    absl::StatusOr<api::Json> page =
        client_.Get({"change-log"}, {{"after", after.get<std::string>()}, {"name", name_}});
    if (!page.ok()) return;
    for (api::Json& change : (*page)["items"]) {
      if (change.value("subject", "") == "query") changes.push_back(std::move(change));
    }
    after = (*page)["next"];
  }
}

std::optional<api::StepRules> StepRulesFinder::For(int64_t version, Window window) {
  if (version == running_version_) return running_;
  if (!changes_) ReadChanges();
  std::string text;
  for (const api::Json& change : changes_.value_or(std::vector<api::Json>())) {
    const bool came_later = change.value("window", Window{0}) > window;
    if (std::string own = change.value(came_later ? "earlier_text" : "text", ""); !own.empty())
      text = std::move(own);
    if (!came_later) break;
  }
  const std::optional<api::StepRules> logged = api::StepRulesOf(text);
  return logged ? logged : running_;
}

}  // namespace needlepoint::cli
