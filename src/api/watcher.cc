#include "api/watcher.h"

#include <absl/strings/numbers.h>

#include "api/attempts.h"
#include "api/limits.h"
#include "api/protocol.h"
#include "delivery/log.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// It doubles with each round of silent planners, as they may only be busy. It also does with each
// stall in the middle of a line, as a link with a long queue would else never carry that line.
constexpr Nanos kFirstWatchPatience = 4 * kHeartbeatInterval;
constexpr size_t kMostDoublings = 3;
constexpr Nanos kOutageNotice = 5 * kSecond;
constexpr Nanos kPauseBetweenSpares = kSecond;
constexpr Nanos kPauseAfterCrowding = 30 * kSecond;
constexpr Nanos kStallMemory = 5 * kSecond;
constexpr Nanos kPauseBetweenChecks = kSecond;
constexpr Nanos kLongestSharedBusy = 3 * kSecond;
constexpr Nanos kMostDriftPerBeat = kMillisecond;  // Between this clock and a planner's.

}  // namespace

Watcher::Watcher(net::asio::io_context& io, std::span<net::HttpClient> planners,
                 net::HttpRequest request, Nanos timeout, WatchHandlers handlers)
    : io_(io),
      planners_(planners),
      request_(std::move(request)),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      heard_(net::SteadyNow()) {}

Watcher::~Watcher() {
  for (const Stream& stream : streams_) {
    if (stream.cancel) stream.cancel();
  }
}

absl::Status Watcher::Run(size_t planner) {
  Open(streams_[0], planner);
  for (;;) {
    io_.restart();
    NP_CHECK(std::ranges::any_of(streams_, &Stream::HasNews) || io_.run_one() > 0);
    for (Stream& stream : streams_) {
      if (std::optional<absl::Status> outcome = Read(stream)) return *std::move(outcome);
    }
    RelieveLink();
    ForgetStalls();
  }
}

void Watcher::Open(Stream& stream, size_t planner) {
  net::HttpRequest request = request_;
  request.headers.emplace_back(kTimedBeatsHeader, "1");
  if (!stream.place.last_id.empty()) {
    request.headers.emplace_back("Last-Event-ID", stream.place.last_id);
  }
  stream.planner = planner;
  const size_t doublings = std::min(stalls_ + timeouts_ / planners_.size(), kMostDoublings);
  stream.cancel = planners_[planner].Send(
      std::move(request), kFirstWatchPatience << doublings,
      [&stream](auto response) { stream.ended = BodyOf(std::move(response)).status(); },
      [&stream](std::string_view bytes) { stream.unread += bytes; });
}

void Watcher::OpenSpareOf(const Stream& stream) {
  Stream& spare = OtherThan(stream);
  if (spare.cancel || planners_.size() == 1 || heard_ < next_spare_) return;
  next_spare_ = heard_ + kPauseBetweenSpares;
  spare.place = stream.place;
  const size_t next = (spare.planner + 1) % planners_.size();
  Open(spare, next == stream.planner ? (next + 1) % planners_.size() : next);
}

void Watcher::Drop(Stream& stream) {
  stream.cancel();
  stream = {std::move(stream.place), stream.planner};
}

// Whether a heartbeat with that time has waited behind other lines on its way.
bool Watcher::WasHeldUp(Stream& stream, std::string_view time) const {
  if (stream.quickest != kNever) stream.quickest += kMostDriftPerBeat;
  Nanos sent = 0;
  if (!absl::SimpleAtoi(std::string(time), &sent) || sent < 0) return false;
  const Nanos ahead = heard_ - sent;
  stream.quickest = std::min(stream.quickest, ahead);
  return ahead - kHeartbeatInterval > stream.quickest;
}

// A link that brings no heartbeat promptly may have no room to carry each line twice.
void Watcher::RelieveLink() {
  if (heard_ - quiet_ < kLongestSharedBusy || !std::ranges::all_of(streams_, &Stream::live)) return;
  Drop(*std::ranges::min_element(streams_, {}, &Stream::busy_bytes));
  next_spare_ = heard_ + kPauseAfterCrowding;
}

