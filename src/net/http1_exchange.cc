// One request and its answer in HTTP/1.1.
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "net/http_exchange.h"
#include "net/http_parser.h"
#include "net/response_head.h"

namespace needlepoint::net {
namespace {

namespace http = boost::beast::http;

class Http1Exchange : public HttpExchange {
 public:
  using HttpExchange::HttpExchange;

 private:
  static constexpr uint32_t kMaxHeaderBytes = 1 << 20;
  static constexpr Nanos kPatienceForUnneededBody = kSecond;

  void Write() override {
    request_.method_string(order_.request.method);
    request_.target(order_.request.target);
    request_.set("Host", order_.pool->address().ToString());
    for (const auto& [name, value] : order_.request.headers) request_.set(name, value);
    request_.body() = std::move(order_.request.body);
    request_.prepare_payload();
    ExpectResponse();
    buffer_.reserve(kReadBytes);
    http::async_write(*link_.socket, request_, Then(&Http1Exchange::Written));
  }

  // A server may refuse a request by its header and hang up, so its answer is still read.
  void Written(ErrorCode error, size_t /*bytes*/) {
    write_error_ = error;
    if (error != asio::error::timed_out) error = {};
    order_.request.needs_only_status ? AwaitHead(error) : Continue(error);
  }

  void TimeOut() override { answered_ ? Finish() : HttpExchange::TimeOut(); }

  void ExpectResponse() {
    const bool drops_body = order_.request.needs_only_status;
    parser_.emplace(kMaxHeaderBytes,
                    drops_body ? buffer_.max_size() : HttpClient::kMaxResponseBytes);
    if (order_.on_body || drops_body) parser_->AllowEndlessBody();
  }

  // Once the status is known, Beast's parser only decides whether the connection can be kept.
  void AwaitHead(ErrorCode error) {
    using State = ResponseHead::State;
    if (over_) return;
    if (error == asio::error::timed_out) order_.pool->CloseIdle();
    const bool is_all = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    const auto read = [&] {
      return head_.Read({static_cast<const char*>(buffer_.data().data()), buffer_.size()}, is_all);
    };
    State state = read();
    for (; state == State::kWhole && head_.status() / 100 == 1; state = read()) {
      buffer_.consume(std::exchange(head_, {}).size());
    }
    if (state == State::kWhole && (head_.status() >= 300 || !write_error_)) {
      answered_ = true;
      RestartTimer(kPatienceForUnneededBody);
      return Continue(error);
    }
    const size_t room = std::min(kReadBytes, buffer_.max_size() - buffer_.size());
    if (room == 0) error = http::error::header_limit;
    if (state == State::kWhole) error = write_error_;
    if (state == State::kNotHttp) error = http::error::bad_status;
    if (error) return Break(error);
    if (!std::exchange(reading_, true)) NoteProgress();
    link_.socket->async_read_some(buffer_.prepare(room), Then(&Http1Exchange::TakeHead));
  }

  void TakeHead(ErrorCode error, size_t bytes) {
    buffer_.commit(bytes);
    AwaitHead(error);
  }

  void Continue(ErrorCode error, size_t /*bytes*/ = 0) {
    // Many servers end a body of unstated length by closing, without TLS's goodbye.
    if (error == asio::ssl::error::stream_truncated && parser_->is_header_done()) {
      parser_->put_eof(error);
    }
    if (error == asio::error::timed_out) order_.pool->CloseIdle();
    if (!error && parser_->is_header_done() && parser_->status < 300) error = write_error_;
    if (error) return answered_ ? Finish() : Break(error);
    if (order_.done && order_.on_body && parser_->is_header_done() && parser_->status == 200) {
      order_.on_body(std::exchange(parser_->body, {}));
    }
    if (order_.request.needs_only_status) parser_->body.clear();
    if (over_) return;
    // A server may send interim responses, such as 100 Continue, without being asked.
    if (parser_->is_done() && parser_->status / 100 == 1) ExpectResponse();
    if (parser_->is_done()) return Finish();
    reading_ = true;
    if (!order_.request.needs_only_status) NoteProgress();
    http::async_read_some(*link_.socket, buffer_, *parser_, Then(&Http1Exchange::Continue));
  }

  void Finish() {
    const HttpClient::Done done = End(parser_->is_done() && parser_->keep_alive() && !write_error_);
    if (!done) return;
    if (order_.request.needs_only_status)
      return done(HttpResponse{head_.status(), "", head_.fields()});
    done(HttpResponse{parser_->status, std::move(parser_->body), std::move(parser_->headers)});
  }

  bool answered_ = false;  // It needs only the status, and has that.
  ErrorCode write_error_;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_{kMaxHeaderBytes};
  std::optional<HttpParser</*IsRequest=*/false>> parser_;
  ResponseHead head_;  // If it needs only the status.
};

}  // namespace

std::shared_ptr<HttpExchange> MakeHttp1Exchange(HttpExchange::Order order) {
  return std::make_shared<Http1Exchange>(std::move(order));
}

}  // namespace needlepoint::net
