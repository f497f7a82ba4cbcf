#include "reference/judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace needlepoint::reference {
namespace {

using query::Affected;
using query::Range;
using query::Result;
using query::Row;
using Columns = std::vector<query::Column>;
using Fault = std::optional<std::string>;

std::string Show(const Row& row, const Columns& columns) {
  std::vector<std::string> cells;
  for (size_t i = 0; i < row.size(); ++i) {
    cells.push_back(columns[i].name + ": " + query::FormatValue(row[i], columns[i].type));
  }
  return fmt::format("{{{}}}", fmt::join(cells, ", "));
}

size_t IndexOf(const std::string& name, const Columns& columns) {
  return std::ranges::find(columns, name, &query::Column::name) - columns.begin();
}

bool Within(const Range& inner, const Range& outer) {
  return inner.low.value_or(INT64_MIN) >= outer.low.value_or(INT64_MIN) &&
         inner.high.value_or(INT64_MAX) <= outer.high.value_or(INT64_MAX);
}

std::optional<Range> AsRange(const std::variant<Value, Range>& key) {
  if (const auto* range = std::get_if<Range>(&key)) return *range;
  const auto* number = std::get_if<int64_t>(&std::get<Value>(key));
  return number != nullptr ? std::optional(Range{*number, *number}) : std::nullopt;
}

// For two entries that cover the same row: whether `outer` covers all that `inner` does.
bool Within(const Affected& inner, const Affected& outer) {
  return std::ranges::all_of(outer.keys, [&](const auto& outer_key) {
    const auto inner_key = inner.keys.find(outer_key.first);
    if (inner_key == inner.keys.end()) return false;
    if (const auto range = AsRange(outer_key.second)) {
      return Within(*AsRange(inner_key->second), *range);
    }
    const auto* prefix = std::get_if<Prefix>(&std::get<Value>(outer_key.second));
    return prefix == nullptr ||
           prefix->Contains(std::get<Prefix>(std::get<Value>(inner_key->second)));
  });
}

bool InsideBounds(const Row& row, const Affected& entry, const Columns& columns) {
  return std::ranges::all_of(entry.bounds, [&](const auto& bound) {
    const auto* number = std::get_if<int64_t>(&row[IndexOf(bound.first, columns)]);
    return number != nullptr ? Within(Range{*number, *number}, bound.second)
                             : !bound.second.low && !bound.second.high;
  });
}

bool InsideANarrowestEntry(const Row& row, const std::vector<const Affected*>& covering,
                           const Columns& columns) {
  return std::ranges::any_of(covering, [&](const Affected* entry) {
    return InsideBounds(row, *entry, columns) &&
           std::ranges::none_of(covering, [&](const Affected* other) {
             return Within(*other, *entry) && !Within(*entry, *other);
           });
  });
}

Fault CheckEntries(const Result& result) {
  const Columns& columns = result.columns;
  for (const Affected& entry : result.affected) {
    for (const auto& [name, key] : entry.keys) {
      const size_t i = IndexOf(name, columns);
      if (i == columns.size() || columns[i].is_value) return name + " is not a key column";
    }
    for (const auto& [name, range] : entry.bounds) {
      if (IndexOf(name, columns) == columns.size()) return name + " has bounds but is no column";
    }
    if (entry.reason == query::Reason::kSwitchMissing && entry.switches.empty()) {
      return "a switch is missing, but none is named";
    }
  }
  return std::nullopt;
}

// Pairs each row that claims lower bounds with a true row of its own that meets them. Rows are a
// bag, so one key may have several; this is bipartite matching by augmenting paths.
class Pairing {
 public:
  explicit Pairing(const std::vector<Row>& truths) : truths_(truths), claims_(truths.size()) {}

  bool Add(const Row& claim) {
    std::vector<bool> tried(truths_.size());
    return Place(claim, tried);
  }

 private:
  // An absent value is less than any other, and the keys are equal.
  static bool Meets(const Row& truth, const Row& claim) {
    return std::equal(claim.begin(), claim.end(), truth.begin(), std::less_equal());
  }

  bool Place(const Row& claim, std::vector<bool>& tried) {
    for (const bool displace : {false, true}) {
      for (size_t i = 0; i < truths_.size(); ++i) {
        if (tried[i] || (claims_[i] != nullptr) != displace || !Meets(truths_[i], claim)) continue;
        tried[i] = true;
        if (displace && !Place(*claims_[i], tried)) continue;
        claims_[i] = &claim;
        return true;
      }
    }
    return false;
  }

