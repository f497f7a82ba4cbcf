#include "etcd/etcd_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <chrono>
#include <fstream>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file.h"
#include "base/wire.h"

namespace needlepoint::etcd {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Standing = LoggedMember::Standing;

// A segment of the write-ahead log is a series of protobuf records, each behind a 64-bit word that
// holds its length and its padding. A record has a type, a running checksum and data.
constexpr size_t kMaxSegmentBytes = 1 << 30;
constexpr size_t kWordBytes = 8;
enum RecordType : uint8_t { kOwner = 1, kEntry, kProgress, kChecksumSeed, kSnapshot };
constexpr uint64_t kMemberChangeEntry = 1;
// Another entry may have a transaction, with operations for its success, which may put a value.
constexpr uint64_t kTxnField = 6;
constexpr uint64_t kSuccessField = 2;
constexpr uint64_t kPutField = 2;
constexpr uint64_t kValueField = 2;
enum ChangeType : uint8_t { kAddVoter = 0, kRemove = 1, kAddLearner = 3 };

// CRC-32C, carried on from an earlier value.
uint32_t ExtendChecksum(uint32_t checksum, std::string_view bytes) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t i = 0; i < table.size(); ++i) {
      table[i] = i;
      for (int bit = 0; bit < 8; ++bit) table[i] = table[i] >> 1 ^ (table[i] & 1) * 0x82f63b78U;
    }
    return table;
  }();
  checksum = ~checksum;
  for (const char byte : bytes) checksum = kTable[(checksum ^ byte) & 0xff] ^ checksum >> 8;
  return ~checksum;
}

// A protobuf message's numbers by field, and its first field of bytes.
struct Fields {
  std::array<uint64_t, 8> numbers{};
  std::string_view bytes;
};

// Throws cereal::Exception if the message is cut short.
template <typename TakeNumber, typename TakeBytes>
void VisitFields(std::string_view message, const TakeNumber& number, const TakeBytes& bytes) {
  for (wire::Reader in(message); !in.bytes.empty();) {
    const uint64_t tag = in.Varint();
    if (tag % 8 == 0) {
      number(tag / 8, in.Varint());
    } else {
      const size_t length = in.Length();
      bytes(tag / 8, in.bytes.substr(0, length));
      in.bytes.remove_prefix(length);
    }
  }
}

Fields ParseFields(std::string_view message) {
  Fields fields;
  VisitFields(
      message,
      [&](uint64_t field, uint64_t number) {
        fields.numbers[field % fields.numbers.size()] = number;
      },
      [&](uint64_t, std::string_view bytes) {
        if (fields.bytes.empty()) fields.bytes = bytes;
      });
  return fields;
}

// What the message has at the end of this path of fields.
std::vector<std::string_view> FieldsAt(std::string_view message,
                                       std::initializer_list<uint64_t> path) {
  std::vector<std::string_view> found = {message};
  for (const uint64_t wanted : path) {
    for (const std::string_view outer : std::exchange(found, {})) {
      VisitFields(
          outer, [](uint64_t, uint64_t) {},
          [&](uint64_t field, std::string_view bytes) {
            if (field == wanted) found.push_back(bytes);
          });
    }
  }
  return found;
}

// What the records say, so far.
struct Replay {
  LogEnd end;
  uint64_t id = 0;
  uint64_t term = 0;
  uint64_t vote = 0;
  uint64_t committed = 0;
  bool has_snapshot = false;
  std::map<uint64_t, std::string> changes;           // Of the members, by index.
  std::function<void(std::string_view)> on_request;  // Gets the other entries.

  fs::path segment;  // The last one,
  size_t intact_bytes = 0;
  uint32_t checksum = 0;  // and where it ends.

  void Take(uint64_t type, std::string_view data) {
    const Fields fields = ParseFields(data);
    const auto& numbers = fields.numbers;
    if (type == kOwner) {
      id = numbers[1];
    } else if (type == kEntry) {
      end = {.term = numbers[2], .index = numbers[3]};  // It replaces any later ones.
      changes.erase(changes.lower_bound(end.index), changes.end());
      if (numbers[1] == kMemberChangeEntry) {
        changes[end.index] = fields.bytes;
      } else if (on_request) {
        on_request(fields.bytes);
      }
    } else if (type == kProgress) {
      std::tie(term, vote, committed) = std::tie(numbers[1], numbers[2], numbers[3]);
    } else if (type == kSnapshot) {
      has_snapshot |= numbers[1] > 0;
      end = std::max(end, {.term = numbers[2], .index = numbers[1]});
    }
  }
};

