#include "query/table_ranges.h"

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "packet/prefix.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

using Widths = absl::flat_hash_map<Prefix, absl::uint128>;  // Of the range that has each prefix.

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

// Public lists have ranges that overlap. Where two would have the same prefix, the narrower wins:
// if it comes later, by giving the two halves. Any other clash is left for the table to refuse.
void Claim(const Prefix& prefix, absl::uint128 width, Widths& widths, std::vector<Prefix>& won) {
  const auto [other, is_new] = widths.try_emplace(prefix, width);
  if (is_new || other->second == width || (width < other->second && prefix.IsAddress()))
    return won.push_back(prefix);
  if (other->second < width) return;
  for (const bool upper : {false, true}) Claim(prefix.Half(upper), width, widths, won);
}

}  // namespace

TakeCsvRow ExpandingRanges(const std::string& path, const CsvHeader& header,
                           const std::vector<std::string>& keys, TakeCsvRow take) {
  std::vector<size_t> places;
  places.reserve(keys.size());
  for (const std::string& key : keys)
    places.push_back(std::ranges::find(header.names, key) - header.names.begin());
  return [&path, &header, places, widths = Widths(), take = std::move(take)](
             uint32_t line, std::span<const std::string> cells) mutable -> absl::Status {
    for (const size_t place : places) {
      if (line == header.line || place >= cells.size()) continue;
      const std::string& cell = cells[place];
      const bool has_two = header.range_start == place;
      const size_t dash = has_two ? cell.size() : cell.find('-');
      if (dash == std::string::npos) continue;
      const std::string end = !has_two                   ? cell.substr(dash + 1)
                              : place + 1 < cells.size() ? cells[place + 1]
                                                         : "";
      const std::optional<Prefix> first = AsAddress(cell.substr(0, dash));
      const std::optional<Prefix> last = AsAddress(end);
      // It may be a text, or the key `start` may hold numbers.
      if (has_two ? !first && !header.names[place + 1].empty() : !first || !last) continue;
      if (!first || !last || first->v6 != last->v6 || *last < *first) {
        return BadInput("{}:{}: `{}` to `{}` is not a range of addresses", path, line,
                        EscapeText(cell.substr(0, dash)), EscapeText(end));
      }
      std::vector<Prefix> prefixes;
      Cover(*first, *last, Prefix::All(first->v6), prefixes);
      if (places.size() == 1) {
        const absl::uint128 width =
            absl::MakeUint128(last->high, last->low) - absl::MakeUint128(first->high, first->low);
        for (const Prefix& prefix : std::exchange(prefixes, {}))
          Claim(prefix, width, widths, prefixes);
      }
      std::vector<std::string> row(cells.begin(), cells.end());
      for (const Prefix& prefix : prefixes) {
        row[place] = FormatPrefix(prefix);
        NP_RETURN_IF_ERROR(take(line, row));
      }
      return absl::OkStatus();
    }
    return take(line, cells);
  };
}

}  // namespace needlepoint::query
