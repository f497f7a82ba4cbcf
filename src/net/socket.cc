#include "net/socket.h"

#include <absl/strings/match.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <map>
#include <tuple>

#include "net/credentials.h"
#include "net/names.h"

namespace needlepoint::net {
namespace {

using asio::ip::tcp;
using std::chrono::nanoseconds;

constexpr Nanos kDialedHandshakeTimeout = 60 * kSecond;
constexpr Nanos kAcceptedHandshakeTimeout = Socket::kSilenceLimit;
constexpr size_t kMaxHandshakes = 4'096;
constexpr Nanos kAcceptRetry = 100 * kMillisecond;
constexpr int kTimeoutsOfLostPath = 2;  // In a row. One is just a lost packet.

struct KeepAlive {
  int idle_seconds;
  int probes;
  int interval_seconds;
  int unacknowledged_milliseconds;  // 0 leaves it to TCP.

  constexpr Nanos Limit() const { return (idle_seconds + probes * interval_seconds) * kSecond; }
};
constexpr KeepAlive kUsualKeepAlive = {10, 5, 2, 0};
constexpr KeepAlive kCloseKeepAlive = {1, 2, 1, Socket::kCloseSilenceLimit / kMillisecond};
static_assert(kUsualKeepAlive.Limit() == Socket::kSilenceLimit);
static_assert(kCloseKeepAlive.Limit() == Socket::kCloseSilenceLimit);

void Tune(tcp::socket& socket, const KeepAlive& keep_alive = kUsualKeepAlive) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, keep_alive.idle_seconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, keep_alive.interval_seconds);
  set(IPPROTO_TCP, TCP_KEEPCNT, keep_alive.probes);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, keep_alive.unacknowledged_milliseconds);
}

// Peers may resolve a name to an address of either IP version.
tcp::acceptor Bind(asio::io_context& io, const Address& address) {
  ErrorCode not_an_ip;
  asio::ip::make_address(address.host, not_an_ip);
  tcp::acceptor acceptor(io);
  ErrorCode no_ipv6;
  if (!not_an_ip || address.IsLoopback() || acceptor.open(tcp::v6(), no_ipv6)) {
    return {io, {asio::ip::make_address(address.ListenIp()), address.port}};
  }
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind({tcp::v6(), address.port});
  acceptor.listen();
  return acceptor;
}

tcp::acceptor Inherit(asio::io_context& io, const Descriptor& listening) {
  int family = AF_INET;
  socklen_t size = sizeof family;
  getsockopt(listening.number(), SOL_SOCKET, SO_DOMAIN, &family, &size);
  return {io, family == AF_INET6 ? tcp::v6() : tcp::v4(), dup(listening.number())};
}

class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  using Done = std::function<void(absl::StatusOr<std::shared_ptr<Socket>>)>;

  Dialer(asio::io_context& io, Address address, Tls tls, Done done, std::function<bool()> is_needed,
         std::string_view protocol)
      : address_(std::move(address)),
        tls_(std::move(tls)),
        socket_(std::make_shared<Socket>(tcp::socket(io), nullptr)),
        names_(asio::use_service<Names>(io)),
        timer_(io),
        done_(std::move(done)),
        is_needed_(std::move(is_needed)),
        protocol_(protocol) {}

  void Start(Nanos timeout) {
    connect_timeout_ = timeout;
    // Only names need a lookup, which costs a thread.
    ErrorCode not_an_ip;
    const asio::ip::address ip = asio::ip::make_address(address_.host, not_an_ip);
    if (!not_an_ip) return Connect({{ip, address_.port}});
    is_name_ = true;
    names_.Find(address_.host, [self = shared_from_this()](const Found& found) {
      if (found.addresses.empty()) return self->Finish(found.error);
      std::vector<tcp::endpoint> endpoints;
      for (const auto& one : found.addresses) endpoints.emplace_back(one, self->address_.port);
      self->Connect(std::move(endpoints));
    });
  }

 private:
  void GiveUpAfter(Nanos timeout) {
    timer_.expires_after(nanoseconds(timeout));
    timer_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      // A timer that had fired when it was set again is not cancelled.
      if (cancelled || !self->done_ || self->timer_.expiry() > std::chrono::steady_clock::now())
        return;
      // If it is this process that is behind, the kernel has made the connection.
      ErrorCode unconnected;
      std::ignore = self->socket_->tcp().remote_endpoint(unconnected);
      if (self->handshaking_) return self->Finish(asio::error::timed_out);
      if (unconnected) std::ignore = self->socket_->tcp().cancel(unconnected);
    });
  }

  // Each address has the whole timeout.
  void Connect(std::vector<tcp::endpoint> endpoints) {
    GiveUpAfter(connect_timeout_);
    const std::array first = {endpoints.at(0)};
    endpoints.erase(endpoints.begin());
    asio::async_connect(
        socket_->tcp(), first,
        [self = shared_from_this(), rest = std::move(endpoints)](ErrorCode error, const auto&) {
          if (!error) return self->Handshake();
          if (!rest.empty()) return self->Connect(rest);
          self->Finish(error == asio::error::operation_aborted ? asio::error::timed_out : error);
        });
  }

  void Handshake() {
    if (is_needed_ && !is_needed_()) {
      socket_->Abort();
      return Finish(asio::error::operation_aborted);
    }
    if (!tls_) return Finish({});
    // Not sooner, as TLS's buffers cost more than all the rest of a call that is refused.
    socket_ = std::make_shared<Socket>(std::move(socket_->tcp()), tls_);
    auto* secure = socket_->secure();
    handshaking_ = true;
    socket_->ProbeClosely(true);
    GiveUpAfter(kDialedHandshakeTimeout);
    const std::string host = WithoutFinalDot(address_.host);
    // A server with many names picks its certificate by this, which may not be an address.
    if (is_name_) SSL_set_tlsext_host_name(secure->native_handle(), host.c_str());
    if (!protocol_.empty()) {
      const std::string list = static_cast<char>(protocol_.size()) + protocol_;
      SSL_set_alpn_protos(secure->native_handle(), reinterpret_cast<const uint8_t*>(list.data()),
                          list.size());
    }
    secure->set_verify_callback(asio::ssl::host_name_verification(host));
    secure->async_handshake(asio::ssl::stream_base::client,
                            [self = shared_from_this()](ErrorCode error) { self->Finish(error); });
  }

  void Finish(ErrorCode error) {
    const Done done = std::exchange(done_, nullptr);
    if (!done) return;
    timer_.cancel();
    if (!error) {
      Tune(socket_->tcp());
      return done(socket_);
    }
    socket_->Close();
    done(absl::UnavailableError(
        fmt::format("cannot reach {}: {}", address_.ToString(), error.message())));
  }

  const Address address_;
  const Tls tls_;
  std::shared_ptr<Socket> socket_;
  Names& names_;
  asio::steady_timer timer_;
  Nanos connect_timeout_ = 0;
  bool is_name_ = false;
  bool handshaking_ = false;
  Done done_;
  const std::function<bool()> is_needed_;
  const std::string protocol_;
};

