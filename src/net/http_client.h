// HTTP requests to one server, over a pool of kept-alive connections.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "net/socket.h"

namespace needlepoint::net {

class HttpPool;

// HTTP/2 is only for a server that is known to speak it.
enum class HttpVersion : uint8_t { k1, k2 };

struct HttpRequest {
  std::string method = "POST";
  std::string target;
  std::vector<std::pair<std::string, std::string>> headers;
  std::string body;
  // How long the server may be silent, if that is more than the patience, while its host has the
  // request and can be reached. Sending it again would only give a slow server more to do.
  Nanos patience_if_slow = 0;
  // A whole header is then an answer, even a sloppy one, and nothing less counts as breaking the
  // silence. Its body is dropped, and gets a second, so that the connection can be kept. HTTP/1.1
  // only.
  bool needs_only_status = false;
};

struct HttpResponse {
  int status = 0;
  std::string body;
  std::map<std::string, std::string> headers;  // And HTTP/2's trailers. Names are in small letters.
};

// An error is kUnavailable only if the request was never sent. After any other, the server may
// have acted on it.
//
// A connection costs a slow server more than a request does. So connections belong to the pool: a
// request takes the first that is free or new, and one that is given up leaves its handshake to
// finish, or its answer to be read. After a failed dial, requests fail at once for a short while.
class HttpClient {
 public:
  static constexpr size_t kMaxIdleConnections = 32;
  static constexpr size_t kMaxConnections = 3 * kMaxIdleConnections;
  static constexpr size_t kMaxDialsAtOnce = 4;
  static constexpr size_t kMaxResponseBytes = 1 << 30;

  using Done = std::function<void(absl::StatusOr<HttpResponse>)>;
  // Ends a request early; no callback runs afterwards.
  using Cancel = std::function<void()>;

  // With an `owner`, a plain server on loopback must be that user's or root's.
  HttpClient(asio::io_context& io, Address address, Tls tls, std::optional<uid_t> owner = {},
             HttpVersion version = HttpVersion::k1);

  // Gives up with kDeadlineExceeded once the server has been silent for `patience`.
  // If there is an `on_body`, a 200 response's body goes to it as it arrives, and not to `done`.
  Cancel Send(HttpRequest request, Nanos patience, Done done,
              std::function<void(std::string_view)> on_body = nullptr);

  const Address& address() const;

 private:
  std::shared_ptr<HttpPool> pool_;
};

}  // namespace needlepoint::net
