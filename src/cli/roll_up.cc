#include "cli/roll_up.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/time_format.h"
#include "packet/prefix.h"

namespace needlepoint::cli {
namespace {

using Json = delivery::Json;

constexpr absl::int128 kOpen = absl::MakeInt128(int64_t{1} << 32, 0);
constexpr int64_t kMost = std::numeric_limits<int64_t>::max();

absl::int128 EndOf(const Json& number, absl::int128 open) {
  return number.is_number_integer() ? absl::int128(number.get<int64_t>()) : open;
}

int64_t Saturated(absl::int128 number) {
  return static_cast<int64_t>(std::clamp<absl::int128>(number, -kMost, kMost));
}

Json SecondsIn(Nanos length) {
  return length % kSecond == 0 ? Json(length / kSecond) : Json(ToSeconds(length));
}

// A prefix may be one key or cover many, and a result does not say which.
bool NamesOneKey(const Json& patterns, const Json& key_columns) {
  return patterns.size() == key_columns.size() &&
         std::ranges::none_of(patterns, [](const Json& pattern) {
           if (!pattern.is_string()) return pattern.is_array();
           const auto& text = pattern.get_ref<const std::string&>();
           return text.find('/') != std::string::npos && ParsePrefix(text).has_value();
         });
}

// The smallest number that `rank` of the steps do not exceed, if `usual` were their values but for
// those in `replaced`, whose place `own` takes. It takes no time for the steps that lack a key.
int64_t AtRank(int64_t rank, const std::vector<int64_t>& usual, std::vector<int64_t> replaced,
               std::vector<int64_t> own) {
  std::ranges::sort(replaced);
  std::ranges::sort(own);
  const auto up_to = [](const std::vector<int64_t>& sorted, int64_t number) {
    return std::ranges::upper_bound(sorted, number) - sorted.begin();
  };
  const auto is_short = [&](int64_t number) {
    return up_to(usual, number) - up_to(replaced, number) + up_to(own, number) < rank;
  };
  const auto first_enough = [&](const std::vector<int64_t>& sorted) {
    const auto found = std::ranges::partition_point(sorted, is_short);
    return found == sorted.end() ? kMost : *found;
  };
  return std::min(first_enough(usual), first_enough(own));
}

}  // namespace

void RollUp::Sum::Add(const Sum& other, int sign) {
  by_column.resize(std::max(by_column.size(), other.by_column.size()));
  for (size_t i = 0; i < other.by_column.size(); ++i) {
    by_column[i].low += sign * other.by_column[i].low;
    by_column[i].high += sign * other.by_column[i].high;
  }
  unbounded += sign * other.unbounded;
}

RollUp::Range RollUp::Sum::At(size_t column) const {
  const Range known = column < by_column.size() ? by_column[column] : Range();
  return {known.low - unbounded * kOpen, known.high + unbounded * kOpen};
}

absl::Status RollUp::CheckShape(const delivery::ResultView& result) {
  const Json& json = result.json();
  if (find_rules_ && (latest_.is_null() || latest_["version"] != json.value("version", Json())))
    rules_ = find_rules_(result.Version(), json.value("window", Window{0}));
  Json values = result.rows().empty() ? Json::object() : result.ValuesOf(result.rows()[0]);
  if (!result.rows().empty() && values.empty())
    return BadInput("the query's rows have no values to add up");
  if (values.empty() && result.HasKeysInDoubt())
    values = json["affected"][0].value("bounds", values);
  std::vector<std::string> columns;
  for (const auto& [name, value] : values.items()) {
    if (rules_.AddsUp(name)) {
      columns.push_back(name);
    } else {
      left_out_.insert(name);
    }
  }
  if (columns.empty() && !values.empty()) {
    return BadInput(
        "only counts and sums of packets add up over steps, and `{}` is not known to be one",
        fmt::join(left_out_, "`, `"));
  }
  if (columns_.empty()) columns_ = columns;
  if ((!latest_.is_null() && latest_["keys"] != json["keys"]) ||
      (!result.rows().empty() && !std::ranges::is_permutation(columns, columns_))) {
    return BadInput("an edit changed the query's columns by {}: ask for the times apart",
                    json.value("start", ""));
  }
  for (const char* field : {"query", "version", "labels", "keys"})
    latest_[field] = json.value(field, Json());
  return absl::OkStatus();
}

// `values` has a number or [low, high] for each column. A key that is not certain may be no row.
RollUp::Sum RollUp::SumOf(const Json& values, bool is_certain) {
  Sum sum{.unbounded = columns_.empty() ? 1 : 0};
  for (const std::string& column : columns_) {
    const Json value = values.value(column, Json());
    const bool is_range = value.is_array() && value.size() == 2;
    Range range{EndOf(is_range ? value[0] : value, -kOpen),
                EndOf(is_range ? value[1] : value, kOpen)};
    if (!is_certain) range = {std::min(range.low, {0}), std::max(range.high, {0})};
    sum.by_column.push_back(range);
  }
  return sum;
}

// An entry bounds each row of a key, and does not say how many it has besides these.
RollUp::Sum RollUp::SumInDoubt(const Json& entry, int64_t rows) {
  Sum sum = SumOf(entry.value("bounds", Json::object()), rows > 0);
  if (!rules_.keys_repeat) return sum;
  for (Range& range : sum.by_column) {
    range = {range.low < 0 ? -kOpen : range.low * rows, range.high > 0 ? kOpen : range.high * rows};
  }
  return sum;
}

void RollUp::Take(const delivery::ResultView& result) {
  const Json& affected = result.json()["affected"];
  struct Named {
    Json key;
    int64_t rows = 0;
    Sum sum;
  };
  absl::flat_hash_map<std::string, Named> named;
  const auto name = [&](const Json& key) -> Named& {
    return named.try_emplace(key.dump(), Named{key}).first->second;
  };
  for (const Json& row : result.rows()) {
    Named& own = name(result.KeyOf(row));
    own.sum.Add(SumOf(row, /*is_certain=*/true));
    rules_.keys_repeat |= ++own.rows > 1;
  }
  Sum others;  // Holds any key that this result does not name.
  for (const Json& entry : affected) {
    if (NamesOneKey(entry["keys"], latest_["keys"])) {
      name(result.KeyOf(entry["keys"]));
      continue;
    }
    const Sum one = SumInDoubt(entry, 0);
    others.by_column.resize(one.by_column.size());
    others.unbounded = one.unbounded;
    for (size_t i = 0; i < one.by_column.size(); ++i) {
      others.by_column[i] = {std::min(others.by_column[i].low, one.by_column[i].low),
                             std::max(others.by_column[i].high, one.by_column[i].high)};
    }
  }
  open_.others.Add(others);
  const delivery::CoveredKeys covered(result);
  for (const auto& [text, own] : named) {
    const std::optional<Json> doubt = covered.Covering(result, own.key);
    Tally::Key& total = open_.keys[text];
    total.own.Add(doubt ? SumInDoubt(*doubt, own.rows) : own.sum);
    total.own.Add(others, -1);
    total.is_row |= own.rows > 0;
  }
  if (open_.reason.empty() && !affected.empty()) open_.reason = affected[0].value("reason", "");
  open_.drained.insert(result.Drained().begin(), result.Drained().end());
  open_.chance += result.json().value("sampled", Json::object()).value("chance", 0.0);
}

void RollUp::KeepStep() {
  for (auto& [key, total] : open_.keys) {
    own_by_step_[key].emplace_back(others_by_step_.size(), std::move(total.own));
    all_.keys[key].is_row |= total.is_row;
  }
  others_by_step_.push_back(open_.others);
  if (all_.reason.empty()) all_.reason = open_.reason;
  all_.drained.merge(open_.drained);
  all_.chance += open_.chance;
}

void RollUp::AdvanceTo(Nanos time, bool is_gap, std::vector<Json>& ended) {
  while (reached_ < time) {
    if (is_gap) {
      ++open_.others.unbounded;
      open_.reason = "deadline";
    }
    reached_ = std::min(time, (reached_ / step_ + 1) * step_);
    if (reached_ % step_ != 0) continue;
    percent_ ? KeepStep() : ended.push_back(Render(open_, reached_ - step_, reached_));
    open_ = {};
  }
}

absl::StatusOr<std::vector<Json>> RollUp::Add(const std::string& line) {
  NP_ASSIGN_OR_RETURN(const auto result, delivery::ResultView::Parse(line));
  const Nanos start = ParseInstant(result.json().value("start", "")).value_or(0);
  const Window window = result.json().value("window", Window{0});
  if (start <= 0 || window <= 0) return absl::DataLossError("a stored result has no time");
  cluster_window_ = result.Length() > 0 ? (start + result.Length()) / (window + 1) : start / window;
  const Nanos length = std::max(result.Length(), cluster_window_);
  if (cluster_window_ == 0 || step_ % length != 0)
    return BadInput("--step must be a multiple of the query's window, {}", FormatDuration(length));
  std::vector<Json> ended;
  if (first_ == kNever) reached_ = first_ = (start + step_ - 1) / step_ * step_;
  // After an edit to a longer window, its first result may overlap what has been counted.
  if (start < reached_) return ended;
  NP_RETURN_IF_ERROR(CheckShape(result));
  AdvanceTo(start, /*is_gap=*/true, ended);
  Take(result);
  AdvanceTo(start + length, /*is_gap=*/false, ended);
  return ended;
}

RollUp::Span RollUp::Covered() const {
  return first_ == kNever ? Span{} : Span{first_, reached_ / step_ * step_};
}

std::pair<int64_t, int64_t> RollUp::Lacking() const {
  const auto whole_steps = [&](Nanos from, Nanos until) {
    return std::max<int64_t>(until / step_ - (from + step_ - 1) / step_, 0);
  };
  return {whole_steps(asked_.from, std::min(asked_.until, Covered().from)),
          whole_steps(std::max(asked_.from, Covered().until), asked_.until)};
}

std::optional<Json> RollUp::Finish() {
  const int64_t steps = std::ssize(others_by_step_);
  if (steps == 0) return std::nullopt;
  const auto [before, after] = Lacking();
  const int64_t all_steps = before + steps + after;
  if (all_steps > steps) all_.reason = "deadline";
  const int64_t millionths = std::llround(*percent_ * 1e4);
  const int64_t rank_of_all = std::max<int64_t>((millionths * all_steps + 999'999) / 1'000'000, 1);
  all_.others.by_column.resize(columns_.size());
  for (size_t column = 0; column < columns_.size(); ++column) {
    for (const auto end : {&Range::low, &Range::high}) {
      // The lacking steps may be the smallest, or the largest.
      const int64_t rank = end == &Range::low ? rank_of_all - before - after : rank_of_all;
      if (rank < 1 || rank > steps) {
        all_.others.by_column[column].*end = rank < 1 ? -kOpen : kOpen;
        continue;
      }
      const auto others_in = [&](size_t step) { return others_by_step_[step].At(column).*end; };
      std::vector<int64_t> usual;
      usual.reserve(steps);
      for (int64_t step = 0; step < steps; ++step) usual.push_back(Saturated(others_in(step)));
      std::ranges::sort(usual);
      all_.others.by_column[column].*end = usual[rank - 1];
      for (const auto& [key, sums] : own_by_step_) {
        std::vector<int64_t> replaced;
        std::vector<int64_t> own;
        for (const auto& [step, sum] : sums) {
          replaced.push_back(Saturated(others_in(step)));
          own.push_back(Saturated(others_in(step) + sum.At(column).*end));
        }
        std::vector<Range>& total = all_.keys[key].own.by_column;
        total.resize(columns_.size());
        total[column].*end =
            absl::int128(AtRank(rank, usual, std::move(replaced), std::move(own))) -
            usual[rank - 1];
      }
    }
  }
  if (columns_.empty()) all_.others.unbounded = all_.reason.empty() ? 0 : 1;
  Json result = Render(all_, first_ - before * step_, first_ + (steps + after) * step_);
  result["percentile"] = {
      {"percent", *percent_}, {"steps", all_steps}, {"seconds", SecondsIn(step_)}};
  return result;
}

Json RollUp::Render(const Tally& tally, Nanos start, Nanos end) const {
  Json rows = Json::array();
  Json affected = Json::array();
  const auto shown = [](absl::int128 number) {
    return std::abs(Saturated(number)) == kMost ? Json() : Json(Saturated(number));
  };
  const auto bounds_of = [&](const Sum& sum) {
    Json bounds = Json::object();
    for (size_t i = 0; i < columns_.size(); ++i)
      bounds[columns_[i]] = {shown(sum.At(i).low), shown(sum.At(i).high)};
    return bounds;
  };
  const auto is_exact = [](const Json& bounds) {
    return std::ranges::all_of(
        bounds, [](const Json& range) { return range[0] == range[1] && !range[0].is_null(); });
  };
  const auto doubt = [&](const Json& key, const Json& bounds) {
    // With no reason, only a sum that is too large is in doubt.
    const std::string reason = tally.reason.empty() ? "overflow" : tally.reason;
    affected.push_back({{"keys", key}, {"reason", reason}, {"bounds", bounds}});
  };
  const bool others_are_zero = tally.others.unbounded == 0 && is_exact(bounds_of(tally.others));
  std::vector<std::string> names;
  names.reserve(tally.keys.size());
  for (const auto& [name, key] : tally.keys) names.push_back(name);
  std::ranges::sort(names);
  for (const std::string& name : names) {
    const Tally::Key& total = tally.keys.at(name);
    Sum sum = total.own;
    sum.Add(tally.others);
    const Json bounds = bounds_of(sum);
    Json key = Json::parse(name);
    if (!is_exact(bounds) || !others_are_zero || !total.is_row) doubt(key, bounds);
    for (const auto& [column, range] : bounds.items()) key[column] = range[0];
    if (total.is_row) rows.push_back(std::move(key));
  }
  if (!others_are_zero && !(latest_["keys"].empty() && !names.empty()))
    doubt(Json::object(), bounds_of(tally.others));
  Json result = {{"query", latest_["query"]},
                 {"version", latest_["version"]},
                 {"window", end / cluster_window_ - 1},
                 {"start", FormatInstant(start)},
                 {"seconds", SecondsIn(end - start)},
                 {"status", affected.empty() && tally.chance == 0 ? "exact" : "degraded"},
                 {"labels", latest_["labels"]},
                 {"keys", latest_["keys"]},
                 {"rows", std::move(rows)},
                 {"affected", std::move(affected)}};
  if (tally.chance > 0) result["sampled"] = {{"chance", std::min(tally.chance, 1.0)}};
  if (!tally.drained.empty()) result["drained"] = tally.drained;
  return result;
}

}  // namespace needlepoint::cli
