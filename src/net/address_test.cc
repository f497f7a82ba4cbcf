#include "net/address.h"

#include <gtest/gtest.h>

namespace needlepoint::net {
namespace {

TEST(AddressTest, ReadsWhatItWrites) {
  for (const char* text : {"host.example:7000", "192.0.2.1:1", "[2001:db8::1]:65535"}) {
    EXPECT_EQ(Address::Parse(text)->ToString(), text);
  }
}

TEST(AddressTest, NeedsAHostAndAPortInRange) {
  for (const char* text : {"host", ":7000", "host:0", "host:65536", "host:http"}) {
    EXPECT_FALSE(Address::Parse(text).ok()) << text;
  }
}

TEST(AddressTest, RefusesWhatCouldBeReadAsAnother) {
  for (const char* text : {"2001:db8::1", "192.0.2.010:7000", "192.0.2:7000", "0xc0.0.2.1:7000"}) {
    EXPECT_FALSE(Address::Parse(text).ok()) << text;
  }
  EXPECT_TRUE(Address::Parse("010.example:7000").ok());
}

TEST(AddressTest, ListensEverywhereUnlessOnLoopback) {
  EXPECT_EQ((Address{"127.0.0.2"}.ListenIp()), "127.0.0.2");
  EXPECT_EQ((Address{"localhost"}.ListenIp()), "127.0.0.1");
  EXPECT_EQ((Address{"127.example.net"}.ListenIp()), "0.0.0.0");
  EXPECT_EQ((Address{"2001:db8::1"}.ListenIp()), "::");
}

}  // namespace
}  // namespace needlepoint::net
