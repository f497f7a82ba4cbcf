#include "capture/overlap_check.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "base/hash.h"

namespace needlepoint {
namespace {

// Two different frames are enough. Equal ones may be a flood, which is written out of order.
constexpr size_t kRecordsCompared = 8;

uint64_t HashRecord(const CaptureReader::Record& record) {
  return HashBytes(record.frame.bytes, Mix(record.time, record.frame.in_port));
}

}  // namespace

void OverlapCheck::AddToStart(uint64_t number, const CaptureReader::Record& record) {
  if (next_piece_) {
    const bool goes_back =
        !starts_.empty() && (record.time < latest_ || record.time == starts_.back().times[0]);
    starts_.push_back({*std::exchange(next_piece_, std::nullopt), number, goes_back});
    compared_until_ = number + kRecordsCompared;
    first_frame_ = record.frame.bytes;
  }
  if (record.frame.bytes != first_frame_) compared_until_ = 0;
  starts_.back().times.push_back(record.time);
  starts_.back().hashes.push_back(HashRecord(record));
}

absl::Status OverlapCheck::Finish(const CaptureIndex& index) const {
  const std::vector<std::filesystem::path>& pieces = index.pieces;
  std::multimap<uint64_t, const Start*> by_last_hash;
  std::set<Nanos> times;
  for (const Start& start : starts_) {
    // One record may be a real repeat.
    if (!start.goes_back || start.hashes.size() < 2) continue;
    by_last_hash.emplace(start.hashes.back(), &start);
    times.insert(start.times.begin(), start.times.end());
  }
  if (times.empty()) return absl::OkStatus();

  NP_ASSIGN_OR_RETURN(CaptureReader reader, index.OpenReader());
  std::deque<uint64_t> recent;
  for (CaptureReader::Record record; reader.record() < starts_.back().number && reader.Peek(record);
       reader.Advance()) {
    if (!times.contains(record.time)) {
      recent.clear();
      continue;
    }
    if (recent.size() == kRecordsCompared) recent.pop_front();
    recent.push_back(HashRecord(record));
    for (auto [match, end] = by_last_hash.equal_range(recent.back()); match != end; ++match) {
      const Start& start = *match->second;
      if (reader.record() >= start.number || recent.size() < start.hashes.size() ||
          !std::equal(start.hashes.rbegin(), start.hashes.rend(), recent.rbegin())) {
        continue;
      }
      const size_t piece = reader.Tell().piece;
      if (piece == start.piece) {
        return BadInput(
            "a section of {} repeats earlier packets, which would count twice: join each file once",
            pieces[piece].string());
      }
      return BadInput(
          "{} begins with packets that {} has too, which would count twice: move one away",
          pieces[start.piece].string(), pieces[piece].string());
    }
  }
  return reader.status();
}

}  // namespace needlepoint
