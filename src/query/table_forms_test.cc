// Tables as people and their tools write them: each is read rightly, or refused with its cause.
#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "query/parse_table.h"
#include "query/test_queries.h"

namespace needlepoint::query {
namespace {

using testing::HasSubstr;

TableRef TableByNet(const std::string& csv) {
  return Must(ParseTable("t.csv", csv, {"net"})).table;
}

std::string FaultOf(const std::string& csv) {
  return std::string(ParseTable("t.csv", csv, {"net"}).status().message());
}

TEST(TableForms, ASurplusSeparatorShiftsNoCell) {
  for (const char* row : {"acme,10,500,", "Acme, Inc.,10,", "acme,10,000"}) {
    EXPECT_THAT(FaultOf(fmt::format("net,who,most,note\n::/0,a,1,b\n10.0.0.0/8,{}\n", row)),
                HasSubstr("t.csv:3: "))
        << row;
  }
  EXPECT_EQ(FaultOf("net,who,most,note\n::/0,a,1\n10.0.0.0/8,b,2,"), "");
  EXPECT_EQ(FaultOf("net,floor,room\n::/0,\"1\",\"000\"\n"), "");
}

std::vector<Prefix> PrefixesOf(const TableRef& table) {
  std::vector<Prefix> prefixes;
  prefixes.reserve(table->size());
  for (size_t row = 0; row < table->size(); ++row)
    prefixes.push_back(std::get<Prefix>(table->At(0, row)));
  return prefixes;
}

TEST(TableForms, ARangeIsReadAsItsPrefixes) {
  const TableRef plain = TableByNet(
      "net,asn\n1.0.0.0/24,1\n1.0.1.0/32,1\n2001::/64,2\n2001:0:0:1::/128,2\n9.0.0.8/32,3\n");
  for (const char* csv :
       {"net,asn\n1.0.0.0-1.0.1.0,1\n2001:: - 2001:0:0:1::,2\n9.0.0.8/32,3",
        "first,last,asn\n1.0.0.0,1.0.1.0,1\n2001::,2001:0:0:1::,2\n9.0.0.8,9.0.0.8,3",
        "asn\tRange Start\tRange End\r\n1\t1.0.0.0\t1.0.1.0\r\n2\t2001::\t2001:0:0:1::\r\n"
        "3\t9.0.0.8\t9.0.0.8\r\n"}) {
    const TableRef table = TableByNet(csv);
    ASSERT_EQ(PrefixesOf(table), PrefixesOf(plain)) << csv;
    for (size_t row = 0; row < table->size(); ++row)
      EXPECT_EQ(table->At(1, row), plain->At(1, row));
  }
  EXPECT_EQ(PrefixesOf(TableByNet("0.0.0.0-255.255.255.255\n")), std::vector{Prefix::All(false)});
  EXPECT_EQ(TableByNet("::1-ffff:ffff:ffff:ffff:ffff:ffff:ffff:fffe\n")->size(), 254);
  EXPECT_EQ(TableByNet("net,n\nams-1,1\n")->At(0, 0), Value("ams-1"));
}

TEST(TableForms, AKeyThatIsNamedForARangesStartIsTheRange) {
  const auto by_start = [](const std::string& csv) {
    return Must(ParseTable("t.csv", csv, {"ip_start"})).table;
  };
  const std::vector whole = {Prefix::V4(0x0a000004).Truncated(30)};
  EXPECT_EQ(PrefixesOf(by_start("ip_start,ip_end\n10.0.0.4,10.0.0.7\n")), whole);
  EXPECT_EQ(by_start("ip_start,ip_end\n80,90\n")->At(0, 0), Value(int64_t{80}));
  EXPECT_EQ(PrefixesOf(TableByNet("first_seen,last_seen,first,last\n1,2,10.0.0.4,10.0.0.7\n")),
            whole);
}

TEST(TableForms, ARangeHoldsItsAddressesAndNoOthers) {
  constexpr uint32_t kBase = 0x0a0000f0;
  constexpr uint32_t kSpan = 24;
  const auto text = [](uint32_t offset) { return FormatAddress(Prefix::V4(kBase + offset)); };
  for (uint32_t first = 1; first < kSpan; ++first) {
    for (uint32_t last = first; last < kSpan; ++last) {
      const auto prefixes = PrefixesOf(TableByNet(text(first) + "-" + text(last) + "\n"));
      for (uint32_t at = 0; at <= kSpan; ++at) {
        const auto holds = [&](const Prefix& one) { return one.Contains(Prefix::V4(kBase + at)); };
        EXPECT_EQ(std::ranges::count_if(prefixes, holds), first <= at && at <= last ? 1 : 0);
      }
    }
  }
}

TEST(TableForms, OfRangesThatShareAPrefixTheNarrowerHasIt) {
  const std::string wide = "1.0.1.0-1.0.4.255,wide\n";
  const std::string narrow = "1.0.4.0-1.0.5.3,narrow\n";
  for (const std::string& rows : {wide + narrow, narrow + wide}) {
    const TableRef table = TableByNet("net,who\n" + rows);
    const std::vector<Prefix> prefixes = PrefixesOf(table);
    for (const auto& [address, who] :
         {std::pair{0x010003ffU, "wide"}, {0x01000400U, "narrow"}, {0x010004ffU, "narrow"}}) {
      Value longest;
      for (size_t row = 0; row < prefixes.size(); ++row) {
        if (prefixes[row].Contains(Prefix::V4(address))) longest = table->At(1, row);
      }
      EXPECT_EQ(longest, Value(who)) << rows;
    }
  }
}

TEST(TableForms, NestedRangesHaveTheSameRowsInAnyOrder) {
  std::string widest_first;
  std::string widest_last;
  for (int i = 0; i < 24; ++i) {
    const std::string row = fmt::format("10.0.0.0-10.0.1.{},r{}\n", 30 - i, i);
    widest_first += row;
    widest_last.insert(0, row);
  }
  const std::string start = "net,who\n10.0.1.0/29,own\n";
  EXPECT_THAT(FaultOf("net,who\n1.0.0.0/30,a\n1.0.0.0-1.0.0.3,b\n"), HasSubstr("same key"));
  EXPECT_EQ(PrefixesOf(TableByNet(start + widest_first)),
            PrefixesOf(TableByNet(start + widest_last)));
}

TEST(TableForms, TheNarrowerOfTwoRangesThatOverlapInPartWins) {
  const TableRef table = TableByNet("net,who\n1.0.0.5-1.0.9.0,wide\n1.0.0.0-1.0.0.7,narrow\n");
  for (size_t row = 0; const Prefix& prefix : PrefixesOf(table)) {
    const bool is_shared = Prefix::V4(0x01000000).Truncated(29).Contains(prefix);
    EXPECT_EQ(table->At(1, row++), Value(is_shared ? "narrow" : "wide")) << FormatPrefix(prefix);
  }
}

TEST(TableForms, TheNarrowerRangeWinsOnlyAmongRowsWithTheSameOtherKeys) {
  const auto by_both = [](const std::string& rows) {
    return Must(ParseTable("t.csv", "net,port,who\n" + rows, {"net", "port"})).table;
  };
  const TableRef table =
      by_both("1.0.0.6-1.0.0.23,53,a\n1.0.0.6-1.0.0.23,80,b\n1.0.0.0-1.0.0.7,53,c\n");
  const TableRef plain = by_both(
      "1.0.0.8/29,53,a\n1.0.0.16/29,53,a\n1.0.0.6/31,80,b\n1.0.0.8/29,80,b\n1.0.0.16/29,80,b\n"
      "1.0.0.0/29,53,c\n");
  ASSERT_EQ(table->size(), plain->size());
  for (size_t row = 0; row < table->size(); ++row) {
    for (const size_t column : {0, 1, 2}) EXPECT_EQ(table->At(column, row), plain->At(column, row));
  }
}

TEST(TableForms, KnownBugEquallyWideRangesThatOverlapInPartAreRefused) {
  KNOWN_BUG(EXPECT_NE(FaultOf("net,who\n1.0.0.0-1.0.0.7,a\n1.0.0.4-1.0.0.11,b\n"), ""));
}

TEST(TableForms, ABadRangeIsRefusedWithItsLine) {
  for (const char* csv : {"net\n1.0.0.9-1.0.0.1\n", "net\n1.0.0.1-::9\n", "first,last\n1.0.0.1\n",
                          "first,last\n16777216,16777471\n", "first,last\n1.0.0.0/24,1.0.1.0\n"})
    EXPECT_THAT(FaultOf(csv), testing::ContainsRegex("t.csv:2: .* is not a range")) << csv;
  EXPECT_THAT(FaultOf("net\n1.0.0.0/8\n2.0.0.0-9\n::/0\n"), HasSubstr("t.csv:3: "));
  EXPECT_THAT(FaultOf("net,a\n1.0.0.0-1.0.0.4,1\n1.0.0.0-1.0.0.4,2\n"), HasSubstr("same key"));
}

// The key is the heading that has a `*` before it.
std::string FaultBy(std::string header, std::string_view rows) {
  const size_t star = header.find('*');
  header.erase(star, 1);
  std::string key = header.substr(star, header.find(',', star) - star);
  std::ranges::replace(key, ' ', '_');
  return std::string(
      ParseTable("t.csv", fmt::format("{}\n{}", header, rows), {key}).status().message());
}

constexpr char kSeemRanges[] = "seem to give ranges";

TEST(TableForms, RangesUnderOtherHeadingsAreRefused) {
  for (const char* header :
       {"*begin,end", "*from,to", "*ip_from,ip_to", "*low,high", "*startip,stopip",
        "*First Usable,Last Usable", "*network,broadcast", "*address,last_address", "first,*last",
        "*von,bis", "*ip,结束", "*public_von,public_bis", "*pool,nat_end", "*host,last"}) {
    for (const char* rows : {
             "192.0.2.1,192.0.2.9\n",
             "192.0.2.9,192.0.2.1\n",
             "2001:db8::1,2001:db8::9\n192.0.2.1,192.0.2.1\n",
             "1.0.0.1,126.255.255.254\n",
             "10.0.0.1,10.0.9.9\n10.0.1.1,10.0.1.9\n",
             "10.0.0.1,10.0.0.9\n10.0.0.5,10.0.0.20\n10.0.0.31,10.0.0.40\n",
             "10.0.0.1,10.0.0.9\n10.0.0.20,10.0.0.11\n10.0.0.31,10.0.0.40\n",
         })
      EXPECT_THAT(FaultBy(header, rows), HasSubstr(kSeemRanges)) << header << "\n" << rows;
  }
  EXPECT_EQ(
      FaultBy("*first,who,last", "10.0.0.0/8,a,\n192.0.2.1,b,192.0.2.9\n192.0.2.11,c,\n"),
      "t.csv:3: `first` and `last` seem to give ranges, but each row would match a single host or "
      "network; put a range's addresses, without lengths, in neighbouring columns `first,last` "
      "and write `by first`. If they are no ranges, write each key with its length, as "
      "192.0.2.1/32");
  for (const char* rows : {"192.0.2.1/32,192.0.2.9/32\n", "10.0.0.0/24,10.0.5.0/24\n"}) {
    EXPECT_THAT(FaultBy("*start,end", rows), HasSubstr("no ranges, rename `end`")) << rows;
    EXPECT_EQ(FaultBy("*start,other", rows), "") << rows;
  }
}

TEST(TableForms, ARangeWhoseEndsHaveTheirNetworksLengthIsRefused) {
  for (const char* header : {"*start,end", "*from,to", "*low,high"}) {
    for (const char* rows : {"192.0.2.0/24,192.0.2.50/24\n", "192.0.2.0/24,192.0.2.50\n",
                             "2001:db8::/64,2001:db8::ff/64\n"})
      EXPECT_THAT(FaultBy(header, rows), HasSubstr(kSeemRanges)) << header << rows;
  }
  EXPECT_EQ(FaultBy("*network,broadcast", "192.0.2.0/24,192.0.2.255\n"), "");
  EXPECT_EQ(FaultBy("*from,to", "10.0.0.0/24,192.0.2.0/24\n10.0.1.0/24,192.0.2.9\n"), "");
}

TEST(TableForms, HostsWithTheirNetworksLengthAreRefusedForThat) {
  EXPECT_THAT(FaultOf("net,who\n198.51.100.7/24,a\n203.0.113.9/24,b\n"),
              HasSubstr("For the host, write `198.51.100.7/32`"));
}

TEST(TableForms, HeadingsDecideWhereTheCellsAreUnlikeRanges) {
  const char* crossing = "10.0.0.1,10.0.1.1\n10.0.0.2,10.0.1.2\n";
  for (const char* header : {"*HostMin,HostMax", "*Pool begin,Pool end", "*from,to"})
    EXPECT_THAT(FaultBy(header, crossing), HasSubstr(kSeemRanges)) << header;
  EXPECT_EQ(FaultBy("*old,new", crossing), "");
  for (const char* header :
       {"*start,count", "*subnet,size", "*Start IP,Pool size", "*begin,end", "*from,to"})
    EXPECT_THAT(FaultBy(header, "192.0.2.1,100\n"), HasSubstr(kSeemRanges)) << header;
  for (const char* header : {"*ip,count", "*network,max", "*subnet,value", "*ip,last",
                             "*last_ip,count", "*network_device,count", "*first_ip,last_seen"})
    EXPECT_EQ(FaultBy(header, "192.0.2.1,100\n"), "") << header;
}

TEST(TableForms, HostsWithASecondAddressAreNoRanges) {
  for (const char* header : {"*host,gateway", "*address,next_hop", "*ip,Default GW", "*host,bmc",
                             "*inside,outside", "*ip,NAT IP", "*src,dst"})
    EXPECT_EQ(FaultBy(header, "10.0.1.5,10.0.1.254\n10.0.2.7,10.0.2.254\n"), "") << header;
  for (const char* rows : {
           "10.0.1.5,10.0.1.1\n10.0.1.6,10.0.1.1\n",
           "10.0.1.5,10.0.1.254\n10.0.1.6,10.0.1.254\n",
           "10.0.1.5,10.0.1.6\n10.0.2.6,10.0.2.5\n",
           "10.0.1.5,192.0.2.1\n",
           "10.0.1.5,2001:db8::5\n",
           "10.0.1.5,10.0.1.5\n",
           "192.0.2.1/32,192.0.2.9\n2001:db8::1/128,2001:db8::9\n",
       })
    EXPECT_EQ(FaultBy("*a,b", rows), "") << rows;
  EXPECT_EQ(FaultBy("*from,to", "10.0.0.1,192.0.2.1\n10.0.0.2,192.0.2.2\n"), "");
  EXPECT_EQ(FaultBy("*begin,end", "192.0.2.1/32,192.0.2.9\n"), "");
  EXPECT_TRUE(ParseTable("t.csv", "a,b\n192.0.2.1,192.0.2.9\n", {"a", "b"}).ok());
}

TEST(TableForms, KnownBugCrossingRangesUnderUnfamiliarHeadingsAreRefused) {
  KNOWN_BUG(EXPECT_NE(FaultBy("*von,bis", "10.0.0.1,10.0.0.9\n10.0.0.5,10.0.0.20\n"), ""));
}

TEST(TableForms, KnownBugHostsAreReadThoughTheirLimitsLookLikeLengths) {
  KNOWN_BUG(EXPECT_EQ(FaultOf("net,limit\n198.51.100.8,30\n198.51.100.20,30\n"), ""));
}

TEST(TableForms, KnownBugAThousandsSeparatorBeforeASpareColumnIsRefused) {
  KNOWN_BUG(EXPECT_NE(FaultOf("net,most,note\n::/0,900\n10.0.0.0/8,1,500\n"), ""));
}

TEST(TableForms, KnownBugStrayQuotesJoinNoLinesOfDifferentWidths) {
  KNOWN_BUG(EXPECT_NE(FaultOf("net,note,spare\n::/0,\"old rack,x\n10.0.0.0/8,19\"\n"), ""));
}

TEST(TableForms, DittoMarksSwallowNoRow) {
  for (const char* csv : {"net,who,most\n::/0,a,1\n::/1,\",1\n::/2,\",1\n",
                          "net,most,who\n::/0,1,a\n::/1,1,\"\n::/2,1,b\n::/3,1,\"\n",
                          "who,net\na,::/0\n\",::/1\n\",::/2\n"})
    EXPECT_THAT(FaultOf(csv), HasSubstr("t.csv:3: a lone")) << csv;
  EXPECT_EQ(FaultOf("net,who,most\n::/0,\"1 High St,\nLeeds, UK\",1\n"), "");
  EXPECT_EQ(FaultOf("net,who,ports\n::/0,a,\"80,443,\"\n"), "");
}

TEST(TableForms, QuotesBetweenTabsAreTextUnlessTheyQuoteCells) {
  const TableRef stray =
      TableByNet("net\tnote\tmost\n::/0\t\"North hall\t1\n::/1\tb\n::/2\t19\"\t3\n");
  ASSERT_EQ(stray->size(), 3);
  EXPECT_EQ(stray->At(1, 0), Value("\"North hall"));
  EXPECT_EQ(TableByNet("net\twho\n::/0\t\"Acme\" Ltd\n")->At(1, 0), Value("\"Acme\" Ltd"));
  EXPECT_EQ(TableByNet("net\twho\n::/0\t\"a\nb \"\"c\"\"\"\n")->At(1, 0), Value("a\nb \"c\""));
  EXPECT_THAT(FaultOf("\"net\"\t\"who\"\n::/0\t\"cut of"), HasSubstr("t.csv:2: a quote"));
}

TEST(TableForms, StrayQuotesSwallowNoRowBetweenOtherSeparators) {
  for (const char* csv :
       {"net,note\n::/0,\"North\n::/1,19\"\n", "net;who;note\n::/0;\"a;b\n::/1;c;19\"\n",
        "net,most,note\nams,1,\"North\nfra,2,19\"\n", "net,note\nams,\"North\nfra,b\nlon,19\"\n"})
    EXPECT_THAT(FaultOf(csv), HasSubstr("t.csv:2: a lone")) << csv;
  EXPECT_EQ(FaultOf("net,note\n::/0,\"Replaces:\n::/1\n::/2, ::/3\"\n"), "");
}

TEST(TableForms, DifferentHeadingsWithOneNameMatterOnlyToAQueryThatUsesIt) {
  EXPECT_EQ(TableByNet("net,VLAN组,VLAN,NAT (внутр.),NAT (внеш.)\n::/0,east,10,a,b\n"),
            TableByNet("net,VLAN\n::/0,10\n"));
  EXPECT_THAT(FaultOf("net前缀,net地址\n::/0,::1\n"), HasSubstr("`net前缀` and `net地址`"));
  const SourceFile file{"a.npq", R"(table t from "t.csv" by net;
      query q { packets | lookup t on ip.dst | reduce n = count() by NAT })"};
  EXPECT_THAT(
      Compile({WithTable(file, "t.csv", "net,NAT内,NAT外\n10.0.0.0/8,a,b\n")}).status().ToString(),
      HasSubstr("`NAT内` and `NAT外`"));
}

TEST(TableForms, BlockListsAreReadWithTheirComments) {
  std::string banner;
  for (int i = 0; i < 40; ++i) banner += "# A \"list, by net, of Gr\xf6\xdf\n";
  const TableRef list = TableByNet("net\n10.0.0.0/8\n192.0.2.7\n");
  for (const std::string& saved :
       {std::string("; DROP\r\n10.0.0.0/8 ; SBL1\r\n192.0.2.7 ; SBL2\r\n; EOF"),
        banner + "\n192.0.2.7\t# seen twice\n10.0.0.0/8\n192.0.2.7",
        std::string("10.0.0.0/7\nnet\n10.0.0.0/8\n192.0.2.7\n"),
        banner + "net\n10.0.0.0/8\n#172.16.0.0/12\n192.0.2.7\n"}) {
    ASSERT_EQ(FaultOf(saved), "");
    EXPECT_EQ(TableByNet(saved), list) << saved;
  }
  const TableRef feed = TableByNet("seen,net\nmay,192.0.2.7\n");
  EXPECT_EQ(TableByNet(banner + "# seen,net\nmay,192.0.2.7\n# END 1 entries"), feed);
  EXPECT_THAT(FaultOf("net,who\n::/0,a\n::/1,b\n#REF!,c\n"), HasSubstr("t.csv:4: "));
  EXPECT_EQ(TableByNet("id,net\n#1,192.0.2.7\n")->At(1, 0), Value("#1"));
  EXPECT_EQ(TableByNet("net,most\nops,1\n#noc\n")->size(), 2);
  EXPECT_THAT(FaultOf("192.0.2.7\n192.0.2.8\n192.0.2.9 drop\n"), HasSubstr("t.csv:3: "));
}

TEST(TableForms, ACellHasALimit) {
  EXPECT_EQ(FaultOf("net,who\n::/0," + std::string(1'024, 'a')), "");
  EXPECT_THAT(FaultOf("net,who\n::/0," + std::string(1'025, 'a')), HasSubstr("at most 1024 bytes"));
}

TEST(TableForms, AFileThatWasCutOffIsRefused) {
  EXPECT_THAT(FaultOf("net,who,most\n::/0,a,1\n10.0.0.0/8,ac"), HasSubstr("t.csv:3: "));
  EXPECT_EQ(FaultOf("net,who,most\n::/0,a\n10.0.0.0/8,b"), "");
}

TEST(TableForms, DigitsThatNoNumberIsWrittenAsStayText) {
  for (const char* cell : {"0420", "+4930123", "-01", "00.0"}) {
    EXPECT_EQ(TableByNet(fmt::format("net,id\n::/0,{}\n", cell))->At(1, 0), Value(cell));
  }
  EXPECT_EQ(TableByNet("net,id\n::/0,0\n")->At(1, 0), Value(int64_t{0}));
}

TEST(TableForms, NetworksAreNotTakenForHosts) {
  for (const char* rows :
       {"10.0.0.128,25\n10.0.1.7,32", "10.0.0.64,/26", "10.0.0.64,26\n0.0.0.0,0\n10.0.0.9,",
        "10.0.0.16,255.255.255.240", "10.0.0.16,0.0.0.15", "10.0.0.16,10.0.0.31",
        "10.0.0.0,a\n2001:db8::,b", "10.0.0.0,a\n10.0.0.64,b\n10.0.1.0,c",
        "10.0.0.0,a\n10.0.1.0/24,b", "10.0.0.0,255.255.255.0\n10.0.1.1,255.255.255.0"}) {
    EXPECT_THAT(FaultOf(fmt::format("net,x\n{}\n", rows)), HasSubstr("single host")) << rows;
  }
  for (const char* rows :
       {"10.0.0.7,24", "10.0.0.0,a\n10.0.0.1,b", "10.0.0.0/32,24", "10.0.0.8,32", "10.0.0.8,500",
        "10.0.0.7,255.255.255.0", "10.0.0.0/24,a\n10.0.1.7,b", "10.0.0.8,"}) {
    EXPECT_EQ(FaultOf(fmt::format("net,x\n{}\n", rows)), "") << rows;
  }
}

TEST(TableForms, AnIpv4NetworkInIpv6NotationIsRefused) {
  EXPECT_THAT(FaultOf("net\n::ffff:192.0.2.0/120\n"), HasSubstr("`192.0.2.0/24`"));
  EXPECT_EQ(FaultOf("net\n::ffff:0:0/96\n"), "");
}

TEST(TableForms, OdditiesOutsideItsColumnsDoNoHarm) {
  const TableRef clean = TableByNet("net,who\n::/0,\"OOO \"\"P\"\"\"\n");
  for (const char* csv : {"net\twho\n::/0\tOOO \"P\"\n", "List \"C\"\nnet,who\n::/0,OOO \"P\"\n",
                          "\"C\" list\nGr\xf6\xdf\nnet,who\n::/0,OOO \"P\"\n",
                          ",net,Клиент,who\n0,::/0,x,OOO \"P\"\n"}) {
    ASSERT_EQ(FaultOf(csv), "");
    EXPECT_EQ(TableByNet(csv), clean) << csv;
  }
  EXPECT_THAT(FaultOf("net,who\n::/0,\"a\n::/1,\"b\"\n"), HasSubstr("t.csv:2: a quote"));
}

TEST(TableForms, NoHeaderLiesInsideAQuotedTitle) {
  EXPECT_EQ(TableByNet("\"List\nby site, net, name\",\nnet,a\n::/0,1\n"),
            TableByNet("net,a\n::/0,1\n"));
}

TEST(TableForms, AnUnreadableHeaderIsNamedAsSuch) {
  std::string wide = "net";
  for (int i = 0; i < 64; ++i) wide += fmt::format(",c{}", i);
  EXPECT_THAT(FaultOf(wide + "\n::/0\n"), HasSubstr("at most 64 columns"));
  EXPECT_THAT(FaultOf("Kunden\nnet,Gr\xf6\xdf\n::/0,a\n"), HasSubstr("t.csv:2: this is not UTF-8"));
  EXPECT_THAT(FaultOf("\"a\",\"b\"\n"), HasSubstr("has no `net`"));
}

TEST(TableForms, ATableWithNoRowsMayNotSilenceAQuery) {
  const auto fault = [](const std::string& rest) {
    const SourceFile file{"a.npq", R"(table t from "t.csv" by net; query q )" + rest};
    return std::string(Compile({WithTable(file, "t.csv", "net,most\n")}).status().message());
  };
  EXPECT_THAT(fault("{ packets | reduce n = count() by ip.dst | lookup t on ip.dst }"),
              HasSubstr("`t` has no rows"));
  EXPECT_THAT(fault("= syn_flood(t);"), HasSubstr("`t` has no rows"));
  EXPECT_EQ(fault("= syn_flood(allow = t);"), "");
  EXPECT_EQ(fault("{ let own = packets | filter ip.dst in t | distinct ip.dst;"
                  "  packets | distinct ip.dst | anti join own on ip.dst }"),
            "");
}

}  // namespace
}  // namespace needlepoint::query
