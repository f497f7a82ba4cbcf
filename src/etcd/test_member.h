// For tests: an etcd member that answers only as it is told to, by gRPC and as the JSON gateway.
#pragma once

#include <nghttp2/nghttp2.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/endian/conversion.hpp>
#include <protozero/pbf_writer.hpp>

#include "etcd/etcd_grpc.h"
#include "etcd/etcd_json.h"

namespace needlepoint::etcd {

// The member's end of a connection, which carries one call at a time.
class FakeLine : public std::enable_shared_from_this<FakeLine> {
 public:
  // A gRPC call's body is its message, with the prefix.
  using Handler = std::function<void(const std::shared_ptr<FakeLine>&, const std::string& path,
                                     const std::string& body)>;

  FakeLine(std::shared_ptr<net::Socket> socket, Handler handler)
      : socket_(std::move(socket)), handler_(std::move(handler)) {}
  ~FakeLine() { nghttp2_session_del(session_); }

  void Start() {
    constexpr std::string_view kPreface = "PRI ";
    net::asio::async_read(*socket_, buffer_.prepare(kPreface.size()),
                          [=, this, self = shared_from_this()](net::ErrorCode error, size_t size) {
                            buffer_.commit(size);
                            if (!error) Buffered() == kPreface ? StartGrpc() : ReadJson();
                          });
  }

  bool is_grpc() const { return session_ != nullptr; }

