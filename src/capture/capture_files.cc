#include "capture/capture_files.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <set>

#include "capture/capture_reader.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

// Archives cannot be read, but to pass over such a capture would leave out its switch's packets.
constexpr std::array kCompressions = {".gz", ".bz2", ".lz4", ".xz", ".zst", ".zip", ".7z"};

// A file's name, in the parts that rotation keeps and changes.
struct Name {
  std::string whole;   // The switch's name if the file stands alone.
  std::string stem;    // And if it is one of several.
  std::string common;  // A text that the names of all its pieces hold.
  std::string piece;
  std::optional<int64_t> number;
  bool has_extension = false;
  int64_t first_number = 0;
  bool counts_up = false;
  std::optional<absl::CivilSecond> time;
  std::optional<int64_t> number_in_period;
};

// What comes before and after a time. Other digits may be a device's number or address, so only a
// name's last part may be less exact than a second.
std::optional<std::pair<std::string, std::string>> AroundTime(const std::string& name) {
  static const std::string kDay = R"(20\d\d[-_.]?(?:0\d|1[0-2])[-_.]?[0-3]\d)";
  static const std::string kZone = R"((?:Z|[-+][01]\d:?[034][05])?)";
  static const std::string kClock = R"([0-2]\d[-_:]?[0-5]\d[-_:]?[0-5]\d)";
  static const std::string kSecond = kDay + "[-_.T]?" + kClock + kZone;
  static const std::string kApart = R"(1\d{9}|[1-9]\d[01]\d[0-3]\d[-_T][0-2]\d[0-5]\d[0-5]\d)";
  static const std::array kForms = {
      std::regex("(.*?[^-_.])[-_.](?:" + kDay + R"((?:[-_.T:]?[0-5]\d){0,3})" + kZone + '|' +
                 kApart + R"()(\.cap|\.dmp)?)"),
      std::regex("(.*?)(?:[-_.]?" + kSecond + "|(?:^|[-_.])(?:" + kApart + "))([-_.].+)?")};
  std::smatch parts;
  for (const std::regex& form : kForms) {
    if (std::regex_match(name, parts, form)) return std::pair(parts.str(1), parts.str(2));
  }
  return std::nullopt;
}

Name SplitName(const fs::path& path) {
  // edge.pcap, edge.pcap1, edge.pcap.1 and edge.pcap-20231114. Other extensions stay in the
  // switch's name.
  static const std::regex kExtension(
      R"((.+?)(?:(\.pcap|\.pcapng)|(\.cap|\.dmp))(?:\.?(\d*)|[-_.](\d{4}[-_.:T\d]{4,})))");
  // edge_00001_20231114221321, which is also written the other way round.
  static const std::regex kCounted(R"((.+)_(?:(\d{5,6})_(\d{14})|\d{14}_(\d{5,6}))(\.cap|\.dmp)?)");
  constexpr size_t kMostCountingDigits = 6;

  const bool compressed = std::ranges::count(kCompressions, path.extension()) > 0;
  const std::string file = compressed ? path.stem() : path.filename();
  Name name = {file, file, file};
  std::smatch parts;
  if (std::regex_match(file, parts, kExtension)) {
    const std::string whole = parts.str(1) + parts.str(3);
    name = {whole, whole, parts.str(1), parts.str(4) + parts.str(5)};
    name.has_extension = parts[2].matched;
    name.counts_up = parts.length(4) > 0 && file[parts.position(4) - 1] != '.';
    if (name.piece.size() <= kMostCountingDigits) name.number = std::stoll("0" + name.piece);
  }
  if (std::regex_match(name.whole, parts, kCounted)) {
    name.number = std::stoll(parts.str(2) + parts.str(4));
    if (absl::Time time; absl::ParseTime("%E4Y%m%d%H%M%S", parts.str(3), &time, nullptr)) {
      name.time = absl::ToCivilSecond(time, absl::UTCTimeZone());
    }
    name.first_number = 1;
    name.common = parts.str(1);
    name.stem = name.common + parts.str(5);
  } else if (const auto around = AroundTime(name.whole)) {
    name.number_in_period = std::exchange(name.number, std::nullopt);
    const auto& [before, after] = *around;
    name.common = before.empty() ? after : before;
    name.stem = !before.empty() ? before + after : after.empty() ? "capture" : after.substr(1);
  } else {
    return name;
  }
  name.piece = name.whole + '.' + name.piece;
  return name;
}

std::optional<absl::CivilDay> DayOf(const Name& name) {
  static const std::regex kDay(R"((20\d\d)[-_.]?(\d\d)[-_.]?(\d\d))");
  std::smatch parts;
  if (!std::regex_match(name.piece, parts, kDay)) return std::nullopt;
  return absl::CivilDay(std::stoi(parts.str(1)), std::stoi(parts.str(2)), std::stoi(parts.str(3)));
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

absl::Status RefusePipe(const fs::path& path) {
  if (std::error_code absent; !fs::is_other(path, absent)) return absl::OkStatus();
  return BadInput("{} is a pipe or a device, but a capture is read twice: save it to a file",
                  path.string());
}

bool HoldsUnreadPackets(const fs::path& path) {
  static const std::regex kUnread(
      R"(.*\.(tar|tgz|tbz2?|txz|zip|7z|rar|cap|dmp|erf|snoop|etl|pkt|wpz)(\.(gz|bz2|lz4|xz|zst))?)",
      std::regex::icase);
  std::error_code error;
  if (!fs::is_directory(path, error)) return std::regex_match(path.filename().string(), kUnread);
  return std::ranges::any_of(
      fs::recursive_directory_iterator(path, fs::directory_options::skip_permission_denied, error),
      IsCapture);
}

Capture Alone(const fs::path& path) { return {SplitName(path).whole, path, {{path}}}; }

}  // namespace

