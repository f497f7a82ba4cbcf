#include "api/attempts.h"

#include <chrono>
#include <thread>

#include "api/protocol.h"

namespace needlepoint::api {
namespace {

constexpr std::chrono::milliseconds kPauseBetweenRounds{100};

}  // namespace

absl::StatusOr<std::string> BodyOf(absl::StatusOr<net::HttpResponse> response) {
  if (absl::IsDeadlineExceeded(response.status())) return response.status();
  if (!response.ok()) return absl::UnavailableError(response.status().message());
  if (response->status != 200) return ParseError(response->status, response->body);
  return std::move(response->body);
}

bool WorthRetrying(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

size_t NextPlanner(size_t planner, size_t planners) {
  if (planner + 1 < planners) return planner + 1;
  std::this_thread::sleep_for(kPauseBetweenRounds);
  return 0;
}

absl::Status NoPlanner(const absl::Status& last) {
  return absl::UnavailableError("no planner could answer: " + std::string(last.message()));
}

}  // namespace needlepoint::api
