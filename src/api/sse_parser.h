// Reads the server-sent events that this API writes.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace needlepoint::api {

// A client that sends this header also gets heartbeats while its stream is busy, once that has
// caught up. Their data, and the first heartbeat's, is the planner's steady time in nanoseconds.
inline constexpr char kTimedBeatsHeader[] = "needlepoint-timed-beats";

struct ServerEvent {
  std::string id;
  std::string type;  // Empty for a heartbeat.
  std::string data;
};

class SseParser {
 public:
  // The events that these bytes complete.
  std::vector<ServerEvent> Feed(std::string_view bytes);

  bool IsInMidLine() const { return !line_.empty(); }

 private:
  std::string line_;
  ServerEvent event_;
};

}  // namespace needlepoint::api
