#include "net/names.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <thread>

namespace needlepoint::net {
namespace {

namespace asio = boost::asio;

// For a lookup, before the name's last addresses are used instead.
constexpr std::chrono::milliseconds kPatience(50);

}  // namespace

Found LookUp(const std::string& host) {
  asio::io_context io;
  asio::ip::tcp::resolver resolver(io);
  Found found;
  for (const auto& entry :
       resolver.resolve(host, "0", asio::ip::tcp::resolver::numeric_service, found.error)) {
    found.addresses.push_back(entry.endpoint().address());
  }
  return found;
}

void Names::Find(const std::string& host, std::function<void(const Found&)> done) {
  Name& name = names_.try_emplace(host, Name{asio::steady_timer(io_)}).first->second;
  if (!name.looking) Refresh(host, name);
  name.patience.async_wait(
      [&name, done = std::move(done)](boost::system::error_code) { done(name.found); });
}

void Names::Refresh(const std::string& host, Name& name) {
  name.looking = true;
  name.patience.expires_at(name.found.addresses.empty()
                               ? asio::steady_timer::time_point::max()
                               : std::chrono::steady_clock::now() + kPatience);
  std::thread([host, &name, mailbox = mailbox_, look_up = look_up] {
    Found found = look_up(host);
    const std::scoped_lock lock(mailbox->mutex);
    if (mailbox->io == nullptr) return;
    asio::post(*mailbox->io, [&name, found = std::move(found)] {
      const bool unanswered = found.error && found.error != asio::error::host_not_found;
      if (!unanswered || name.found.addresses.empty()) name.found = found;
      name.looking = false;
      name.patience.cancel();
    });
  }).detach();
}

void Names::shutdown() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->io = nullptr;
  names_.clear();
}

}  // namespace needlepoint::net
