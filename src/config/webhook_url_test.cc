#include "config/webhook_url.h"

#include <gtest/gtest.h>

#include <map>

namespace needlepoint {
namespace {

TEST(WebhookUrlTest, TheHostHeaderHasOnlyAPortThatIsNotTheDefault) {
  for (const auto& [url, header] :
       std::map<std::string, std::string>{{"http://Example.com:80/", "example.com"},
                                          {"HTTPS://a:b@example.com:443", "example.com"},
                                          {"https://example.com:80/", "example.com:80"},
                                          {"http://[2001:db8::1]:80/", "[2001:db8::1]"},
                                          {"http://[2001:db8::1]:8080/", "[2001:db8::1]:8080"}}) {
    EXPECT_EQ(ParseWebhookUrl(url).value().HostHeader(), header) << url;
  }
}

TEST(WebhookUrlTest, OnlyTheLoginIsDecoded) {
  const WebhookUrl url =
      ParseWebhookUrl("https://n%40c:a+b%2F:%25@example.com/x@y/a%20b?c=d+e%26").value();
  EXPECT_EQ(url.login, "n@c:a+b/:%");
  EXPECT_EQ(url.target, "/x@y/a%20b?c=d+e%26");
}

TEST(WebhookUrlTest, ALocationMayBeRelative) {
  const WebhookUrl from = ParseWebhookUrl("http://a:b@example.com:8080/x/y?z").value();
  for (const auto& [location, url] :
       std::map<std::string, std::string>{{"/v2#top", "http://example.com:8080/v2"},
                                          {"y/", "http://example.com:8080/x/y/"},
                                          {"../w?a=b%20c", "http://example.com:8080/w?a=b%20c"},
                                          {"?new", "http://example.com:8080/x/y?new"},
                                          {"//example.net/a", "http://example.net/a"},
                                          {"https://c:d@example.com", "https://example.com/"}}) {
    const WebhookUrl to = ResolveLocation(from, location).value();
    EXPECT_EQ(to.Origin() + to.target, url);
    EXPECT_FALSE(to.login);
  }
  for (const char* location : {"ftp://example.com/", "/a b", "//a@b@example.com/"}) {
    EXPECT_FALSE(ResolveLocation(from, location)) << location;
  }
}

}  // namespace
}  // namespace needlepoint
