// What a switch's old process and its new one say to each other. See journal/switch-restart.md.
#pragma once

#include <variant>

#include "base/file.h"
#include "deploy/cluster_file.h"
#include "switch/switch_node.h"

namespace needlepoint::node {
namespace restart {

// From the old process. It is followed by a protocol::Committed for each focus that it has or gets.
struct Opening {
  std::string place;
  uint32_t seat = 0;
};
// Its answer to a switches::Offer. It has stopped counting, and closed its connections.
struct Consent {
  struct Held {
    Window plan_from = 0;
    Nanos counting_since = 0;
    int64_t bytes = 0;
  };
  struct LongTable {  // See emulator::LongSnapshot.
    Window window = 0;
    std::vector<uint64_t> views;
    Window kept_for = 0;
    int64_t bytes = 0;
  };
  Window from = 0;
  std::map<Window, Held> windows;
  std::map<protocol::NodeId, protocol::KeyBookCopy> keys;
  std::vector<LongTable> long_tables;
};
// The new process then asks it about those windows.
struct Question {
  Window window = 0;
  std::optional<uint32_t> long_table;  // Its place in the consent.
  program::Ask ask;
  bool partial = false;
};
struct Reply {
  std::optional<program::Section> section;
};

// From a new process that gives up, and to it when another restart is wanted.
struct Failure {
  std::string why;
};
struct Retry {};

using Message = std::variant<Opening, protocol::Committed, switches::Offer, Consent, Question,
                             Reply, Failure, Retry>;

// What both processes' cluster files must agree on, for a person. An error if two processes cannot
// read the switch's packets at once.
absl::StatusOr<std::string> DescribePlace(const deploy::ClusterFile& file, uint32_t index);

inline Nanos TickOf(const deploy::ClusterFile& file) {
  return std::min(file.config.window_length / 100, 10 * kMillisecond);
}

}  // namespace restart

// One end of a socket pair. It needs no event loop, and closes at the first fault.
class RestartLink {
 public:
  explicit RestartLink(Descriptor socket = Descriptor()) : socket_(std::move(socket)) {}

  bool is_open() const { return socket_.is_open(); }
  int number() const { return socket_.number(); }
  void Close() { *this = RestartLink(); }

  // Never blocks. What the kernel does not take leaves during later calls.
  void Send(const restart::Message& message);

  // Waits so long on the wall clock. It reads nothing beyond the message.
  std::optional<restart::Message> Receive(Nanos patience = 0);

 private:
  void Flush();
  bool ReadUpTo(size_t bytes);

  Descriptor socket_;
  std::string unsent_;
  std::string frame_;
};

}  // namespace needlepoint::node
