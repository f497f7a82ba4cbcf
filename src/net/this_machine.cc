#include "net/this_machine.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

namespace needlepoint::net {

bool IsThisMachine(const std::string& host) {
  using boost::asio::ip::udp;
  boost::asio::io_context io;
  boost::system::error_code error;
  const auto found = udp::resolver(io).resolve(host, "0", udp::resolver::numeric_service, error);
  return std::any_of(found.begin(), found.end(), [&](const udp::endpoint& endpoint) {
    udp::socket socket(io);
    return !socket.open(endpoint.protocol(), error) && !socket.bind(endpoint, error);
  });
}

}  // namespace needlepoint::net
