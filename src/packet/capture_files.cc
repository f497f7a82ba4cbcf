#include "packet/capture_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <set>

#include "packet/capture_reader.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

// Archives cannot be read, but to pass over such a capture would leave out its switch's packets.
constexpr std::array kCompressions = {".gz", ".bz2", ".lz4", ".xz", ".zst", ".zip", ".7z"};

// A file's name, in the parts that rotation keeps and changes.
struct Name {
  std::string whole;  // The switch's name if the file stands alone.
  std::string stem;   // And if it is one of several.
  std::string piece;
  std::optional<int64_t> number;
  bool has_extension = false;
};

Name SplitName(const fs::path& path) {
  // edge.pcap, edge.pcap1 and edge.pcap.1. Other extensions stay in the switch's name.
  static const std::regex kExtension(R"((.+?)(?:(\.pcap|\.pcapng)|(\.cap|\.dmp))\.?(\d*))");
  // edge_00001_20231114221321, which is also written the other way round.
  static const std::regex kCounted(R"((.+)_(?:(\d{5,6})_\d{14}|\d{14}_(\d{5,6})))");
  // A date, perhaps with a time of day, or a Unix time.
  static const std::regex kTimed(
      R"((.*?[^-_.])[-_.](?:20\d\d[-_.]?[01]\d[-_.]?[0-3]\d(?:[-_.T:]?[0-5]\d){0,3}Z?|1\d{9}))");
  constexpr size_t kMostCountingDigits = 6;

  const bool compressed = std::ranges::count(kCompressions, path.extension()) > 0;
  const std::string file = compressed ? path.stem() : path.filename();
  Name name = {file, file};
  std::smatch parts;
  if (std::regex_match(file, parts, kExtension)) {
    name = {parts.str(1) + parts.str(3), parts.str(1) + parts.str(3), parts.str(4)};
    name.has_extension = parts[2].matched;
    if (name.piece.size() <= kMostCountingDigits) name.number = std::stoll("0" + name.piece);
  }
  if (std::regex_match(name.whole, parts, kCounted)) {
    name.number = std::stoll(parts.str(2) + parts.str(3));
  } else if (std::regex_match(name.whole, parts, kTimed)) {
    name.number.reset();
  } else {
    return name;
  }
  name.stem = parts.str(1);
  name.piece = name.whole + '.' + name.piece;
  return name;
}

bool IsHidden(const fs::path& path) { return path.filename().string().starts_with('.'); }

// A file with a capture's name is listed whatever it holds, so that damage is not passed over.
bool IsCapture(const fs::directory_entry& entry) {
  std::error_code ignored;
  if (IsHidden(entry) || entry.is_directory(ignored)) return false;
  return SplitName(entry).has_extension ||
         (entry.is_regular_file(ignored) && CaptureReader::StartsLikeCapture(entry));
}

absl::Status Twins(const fs::path& a, const fs::path& b, const std::string& switch_name) {
  return BadInput("{} and {} would both be the switch \"{}\"; rename one", std::min(a, b).string(),
                  std::max(a, b).string(), switch_name);
}

Capture Alone(const fs::path& path) { return {SplitName(path).whole, path, {{path}}}; }

}  // namespace

absl::StatusOr<std::vector<Capture>> ListCaptures(const fs::path& path) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) return std::vector{Alone(path)};
  if (fs::is_other(path, error)) {
    return BadInput("{} is a pipe or a device, but a capture is read twice: save it to a file",
                    path.string());
  }
  std::map<std::string, std::map<std::string, CapturePiece>> by_stem;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!IsCapture(*entry)) continue;
    const Name name = SplitName(*entry);
    const auto [other, is_new] =
        by_stem[name.stem].emplace(name.piece, CapturePiece{*entry, name.number});
    if (!is_new) return Twins(other->second.path, *entry, name.whole);
  }
  if (error) return BadInput("cannot read {}: {}", path.string(), error.message());
  if (by_stem.empty()) return BadInput("{} holds no pcap or pcapng file", path.string());

  std::vector<Capture> captures;
  for (const auto& [stem, pieces] : by_stem) {
    if (pieces.size() == 1) {
      captures.push_back(Alone(pieces.begin()->second.path));
      continue;
    }
    captures.push_back({stem, path / (stem + '*')});
    for (const auto& [name, piece] : pieces) captures.back().pieces.push_back(piece);
  }
  std::ranges::sort(captures, {}, &Capture::switch_name);
  const auto twin = std::ranges::adjacent_find(captures, {}, &Capture::switch_name);
  if (twin != captures.end()) return Twins(twin[0].path, twin[1].path, twin->switch_name);
  return captures;
}

absl::StatusOr<std::vector<CapturePiece>> ListPieces(const fs::path& capture) {
  std::error_code absent;
  if (!capture.string().ends_with('*') || fs::exists(capture, absent)) {
    return std::vector<CapturePiece>{{capture}};
  }
  NP_ASSIGN_OR_RETURN(const auto captures, ListCaptures(fs::absolute(capture).parent_path()));
  for (const Capture& found : captures) {
    if (SplitName(found.pieces[0].path).stem + '*' == capture.filename()) return found.pieces;
  }
  return BadInput("no capture is named like {}", capture.string());
}

void WarnOfOtherFiles(const fs::path& folder, const std::vector<Capture>& captures) {
  std::set<fs::path> others;
  std::error_code not_a_folder;
  for (const fs::path& path : fs::directory_iterator(folder, not_a_folder)) {
    if (!IsHidden(path)) others.insert(path);
  }
  for (const Capture& capture : captures) {
    for (const CapturePiece& piece : capture.pieces) others.erase(piece.path);
  }
  if (others.empty()) return;
  spdlog::warn("not a pcap or pcapng file, so left out: {}{}", others.begin()->string(),
               others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : "");
}

}  // namespace needlepoint
