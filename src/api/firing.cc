#include "api/firing.h"

namespace needlepoint::api {
namespace {

std::shared_ptr<const KeyAnswers> AnswersOf(const ResultBoard::Digest& digest) {
  if (digest.answers) return digest.answers;
  const auto result = delivery::ResultView::Parse(digest.record->lines[0]);
  return result.ok() ? KeyAnswers::ForAlerts(*result) : nullptr;
}

}  // namespace

std::string FormatFiring(const Config& config, const delivery::OpenAlerts& open,
                         const std::map<std::string, ResultBoard::Digest>& latest) {
  std::string text = R"({"alerts":[)";
  for (const auto& [query, alerts] : open) {
    const auto answers = latest.contains(query) ? AnswersOf(latest.at(query)) : nullptr;
    for (const auto& [key, alert] : alerts.by_key) {
      if (!alert.started) continue;
      const bool is_known = answers && key != "null" && answers->window() >= alert.announced;
      if (text.back() != '[') text += ',';
      text += fmt::format(R"({{{},"values_window":{},"latest":{}}})",
                          DescribeAlert(config, query, alerts, key, alert), alert.ValuesWindow(),
                          is_known ? answers->Of(key) : "null");
    }
  }
  return text + "]}\n";
}

}  // namespace needlepoint::api