// A planner has two listeners, and strangers must leave it some descriptors.
size_t MaxHandshakes() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<size_t>(kMaxHandshakes, files.rlim_cur / 3);
}

class TcpListener : public Listener, public std::enable_shared_from_this<TcpListener> {
 public:
  TcpListener(tcp::acceptor acceptor, Tls tls, Handler handler)
      : acceptor_(std::move(acceptor)),
        retry_(acceptor_.get_executor()),
        tls_(std::move(tls)),
        handler_(std::move(handler)) {}

  uint16_t port() const override { return acceptor_.local_endpoint().port(); }
  int number() override { return acceptor_.native_handle(); }
  uint64_t accepted() const override { return accepted_; }

  void Accept() {
    acceptor_.async_accept([weak = weak_from_this()](ErrorCode error, tcp::socket socket) {
      const auto self = weak.lock();
      if (!self) return;
      if (error) return self->AcceptLater();
      ++self->accepted_;
      self->Accept();
      Tune(socket);
      self->Handshake(std::make_shared<Socket>(std::move(socket), self->tls_));
    });
  }

 private:
  // Out of descriptors, most likely: trying again at once would spin.
  void AcceptLater() {
    retry_.expires_after(nanoseconds(kAcceptRetry));
    retry_.async_wait([weak = weak_from_this()](ErrorCode) {
      if (const auto self = weak.lock()) self->Accept();
    });
  }

  void Handshake(const std::shared_ptr<Socket>& socket) {
    if (!tls_) return handler_(socket);
    handshakes_[accepted_] = socket;
    if (handshakes_.size() > max_handshakes_)
      handshakes_.extract(handshakes_.begin()).mapped()->Abort();
    const auto timer = std::make_shared<asio::steady_timer>(socket->get_executor(),
                                                            nanoseconds(kAcceptedHandshakeTimeout));
    timer->async_wait([socket](ErrorCode cancelled) {
      if (!cancelled) socket->Close();
    });
    socket->secure()->async_handshake(
        asio::ssl::stream_base::server,
        [weak = weak_from_this(), socket, timer, arrival = accepted_](ErrorCode error) {
          timer->cancel();
          const auto self = weak.lock();
          if (!self || self->handshakes_.erase(arrival) == 0) return;
          if (!error) self->handler_(socket);
        });
  }

  tcp::acceptor acceptor_;
  asio::steady_timer retry_;
  const Tls tls_;
  const Handler handler_;
  const size_t max_handshakes_ = MaxHandshakes();
  std::map<uint64_t, std::shared_ptr<Socket>> handshakes_;  // By arrival.
  uint64_t accepted_ = 0;
};

// A switch's certificate need only be the authority's, and in date.
int VerifyNode(X509_STORE_CTX* check, void* /*unused*/) {
  if (SwitchKeyOf(X509_STORE_CTX_get0_cert(check))) {
    X509_VERIFY_PARAM_set_purpose(X509_STORE_CTX_get0_param(check), X509_PURPOSE_ANY);
    X509_STORE_CTX_set_verify_cb(check, [](int verified, X509_STORE_CTX*) { return verified; });
  }
  return X509_verify_cert(check);
}

}  // namespace

