#include "delivery/result_view.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "base/period.h"
#include "delivery/typed_key.h"
#include "packet/field.h"
#include "packet/prefix.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kOverThreshold = "suspects_over_threshold";
constexpr const char* kSwitchColumn = "switch";
const Json kNoRows = Json::array();

std::set<std::string> NamesIn(const Json& result, const char* field) {
  std::set<std::string> names;
  for (const Json& name : result.value(field, Json::array())) {
    if (name.is_string()) names.insert(name.get<std::string>());
  }
  return names;
}

bool IsAtOneOf(const std::set<std::string>& switches, const Json& row) {
  const auto cell = row.find(kSwitchColumn);
  return cell != row.end() && cell->is_string() &&
         switches.contains(cell->get_ref<const std::string&>());
}

std::optional<Prefix> AsPrefix(const Json& value) {
  return value.is_string() ? ParsePrefix(value.get_ref<const std::string&>()) : std::nullopt;
}

// A key that a person typed is text, whatever the column holds.
std::optional<int64_t> AsNumber(const Json& value) {
  int64_t number = 0;
  if (value.is_number_integer()) return value.get<int64_t>();
  if (value.is_string() && absl::SimpleAtoi(value.get<std::string>(), &number)) return number;
  return std::nullopt;
}

bool Same(const Json& cell, const Json& value) {
  if (cell.is_number()) return AsNumber(cell) == AsNumber(value);
  if (cell.is_null()) return value.is_null() || value == "null";
  const std::optional<Prefix> prefix = AsPrefix(cell);
  return cell == value || (prefix && prefix == AsPrefix(value));
}

// `pattern` is a value, a prefix or a range; so is `inner` when two entries are compared.
bool Holds(const Json& pattern, const Json& inner) {
  if (pattern.is_array() && pattern.size() == 2) {
    const bool is_range = inner.is_array() && inner.size() == 2;
    const std::optional<int64_t> low = AsNumber(is_range ? inner[0] : inner);
    const std::optional<int64_t> high = AsNumber(is_range ? inner[1] : inner);
    return (pattern[0].is_null() || (low && pattern[0] <= *low)) &&
           (pattern[1].is_null() || (high && pattern[1] >= *high));
  }
  const std::optional<Prefix> outer = AsPrefix(pattern);
  const std::optional<Prefix> prefix = AsPrefix(inner);
  return outer && prefix ? outer->Contains(*prefix) : Same(pattern, inner);
}

// A person may type an address for a column of prefixes, or a prefix for one of addresses.
bool Meets(const Json& pattern, const Json& typed) {
  const std::optional<Prefix> a = AsPrefix(pattern);
  const std::optional<Prefix> b = AsPrefix(typed);
  return a && b ? a->Overlaps(*b) : Holds(pattern, typed);
}

bool MayCover(const Json& patterns, const Json& key) {
  for (const auto& [column, pattern] : patterns.items()) {
    if (key.contains(column) && !Meets(pattern, key[column])) return false;
  }
  return true;
}

// Each column has [low, high], where null is open.
void Widen(Json& bounds, const Json& others) {
  for (auto& [column, range] : bounds.items()) {
    const Json other = others.value(column, Json{nullptr, nullptr});
    for (const int end : {0, 1}) {
      if (range[end].is_null()) continue;
      if (other[end].is_null() || (end == 0 ? other[end] < range[end] : other[end] > range[end])) {
        range[end] = other[end];
      }
    }
  }
}

// Of entries that may cover the key.
std::vector<const Json*> Narrowest(std::vector<const Json*> entries, const Json& key) {
  std::vector<const Json*> whole;  // The keys of those that cover all that the key can mean.
  for (const Json* entry : entries) {
    if (AllHold((*entry)["keys"], key)) whole.push_back(&(*entry)["keys"]);
  }
  std::erase_if(entries, [&](const Json* entry) {
    const Json& keys = (*entry)["keys"];
    return std::ranges::any_of(
        whole, [&](const Json* other) { return AllHold(keys, *other) && !AllHold(*other, keys); });
  });
  return entries;
}

