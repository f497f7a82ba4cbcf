// Calls a cluster's API, moving on to the next planner when one fails.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "api/protocol.h"
#include "net/http_client.h"

namespace needlepoint::api {

struct Endpoint {
  std::vector<net::Address> addresses;
  std::filesystem::path credentials;  // A folder with the authority's certificate; empty is no TLS.
  std::string token;                  // If empty, the strongest in the folder.
  Nanos timeout = 60 * kSecond;       // For one call, with its retries.
  // Anyone can take a dead planner's port. Without TLS it must be this user's, ours or root's.
  std::optional<uid_t> owner;
};

using QueryString = std::vector<std::pair<std::string, std::string>>;

// Calls block, on an event loop of the client's own. Not thread-safe.
class Client {
 public:
  static absl::StatusOr<std::unique_ptr<Client>> Open(Endpoint endpoint);

  // `path` is a list of segments, which may hold any text.
  absl::StatusOr<Json> Get(const std::vector<std::string>& path, const QueryString& query = {});
  absl::StatusOr<std::string> GetText(const std::vector<std::string>& path,
                                      const QueryString& query);

  // It must be safe to repeat.
  absl::StatusOr<Json> Post(const std::vector<std::string>& path, const Json& body,
                            const QueryString& query = {});

  // Every retry has the same id, so the change is made once.
  absl::StatusOr<control::Answer> Change(ChangeRequest request);
  absl::StatusOr<control::Answer> DryRun(const ChangeRequest& request);

  // Gives each line of "results" or "events" to `take`, until that returns false. Once connected,
  // it waits out any outage and resumes with no gap or repeat. `notify` hears of outages.
  // `check` is asked at each heartbeat, and an error from it ends the watch. If it `gives_up`, so
  // does an outage as long as the timeout.
  absl::Status Watch(const std::string& log, const QueryString& query,
                     const std::function<bool(const std::string& line)>& take,
                     const std::function<void(const std::string& notice)>& notify = nullptr,
                     const std::function<absl::Status()>& check = nullptr, bool gives_up = false);

 private:
  absl::StatusOr<Json> Call(net::HttpRequest request);
  absl::StatusOr<std::string> CallForText(net::HttpRequest request);
  net::HttpRequest WithToken(net::HttpRequest request) const;
  // At the current planner. While that works on it, it must answer probes.
  absl::StatusOr<std::string> Attempt(const net::HttpRequest& request, Nanos patience,
                                      Nanos probe_patience);

  Endpoint endpoint_;
  net::asio::io_context io_;
  std::vector<net::HttpClient> planners_;
  size_t current_ = 0;
  bool reached_ = false;  // Whether any request may have got to a planner.
  absl::Status refusal_;  // The last that a planner gave in this call.
};

}  // namespace needlepoint::api
