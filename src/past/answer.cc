#include "past/answer.h"

#include <algorithm>
#include <chrono>

#include "query/compile.h"
#include "query/table.h"

namespace needlepoint::past {
namespace {

// Where the switch was a member in that window, if it was. Empty if the planner does not say.
std::optional<std::string_view> AddressIn(const protocol::AskRecording& ask, Window window) {
  for (size_t i = 0; i < ask.terms.size(); ++i) {
    if (ask.terms[i].first <= window && window <= ask.terms[i].last)
      return ask.addresses ? (*ask.addresses)[i] : std::string_view();
  }
  return std::nullopt;
}

}  // namespace

absl::Status Answer::Prepare() {
  for (auto& [id, packed] : std::exchange(ask_.packed_tables, {})) {
    NP_ASSIGN_OR_RETURN(query::TableRef table, query::Table::Unpack(std::move(packed), id));
    tables_.push_back(std::move(table));
  }
  NP_ASSIGN_OR_RETURN(std::vector<query::Query> queries, query::CompileStored({"-", ask_.query}));
  if (queries.size() != 1) return BadInput("a question must have one query");
  NP_ASSIGN_OR_RETURN(
      scanned_, DivideIntoScans(std::move(queries[0]), ask_.windows * source_.place.window_length));
  if (scanned_.Fingerprint() != ask_.fingerprint)
    return BadInput("the planner has another release");
  for (const Scan& scan : scanned_.scans) {
    auto pass = std::ranges::find(passes_, scan.lag, &Pass::lag);
    if (pass == passes_.end()) pass = passes_.insert(pass, {scan.lag});
    pass->scans.push_back(groups_.size());
    groups_.emplace_back(scan, source_.switch_name, kMostGroupBytes / scanned_.scans.size());
  }
  reported_.resize(ask_.spans * groups_.size());
  return absl::OkStatus();
}

absl::StatusOr<bool> Answer::Continue(Nanos turn, std::vector<Verdict> verdicts) {
  if (passes_.empty()) NP_RETURN_IF_ERROR(Prepare());
  RingReader reader(source_.place, std::move(verdicts));
  std::optional<std::chrono::steady_clock::time_point> end;
  while (read_ < std::ssize(passes_) * ask_.spans * ask_.windows) {
    if (end && std::chrono::steady_clock::now() >= *end) return false;
    Step(reader);
    // The first step loads the files, which a slow disk must not make the whole of a turn.
    if (!end) end = std::chrono::steady_clock::now() + std::chrono::nanoseconds(turn);
  }
  return true;
}

// One scan of one record.
void Answer::Step(RingReader& reader) {
  const Pass& pass = passes_[read_ / (ask_.spans * ask_.windows)];
  const int64_t place = read_ % (ask_.spans * ask_.windows);
  if (!record_) ReadRecord(reader, pass, ask_.first + place - pass.lag * ask_.windows);
  if (record_) {
    groups_[pass.scans[scans_done_]].Add(*record_, ask_.one_in, dice_);
    if (++scans_done_ < pass.scans.size()) return;
  }
  record_.reset();
  scans_done_ = 0;
  if (++read_ % ask_.windows == 0) FinishSpan(pass, place / ask_.windows);
}

void Answer::ReadRecord(RingReader& reader, const Pass& pass, Window window) {
  const auto suffices = [&](const std::vector<Prefix>& nets) {
    return std::ranges::all_of(pass.scans,
                               [&](size_t i) { return scanned_.scans[i].KeepsTo(nets); });
  };
  const std::optional<std::string_view> address = AddressIn(ask_, window);
  std::optional<Record> record = reader.Read(window, suffices, address.value_or(""));
  if (!record) return;
  // It took itself for a member, and a restore may have made the plans forget that it was.
  has_strays_ |= !address;
  if (!address) return;
  // A record of the first version does not say whether it is a router's.
  is_unchecked_ |=
      (record->doubts & kUnchecked) != 0 && (source_.is_sampled || record->head.stint != 0);
  record_ = std::move(record);
}

void Answer::FinishSpan(const Pass& pass, int64_t span) {
  for (const size_t i : pass.scans) {
    protocol::RecordedScan& scan = reported_[span * groups_.size() + i];
    scan = groups_[i].Finish(ask_.rows);
    scan.lacks_packets |= has_strays_;
    if (is_unchecked_ && ask_.addresses) scan.unchecked = true;
  }
  has_strays_ = is_unchecked_ = false;
}

size_t Answer::BytesOfTables() const {
  size_t bytes = 0;
  for (const query::TableRef& table : tables_) bytes += table->BytesInMemory();
  return bytes;
}

size_t Answer::Bytes() const {
  size_t bytes = 0;
  for (const Groups& groups : groups_) bytes += groups.bytes();
  return bytes;
}

}  // namespace needlepoint::past
