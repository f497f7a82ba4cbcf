// Writes alert events to PostgreSQL, on a thread of its own, so that they wait for no result.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include "api/postgres_marks.h"
#include "api/sink.h"
#include "net/socket.h"

namespace needlepoint::api {

class PostgresEventSink : public Sink {
 public:
  PostgresEventSink(net::asio::io_context& io, const std::string& url)
      : io_(io), connection_(url, stop_.get_token()) {}
  ~PostgresEventSink() override { stop_.request_stop(); }

  std::string Name() const override { return "The output of alerts to PostgreSQL"; }
  bool MayHang() const override { return true; }
  std::string Memory() const override;
  void Recall(const std::string& memory) override;
  std::optional<delivery::Position> TakeRewind() override { return written_.marks().TakeRewind(); }
  void Send(const Lines& lines, std::function<void(Outcome)> done) override;
  void Refresh(bool is_first, std::function<void(absl::Status)> done) override;

 private:
  // Each event has a comma after it.
  void Write(std::string events, std::function<void(absl::Status)> done);
  absl::Status Insert(std::string events);

  net::asio::io_context& io_;
  bool was_allowed_ = false;  // Ever, under any leader with this role.
  bool was_denied_ = false;
  PostgresMarks written_{
      "needlepoint_events",
      "SELECT 1 FROM needlepoint_events WHERE id = $1 AND window_number = $2 AND event = $3"};
  std::stop_source stop_;
  PostgresConnection connection_;
  const std::string role_ = connection_.role();
  net::asio::thread_pool thread_{1};  // Last, so that it ends first.
};

}  // namespace needlepoint::api