absl::StatusOr<std::vector<Capture>> ListCaptures(const fs::path& path) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) return std::vector{Alone(path)};
  NP_RETURN_IF_ERROR(RefusePipe(path));
  std::map<std::string, std::map<std::string, CapturePiece>> by_stem;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!IsCapture(*entry)) continue;
    NP_RETURN_IF_ERROR(RefusePipe(*entry));
    const Name name = SplitName(*entry);
    const auto [other, is_new] = by_stem[name.stem].emplace(
        name.piece, CapturePiece{.path = *entry,
                                 .number = name.number,
                                 .first_number = name.first_number,
                                 .day = DayOf(name),
                                 .counts_up = name.counts_up,
                                 .named_time = name.time,
                                 .period = name.whole,
                                 .number_in_period = name.number_in_period});
    if (!is_new) return Twins(other->second.path, *entry, name.whole);
  }
  if (error) return BadInput("cannot read {}: {}", path.string(), error.message());
  if (by_stem.empty()) return BadInput("{} holds no pcap or pcapng file", path.string());

  std::vector<Capture> captures;
  for (const auto& [stem, pieces] : by_stem) {
    if (pieces.size() == 1) {
      const CapturePiece& piece = pieces.begin()->second;
      Capture& alone = captures.emplace_back(Alone(piece.path));
      // Other switches' captures may cover the time of the pieces that its number shows to be gone.
      if (by_stem.size() > 1 && (piece.number > 0 || piece.number_in_period > 0)) {
        alone = {alone.switch_name, path / (stem + '*'), {piece}};
      }
      continue;
    }
    captures.push_back({stem, path / (stem + '*')});
    std::vector<CapturePiece>& listed = captures.back().pieces;
    for (const auto& [name, piece] : pieces) listed.push_back(piece);
    // Beside dated pieces, the one without a date is the newest.
    if (pieces.contains("")) std::ranges::rotate(listed, listed.begin() + 1);
    for (int64_t order = 0; CapturePiece & piece : listed) piece.name_order = order++;
  }
  std::ranges::sort(captures, {}, &Capture::switch_name);
  const auto twin = std::ranges::adjacent_find(captures, {}, &Capture::switch_name);
  if (twin != captures.end()) return Twins(twin[0].path, twin[1].path, twin->switch_name);
  return captures;
}

absl::StatusOr<std::vector<CapturePiece>> ListPieces(const fs::path& capture) {
  std::error_code absent;
  if (!capture.string().ends_with('*') || fs::exists(capture, absent)) {
    NP_RETURN_IF_ERROR(RefusePipe(capture));
    return std::vector<CapturePiece>{{capture}};
  }
  NP_ASSIGN_OR_RETURN(const auto captures, ListCaptures(fs::absolute(capture).parent_path()));
  for (const Capture& found : captures) {
    if (SplitName(found.pieces[0].path).stem + '*' == capture.filename()) return found.pieces;
  }
  return BadInput("no capture is named like {}", capture.string());
}

std::map<fs::path, uintmax_t> SizesOfPieces(const fs::path& piece) {
  const Name name = SplitName(piece);
  std::map<fs::path, uintmax_t> sizes;
  std::error_code gone;
  for (const fs::path& path : fs::directory_iterator(fs::absolute(piece).parent_path(), gone)) {
    if (path.filename().string().find(name.common) == std::string::npos ||
        SplitName(path).stem != name.stem)
      continue;
    if (const uintmax_t size = fs::file_size(path, gone); !gone) sizes[path] = size;
  }
  return sizes;
}

absl::Status CheckOtherFiles(const fs::path& folder, const std::vector<Capture>& captures) {
  std::set<fs::path> others;
  std::error_code not_a_folder;
  for (const fs::path& path : fs::directory_iterator(folder, not_a_folder)) {
    if (!IsHidden(path)) others.insert(path);
  }
  for (const Capture& capture : captures) {
    for (const CapturePiece& piece : capture.pieces) others.erase(piece.path);
  }
  if (others.empty()) return absl::OkStatus();
  if (const auto unread = std::ranges::find_if(others, HoldsUnreadPackets);
      unread != others.end()) {
    return BadInput(
        "{} may hold packets that would not be counted: put them in {} as pcap or pcapng files, or "
        "move it away",
        unread->string(), folder.string());
  }
  spdlog::warn("not a pcap or pcapng file, so left out: {}{}", others.begin()->string(),
               others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : "");
  return absl::OkStatus();
}

}  // namespace needlepoint
