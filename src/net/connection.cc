#include "net/connection.h"

#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>

#include "net/trace_clock.h"

namespace needlepoint::net {
namespace {

constexpr size_t kLengthBytes = 4;
constexpr size_t kIdleBufferBytes = 4'096;  // Small, as a stream node has one for every switch.
// Two of TCP's timeouts take longer, and a node with many peers spares itself a system call each.
constexpr Nanos kQuickestLoss = 500 * kMillisecond;

}  // namespace

void AppendFrame(std::string& frames, std::string_view payload) {
  std::array<unsigned char, kLengthBytes> length{};
  boost::endian::store_little_u32(length.data(), payload.size());
  frames.append(length.begin(), length.end()).append(payload);
}

void Connection::Read() {
  // The buffer grows with what has arrived, not with what a length announces.
  if (input_bytes_ == 0 && input_.size() != kIdleBufferBytes) {
    std::string(kIdleBufferBytes, '\0').swap(input_);
  }
  if (input_bytes_ == input_.size()) input_.resize(2 * input_.size());
  socket_->async_read_some(asio::buffer(input_) + input_bytes_,
                           [self = shared_from_this()](ErrorCode error, size_t bytes) {
                             error ? self->Lose() : self->Received(bytes);
                           });
}

void Connection::Received(size_t bytes) {
  std::string_view rest(input_.data(), input_bytes_ + bytes);
  while (!closed_ && rest.size() >= kLengthBytes) {
    const size_t length =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(rest.data()));
    if (length > max_frame_bytes_) return Lose();
    if (rest.size() < kLengthBytes + length) break;
    handlers_.on_frame(*this, rest.substr(kLengthBytes, length));
    rest.remove_prefix(kLengthBytes + length);
  }
  if (closed_) return;
  if (rest.data() != input_.data()) std::ranges::copy(rest, input_.begin());
  input_bytes_ = rest.size();
  Read();
}

void Connection::Write(std::string frames) {
  if (closed_ || queued_.size() >= kMaxQueuedBytes) return;
  queued_ = queued_.empty() ? std::move(frames) : std::move(queued_) + frames;
  if (writing_.empty()) Flush();
}

void Connection::Flush() {
  std::exchange(queued_, {}).swap(writing_);
  if (writing_.empty()) return;
  if (!std::exchange(unconfirmed_, true)) next_check_ = SteadyNow() + kQuickestLoss;
  asio::async_write(
      *socket_, asio::buffer(writing_),
      [this](ErrorCode error, size_t written) {
        last_progress_ = SteadyNow();
        return asio::transfer_all()(error, written);
      },
      [self = shared_from_this()](ErrorCode error, size_t) {
        error ? self->Lose() : self->Flush();
      });
}

void Connection::CheckPath(Nanos now) {
  if (!NeedsCheck() || now < next_check_) return;
  const Socket::Path path = socket_->CheckPath();
  stalled_since_ =
      path == Socket::Path::kLost ? std::optional(stalled_since_.value_or(now)) : std::nullopt;
  if (now - stalled_since_.value_or(now) > Socket::kSilenceLimit) return Lose();
  if (path == Socket::Path::kInFlight) next_check_ = now + kQuickestLoss;
  unconfirmed_ = path != Socket::Path::kClear || !writing_.empty();
}

void Connection::NoteOvertaken() {
  if (stalled() && socket_->CheckPath() == Socket::Path::kLost) Lose();
}

void Connection::Close() {
  closed_ = true;
  socket_->Abort();
}

void Connection::Lose() {
  if (closed_) return;
  Close();
  handlers_.on_lost(*this);
}

}  // namespace needlepoint::net
