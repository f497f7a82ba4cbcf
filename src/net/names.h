// Host names' addresses. No name waits for another, and one that was found before does not wait for
// a slow name server.
#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.
//
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace needlepoint::net {

struct Found {
  std::vector<boost::asio::ip::address> addresses;
  boost::system::error_code error;  // If there are none.
};

// Asks the system, and blocks.
Found LookUp(const std::string& host);

// One for each io_context, from `use_service`.
class Names : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;

  explicit Names(boost::asio::io_context& io) : service(io), io_(io) { mailbox_->io = &io; }

  // `done` runs on the io_context's thread, later.
  void Find(const std::string& host, std::function<void(const Found&)> done);

  std::function<Found(const std::string&)> look_up = LookUp;  // Called on a thread for each name.

 private:
  struct Name {
    boost::asio::steady_timer patience;  // Callers wait on it.
    bool looking = false;
    Found found;
  };
  // A lookup cannot be cancelled, so its thread may outlive this.
  struct Mailbox {
    std::mutex mutex;
    boost::asio::io_context* io = nullptr;
  };

  void Refresh(const std::string& host, Name& name);
  void shutdown() override;

  boost::asio::io_context& io_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::map<std::string, Name> names_;
};

}  // namespace needlepoint::net