// A running etcd may have just deleted the file, which is no error.
void ThrowUnlessDeleted(const fs::path& path) {
  const std::error_code error(errno, std::generic_category());
  if (fs::exists(path)) throw fs::filesystem_error("cannot read", path, error);
}

// Stops at the first record that is torn or damaged, as etcd does. It reads no further, as etcd
// allots 64 MB at once, and the guard answers nobody meanwhile.
void ReadSegment(const fs::path& path, Replay& replay) {
  replay.intact_bytes = 0;
  std::error_code deleted;
  const uint64_t most = std::min<uint64_t>(fs::file_size(path, deleted), kMaxSegmentBytes);
  std::ifstream in(path, std::ios::binary);
  std::string bytes;
  const auto read = [&](uint64_t count) {
    if (count > most) return false;
    bytes.resize(count);
    if (!in.read(bytes.data(), std::ssize(bytes)) && !in.eof()) ThrowUnlessDeleted(path);
    return in.good();
  };
  try {
    while (read(kWordBytes)) {
      const uint64_t word =
          boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
      const uint64_t length = word & ((uint64_t{1} << 56) - 1);
      if (length == 0 || !read(length + (word >> 56 & 7))) break;
      const Fields record = ParseFields(std::string_view(bytes).substr(0, length));
      const uint64_t type = record.numbers[1];
      if (type != kChecksumSeed &&
          ExtendChecksum(replay.checksum, record.bytes) != record.numbers[2])
        break;
      replay.Take(type, record.bytes);
      replay.checksum = record.numbers[2];
      replay.intact_bytes += kWordBytes + bytes.size();
    }
  } catch (const cereal::Exception&) {
    return;  // The last record is torn.
  }
}

uint64_t ParseHex(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  return number;
}

// Segments and snapshots have names such as "0000000000000002-00000000000027a4.wal", which end in
// the index that they start at or stand for.
std::map<uint64_t, fs::path> FilesByIndex(const fs::path& folder, std::string_view extension) {
  std::map<uint64_t, fs::path> files;
  if (!fs::exists(folder)) return files;
  for (const auto& file : fs::directory_iterator(folder)) {
    const std::string name = file.path().stem();
    if (file.path().extension() != extension) continue;
    fs::path& newest = files[ParseHex(name.substr(name.find('-') + 1))];
    newest = std::max(newest, file.path());
  }
  return files;
}

// Empty if a running etcd has just deleted it.
std::string ReadLogFile(const fs::path& path) {
  absl::StatusOr<std::string> bytes = ReadFile(path, kMaxSegmentBytes);
  if (!bytes.ok()) ThrowUnlessDeleted(path);
  return std::move(bytes).value_or("");
}

// From the segment that holds the entry after `index`, or an earlier one.
Replay ReplayAfter(const fs::path& data_folder, uint64_t index, Replay replay = {}) {
  const auto by_index = FilesByIndex(data_folder / "member" / "wal", ".wal");
  std::set<fs::path> segments;
  auto first = by_index.lower_bound(index);
  if (first != by_index.begin()) --first;
  // The last segment may have only just been begun.
  if (first != by_index.begin() && std::next(first) == by_index.end()) --first;
  for (; first != by_index.end(); ++first) segments.insert(first->second);
  for (const fs::path& segment : segments) {
    replay.segment = segment;
    ReadSegment(segment, replay);
  }
  return replay;
}

LoggedMember ParseMember(uint64_t id, std::string_view attributes) {
  const json parsed = json::parse(attributes);
  return {id, parsed.at("peerURLs").at(0),
          parsed.value("isLearner", false) ? Standing::kLearner : Standing::kVoter};
}

// A snapshot holds the members in a tree of JSON. Throws if it is damaged.
std::vector<LoggedMember> ReadMembers(std::string_view snapshot) {
  const json tree = json::parse(ParseFields(ParseFields(snapshot).bytes).bytes);
  std::vector<LoggedMember> members;
  for (const auto& [id, node] :
       tree.at("/Root/Children/0/Children/members/Children"_json_pointer).items()) {
    const std::string attributes = node.at("/Children/raftAttributes/Value"_json_pointer);
    members.push_back(ParseMember(ParseHex(id), attributes));
  }
  return members;
}

