#include "net/address.h"

#include <absl/strings/numbers.h>

#include <utility>  // Boost 1.81's Asio needs it first.
//
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "base/typed_text.h"
#include "net/names.h"

namespace needlepoint::net {

std::string WithoutFinalDot(std::string_view host) {
  if (host.size() > 1 && host.ends_with('.')) host.remove_suffix(1);
  return std::string(host);
}

absl::StatusOr<Address> Address::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    return BadInput("'{}' is not an address such as host:7000", text);
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return BadInput("'{}' is not an address such as host:7000 or [2001:db8::1]:7000", text);
  }
  Address address{WithoutFinalDot(host), static_cast<uint16_t>(port)};
  if (IsMistypedIp(address.host)) {
    return BadInput("'{}' is not an address: IPv4 has four numbers, with no leading zeros", text);
  }
  return address;
}

std::string Address::ToString() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool Address::IsLoopback() const {
  boost::system::error_code not_an_ip;
  return host == "localhost" || boost::asio::ip::make_address(host, not_an_ip).is_loopback();
}

bool Address::IsOfThisHost() const {
  boost::asio::io_context io;
  for (const boost::asio::ip::address& ip : LookUp(host).addresses) {
    const boost::asio::ip::udp::endpoint here(ip, 0);
    boost::asio::ip::udp::socket socket(io);
    boost::system::error_code error;
    if (!socket.open(here.protocol(), error) && !socket.bind(here, error)) return true;
  }
  return false;
}

std::string Address::ListenIp() const {
  if (IsLoopback()) return host == "localhost" ? "127.0.0.1" : host;
  return host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

}  // namespace needlepoint::net