std::optional<Json> JoinNarrowest(const std::vector<const Json*>& entries, const Json& key) {
  std::optional<Json> joined;
  for (const Json* entry : Narrowest(entries, key)) {
    if (!joined) joined = *entry;
    if ((*joined)["keys"] != (*entry)["keys"] && !AllHold((*joined)["keys"], key))
      (*joined)["keys"] = key;
    Widen((*joined)["bounds"], entry->value("bounds", Json::object()));
  }
  return joined;
}

std::vector<const Json*> EntriesThatMayCover(const Json& affected, const Json& key) {
  std::vector<const Json*> entries;
  for (const Json& entry : affected) {
    if (MayCover(entry["keys"], key)) entries.push_back(&entry);
  }
  return entries;
}

std::string ValuesIn(const std::map<std::string, int>& shape, const Json& cells) {
  std::string values;
  for (const auto& [column, length] : shape) {
    const Json cell = cells.value(column, Json());
    const std::optional<Prefix> prefix = AsPrefix(cell);
    values += (prefix ? FormatPrefix(prefix->Truncated(length)) : cell.dump()) + ',';
  }
  return values;
}

}  // namespace

bool AllHold(const Json& patterns, const Json& inner) {
  for (const auto& [column, pattern] : patterns.items()) {
    if (!inner.contains(column) || !Holds(pattern, inner[column])) return false;
  }
  return true;
}

Json LargerOfEach(Json values, const Json& others) {
  for (auto& [column, value] : values.items()) {
    if (others.contains(column) && others[column] > value) value = others[column];
  }
  return values;
}

absl::StatusOr<ResultView> ResultView::Parse(const std::string& line) {
  return Of(Json::parse(line, nullptr, false));
}

absl::StatusOr<ResultView> ResultView::Of(Json json) {
  const auto all = [&](const char* name, const auto& test) {
    return json.contains(name) && json[name].is_array() && std::ranges::all_of(json[name], test);
  };
  if (!all("keys", std::mem_fn(&Json::is_string)) || !all("rows", std::mem_fn(&Json::is_object)) ||
      !all("affected", [](const Json& entry) { return entry.contains("keys"); }) ||
      ((json.contains(kOverThreshold) || json.contains("suspects")) &&
       !all("suspects", std::mem_fn(&Json::is_object)))) {
    return absl::DataLossError("a stored result is damaged");
  }
  return ResultView(std::move(json));
}

ResultView::ResultView(Json json)
    : json_(std::move(json)),
      drained_(NamesIn(json_, "drained")),
      partly_drained_(NamesIn(json_, "partly_drained")),
      cut_short_(NamesIn(json_, "cut_short")),
      back_from_drain_(NamesIn(json_, "back_from_drain")) {
  if (Suspects().empty() || !Suspects().front().contains(kSwitchColumn)) return;
  const std::set<std::string> missing = MissingSwitches();
  for (const Json& row : Suspects()) {
    if (!IsAtOneOf(missing, row)) continue;
    const Json values = ValuesOf(row);
    if (!values.empty() && std::ranges::all_of(values, [](const Json& n) { return n == 0; }))
      silent_suspects_.push_back(row);
  }
}

bool ResultView::LinkFailedIn(Window first, Window last) const {
  const auto links = json_.find("link_down_since");
  return links != json_.end() && std::any_of(links->begin(), links->end(), [&](const Json& since) {
           return since.is_number_integer() && first <= since.get<Window>() &&
                  since.get<Window>() <= last;
         });
}

std::set<std::string> ResultView::DrainedEarlier() const {
  return NamesIn(json_, "drained_earlier");
}

bool ResultView::MayComeFromUndrain(const std::string& key) const {
  if (back_from_drain_.empty()) return false;
  const Json columns = Json::parse(key, nullptr, false);
  return !columns.contains(kSwitchColumn) || IsAtOneOf(back_from_drain_, columns);
}

bool ResultView::IsOfDrainedSwitch(const Json& row) const {
  return !drained_.empty() && IsAtOneOf(drained_, row) && !IsAtOneOf(partly_drained_, row);
}

bool ResultView::IsCutShort(const Json& row) const {
  return !cut_short_.empty() && IsAtOneOf(cut_short_, row);
}

