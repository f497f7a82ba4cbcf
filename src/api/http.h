// A request and its reply, as routes see them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <string>

#include "api/protocol.h"

namespace needlepoint::api {

inline constexpr const char* kEventStreamType = "text/event-stream";

struct Call {
  std::string peer;                // An IP address.
  bool from_another_user = false;  // Of this machine; known only without TLS.
  std::string method;
  std::string path;                                    // Decoded.
  std::multimap<std::string, std::string> parameters;  // Of the query string, then of the path.
  std::map<std::string, std::string> headers;          // By lower-case name.
  std::string body;
  std::stop_token client_left;  // Before it had the reply.

  // Set by the screen, from the route.
  bool opens_stream = false;
  bool writes = false;
  bool is_public = true;  // It needs no token.
  control::Caller caller;
  // With a refusal that may rest on old news. Once it calls back, the call is screened once more.
  std::function<void(std::function<void()>)> catch_up;

  // Empty if it is not there.
  std::string Header(const std::string& name) const;
  std::string Parameter(const std::string& name) const;
  std::set<std::string> Parameters(const std::string& name) const;  // If it may be repeated.

  absl::StatusOr<std::optional<Window>> WindowParameter(const std::string& name) const;
};

// Any token but an operator's: it cannot write, or is limited to a label.
inline bool IsReader(const control::Caller& caller) { return !caller.writes || caller.IsLimited(); }

// A new token may have the name of a revoked one.
inline bool IsSameToken(const control::Caller& a, const control::Caller& b) {
  return a.name == b.name && a.sha256 == b.sha256;
}

// A body that is sent as it is made.
class Stream {
 public:
  struct Piece {
    std::string text;
    bool last = false;
  };
  virtual ~Stream() = default;

  // Called again only when the client has taken what came before.
  virtual void Next(std::function<void(Piece)> done) = 0;

  // What to send when Next has given nothing for kHeartbeatInterval.
  virtual Piece Heartbeat() = 0;

  virtual size_t HeldBytes() const { return 0; }  // In memory, for the pieces to come.
};

struct Reply {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::shared_ptr<Stream> stream;  // In place of the body.
  // In place of either, for a reply that several clients get.
  std::function<std::shared_ptr<Stream>()> open_stream;

  static Reply Of(const Json& json) { return {.body = Dump(json) + '\n'}; }
  static Reply Error(const absl::Status& status) { return Error(HttpStatusOf(status), status); }
  static Reply Error(int http_status, const absl::Status& status) {
    return {.status = http_status, .body = FormatError(status) + '\n'};
  }
};

using Respond = std::function<void(Reply)>;

// A callback that answers with the error, if it gets one.
template <typename T>
std::function<void(absl::StatusOr<T>)> OrFail(const Respond& respond, std::function<void(T)> then) {
  return [respond, then = std::move(then)](absl::StatusOr<T> value) {
    value.ok() ? then(*std::move(value)) : respond(Reply::Error(value.status()));
  };
}

}  // namespace needlepoint::api
