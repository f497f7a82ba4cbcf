#include "query/unmarked_ranges.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <tuple>

#include "query/result.h"
#include "query/table_ranges.h"

namespace needlepoint::query {
namespace {

constexpr size_t kMostSpans = 1 << 16;

// A heading is searched in the form `_pool_start`, so a `_` here begins a word.
using Words = std::span<const char* const>;
constexpr std::array kStarts = {"first",  "start", "starting", "beginning", "begin",
                                "lowest", "lower", "low",      "min",       "minimum"};
constexpr std::array kEnds = {"last",  "end",  "ending", "stop",    "finish",   "highest",
                              "upper", "high", "max",    "maximum", "broadcast"};
// These also head tables of thresholds, such as `network,max`, so few headings pair with them.
constexpr std::array kNetworks = {"network", "subnet"};
constexpr std::array kBroadcast = {"broadcast"};
constexpr std::array kFrom = {"from"};
constexpr std::array kTo = {"to", "thru", "through", "until"};
constexpr std::array kStartsOfSizes = {"first", "start", "starting", "begin"};
constexpr std::array kSizes = {"_count", "_size", "_value", "_len", "_num", "_hosts", "_addresses"};
constexpr std::array kOtherHosts = {
    "gateway", "_gw",       "hop",     "router",     "_via",     "_nat",        "_snat",  "_dnat",
    "inside",  "outside",   "private", "public",     "internal", "external",    "local",  "global",
    "mapped",  "translat",  "_real",   "_vip",       "backend",  "server",      "client", "peer",
    "neighbo", "remote",    "_src",    "_dst",       "source",   "destination", "_dns",   "mask",
    "backup",  "secondary", "_mgmt",   "management", "loopback"};

bool HasAny(const std::string& heading, Words words) {
  return std::ranges::any_of(words, [&](auto word) { return heading.find(word) != heading.npos; });
}

// Whether they differ only in a word of each list, as `_ip_low` and `_ip_high` do.
bool AreOpposites(const std::string& a, Words a_words, const std::string& b, Words b_words) {
  const auto rests = [](const std::string& heading, Words words) {
    std::vector<std::string> all;
    for (const std::string_view word : words) {
      if (const size_t at = heading.find(word); at != heading.npos)
        all.push_back(heading.substr(0, at) + heading.substr(at + word.size()));
    }
    return all;
  };
  const std::vector<std::string> of_a = rests(a, a_words);
  return std::ranges::find_first_of(of_a, rests(b, b_words)) != of_a.end();
}

// A length marks a cell as meant just so.
std::optional<Prefix> AsBareAddress(const std::string& cell) {
  const size_t mark = cell.find_first_of(".:");
  const bool may_be = mark <= 4 && cell.find('/') == cell.npos;
  return may_be ? ParsePrefix(cell) : std::nullopt;
}

// Some databases write a length after every address, which may be that of its network, and some
// ranges are of networks. A network's own last address beside it adds nothing.
bool AreEndsWithLengths(const std::string& key, const std::string& other, bool are_named_ends) {
  const std::optional<Prefix> network = key.find('/') != key.npos ? ParsePrefix(key) : std::nullopt;
  const size_t slash = other.find('/');
  const std::optional<Prefix> address = AsBareAddress(other.substr(0, slash));
  if (!network || !address || key == other) return false;
  if (slash != other.npos && ParsePrefix(other)) return are_named_ends;
  if (slash == other.npos && network->IsAddress()) return false;  // The way to mark a host.
  if (!network->Contains(*address)) return are_named_ends;
  return *address != LastAddressOf(*network);
}

// A range lies in one /8, or else runs to the end of one. The two sides of a NAT rarely do.
bool AreNear(const Prefix& low, const Prefix& high) {
  const bool ends_its_eighth = (high.high >> 48 & 0xff) == 0xff && high.high >> 56 != 0xff;
  return low.Truncated(8) == high.Truncated(8) || ends_its_eighth;
}

}  // namespace

UnmarkedRanges::Named UnmarkedRanges::ByHeadings(const std::string& key, const std::string& other) {
  const auto are_opposites = [&](Words low, Words high) {
    return AreOpposites(key, low, other, high) || AreOpposites(key, high, other, low);
  };
  if (are_opposites(kStarts, kEnds) || are_opposites(kNetworks, kBroadcast)) return Named::kEnds;
  if (are_opposites(kFrom, kTo)) return Named::kFromAndTo;
  const auto has_word = [](const std::string& heading, Words words) {
    return std::ranges::any_of(words, [&](const char* word) {
      return (heading + '_').find(fmt::format("_{}_", word)) != heading.npos;
    });
  };
  if (has_word(key, kStartsOfSizes) ? HasAny(other, kSizes)
                                    : HasAny(key, kNetworks) && other == "_size")
    return Named::kStartAndSize;
  const bool names_an_end = has_word(other, kStarts) || has_word(other, kEnds) ||
                            has_word(other, kFrom) || has_word(other, kTo);
  const bool names_a_host = std::ranges::any_of(kOtherHosts, [&](const char* word) {
    return other.find(word) != other.npos && key.find(word) == key.npos;
  });
  return !names_an_end && (names_a_host || key == "_host") ? Named::kHosts : Named::kNothing;
}

// Whether two in three have the key at the same end, and lie beside or within the span before.
// Hosts that share a gateway do not, and nor do pools that are mapped one to one.
bool UnmarkedRanges::AreLikeRanges(std::vector<Span> spans, bool may_cross) {
  const auto order = [](const Span& span) {
    return std::tie(span.low, span.high, span.key_is_low);
  };
  std::ranges::sort(spans, {}, order);
  spans.erase(std::ranges::unique(spans, {}, order).begin(), spans.end());
  std::array<size_t, 2> fitting = {};  // By the key's end.
  for (size_t i = 0; i < spans.size(); ++i) {
    const Span& span = spans[i];
    const Span& before = spans[i > 0 ? i - 1 : 0];
    const bool is_clear = i == 0 || may_cross || before.high <= span.low || span.high < before.high;
    if (is_clear && AreNear(span.low, span.high)) ++fitting[span.key_is_low];
  }
  return 3 * std::ranges::max(fitting) >= 2 * spans.size();
}

UnmarkedRanges::UnmarkedRanges(const CsvHeader& header, const std::vector<std::string>& keys)
    : header_(header) {
  const auto is_key = [&](size_t i) { return std::ranges::count(keys, header.names[i]) > 0; };
  const auto heading = [&](size_t i) { return '_' + absl::AsciiStrToLower(header.names[i]); };
  for (size_t key = 0; key < header.names.size(); ++key) {
    if (!is_key(key)) continue;
    for (size_t other = 0; other < header.headed; ++other) {
      const Named named = is_key(other) ? Named::kHosts : ByHeadings(heading(key), heading(other));
      if (named != Named::kHosts) candidates_.push_back({key, other, named});
    }
  }
}

void UnmarkedRanges::See(uint32_t line, std::span<const std::string> cells) {
  for (Candidate& one : candidates_) {
    if (std::max(one.key, one.other) >= cells.size() || one.spans.size() == kMostSpans) continue;
    const bool are_ends = one.named == Named::kEnds;
    if ((are_ends || one.named == Named::kFromAndTo) && one.line == 0 &&
        AreEndsWithLengths(cells[one.key], cells[one.other], are_ends))
      one.line = line;
    if (header_.range_start == one.key) continue;
    const std::optional<Prefix> other = AsBareAddress(cells[one.other]);
    // `192.0.2.1,9` gives a size, or the last part of the end.
    const bool is_named = one.named > Named::kNothing;
    uint64_t number = 0;
    const bool has_number = is_named && absl::SimpleAtoi(cells[one.other], &number) && number > 1;
    if (!other && !has_number) continue;
    const std::optional<Prefix> key = AsBareAddress(cells[one.key]);
    if (!key || (other && (other->v6 != key->v6 || other == key))) continue;
    if (one.line == 0) std::tie(one.line, one.address) = std::pair(line, FormatPrefix(*key));
    if (other) one.spans.push_back({std::min(*key, *other), std::max(*key, *other), *key < *other});
  }
}

absl::Status UnmarkedRanges::Check(const std::string& path) && {
  for (Candidate& one : candidates_) {
    if (one.line == 0) continue;
    const bool headings_suffice = one.named >= Named::kEnds;
    if (!headings_suffice && !AreLikeRanges(std::move(one.spans), one.named == Named::kFromAndTo))
      continue;
    const std::string other = EscapeText(header_.headings[one.other]);
    return BadInput(
        "{}:{}: `{}` and `{}` seem to give ranges, but each row would match a single host or "
        "network; put a range's addresses, without lengths, in neighbouring columns `first,last` "
        "and write `by first`. If they are no ranges, {}",
        path, one.line, EscapeText(header_.headings[one.key]), other,
        one.address.empty() ? fmt::format("rename `{}`", other)
                            : "write each key with its length, as " + one.address);
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