void ApplyChange(std::string_view data, bool committed, std::vector<LoggedMember>& members) {
  const Fields change = ParseFields(data);
  const uint64_t type = change.numbers[2];
  const uint64_t id = change.numbers[3];
  const Standing voter = committed ? Standing::kVoter : Standing::kJoining;
  const auto member = std::ranges::find(members, id, &LoggedMember::id);
  if (member == members.end()) {
    if (type != kAddVoter && type != kAddLearner) return;
    // etcd logs a change before it checks it. This one promotes a member that is gone.
    if (json::parse(change.bytes).value("isPromote", false)) return;
    members.push_back(ParseMember(id, change.bytes));
    if (type == kAddVoter) members.back().standing = voter;
  } else if (type == kRemove && (committed || member->standing == Standing::kLearner)) {
    members.erase(member);
  } else if (type == kRemove) {
    member->standing = Standing::kLeaving;
  } else if (type == kAddVoter && member->standing == Standing::kLearner) {
    member->standing = voter;
  }
}

std::string ProgressRecord(const Replay& replay) {
  const auto put = [](wire::Writer& out, uint64_t field, uint64_t number) {
    out.Varint(field * 8);
    out.Varint(number);
  };
  wire::Writer progress;
  put(progress, 1, replay.term);
  put(progress, 2, replay.vote);
  put(progress, 3, replay.committed);
  wire::Writer record;
  put(record, 1, kProgress);
  put(record, 2, ExtendChecksum(replay.checksum, progress.bytes));
  record.Varint(3 * 8 + 2);
  record.Varint(progress.bytes.size());
  record.bytes += progress.bytes;
  const uint64_t padding = (kWordBytes - record.bytes.size() % kWordBytes) % kWordBytes;
  std::array<unsigned char, kWordBytes> word{};
  boost::endian::store_little_u64(
      word.data(), record.bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56));
  return std::string(word.begin(), word.end()) + record.bytes + std::string(padding, '\0');
}

}  // namespace

const LoggedMember* LogState::Find(uint64_t member) const {
  const auto found = std::ranges::find(members, member, &LoggedMember::id);
  return found == members.end() ? nullptr : &*found;
}

LogState ReadLog(const fs::path& data_folder) {
  const auto snapshots = FilesByIndex(data_folder / "member" / "snap", ".snap");
  const uint64_t snapshot = snapshots.empty() ? 0 : snapshots.rbegin()->first;
  const Replay replay = ReplayAfter(data_folder, snapshot);
  LogState log{.end = replay.end, .id = replay.id, .has_snapshot = replay.has_snapshot};
  log.damaged = !log.end.HasData() && (snapshot > 0 || (!replay.segment.empty() && log.id == 0));
  const std::string members = snapshot > 0 ? ReadLogFile(snapshots.at(snapshot)) : "";
  try {
    if (snapshot > 0) log.members = ReadMembers(members);
    for (const auto& [index, change] : replay.changes) {
      if (index > snapshot) ApplyChange(change, index <= replay.committed, log.members);
    }
  } catch (const std::exception&) {
    log.members.clear();
  }
  return log;
}

uint64_t CommittedIndex(const fs::path& data_folder) {
  return ReplayAfter(data_folder, UINT64_MAX).committed;
}

std::optional<LoggedPut> LastLoggedPut(const fs::path& data_folder, std::string_view key) {
  std::optional<std::string> value;
  const auto take = [&](std::string_view request) {
    if (request.find(key) == std::string_view::npos) return;
    for (const std::string_view put : FieldsAt(request, {kTxnField, kSuccessField, kPutField})) {
      if (ParseFields(put).bytes != key) continue;
      for (const std::string_view bytes : FieldsAt(put, {kValueField})) value = bytes;
    }
  };
  const Replay replay = ReplayAfter(data_folder, UINT64_MAX, {.on_request = take});
  if (!value) return std::nullopt;
  const auto written = std::chrono::file_clock::to_sys(fs::last_write_time(replay.segment));
  return LoggedPut{*value, std::chrono::nanoseconds(written.time_since_epoch()).count()};
}

absl::Status CommitWholeLog(const fs::path& data_folder, uint64_t least_term) {
  Replay replay = ReplayAfter(data_folder, UINT64_MAX);
  replay.committed = std::max(replay.committed, replay.end.index);
  if (const uint64_t term = std::max(least_term, replay.end.term); term > replay.term) {
    replay.term = term;
    replay.vote = 0;
  }
  const std::string record = ProgressRecord(replay);
  const Descriptor file(open(replay.segment.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  const bool written = ftruncate(file.number(), static_cast<off_t>(replay.intact_bytes)) == 0 &&
                       write(file.number(), record.data(), record.size()) == std::ssize(record) &&
                       fsync(file.number()) == 0;
  return written ? absl::OkStatus() : SystemError("cannot write " + replay.segment.string());
}

}  // namespace needlepoint::etcd
