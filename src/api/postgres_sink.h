// Writes results to PostgreSQL, on a thread of its own.
#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "api/postgres_marks.h"
#include "api/sink.h"
#include "net/socket.h"

namespace needlepoint::api {

class PostgresSink : public Sink {
 public:
  PostgresSink(net::asio::io_context& io, const control::Context& context, const std::string& url)
      : io_(io),
        environment_(context.environment),
        store_(context.store),
        window_length_(context.WindowLength()),
        connection_(url, stop_.get_token()) {}
  ~PostgresSink() override { stop_.request_stop(); }

  std::string Name() const override { return "The output to PostgreSQL"; }
  bool MayHang() const override { return true; }
  std::string Memory() const override { return written_.marks().ToString(); }
  void Recall(const std::string& memory) override { written_.Recall(memory); }
  std::optional<delivery::Position> TakeRewind() override { return written_.marks().TakeRewind(); }
  void Send(const Lines& lines, std::function<void(Outcome)> done) override;
  void Refresh(bool is_first, std::function<void(absl::Status)> done) override;

 private:
  using Results = std::vector<delivery::SharedRecord>;

  // The rows from `first` on were dated ahead of their time, if there is one from `ahead` on.
  struct Future {
    Window first = 0;
    Window ahead = 0;
    bool is_live = false;  // The cluster knows the time, so there is no need to look again.
  };

  void Write(Results results, const std::function<void(absl::Status)>& done);
  absl::Status Insert(const Results& results, std::optional<Future> future);
  std::optional<Future> FutureToClear(const Results& results) const;

  net::asio::io_context& io_;
  runtime::Environment& environment_;
  store::Store& store_;
  const Nanos window_length_;
  // Read once, as a planner starts again after each.
  std::optional<std::vector<store::Entry>> discards_;
  store::Revision epoch_began_ = 0;
  std::atomic<bool> may_hold_future_ = false;
  PostgresMarks written_{
      "needlepoint_results",
      "SELECT 1 FROM needlepoint_results WHERE window_number = $1 AND query = $2"};
  std::stop_source stop_;
  PostgresConnection connection_;
  net::asio::thread_pool thread_{1};  // Last, so that it ends first.
};

}  // namespace needlepoint::api
