// Where a node listens.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint::net {

// "a.example." and "a.example" are one host, but TLS allows only the second.
std::string WithoutFinalDot(std::string_view host);

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;

  // "host:port", with an IPv6 address in brackets. A name's final dot is dropped.
  static absl::StatusOr<Address> Parse(std::string_view text);
  std::string ToString() const;

  // Judged by the text alone: any name but "localhost" may lead elsewhere.
  bool IsLoopback() const;

  // Whether an interface here has the host's address. It blocks while a name is looked up.
  bool IsOfThisHost() const;

  // The IP address to listen on: a loopback address itself, otherwise every interface.
  std::string ListenIp() const;
};

}  // namespace needlepoint::net