absl::StatusOr<Tls> LoadTls(const std::filesystem::path& credentials, TlsUse use,
                            std::string_view switch_name) {
  namespace ssl = asio::ssl;
  if (credentials.empty()) return nullptr;
  std::optional<std::filesystem::path> own;
  if (!switch_name.empty()) {
    NP_ASSIGN_OR_RETURN(own, FindSwitchKeyFile(credentials, switch_name));
  }
  const std::filesystem::path certificate = own.value_or(credentials / kCertificateFile);
  auto tls = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_mode(tls->native_handle(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_num_tickets(tls->native_handle(), 0);
  tls->set_verify_mode(use == TlsUse::kApiServer
                           ? ssl::verify_none
                           : ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  std::filesystem::path file;
  try {
    tls->load_verify_file(file = credentials / kAuthorityFile);
    if (use == TlsUse::kApiClient) return tls;
    tls->use_certificate_chain_file(file = certificate);
    tls->use_private_key_file(file = own.value_or(credentials / kKeyFile), ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return BadInput(
        "cannot use {}: {}; it must be from `needlepoint certs`, and readable by this user",
        file.string(), error.code().message());
  }
  if (use == TlsUse::kNodes) {
    SSL_CTX_set_cert_verify_callback(tls->native_handle(), VerifyNode, nullptr);
  }
  const std::optional<SwitchKey> key = SwitchKeyOf(SSL_CTX_get0_certificate(tls->native_handle()));
  if (key && (!own || key->name != switch_name)) {
    return BadInput("{} is the key of switch '{}', and no other node can use it",
                    certificate.string(), key->name);
  }
  NP_RETURN_IF_ERROR(CheckCredentials(tls->native_handle(), credentials, certificate));
  return tls;
}

void Socket::Close() {
  ErrorCode ignored;
  std::ignore = tcp_.close(ignored);
}

void Socket::Abort() {
  ErrorCode ignored;
  std::ignore = tcp_.set_option(asio::socket_base::linger(true, 0), ignored);
  Close();
}

Socket::Path Socket::CheckPath() {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(tcp_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return Path::kLost;
  if (info.tcpi_retransmits >= kTimeoutsOfLostPath) return Path::kLost;
  if (info.tcpi_retransmits > 0) return Path::kTimedOutOnce;
  return info.tcpi_unacked > 0 ? Path::kInFlight : Path::kClear;
}

void Socket::ProbeClosely(bool on) { Tune(tcp_, on ? kCloseKeepAlive : kUsualKeepAlive); }

void Socket::KeepLittleUnsent() {
  constexpr int kBytes = 128 << 10;
  setsockopt(tcp_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kBytes, sizeof kBytes);
}

void Socket::LimitUnacknowledged(Nanos time) {
  const auto milliseconds = static_cast<int>(time / kMillisecond);
  setsockopt(tcp_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds,
             sizeof milliseconds);
}

bool Socket::IsQuiet() {
  char byte = 0;
  return recv(tcp_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
}

bool Socket::IsClosedByPeer() {
  pollfd state{.fd = tcp_.native_handle(), .events = POLLRDHUP};
  return poll(&state, 1, 0) != 0;
}

std::optional<SwitchKey> Socket::PeerSwitchKey() {
  return SwitchKeyOf(secure_ ? SSL_get0_peer_certificate(secure_->native_handle()) : nullptr);
}

void Dial(asio::io_context& io, const Address& address, const Tls& tls, Nanos timeout,
          std::function<void(absl::StatusOr<std::shared_ptr<Socket>>)> done,
          std::function<bool()> is_needed, std::string_view protocol) {
  std::make_shared<Dialer>(io, address, tls, std::move(done), std::move(is_needed), protocol)
      ->Start(timeout);
}

bool IsRefused(const absl::Status& status) {
  return absl::EndsWith(status.message(), ErrorCode(asio::error::connection_refused).message());
}

bool IsDropped(const absl::Status& status) {
  const std::array<ErrorCode, 4> drops = {asio::error::connection_reset, asio::error::broken_pipe,
                                          asio::error::eof, asio::ssl::error::stream_truncated};
  return std::ranges::any_of(drops, [&](const ErrorCode& drop) {
    return absl::EndsWith(status.message(), drop.message());
  });
}

absl::StatusOr<std::shared_ptr<Listener>> Listener::Open(asio::io_context& io,
                                                         const Address& address, Tls tls,
                                                         Handler handler, Descriptor listening) {
  if (!tls && !address.IsLoopback()) {
    return BadInput("{} is not on loopback, so it needs credentials: see `needlepoint certs`",
                    address.ToString());
  }
  try {
    auto listener = std::make_shared<TcpListener>(
        listening.is_open() ? Inherit(io, listening) : Bind(io, address), std::move(tls),
        std::move(handler));
    listener->Accept();
    return listener;
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", address.ToString(), error.code().message()));
  }
}

}  // namespace needlepoint::net