const Json& ResultView::AlarmingSuspects() const {
  return json_.value(kOverThreshold, Json()) == true ? Suspects() : silent_suspects_;
}

const Json& ResultView::Suspects() const {
  return json_.contains("suspects") ? json_["suspects"] : kNoRows;
}

const Json* ResultView::SoleEstimate() const {
  if (!json_.contains("sampled") || !json_["sampled"].contains("estimate")) return nullptr;
  const Json& estimate = json_["sampled"]["estimate"];
  const auto is_sampled = [](const Json& entry) {
    return entry.value("reason", Json()) == "sampled";
  };
  const bool is_sole = estimate.is_array() && std::ranges::all_of(estimate, &Json::is_object) &&
                       std::ranges::all_of(json_["affected"], is_sampled);
  return is_sole ? &estimate : nullptr;
}

Window ResultView::AwaitedWindows() const {
  if (!json_.contains("sampled") || !json_["sampled"].contains("awaited_windows")) return 0;
  const Json& windows = json_["sampled"]["awaited_windows"];
  return windows.is_number_unsigned() ? windows.get<uint32_t>() : 0;
}

Nanos ResultView::Length() const {
  const Json seconds = json_.value("seconds", Json());
  const double length = seconds.is_number() ? seconds.get<double>() * kSecond : 0;
  return std::llround(std::clamp<double>(length, 0, kLongestQueryWindow));
}

std::set<std::string> ResultView::MissingSwitches() const {
  std::set<std::string> names;
  for (const Json& entry : json_["affected"]) {
    if (!entry.contains("switches")) continue;
    for (const Json& name : entry["switches"]) {
      if (name.is_string()) names.insert(name.get_ref<const std::string&>());
    }
  }
  for (const Json& name : json_.value("missing_earlier", Json::array())) {
    if (name.is_string()) names.erase(name.get<std::string>());
  }
  return names;
}

Json ResultView::KeyOf(const Json& row) const {
  Json key = Json::object();
  for (const std::string column : json_["keys"]) key[column] = row.value(column, Json());
  return key;
}

Json ResultView::ValuesOf(const Json& row) const {
  Json values = row;
  for (const std::string column : json_["keys"]) values.erase(column);
  return values;
}

std::optional<Json> ResultView::Covering(const Json& key) const {
  return JoinNarrowest(EntriesThatMayCover(json_["affected"], key), key);
}

// Text can hold anything, so it stands for an unknown type.
Type ResultView::TypeOf(const std::string& column) const {
  const auto known = std::ranges::find(columns_, column, &query::Column::name);
  if (known != columns_.end()) return known->type;
  if (const std::optional<Field> field = FindField(column)) return Info(*field).type;
  std::set<Type> types;
  const auto note = [&](const Json& cells) {
    const Json cell = cells.value(column, Json());
    if (cell.is_null()) return;
    types.insert(!cell.is_string() ? Type::kNumber : AsPrefix(cell) ? Type::kPrefix : Type::kText);
  };
  for (const Json& row : rows()) note(row);
  for (const Json& row : json_.value("suspects", Json::array())) note(row);
  for (const Json& entry : json_["affected"]) note(entry["keys"]);
  return types.size() == 1 ? *types.begin() : Type::kText;
}

Json ResultView::RowsWith(const Json& rows, std::span<const Json> keys) const {
  std::set<std::string> texts;
  for (const query::Column& column : KeyColumns()) {
    if (column.type == Type::kText) texts.insert(column.name);
  }
  const auto has = [&](const Json& row, const Json& key) {
    for (const auto& [column, value] : key.items()) {
      const Json cell = row.value(column, Json());
      if (cell.is_string() && texts.contains(column) ? cell != value : !Meets(cell, value))
        return false;
    }
    return true;
  };
  Json found = Json::array();
  for (const Json& row : rows) {
    if (std::ranges::any_of(keys, [&](const Json& key) { return has(row, key); }))
      found.push_back(row);
  }
  return found;
}

std::vector<query::Column> ResultView::KeyColumns() const {
  std::vector<query::Column> columns;
  for (const std::string name : json_["keys"]) columns.push_back({name, TypeOf(name)});
  return columns;
}

