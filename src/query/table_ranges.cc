#include "query/table_ranges.h"

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "packet/prefix.h"
#include "query/limits.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

std::optional<Prefix> AsAddress(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return text.find('/') == std::string::npos ? ParsePrefix(text) : std::nullopt;
}

// Whether all of the address's bits after so many are ones.
bool EndsItsPrefix(const Prefix& address, int length) {
  const Prefix ones = (address.v6 ? Prefix::V6(~0ULL, ~0ULL) : Prefix::V4(~0U));
  const Prefix mask = ones.Truncated(length);
  return (address.high | mask.high) == ones.high && (address.low | mask.low) == ones.low;
}

// Adds the fewest prefixes that make up the range's part inside `within`.
void Cover(const Prefix& first, const Prefix& last, const Prefix& within,
           std::vector<Prefix>& prefixes) {
  const Prefix low = first.Truncated(within.length);
  const Prefix high = last.Truncated(within.length);
  if (within < low || high < within) return;
  const bool has_start = low < within || (first.high == low.high && first.low == low.low);
  const bool has_end = within < high || EndsItsPrefix(last, within.length);
  if (has_start && has_end) return prefixes.push_back(within);
  for (const bool upper : {false, true}) Cover(first, last, within.Half(upper), prefixes);
}

struct Range {
  absl::uint128 Width() const {
    return absl::MakeUint128(last.high, last.low) - absl::MakeUint128(first.high, first.low);
  }
  std::vector<Prefix> Prefixes() const {
    std::vector<Prefix> prefixes;
    Cover(first, last, Prefix::All(first.v6), prefixes);
    return prefixes;
  }

  Prefix first;
  Prefix last;
};

class RangeExpander {
 public:
  RangeExpander(const std::string& path, const CsvHeader& header,
                const std::vector<std::string>& keys, ReadAllRows read_all, TakeCsvRow take)
      : path_(path), header_(header), read_all_(std::move(read_all)), take_(std::move(take)) {
    for (const std::string& key : keys)
      places_.push_back(std::ranges::find(header.names, key) - header.names.begin());
  }

  absl::Status operator()(uint32_t line, std::span<const std::string> cells) {
    for (const size_t place : places_) {
      NP_ASSIGN_OR_RETURN(const std::optional<Range> range, RangeAt(place, line, cells));
      if (!range) continue;
      if (narrowest_.empty()) NP_RETURN_IF_ERROR(FindNarrowest(place));
      const size_t others = HashOfOtherKeys(place, cells);
      std::vector<std::string> row(cells.begin(), cells.end());
      for (const Prefix& prefix : range->Prefixes()) {
        if (IsOfNarrowerRow(others, prefix, range->Width())) continue;
        row[place] = FormatPrefix(prefix);
        NP_RETURN_IF_ERROR(take_(line, row));
      }
      return absl::OkStatus();
    }
    return take_(line, cells);
  }

 private:
  absl::StatusOr<std::optional<Range>> RangeAt(size_t place, uint32_t line,
                                               std::span<const std::string> cells) const {
    if (line == header_.line || place >= cells.size()) return std::nullopt;
    const std::string& cell = cells[place];
    const bool has_two = header_.range_start == place;
    const size_t dash = has_two ? cell.size() : cell.find('-');
    if (dash == std::string::npos) return std::nullopt;
    const std::string end = !has_two                   ? cell.substr(dash + 1)
                            : place + 1 < cells.size() ? cells[place + 1]
                                                       : "";
    const std::optional<Prefix> first = AsAddress(cell.substr(0, dash));
    const std::optional<Prefix> last = AsAddress(end);
    // It may be a text, or the key `start` may hold numbers.
    if (has_two ? !first && !header_.names[place + 1].empty() : !first || !last)
      return std::nullopt;
    if (!first || !last || first->v6 != last->v6 || *last < *first) {
      return BadInput("{}:{}: `{}` to `{}` is not a range of addresses", path_, line,
                      EscapeText(cell.substr(0, dash)), EscapeText(end));
    }
    return Range{*first, *last};
  }

  // Rows overlap only if their other keys are equal.
  size_t HashOfOtherKeys(size_t place, std::span<const std::string> cells) const {
    size_t hash = place;
    for (const size_t other : places_) {
      if (other != place && other < cells.size()) hash = absl::HashOf(hash, cells[other]);
    }
    return hash;
  }

  // Public lists have ranges that overlap, and there the narrower row wins, wherever it is in the
  // file. A clash of two that are equally wide is left for the table to refuse.
  bool IsOfNarrowerRow(size_t others, const Prefix& prefix, absl::uint128 width) const {
    absl::uint128 size = 1;
    for (int length = prefix.MaxLength(); length > 0 && size <= width; --length, size <<= 1) {
      if (length > prefix.length) continue;
      const auto rival = narrowest_.find(std::pair(others, prefix.Truncated(length)));
      if (rival != narrowest_.end() && rival->second < width) return true;
    }
    return false;
  }

  absl::Status FindNarrowest(size_t place) {
    const auto see = [&](uint32_t line, std::span<const std::string> cells) -> absl::Status {
      NP_ASSIGN_OR_RETURN(std::optional<Range> range, RangeAt(place, line, cells));
      const auto own = range || place >= cells.size() ? std::nullopt : ParsePrefix(cells[place]);
      if (own) range = {*own, LastAddressOf(*own)};
      const size_t others = HashOfOtherKeys(place, cells);
      for (const Prefix& prefix : own     ? std::vector{*own}
                                  : range ? range->Prefixes()
                                          : std::vector<Prefix>()) {
        absl::uint128& width =
            narrowest_.try_emplace({others, prefix}, range->Width()).first->second;
        width = std::min(width, range->Width());
      }
      if (narrowest_.size() <= kMaxTableRows) return absl::OkStatus();
      return BadInput("{}:{}: a table may have at most {} rows", path_, line, kMaxTableRows);
    };
    return read_all_(see);
  }

  const std::string& path_;
  const CsvHeader& header_;
  ReadAllRows read_all_;
  TakeCsvRow take_;
  std::vector<size_t> places_;
  // The width of each prefix's row, by the hash of its other keys.
  absl::flat_hash_map<std::pair<size_t, Prefix>, absl::uint128> narrowest_;
};

}  // namespace

Prefix LastAddressOf(Prefix prefix) {
  while (!prefix.IsAddress()) prefix = prefix.Half(true);
  return prefix;
}

TakeCsvRow ExpandingRanges(const std::string& path, const CsvHeader& header,
                           const std::vector<std::string>& keys, ReadAllRows read_all,
                           TakeCsvRow take) {
  return RangeExpander(path, header, keys, std::move(read_all), std::move(take));
}

}  // namespace needlepoint::query