// A stream keeps the patience that it was opened with, so it is opened again between two lines.
void Watcher::ForgetStalls() {
  const auto is_busy = [](const Stream& stream) {
    return stream.cancel && (!stream.live || stream.parser.IsInMidLine());
  };
  if (stalls_ == 0 || heard_ - stalled_ < kStallMemory || std::ranges::any_of(streams_, is_busy))
    return;
  stalls_ = 0;
  for (Stream& stream : streams_) {
    if (!stream.cancel) continue;
    Drop(stream);
    Open(stream, stream.planner);
  }
}

std::optional<absl::Status> Watcher::Read(Stream& stream) {
  if (!stream.unread.empty()) {
    stream.busy_bytes += stream.unread.size();
    heard_ = net::SteadyNow();
    timeouts_ = 0;
    if (std::exchange(noticed_, false)) handlers_.notify("connected again; nothing was lost");
  }
  for (const ServerEvent& event : stream.parser.Feed(std::exchange(stream.unread, {}))) {
    if (event.type == "failure") {
      const Json error = Json::parse(event.data, nullptr, false);
      const absl::Status why =
          ParseError(error.is_object() ? error.value("status", 0) : 0, event.data);
      return OtherThan(stream).live ? Close(stream, why) : why;
    }
    if (std::optional<absl::Status> outcome = Take(stream, event)) return outcome;
  }
  if (!stream.ended || !stream.unread.empty()) return std::nullopt;
  return Close(stream, absl::Status(*stream.ended));
}

std::optional<absl::Status> Watcher::Take(Stream& stream, const ServerEvent& event) {
  const bool is_first = !std::exchange(stream.live, true);
  Place& place = stream.place;
  place.last_id = event.id;
  if (event.type.empty()) return TakeHeartbeat(stream, event.data, is_first);
  const absl::StatusOr<delivery::Position> position = delivery::Position::Parse(event.id);
  if (!position.ok()) return absl::InternalError("the answer is not a planner's");
  if (const auto behind = place.behind.find(position->query); behind != place.behind.end()) {
    if (--behind->second == 0) place.behind.erase(behind);
    return std::nullopt;
  }
  if (Stream& other = OtherThan(stream); other.cancel) ++other.place.behind[position->query];
  return handlers_.take(event.data) ? std::nullopt : std::optional(absl::OkStatus());
}

std::optional<absl::Status> Watcher::TakeHeartbeat(Stream& stream, std::string_view time,
                                                   bool is_first) {
  if (WasHeldUp(stream, time)) return std::nullopt;
  quiet_ = heard_;
  for (Stream& each : streams_) each.busy_bytes = 0;
  // The stream has caught up, so no backlog will be read twice.
  if (!is_first) OpenSpareOf(stream);
  // A check takes a round trip, in which more heartbeats may come.
  if (!handlers_.check || net::SteadyNow() - checked_ < kPauseBetweenChecks) return std::nullopt;
  absl::Status checked = handlers_.check(stream.planner);
  checked_ = net::SteadyNow();
  return checked.ok() ? std::nullopt : std::optional(std::move(checked));
}

std::optional<absl::Status> Watcher::Close(Stream& stream, const absl::Status& why) {
  if (absl::IsDeadlineExceeded(why) && stream.parser.IsInMidLine()) {
    ++stalls_;
    stalled_ = net::SteadyNow();
  }
  Drop(stream);
  if (OtherThan(stream).live) return std::nullopt;
  if (!why.ok() && !WorthRetrying(why)) return why;
  if (absl::IsDeadlineExceeded(why)) ++timeouts_;
  const Nanos silence = net::SteadyNow() - heard_;
  if ((handlers_.gives_up || stream.place.last_id.empty()) && silence >= timeout_)
    return NoPlanner(why);
  if (handlers_.notify && silence >= kOutageNotice && !std::exchange(noticed_, true)) {
    handlers_.notify("no planner answers; still trying");
  }
  Open(stream, NextPlanner(stream.planner, planners_.size()));
  return std::nullopt;
}

}  // namespace needlepoint::api