absl::StatusOr<Json> ResultView::ParseKey(const std::string& text) const {
  NP_ASSIGN_OR_RETURN(std::vector<Json> readings, ReadingsOfKey(KeyColumns(), text));
  return Likeliest(std::move(readings));
}

Json ResultView::Likeliest(std::vector<Json> readings) const {
  if (readings.size() == 1) return readings.front();
  for (const char* list : {"rows", "suspects"}) {
    for (const Json& key : readings) {
      if (json_.contains(list) && !RowsWith(json_[list], {&key, 1}).empty()) return key;
    }
  }
  std::ranges::stable_sort(readings, {}, [](const Json& key) { return key.dump().size(); });
  const auto covered =
      std::ranges::find_if(readings, [this](const Json& key) { return Covering(key).has_value(); });
  return covered == readings.end() ? readings.front() : *covered;
}

Json ResultView::Why(const Json& key) const {
  Json rows = RowsWith(json_["rows"], {&key, 1});
  const std::optional<Json> entry = Covering(key);
  Json why = {{"query", json_.value("query", Json())},
              {"version", json_.value("version", Json())},
              {"window", json_.value("window", Json())},
              {"key", key},
              {"answer", !rows.empty() ? "present"
                         : entry       ? "unknown"
                                       : "absent"},
              {"exact", !entry && !json_.contains("sampled")},
              {"rows", std::move(rows)}};
  if (entry) why["affected"] = *entry;
  if (json_.contains("suspects")) why["suspects"] = RowsWith(json_["suspects"], {&key, 1});
  for (const char* name : {"seconds", "drained"}) {
    if (json_.contains(name)) why[name] = json_[name];
  }
  return why;
}

Json ResultView::NarrowedTo(std::vector<Json> readings) const {
  if (readings.front().size() == json_["keys"].size()) readings.assign(1, Likeliest(readings));
  std::set<const Json*> entries;
  for (const Json& key : readings) {
    for (const Json* entry : Narrowest(EntriesThatMayCover(json_["affected"], key), key))
      entries.insert(entry);
  }
  Json narrowed;
  for (const auto& [name, value] : json_.items()) {
    const bool has_rows = name == "rows" || name == "suspects";
    narrowed[name] = has_rows             ? RowsWith(value, readings)
                     : name == "affected" ? Json::array()
                                          : value;
  }
  const bool sampled = json_.contains("sampled") && json_["sampled"].contains("estimate");
  if (sampled) narrowed["sampled"]["estimate"] = RowsWith(json_["sampled"]["estimate"], readings);
  narrowed["status"] = entries.empty() && !sampled ? "exact" : "degraded";
  for (const Json* entry : entries) narrowed["affected"].push_back(*entry);
  return narrowed;
}

CoveredKeys::CoveredKeys(const ResultView& result) {
  size_t place = 0;
  for (const Json& entry : result.json()["affected"]) {
    const Json& patterns = entry["keys"];
    Shape shape;
    Json ranges;
    for (const auto& [column, pattern] : patterns.items()) {
      if (pattern.is_array()) {
        ranges[column] = pattern;
      } else {
        shape[column] = AsPrefix(pattern).value_or(Prefix()).length;
      }
    }
    entries_[shape].push_back({ValuesIn(shape, patterns), std::move(ranges), place++});
  }
  for (auto& [shape, entries] : entries_) std::ranges::sort(entries, {}, &Entry::values);
}

std::optional<Json> CoveredKeys::Covering(const ResultView& result, const Json& key) const {
  std::vector<const Json*> found;
  for (const auto& [shape, entries] : entries_) {
    for (const Entry& entry :
         std::ranges::equal_range(entries, ValuesIn(shape, key), {}, &Entry::values)) {
      if (MayCover(entry.ranges, key)) found.push_back(&result.json()["affected"][entry.place]);
    }
  }
  return JoinNarrowest(found, key);
}

bool CoveredKeys::Contains(const Json& key) const {
  return std::ranges::any_of(entries_, [&](const auto& alike) {
    return std::ranges::any_of(
        std::ranges::equal_range(alike.second, ValuesIn(alike.first, key), {}, &Entry::values),
        [&](const Entry& entry) { return MayCover(entry.ranges, key); });
  });
}

}  // namespace needlepoint::delivery
