#include <gmock/gmock.h>

#include "query/compile.h"

namespace needlepoint::query {
namespace {

SourceFile WithArguments(const std::string& arguments) {
  return {"a.npq",
          "template t(ports, n, more = 0, most = 0) { packets | filter tcp.dstport in ports and "
          "ip.len > n + more + most }\n"
          "query q = t(" +
              arguments + ");"};
}

TEST(TypedNumbersTest, RefusesWhatMayBeThousandsOrOctal) {
  for (const char* arguments :
       {"{80}, 5,000", "{80},1,500", "{80}, 12,500,250", "{80}, 10,5,500", "{80}, -1,500",
        "{80}, n = 1,500", "{1,000}, 1", "{80, 1,500}, 1", "{1,500, 80}, 1"}) {
    EXPECT_THAT(std::string(Compile({WithArguments(arguments)}).status().message()),
                testing::HasSubstr("not thousands"))
        << arguments;
  }
  for (const char* arguments :
       {"{80}, 010", "{80}, 5, 000", "{80}, 1,00,000", "{80}, 0_1", "{080}, 1"}) {
    EXPECT_THAT(std::string(Compile({WithArguments(arguments)}).status().message()),
                testing::HasSubstr("begin with a zero"))
        << arguments;
  }
}

TEST(TypedNumbersTest, TakesListsThatAreClear) {
  for (const char* arguments :
       {"{80,443}, 5_000", "{22,80,443,\n8080}, 1", "{80}, 1, 500", "{80},1000,500", "{80},1,5000",
        "{80},0,500", "{0}, 0x00, 1_000", "n = 1, ports = {53,123}"}) {
    EXPECT_EQ(Compile({WithArguments(arguments)}).status(), absl::OkStatus()) << arguments;
  }
}

TEST(TypedNumbersTest, AnIpv6AddressMayBeginWithAZero) {
  for (const std::string test :
       {"in 0064:ff9b::/96", "in {0100::/64}", "== 0000:0000:0000:0000:0000:0000:0000:0001"}) {
    const SourceFile file{"a.npq", "query q { packets | filter ipv6.dst " + test + " }"};
    EXPECT_EQ(Compile({file}).status(), absl::OkStatus()) << test;
  }
}

TEST(TypedNumbersTest, AStoredTextKeepsItsMeaning) {
  EXPECT_EQ(CompileStored(WithArguments("{080},1,500")).status(), absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint::query