  const std::vector<Row>& truths_;
  std::vector<const Row*> claims_;
};

struct RowsOfKey {
  std::vector<Row> claims;
  std::vector<Row> truths;
};

Fault CheckExact(RowsOfKey& rows, const Columns& columns) {
  std::sort(rows.claims.begin(), rows.claims.end());
  std::sort(rows.truths.begin(), rows.truths.end());
  const auto [claim, truth] =
      std::mismatch(rows.claims.begin(), rows.claims.end(), rows.truths.begin(), rows.truths.end());
  const bool extra = claim != rows.claims.end();
  const bool lacking = truth != rows.truths.end();
  if (extra && lacking) return Show(*claim, columns) + " should be " + Show(*truth, columns);
  if (extra) return Show(*claim, columns) + " is not in the true answer";
  if (lacking) return Show(*truth, columns) + " is left out, and no entry covers it";
  return std::nullopt;
}

Fault CheckAffected(const RowsOfKey& rows, const std::vector<const Affected*>& covering,
                    const Columns& columns) {
  Pairing pairing(rows.truths);
  for (const Row& claim : rows.claims) {
    if (pairing.Add(claim)) continue;
    return Show(claim, columns) + " is given as certain, but the truth is " +
           (rows.truths.empty() ? "no such row" : Show(rows.truths[0], columns));
  }
  for (const Row& truth : rows.truths) {
    if (InsideANarrowestEntry(truth, covering, columns)) continue;
    return Show(truth, columns) + " lies outside the bounds of the entry that covers it";
  }
  return std::nullopt;
}

}  // namespace

Row KeyOf(const Row& row, const Columns& columns) {
  Row key;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].is_value) key.push_back(row[i]);
  }
  return key;
}

std::set<Row> KeysOf(const std::vector<Row>& rows, const Result& of) {
  std::set<Row> keys;
  for (const Row& row : rows) keys.insert(KeyOf(row, of.columns));
  return keys;
}

Coverage::Coverage(const Result& result) : result_(result) {
  for (const Affected& entry : result.affected) {
    const Prefix* longest = nullptr;
    size_t column = 0;
    for (size_t i = 0; i < result.columns.size(); ++i) {
      const auto key = entry.keys.find(result.columns[i].name);
      if (key == entry.keys.end()) continue;
      const auto* prefix = std::get_if<Prefix>(std::get_if<Value>(&key->second));
      if (prefix == nullptr || (longest != nullptr && longest->length >= prefix->length)) continue;
      longest = prefix;
      column = i;
    }
    (longest ? by_prefix_[{column, longest->length}][*longest] : without_prefix_).push_back(&entry);
  }
}

Coverage::Entries Coverage::Of(const Row& row) const {
  Entries entries = without_prefix_;
  for (const auto& [place, prefixes] : by_prefix_) {
    const auto* address = std::get_if<Prefix>(&row[place.first]);
    const auto found = address ? prefixes.find(address->Truncated(place.second)) : prefixes.end();
    if (found != prefixes.end()) std::ranges::copy(found->second, std::back_inserter(entries));
  }
  std::erase_if(
      entries, [&](const Affected* entry) { return !query::Covers(*entry, result_.columns, row); });
  return entries;
}

Fault FindFault(const Result& result, const Result& truth) {
  const Columns& columns = truth.columns;
  const auto same = [](const query::Column& a, const query::Column& b) {
    return a.name == b.name && a.is_value == b.is_value;
  };
  if (!std::ranges::equal(result.columns, columns, same)) return "its columns are not the query's";
  if (Fault fault = CheckEntries(result)) return fault;

  std::map<Row, RowsOfKey> by_key;
  for (const Row& row : result.rows) by_key[KeyOf(row, columns)].claims.push_back(row);
  for (const Row& row : truth.rows) by_key[KeyOf(row, columns)].truths.push_back(row);
  const Coverage coverage(result);
  for (auto& [key, rows] : by_key) {
    const auto covering = coverage.Of(rows.claims.empty() ? rows.truths[0] : rows.claims[0]);
    if (Fault fault =
            covering.empty() ? CheckExact(rows, columns) : CheckAffected(rows, covering, columns)) {
      return fault;
    }
  }
  return std::nullopt;
}

}  // namespace needlepoint::reference
