// Length-framed records over one socket.
#pragma once

#include <string>
#include <string_view>

#include "net/socket.h"

namespace needlepoint::net {

inline constexpr size_t kMaxMessageBytes = 64 << 20;
inline constexpr size_t kMaxQueuedBytes = 16 << 20;  // For one peer, before the latest message.

// Each frame is a 32-bit little-endian length and that many bytes.
void AppendFrame(std::string& frames, std::string_view payload);

// Kept alive by its own reading until it is closed.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(Connection&, std::string_view payload)> on_frame;
    std::function<void(Connection&)> on_lost;  // Once, and not after Close.
  };

  // A frame longer than `max_frame_bytes` loses the connection.
  Connection(std::shared_ptr<Socket> socket, Handlers handlers, size_t max_frame_bytes)
      : socket_(std::move(socket)),
        switch_key_(socket_->PeerSwitchKey()),
        handlers_(std::move(handlers)),
        max_frame_bytes_(max_frame_bytes) {}

  void Start() { Read(); }
  const std::optional<SwitchKey>& switch_key() const { return switch_key_; }  // The peer's.
  void set_max_frame_bytes(size_t bytes) { max_frame_bytes_ = bytes; }

  // Whole frames. They are dropped if kMaxQueuedBytes are already waiting.
  void Write(std::string frames);

  // What the kernel has not taken yet, and when it last took any or there was none.
  size_t queued_bytes() const { return closed_ ? 0 : writing_.size() + queued_.size(); }
  Nanos last_progress() const { return last_progress_; }

  // Notes whether the path has stalled, and gives it up once no queue could explain that.
  void CheckPath(Nanos now);
  bool stalled() const { return stalled_since_.has_value(); }
  // A packet that was sent later has been answered. So if the path is still stalled, it has lost
  // data and is not just slow, and it is given up rather than wait out TCP's back-off.
  void NoteOvertaken();
  bool NeedsCheck() const { return unconfirmed_ && !closed_; }

  void Close();

 private:
  void Read();
  void Received(size_t bytes);
  void Flush();
  void Lose();

  const std::shared_ptr<Socket> socket_;
  const std::optional<SwitchKey> switch_key_;
  const Handlers handlers_;
  size_t max_frame_bytes_;
  bool closed_ = false;
  bool unconfirmed_ = false;  // Something was written since the path was last clear.
  Nanos next_check_ = 0;
  std::optional<Nanos> stalled_since_;

  std::string input_;
  size_t input_bytes_ = 0;
  std::string writing_;
  std::string queued_;
  Nanos last_progress_ = 0;
};

}  // namespace needlepoint::net
