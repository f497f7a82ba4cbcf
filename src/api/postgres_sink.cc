#include "api/postgres_sink.h"

#include <boost/asio/post.hpp>

#include "api/access_control.h"
#include "api/limits.h"
#include "api/postgres_rows.h"
#include "delivery/output_cursor.h"
#include "net/trace_clock.h"
#include "store/keys.h"

namespace needlepoint::api {
namespace {

// A window's results come in dozens of commits. After a small batch, more get time to gather.
constexpr size_t kSmallBatchBytes = 4'000;
constexpr Nanos kGatheringTime = 100 * kMillisecond;
constexpr Window kLiveWindows = kDeadlineWindows + 1;

}  // namespace

void PostgresSink::Send(const Lines& lines, std::function<void(Outcome)> done) {
  Results results;
  size_t bytes = 0;
  WriteMarks::RowKey last_row;
  for (const delivery::Delivery& line : lines) {
    if (!IsInspectionsResult(line.line()))
      last_row = {std::to_string(line.record->window), line.record->query};
    results.push_back(line.record);
    bytes += line.line().size();
    if (results.size() == kMaxBatchEvents || bytes >= kMaxBatchBytes) break;
  }
  const Outcome taken{.finished = results.size(),
                      .pause = bytes < kSmallBatchBytes ? kGatheringTime : 0};
  Write(std::move(results), [=, this, first = lines[0].after](const absl::Status& failure) {
    if (!failure.ok() || written_.marks().IsRewindDue()) return done({.failure = failure});
    if (!last_row.empty()) written_.marks().Note(first, last_row, net::WallNow());
    done(taken);
  });
}

void PostgresSink::Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) {
  Write({}, done);
}

void PostgresSink::Write(Results results, const std::function<void(absl::Status)>& done) {
  if (!discards_) {
    return store_.Run(
        {.then = {store::Get(delivery::kDiscards.From(0)), store::Get({store::kEpochKey})},
         .for_client = true},
        [=, this](const absl::StatusOr<store::TxnResult>& read) {
          if (!read.ok()) return done(read.status());
          discards_ = read->entries[0];
          may_hold_future_ = !read->entries[1].empty();
          if (may_hold_future_) epoch_began_ = read->entries[1][0].modified;
          Write(results, done);
        });
  }
  const std::optional<Future> future = FutureToClear(results);
  net::asio::post(thread_, [this, done, future, results = std::move(results)] {
    net::asio::post(io_, [done, status = Insert(results, future)] { done(status); });
  });
}

// A restore may have undone results that a wrong clock dated ahead, and they would keep the real
// ones out. Nothing that comes before a result in the log is dated after its commit, so the log
// has yet to bring every real result of the later windows, however long the database was away.
std::optional<PostgresSink::Future> PostgresSink::FutureToClear(const Results& results) const {
  if (!may_hold_future_) return std::nullopt;
  Window committed_in = kNever;
  for (const delivery::SharedRecord& result : results) {
    if (result->revision <= epoch_began_) continue;
    committed_in =
        std::min(committed_in, std::max(result->window, result->committed / window_length_));
  }
  const Window now = environment_.Now() / window_length_;
  if (committed_in > now + kLiveWindows) return std::nullopt;
  return Future{.first = committed_in + 1,
                .ahead = now + kLiveWindows,
                .is_live = std::abs(now - results.back()->window) <= kLiveWindows};
}

absl::Status PostgresSink::Insert(const Results& results, std::optional<Future> future) {
  const auto remove = [&](Window first, const std::string& last, store::Revision before,
                          std::optional<Window> ahead) {
    return connection_.Run(
        kDiscardSql, {std::to_string(first), last, std::to_string(before),
                      fmt::format("{}e-9", window_length_), ahead ? std::to_string(*ahead) : ""});
  };
  const bool is_new = !connection_.is_open();
  if (is_new) {
    NP_RETURN_IF_ERROR(connection_.Open());
    NP_RETURN_IF_ERROR(connection_.Run(kCreateTablesSql));
    for (const store::Entry& discard : *discards_) {
      const auto first = delivery::kDiscards.Parse(discard.key);
      if (!first) continue;
      NP_RETURN_IF_ERROR(remove(first->window, discard.value, discard.modified, std::nullopt));
    }
  }
  NP_RETURN_IF_ERROR(written_.Check(connection_, is_new));
  if (written_.marks().IsRewindDue()) return absl::OkStatus();
  if (future) {
    const absl::Status removed =
        remove(future->first, std::to_string(kNever), INT64_MAX, future->ahead);
    // A role that may not delete can still add results.
    if ((removed.ok() && future->is_live) || absl::IsPermissionDenied(removed))
      may_hold_future_ = false;
    NP_RETURN_IF_ERROR(removed);
  }
  bool begun = false;
  return InsertResults(results, window_length_,
                       [&](const auto& parameters, bool is_last) -> absl::Status {
                         if (!is_last && !std::exchange(begun, true))
                           NP_RETURN_IF_ERROR(connection_.Run("BEGIN"));
                         NP_RETURN_IF_ERROR(connection_.Run(kInsertSql, parameters));
                         return is_last && begun ? connection_.Run("COMMIT") : absl::OkStatus();
                       });
}

}  // namespace needlepoint::api
