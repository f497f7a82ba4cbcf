// A switch's work on one question, in short turns, so that a costly question holds up no other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/dice.h"
#include "past/groups.h"
#include "past/rings.h"
#include "query/table_ref.h"

namespace needlepoint::past {

// Only one thread may use it at a time.
class Answer {
 public:
  struct Source {
    std::string switch_name;
    Place place;
    bool is_sampled = false;
  };

  // `tables` are those of the ask's that it does not bring itself.
  Answer(Source source, protocol::AskRecording ask, std::vector<query::TableRef> tables)
      : source_(std::move(source)), ask_(std::move(ask)), tables_(std::move(tables)) {}

  // Blocks for about so much real time, and gives whether it is done. The verdicts are those that
  // the files may lack.
  absl::StatusOr<bool> Continue(Nanos turn, std::vector<Verdict> verdicts);

  int64_t windows_read() const { return passes_.empty() ? 0 : read_ / std::ssize(passes_); }
  size_t Bytes() const;          // Of its groups.
  size_t BytesOfTables() const;  // That it has unpacked, or was given.
  std::vector<query::TableRef> TakeTables() { return std::move(tables_); }
  std::vector<protocol::RecordedScan> TakeScans() { return std::move(reported_); }

 private:
  // The scans that read the same windows.
  struct Pass {
    int64_t lag = 0;
    std::vector<size_t> scans;
  };

  absl::Status Prepare();
  void Step(RingReader& reader);
  void ReadRecord(RingReader& reader, const Pass& pass, Window window);
  void FinishSpan(const Pass& pass, int64_t span);

  const Source source_;
  protocol::AskRecording ask_;
  std::vector<query::TableRef> tables_;
  ScannedQuery scanned_;
  std::vector<Pass> passes_;
  std::deque<Groups> groups_;  // By scan.
  Dice dice_{ask_.id};
  std::vector<protocol::RecordedScan> reported_;

  int64_t read_ = 0;              // Windows, through all the passes.
  std::optional<Record> record_;  // Of the next, if some of its scans have had it.
  size_t scans_done_ = 0;
  bool has_strays_ = false;  // These two are of the present span.
  bool is_unchecked_ = false;
};

}  // namespace needlepoint::past
