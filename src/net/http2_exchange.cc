// One request and its answer in HTTP/2.
#include <absl/strings/numbers.h>
#include <nghttp2/nghttp2.h>

#include <boost/asio/write.hpp>

#include "net/http_exchange.h"

namespace needlepoint::net {

// What a connection keeps from one request to the next. It does no I/O.
class Http2Session {
 public:
  Http2Session() {
    nghttp2_session_callbacks* callbacks = nullptr;
    NP_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, TakeField);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, TakeData);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, TakeEnd);
    nghttp2_session* session = nullptr;
    NP_CHECK(nghttp2_session_client_new(&session, callbacks, this) == 0);
    session_.reset(session);
    nghttp2_session_callbacks_del(callbacks);
    // Answers are read as they come, so TCP's window is the only one that is needed.
    const std::array<nghttp2_settings_entry, 2> settings = {
        {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
         {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, HttpClient::kMaxResponseBytes}}};
    nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
    nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0,
                                          HttpClient::kMaxResponseBytes);
  }

  // False if the connection takes no more requests.
  bool Submit(HttpRequest& request, const std::string& authority, bool secure) {
    const std::string scheme = secure ? "https" : "http";
    std::vector<nghttp2_nv> fields = {Field(":method", request.method), Field(":scheme", scheme),
                                      Field(":authority", authority),
                                      Field(":path", request.target)};
    for (const auto& [name, value] : request.headers) fields.push_back(Field(name, value));
    unsent_ = body_ = std::move(request.body);
    response = {};
    end.reset();
    const nghttp2_data_provider provider{.read_callback = GiveData};
    return nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(), &provider,
                                  nullptr) > 0;
  }

  // All that may be sent now.
  std::string Output() {
    std::string bytes;
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &data)) > 0;) {
      bytes += Text(data, size);
    }
    return bytes;
  }

  // False if the bytes are not HTTP/2, or the answer is too large.
  bool Input(std::string_view bytes) {
    const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
    return nghttp2_session_mem_recv(session_.get(), data, bytes.size()) >= 0 &&
           response.body.size() <= HttpClient::kMaxResponseBytes;
  }

  bool IsOpen() { return nghttp2_session_want_read(session_.get()) != 0; }
  bool TakesMore() { return nghttp2_session_check_request_allowed(session_.get()) != 0; }

  HttpResponse response;
  std::optional<uint32_t> end;  // The code with which the request's stream was closed.

 private:
  static std::string_view Text(const uint8_t* data, size_t size) {
    return {reinterpret_cast<const char*>(data), size};
  }
  static nghttp2_nv Field(std::string_view name, std::string_view value) {
    const auto bytes = [](std::string_view text) {
      return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
    };
    return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
  }
  static Http2Session& Of(void* self) { return *static_cast<Http2Session*>(self); }

  static ssize_t GiveData(nghttp2_session*, int32_t, uint8_t* room, size_t size, uint32_t* flags,
                          nghttp2_data_source*, void* self) {
    std::string_view& unsent = Of(self).unsent_;
    const size_t given = unsent.copy(reinterpret_cast<char*>(room), size);
    unsent.remove_prefix(given);
    if (unsent.empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(given);
  }
  static int TakeField(nghttp2_session*, const nghttp2_frame*, const uint8_t* name,
                       size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                       void* self) {
    HttpResponse& response = Of(self).response;
    if (Text(name, name_size) == ":status") {
      const bool read = absl::SimpleAtoi(std::string(Text(value, value_size)), &response.status);
      return read ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
    }
    response.headers[std::string(Text(name, name_size))] = Text(value, value_size);
    return 0;
  }
  static int TakeData(nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size,
                      void* self) {
    Of(self).response.body += Text(data, size);
    return 0;
  }
  static int TakeEnd(nghttp2_session*, int32_t, uint32_t code, void* self) {
    Of(self).end = code;
    return 0;
  }

  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr,
                                                                        nghttp2_session_del};
  std::string body_;
  std::string_view unsent_;  // Of that.
};

namespace {

// It writes whatever the session has to say, reads once, and starts over.
class Http2Exchange : public HttpExchange {
 public:
  using HttpExchange::HttpExchange;

 private:
  void Write() override {
    if (!link_.session) link_.session = std::make_shared<Http2Session>();
    const bool secure = link_.socket->secure() != nullptr;
    const bool taken =
        link_.session->Submit(order_.request, order_.pool->address().ToString(), secure);
    NP_CHECK(taken);  // Or the pool would not have kept it.
    Speak();
  }

  void Speak() {
    bytes_ = link_.session->Output();
    if (bytes_.empty()) return Listen({}, 0);
    reading_ = false;
    asio::async_write(*link_.socket, asio::buffer(bytes_), Then(&Http2Exchange::Listen));
  }

  void Listen(ErrorCode error, size_t /*bytes*/) {
    if (!GoesOn(error)) return;
    if (!link_.session->IsOpen()) return Break(asio::error::connection_aborted);
    reading_ = true;
    NoteProgress();
    link_.socket->async_read_some(asio::buffer(read_), Then(&Http2Exchange::Hear));
  }

  void Hear(ErrorCode error, size_t bytes) {
    if (!GoesOn(error)) return;
    const std::shared_ptr<Http2Session> session = link_.session;
    if (!session->Input({read_.data(), bytes}))
      return Fail(Error(absl::StatusCode::kAborted, "its answer is not HTTP/2, or too large"));
    HttpResponse& response = session->response;
    if (order_.done && order_.on_body && response.status == 200 && !response.body.empty()) {
      order_.on_body(std::exchange(response.body, {}));
    }
    if (over_) return;
    if (!session->end) return Speak();
    if (*session->end != NGHTTP2_NO_ERROR)
      return Fail(Error(absl::StatusCode::kAborted, nghttp2_http2_strerror(*session->end)));
    // The pool may lend the session at once.
    HttpResponse whole = std::move(response);
    if (const HttpClient::Done done = End(session->TakesMore())) done(std::move(whole));
  }

  bool GoesOn(ErrorCode error) {
    if (over_) return false;
    if (error == asio::error::timed_out) order_.pool->CloseIdle();
    if (error) Break(error);
    return !error;
  }

  std::string bytes_;  // That are being written.
  std::array<char, kReadBytes> read_{};
};

}  // namespace

std::shared_ptr<HttpExchange> MakeHttp2Exchange(HttpExchange::Order order) {
  return std::make_shared<Http2Exchange>(std::move(order));
}

}  // namespace needlepoint::net
