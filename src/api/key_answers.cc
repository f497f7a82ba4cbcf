#include "api/key_answers.h"

#include <algorithm>

#include "delivery/groups.h"

namespace needlepoint::api {

std::shared_ptr<const KeyAnswers> KeyAnswers::ForAlerts(const delivery::ResultView& result) {
  const std::optional<delivery::Groups> groups = delivery::GroupRows(result);
  return std::make_shared<const KeyAnswers>(groups ? groups->result : result);
}

KeyAnswers::KeyAnswers(const delivery::ResultView& result)
    : window_(result.json().value("window", Window{0})), covered_(result) {
  rows_.reserve(result.rows().size() + result.AlarmingSuspects().size());
  for (const bool suspected : {false, true}) {
    for (const delivery::Json& row : suspected ? result.AlarmingSuspects() : result.rows())
      rows_.push_back({result.KeyOf(row).dump(), result.ValuesOf(row).dump(), suspected});
  }
  std::ranges::stable_sort(rows_, {}, &Row::key);
}

std::string KeyAnswers::Of(const std::string& key) const {
  const bool exact = !covered_.Contains(delivery::Json::parse(key));
  const auto row = std::ranges::lower_bound(rows_, key, {}, &Row::key);
  const bool found = row != rows_.end() && row->key == key && !(row->suspected && exact);
  const bool suspected = found && row->suspected;
  const char* answer = found && !suspected ? "present" : exact ? "absent" : "unknown";
  delivery::Json values;
  for (auto same = row;
       found && same != rows_.end() && same->key == key && same->suspected == suspected; ++same)
    values = delivery::LargerOfEach(delivery::Json::parse(same->values), values);
  return fmt::format(R"({{"window":{},"answer":"{}","exact":{},"suspected":{},"values":{}}})",
                     window_, answer, exact, suspected, values.dump());
}

}  // namespace needlepoint::api