  void ReplyJson(const std::string& body) {
    Write(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
    ReadJson();
  }

  void SendMessage(const std::string& message) {
    std::string prefix(5, '\0');
    boost::endian::store_big_u32(reinterpret_cast<uint8_t*>(&prefix[1]), message.size());
    unsent_ += prefix + message;
    Resume();
  }

  void EndCall(absl::StatusCode code = absl::StatusCode::kOk) {
    code_ = std::to_string(static_cast<int>(code));
    Resume();
  }

 private:
  static FakeLine& Of(void* self) { return *static_cast<FakeLine*>(self); }
  static nghttp2_nv Field(const std::string& name, const std::string& value) {
    return {reinterpret_cast<uint8_t*>(const_cast<char*>(name.data())),
            reinterpret_cast<uint8_t*>(const_cast<char*>(value.data())), name.size(), value.size()};
  }

  std::string_view Buffered() const {
    return {static_cast<const char*>(buffer_.data().data()), buffer_.size()};
  }

  void Write(std::string_view bytes) {
    net::ErrorCode caller_has_left;
    net::asio::write(socket_->tcp(), net::asio::buffer(bytes), caller_has_left);
  }

  void ReadJson() {
    namespace http = boost::beast::http;
    const auto request = std::make_shared<http::request<http::string_body>>();
    http::async_read(*socket_, buffer_, *request,
                     [request, self = shared_from_this()](net::ErrorCode error, size_t) {
                       if (!error) self->handler_(self, request->target(), request->body());
                     });
  }

  void StartGrpc() {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks, [](nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t size,
                      const uint8_t* value, size_t value_size, uint8_t, void* self) {
          if (std::string(name, name + size) == ":path")
            Of(self).path_.assign(value, value + value_size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks,
        [](nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* self) {
          Of(self).body_.append(data, data + size);
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(
        callbacks, [](nghttp2_session*, const nghttp2_frame* frame, void* self) {
          if (frame->hd.type == NGHTTP2_DATA && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0)
            Of(self).arrived_ = frame->hd.stream_id;
          return 0;
        });
    nghttp2_session_server_new(&session_, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0);
    ReadGrpc();
  }

  void ReadGrpc() {
    nghttp2_session_mem_recv(session_, static_cast<const uint8_t*>(buffer_.data().data()),
                             buffer_.size());
    buffer_.clear();
    Flush();
    if (arrived_ != 0) {
      stream_ = std::exchange(arrived_, 0);
      code_.clear();
      has_head_ = false;
      handler_(shared_from_this(), path_, std::exchange(body_, ""));
    }
    socket_->async_read_some(buffer_.prepare(1 << 16),
                             [self = shared_from_this()](net::ErrorCode error, size_t size) {
                               self->buffer_.commit(size);
                               if (!error) self->ReadGrpc();
                             });
  }

  void Resume() {
    if (!std::exchange(has_head_, true)) {
      const std::string name = ":status";
      const std::string value = "200";
      const nghttp2_nv status = Field(name, value);
      const nghttp2_data_provider provider{.read_callback = GiveData};
      nghttp2_submit_response(session_, stream_, &status, 1, &provider);
    }
    nghttp2_session_resume_data(session_, stream_);
    Flush();
  }

  static ssize_t GiveData(nghttp2_session* session, int32_t stream, uint8_t* room, size_t size,
                          uint32_t* flags, nghttp2_data_source*, void* self) {
    FakeLine& line = Of(self);
    const size_t given = line.unsent_.copy(reinterpret_cast<char*>(room), size);
    line.unsent_.erase(0, given);
    if (given > 0) return static_cast<ssize_t>(given);
    if (line.code_.empty()) return NGHTTP2_ERR_DEFERRED;
    *flags = NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    const std::string name = "grpc-status";
    const nghttp2_nv trailer = Field(name, line.code_);
    return nghttp2_submit_trailer(session, stream, &trailer, 1);
  }

  void Flush() {
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;) {
      Write({reinterpret_cast<const char*>(data), static_cast<size_t>(size)});
    }
  }

  const std::shared_ptr<net::Socket> socket_;
  const Handler handler_;
  boost::beast::flat_buffer buffer_;
  nghttp2_session* session_ = nullptr;
  std::string path_;
  std::string body_;
  int32_t arrived_ = 0;  // A stream whose request is whole.
  int32_t stream_ = 0;   // The one that is being answered.
  bool has_head_ = false;
  std::string unsent_;
  std::string code_;  // Once the call is to end.
};

struct FakeMember {
  using Caller = std::shared_ptr<FakeLine>;

  void Accept(std::shared_ptr<net::Socket> socket) {
    std::make_shared<FakeLine>(std::move(socket), std::bind_front(&FakeMember::Take, this))
        ->Start();
  }

  void Answer(const Caller& caller) const { AnswerAt(caller, revision); }

  void AnswerAt(const Caller& caller, store::Revision told) const {
    if (!caller->is_grpc()) {
      return caller->ReplyJson(
          nlohmann::json{{"header", {{"raft_term", term}, {"revision", told}}}}.dump());
    }
    std::string message;
    {
      protozero::pbf_writer out(message);
      protozero::pbf_writer header(out, 1);
      header.add_int64(3, told);
      header.add_int64(4, term);
    }
    caller->SendMessage(message);
    caller->EndCall();
  }

  static void Announce(const Caller& watcher, store::Revision put) {
    std::string message;
    {
      protozero::pbf_writer out(message);
      protozero::pbf_writer event(out, 11);
      protozero::pbf_writer pair(event, 2);
      pair.add_bytes(1, "k");
      pair.add_int64(3, put);
    }
    watcher->SendMessage(message);
  }

  void Take(const Caller& caller, const std::string& path, const std::string& body) {
    asked[path].push_back(body);
    if (script.contains(path)) return script[path](caller);
    if (path == TxnCall({}).target && answers_calls) return Answer(answered = caller);
    if (path != QuorumCall().target && path != QuorumProbe().target) return held.push_back(caller);
    probes.push_back(caller);
    if (!silent) Answer(caller);
  }

  std::shared_ptr<net::Listener> listener;
  bool silent = false;  // To probes too.
  bool answers_calls = false;
  Caller answered;  // The latest of those.
  int term = 1;
  store::Revision revision = 0;
  // By path; comes before all else.
  std::map<std::string, std::function<void(const Caller&)>> script;
  std::map<std::string, std::vector<std::string>> asked;  // The bodies, by path.
  std::vector<Caller> probes;
  std::vector<Caller> held;  // All other requests.
};

}  // namespace needlepoint::etcd
