// Sends the input to the API's server as requests, and to the client as an answer, over loopback.
// A byte of 0xa7 stands for 33,000 letters, so that short inputs reach the limits, and one of 0xa8
// for a pause in which the other end reads.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <array>

#include "api/access_control.h"
#include "api/http_server.h"
#include "api/webhook_client.h"

namespace needlepoint::api {
namespace {

using net::asio::ip::tcp;

constexpr size_t kMaxSentBytes = 1'200'000;

// The input's first byte chooses how far into a valid message the rest begins.
constexpr std::array kOpenings = {
    "", "Note: ", "Content-Length: ", "Transfer-Encoding: chunked\r\n\r\n",
    "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nNote: "};

// Ends with a reset, which leaves no port waiting.
void Play(net::asio::io_context& io, tcp::socket peer, const std::string& script) {
  peer.non_blocking(true);
  peer.set_option(tcp::no_delay(true));
  peer.set_option(tcp::socket::linger(true, 0));
  const std::string bytes = absl::StrReplaceAll(script, {{"\xa7", std::string(33'000, 'a')}});
  const std::vector<std::string> pieces = absl::StrSplit(bytes.substr(0, kMaxSentBytes), '\xa8');
  net::ErrorCode error;
  for (std::string_view piece : pieces) {
    while (!piece.empty() && !error) {
      piece.remove_prefix(peer.write_some(net::asio::buffer(piece), error));
      io.poll();
    }
  }
  std::ignore = peer.shutdown(tcp::socket::shutdown_send, error);
  io.poll();
}

void AsRequests(const std::string& script) {
  net::asio::io_context io;
  AccessControl access(/*has_tls=*/false, Tokens{"read", "write"});
  const auto screen = [&](Call& call) { return access.Check(call, Access::kRead, kSecond); };
  const auto answer = [](const Call& call, const Respond& respond) {
    respond(Reply::Of({{"path", call.path}, {"key", call.Parameter("key")}}));
  };
  const auto server = HttpServer::Open(io, {"127.0.0.1", 0}, nullptr, {screen, answer});
  if (!server.ok()) return;
  tcp::socket peer(io);
  net::ErrorCode error;
  if (peer.connect({net::asio::ip::address_v4::loopback(), (*server)->port()}, error)) return;
  Play(io, std::move(peer), script);
}

void AsAnswer(const std::string& script, bool only_status, bool streamed) {
  static net::asio::io_context listening;
  static tcp::acceptor acceptor(listening, {net::asio::ip::address_v4::loopback(), 0});
  acceptor.non_blocking(true);
  net::asio::io_context io;
  net::HttpClient client(io, {"127.0.0.1", acceptor.local_endpoint().port()}, nullptr);
  int outcomes = 0;
  const auto done = [&](const absl::StatusOr<net::HttpResponse>& response) {
    ++outcomes;
    if (response.ok()) RetryAfter(*response, 0);
  };
  std::function<void(std::string_view)> on_body;
  if (streamed) on_body = [](std::string_view) {};
  client.Send({.target = "/", .needs_only_status = only_status}, 10 * kSecond, done, on_body);
  tcp::socket peer(io);
  for (net::ErrorCode none; outcomes == 0 && acceptor.accept(peer, none);) io.poll();
  io.poll();
  if (peer.is_open()) Play(io, std::move(peer), script);
  io.run();
  NP_CHECK(outcomes == 1);
}

}  // namespace
}  // namespace needlepoint::api

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace api = needlepoint::api;
  if (size == 0) return 0;
  const auto choice = static_cast<uint8_t>(data[0]);
  const std::string text(data + 1, std::min<size_t>(size - 1, 1'000));
  const std::string rest = api::kOpenings[choice % api::kOpenings.size()] + text + "\r\n\r\n";
  const std::string after_target =
      " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";
  const bool bare = (choice & 0x20) != 0;
  api::AsRequests(bare ? text : "POST /" + after_target + rest);
  if (bare) api::AsRequests("GET /" + text + after_target + "\r\n");
  api::AsAnswer(bare ? text : "HTTP/1.1 200 OK\r\n" + rest, (choice & 0x40) != 0,
                (choice & 0x80) != 0);
  return 0;
}
