#include "capture/lookalikes.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <regex>
#include <sstream>

namespace needlepoint {
namespace {

// Interfaces and threads are written in turns, so pieces may overlap by a little of their length.
constexpr int64_t kLengthPerOverlap = 10;

// The first word that no count or `strftime` can have put there.
std::string FixedPartOfName(const std::string& name) {
  static const std::regex kChanging(
      "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|"
      "nov(ember)?|dec(ember)?|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|"
      R"(\d[ _-]?[ap]m|part|old|\.p?cap(ng)?|[-\d_.:+~() ])",
      std::regex::icase);
  std::string word;
  std::istringstream(std::regex_replace(name, kChanging, " ")) >> word;
  return word;
}

bool AreInTurn(const CaptureExtent& earlier, const CaptureExtent& later) {
  const Nanos shorter = std::min(earlier.last - earlier.first, later.last - later.first);
  return earlier.last < later.first ||
         (shorter > 0 && earlier.last - later.first <= shorter / kLengthPerOverlap);
}

// As in Suricata's log.pcap.2.1700000000, whose threads write side by side.
bool IsNumberedAfterExtension(const std::string& name) {
  static const std::regex kNumbered(R"((^|\.)pcap(ng)?[-_.]?\d)");
  return std::regex_search(name, kNumbered);
}

// Short captures, such as made-up ones, may be that much alike by chance.
std::optional<std::string> FindCopies(const std::vector<Capture>& captures,
                                      const std::vector<CaptureExtent>& extents) {
  constexpr uint64_t kFewestPackets = 100;
  std::map<std::tuple<Nanos, Nanos, uint64_t>, size_t> known;
  for (size_t i = 0; i < captures.size(); ++i) {
    const CaptureExtent& extent = extents[i];
    const auto [other, is_new] = known.try_emplace({extent.first, extent.last, extent.packets}, i);
    if (is_new || extent.packets < kFewestPackets) continue;
    return fmt::format(
        "\"{}\" and \"{}\" look like copies of one capture, but are read as different switches, so "
        "the packets of both count",
        captures[other->second].switch_name, captures[i].switch_name);
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> FindLookalikes(const std::vector<Capture>& captures,
                                        const std::vector<CaptureExtent>& extents) {
  std::map<std::string, std::vector<size_t>> by_name;
  for (size_t i = 0; i < captures.size(); ++i) {
    if (extents[i].packets > 0) by_name[FixedPartOfName(captures[i].switch_name)].push_back(i);
  }
  std::vector<std::string> sentences;
  if (const auto copies = FindCopies(captures, extents)) sentences.push_back(*copies);
  for (auto& [fixed, alike] : by_name) {
    if (alike.size() < 2) continue;
    // The one that ends first, and of the others the one that begins last.
    std::ranges::stable_sort(alike, {}, [&](size_t i) { return extents[i].last; });
    const size_t earlier = alike[0];
    const size_t later = *std::ranges::max_element(alike.begin() + 1, alike.end(), {},
                                                   [&](size_t i) { return extents[i].first; });
    if (!AreInTurn(extents[earlier], extents[later]) &&
        !IsNumberedAfterExtension(captures[later].switch_name)) {
      continue;
    }
    sentences.push_back(fmt::format(
        "\"{}\" and \"{}\" look like pieces of one capture, but are read as different switches. To "
        "read pieces as one, name them NAME.pcap, NAME.pcap1 and so on, or join them with "
        "`mergecap -I any`",
        captures[earlier].switch_name, captures[later].switch_name));
  }
  return sentences;
}

}  // namespace needlepoint
