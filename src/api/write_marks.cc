#include "api/write_marks.h"

#include "api/protocol.h"
#include "delivery/output_cursor.h"

namespace needlepoint::api {
namespace {

// A run lasts at most so long, plus a multiple of its age. So there are a dozen or two, and what is
// written again is within a small multiple of what was lost.
constexpr int64_t kNewestRunSeconds = 10;
constexpr int64_t kRunPerAge = 3;
constexpr size_t kMaxMarks = 32;  // For a clock that goes back and forth.
// A database with no marked row is a new one, or was emptied on purpose.
constexpr int64_t kRefillOfEmptySeconds = 3'600;

}  // namespace

void WriteMarks::Note(const delivery::Position& first, RowKey row, Nanos now) {
  const int64_t second = now / kSecond;
  marks_.push_back({delivery::BeforeBoth(first, first), second, second, std::move(row)});
  std::vector<Mark> merged;
  for (Mark& next : marks_) {
    const int64_t longest = kNewestRunSeconds + kRunPerAge * std::abs(second - next.ended);
    const bool too_many = &next == &marks_[1] && marks_.size() > kMaxMarks;
    if (!merged.empty() && (too_many || std::abs(next.ended - merged.back().began) <= longest)) {
      next.before = delivery::BeforeBoth(merged.back().before, next.before);
      next.began = merged.back().began;
      merged.pop_back();
    }
    merged.push_back(std::move(next));
  }
  marks_ = std::move(merged);
}

absl::Status WriteMarks::Check(const std::function<absl::StatusOr<bool>(const RowKey&)>& has_row,
                               Nanos now) {
  size_t held = marks_.size();
  for (; held > 0; --held) {
    NP_ASSIGN_OR_RETURN(const bool is_there, has_row(marks_[held - 1].last_row));
    if (is_there) break;
  }
  if (held == 0) {
    std::erase_if(marks_, [now](const Mark& mark) {
      return now / kSecond - mark.began > kRefillOfEmptySeconds;
    });
  }
  if (held < marks_.size()) first_lost_ = held;
  return absl::OkStatus();
}

std::optional<delivery::Position> WriteMarks::TakeRewind() {
  const std::optional<size_t> first = std::exchange(first_lost_, std::nullopt);
  if (!first) return std::nullopt;
  delivery::Position before = marks_[*first].before;
  for (; marks_.size() > *first; marks_.pop_back())
    before = delivery::BeforeBoth(before, marks_.back().before);
  return before;
}

std::string WriteMarks::ToString() const {
  Json json = Json::array();
  for (const Mark& mark : marks_)
    json.push_back({mark.before.ToString(), mark.began, mark.ended, mark.last_row});
  return Dump(json);
}

WriteMarks WriteMarks::Parse(const std::string& text) {
  WriteMarks parsed;
  try {
    for (const Json& mark : Json::parse(text)) {
      const absl::StatusOr<delivery::Position> before = delivery::Position::Parse(mark.at(0));
      if (!before.ok()) return {};
      parsed.marks_.push_back({*before, mark.at(1), mark.at(2), mark.at(3)});
    }
  } catch (const Json::exception&) {
    return {};
  }
  return parsed;
}

}  // namespace needlepoint::api
