// Follows a log at two planners at once, so that losing either delays nothing.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>

#include "api/sse_parser.h"
#include "net/http_client.h"

namespace needlepoint::api {

struct WatchHandlers {
  std::function<bool(const std::string& line)> take;      // The watch ends when it returns false.
  std::function<void(const std::string& notice)> notify;  // Hears of outages. May be null.
  // Asked at a planner's heartbeat, once a second at most, and an error from it ends the watch.
  // It may run the event loop, and may be null.
  std::function<absl::Status(size_t planner)> check;
  bool gives_up = false;  // An outage as long as the timeout ends the watch.
};

// Planners mix the queries differently, but from one position all give the same lines of each
// query, in the same order. So a line is new unless the other stream has given as many of its
// query.
class Watcher {
 public:
  // `planners` work on `io`, and outlive it. `timeout` is for the first connection.
  Watcher(net::asio::io_context& io, std::span<net::HttpClient> planners, net::HttpRequest request,
          Nanos timeout, WatchHandlers handlers);
  ~Watcher();

  // Blocks until the watch ends. It begins at `planner`.
  absl::Status Run(size_t planner);

 private:
  struct Place {
    std::string last_id;
    std::map<std::string, int64_t> behind;  // By query: lines that only the other stream has given.
  };
  struct Stream {
    Place place;
    size_t planner = 0;
    net::HttpClient::Cancel cancel;  // Null if it is closed.
    SseParser parser;
    bool live = false;        // It has had an event since it was opened.
    size_t busy_bytes = 0;    // Since `quiet_`.
    Nanos quickest = kNever;  // The least by which this clock was ahead of a heartbeat's time.
    // Left by the HTTP client's callbacks.
    std::string unread;
    std::optional<absl::Status> ended;

    bool HasNews() const { return !unread.empty() || ended; }
  };

  Stream& OtherThan(const Stream& stream) { return streams_[&stream == streams_.data() ? 1 : 0]; }
  void Open(Stream& stream, size_t planner);
  void OpenSpareOf(const Stream& stream);
  static void Drop(Stream& stream);
  bool WasHeldUp(Stream& stream, std::string_view time) const;
  void RelieveLink();
  void ForgetStalls();
  // Each gives the watch's outcome, if it ends.
  std::optional<absl::Status> Read(Stream& stream);
  std::optional<absl::Status> Take(Stream& stream, const ServerEvent& event);
  std::optional<absl::Status> TakeHeartbeat(Stream& stream, std::string_view time, bool is_first);
  std::optional<absl::Status> Close(Stream& stream, const absl::Status& why);

  net::asio::io_context& io_;
  const std::span<net::HttpClient> planners_;
  const net::HttpRequest request_;
  const Nanos timeout_;
  const WatchHandlers handlers_;

  std::array<Stream, 2> streams_;
  Nanos heard_;
  Nanos next_spare_ = 0;
  Nanos quiet_ = 0;      // The last heartbeat that was not held up.
  Nanos checked_ = 0;    // When the last check ended.
  size_t timeouts_ = 0;  // Since anything was heard.
  size_t stalls_ = 0;    // Timeouts in the middle of a line.
  Nanos stalled_ = 0;    // The last of them.
  bool noticed_ = false;
};

}  // namespace needlepoint::api
