// TCP connections that are plain or TLS behind one type, for nodes, the store and the API.
// Everything here belongs to the one thread that runs its io_context.
#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.
//
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/file.h"
#include "base/status.h"
#include "base/time.h"
#include "net/address.h"
#include "net/credentials.h"

namespace needlepoint::net {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

// Null means plain TCP.
using Tls = std::shared_ptr<asio::ssl::context>;

enum class TlsUse : uint8_t {
  kMutual,     // To etcd and its guards: each end shows a certificate, and demands one.
  kNodes,      // The same between nodes, where either end may have a switch's certificate.
  kApiServer,  // Shows a certificate; clients prove themselves with tokens.
  kApiClient,  // Needs only the authority's certificate.
};

// From a folder of credentials; null if its name is empty. A switch gives its name, to use its own
// key if the folder has that.
absl::StatusOr<Tls> LoadTls(const std::filesystem::path& credentials, TlsUse use,
                            std::string_view switch_name = "");

// An AsyncReadStream and AsyncWriteStream. A peer that stays silent to the kernel's probes for
// kSilenceLimit fails the operations in progress.
class Socket {
 public:
  using executor_type = asio::any_io_executor;

  static constexpr Nanos kSilenceLimit = 20 * kSecond;
  static constexpr Nanos kCloseSilenceLimit = 3 * kSecond;

  Socket(asio::ip::tcp::socket tcp, Tls tls) : tcp_(std::move(tcp)), tls_(std::move(tls)) {
    if (tls_) secure_.emplace(tcp_, *tls_);
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  executor_type get_executor() { return tcp_.get_executor(); }

  template <typename Buffers, typename Handler>
  auto async_read_some(const Buffers& buffers, Handler&& handler) {
    if (secure_) return secure_->async_read_some(buffers, std::forward<Handler>(handler));
    return tcp_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  auto async_write_some(const Buffers& buffers, Handler&& handler) {
    if (secure_) return secure_->async_write_some(buffers, std::forward<Handler>(handler));
    return tcp_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  // Fails the operations in progress. What was already written is still delivered.
  void Close();
  // The same, but discards what the peer has not yet received.
  void Abort();

  // What became of the data written so far. A paused peer's kernel still acknowledges it.
  enum class Path : uint8_t { kClear, kInFlight, kTimedOutOnce, kLost };
  Path CheckPath();

  // While on, the peer's host must answer the kernel's probes within kCloseSilenceLimit. That tells
  // a lost path from a slow program, which is then worth waiting for.
  void ProbeClosely(bool on);

  // So that writes finish in small steps, even if the peer reads slowly over a fast link.
  void KeepLittleUnsent();

  // Fails the connection once the peer has left data untaken for so long. The kernel sends no
  // probes meanwhile, and would itself go on trying for a quarter of an hour.
  void LimitUnacknowledged(Nanos time);

  // Whether the peer has neither closed the connection nor sent anything unread.
  bool IsQuiet();
  bool IsClosedByPeer();

  // None unless the peer showed a switch's certificate, which proves no host and no other role.
  std::optional<SwitchKey> PeerSwitchKey();

  asio::ip::tcp::socket& tcp() { return tcp_; }
  // Null on plain TCP.
  asio::ssl::stream<asio::ip::tcp::socket&>* secure() { return secure_ ? &*secure_ : nullptr; }

 private:
  asio::ip::tcp::socket tcp_;
  Tls tls_;
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> secure_;
};

// Connects, and with TLS checks that the certificate is the host's. `done` runs once.
// `timeout` is for each TCP connection; the name's lookup has its own. A handshake is given up only
// if the host is lost, or after a minute: starting over would cost a slow server the same again.
// `is_needed` is asked once the host has answered. If it says no, the dial fails with no handshake.
// The handshake offers `protocol`, by ALPN.
void Dial(asio::io_context& io, const Address& address, const Tls& tls, Nanos timeout,
          std::function<void(absl::StatusOr<std::shared_ptr<Socket>>)> done,
          std::function<bool()> is_needed = nullptr, std::string_view protocol = "");

// Whether a Dial failed because the host said that nothing listens there.
bool IsRefused(const absl::Status& status);
// Or that the peer took the call and then dropped it, as a process that ends does.
bool IsDropped(const absl::Status& status);

// Accepts connections until it is destroyed, and passes on those that finish their handshake.
// Past a limit, the oldest unfinished handshake gives way to a new one.
class Listener {
 public:
  using Handler = std::function<void(std::shared_ptr<Socket>)>;

  // Refuses an address off loopback without TLS. Port 0 picks a free one. A socket that is given
  // must listen at the address already.
  static absl::StatusOr<std::shared_ptr<Listener>> Open(asio::io_context& io,
                                                        const Address& address, Tls tls,
                                                        Handler handler,
                                                        Descriptor listening = Descriptor());
  virtual ~Listener() = default;

  virtual uint16_t port() const = 0;
  virtual int number() = 0;  // Its descriptor's.
  virtual uint64_t accepted()
      const = 0;  // Connections so far, whatever became of their handshakes.
};

}  // namespace needlepoint::net
