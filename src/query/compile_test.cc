#include "query/compile.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/file.h"
#include "base/source_path.h"
#include "base/wire.h"
#include "query/limits.h"
#include "query/test_queries.h"

namespace needlepoint::query {
namespace {

using testing::HasSubstr;
using testing::Not;

Query CompileOne(const std::string& text) { return CompileText(text).at(0); }
std::string Error(const std::string& text) {
  return std::string(Compile({{"a.npq", text}}).status().message());
}
std::string Piped(const std::string& steps) { return "query q { packets " + steps + " }"; }

// `pattern` once for each number from 1 to `count`; {0} is the number and {1} the one before.
std::string Repeat(std::string_view pattern, size_t count) {
  std::string text;
  for (size_t i = 1; i <= count; ++i) text += fmt::format(fmt::runtime(pattern), i, i - 1);
  return text;
}

TEST(Compile, AcceptsTheStockLibrary) {
  const auto queries = Compile(StockSources());
  ASSERT_TRUE(queries.ok()) << queries.status();
  EXPECT_EQ(queries->size(), 32);
}

TEST(Compile, AStoredQueryKeepsTheTemplateThatItWasAddedWith) {
  const auto stored = [](const std::string& text) {
    return wire::Encode(Must(CompileStored({"q", text}))[0].steps);
  };
  for (const std::string stock : {"slow_connections", "held_connections_v6", "suddenly_popular"}) {
    const std::string call = stock + "({10.0.0.0/8, ::/0});";
    const Query revised = CompileText("query q = " + call)[0];
    const Query former = CompileText("query q = former_" + call)[0];
    EXPECT_NE(wire::Encode(revised.steps), wire::Encode(former.steps));
    EXPECT_EQ(stored(revised.text), wire::Encode(revised.steps));
    EXPECT_EQ(stored("query q = " + call), wire::Encode(former.steps));
  }
}

TEST(Compile, TheTextOfACallOfAStockTemplateIsItsOwnText) {
  for (const std::string stock : {"slow_connections", "suddenly_popular", "syn_flood"}) {
    const Query first = CompileOne("query q = " + stock + "(10.0.0.0/8);");
    const Query again = CompileOne(first.text);
    EXPECT_EQ(again.text, first.text);
    EXPECT_EQ(wire::Encode(again.steps), wire::Encode(first.steps));
  }
}

TEST(Compile, LimitsWhatLabelsAddToEveryEvent) {
  const auto labelled = [](std::string_view letter, size_t labels) {
    return SourceFile{"a.npq", fmt::format("const v = \"{}\"; query q [{} a = v] {{ packets }}",
                                           Repeat(letter, 1'024), Repeat("l{0} = v,", labels - 1))};
  };
  EXPECT_TRUE(Compile({labelled("x", 1)}).ok());
  EXPECT_FALSE(Compile({labelled("x", 2)}).ok());
  EXPECT_FALSE(Compile({labelled("\\x01", 1)}).ok());
  EXPECT_TRUE(CompileStored(labelled("x", 16)).ok());
}

TEST(Compile, AcceptsTheManualsExamples) {
  const std::vector<std::string> parts = absl::StrSplit(
      ReadFile(SourcePath("docs/reference/language.md"), kMaxSourceBytes).value(), "```");
  ASSERT_GT(parts.size(), 1);
  for (size_t i = 1; i < parts.size(); i += 2) {
    if (parts[i].starts_with("text")) continue;
    const SourceFile file =
        WithTable({"a.npq", parts[i]}, "customers.csv", "prefix,customer,syn_limit\n::/0,all,1");
    EXPECT_EQ(Compile({file}).status(), absl::OkStatus());
  }
}

TEST(Compile, AQuerysTextCompilesAloneToTheSameQuery) {
  const auto queries = Compile({{"a.npq", "query q [who = name] = t(all);"},
                                {"b.npq", R"(const one = 192.0.2.0/24; const all = {one, ::/0};
                                             const name = "acme"; const unused = 1;)"},
                                {"c.npq", "template t(n) { packets | filter net.dst in n }"}});
  ASSERT_TRUE(queries.ok()) << queries.status();
  const Query& query = queries->front();
  EXPECT_THAT(query.text, Not(HasSubstr("unused")));
  EXPECT_EQ(wire::Encode(CompileOne(query.text)), wire::Encode(query));
}

TEST(Compile, ReadsFilesAsWindowsSavesThem) {
  EXPECT_EQ(wire::Encode(CompileOne("\xef\xbb\xbf# note\r\nquery q {\r\n\tpackets\r\n}")),
            wire::Encode(CompileOne("query q {\n\tpackets\n}\n")));
}

TEST(Compile, ErrorsAreShortAndSafeToPrint) {
  const std::string error =
      Error(std::string(5'000, ' ') + "\x1b[2J\xff" + std::string(5'000, 'x'));
  EXPECT_LT(error.size(), 600);
  EXPECT_EQ(error.find_first_of("\x1b\xff"), std::string::npos);
}

TEST(Compile, LookbackIsTheLongestChainOfPrevious) {
  EXPECT_EQ(Lookback(CompileOne(Piped(""))), 0);
  EXPECT_EQ(Lookback(CompileOne("query q { let a = packets | map ip.dst; let b = previous(a);"
                                "b | join previous(b) on ip.dst | join previous(a) on ip.dst }")),
            2);
}

void ExpectLimit(size_t limit, const std::function<std::string(size_t)>& source) {
  EXPECT_EQ(Error(source(limit)), "");
  EXPECT_THAT(Error(source(limit + 1)), HasSubstr(fmt::format("at most {}", limit)));
}

TEST(Limits, HoldExactly) {
  ExpectLimit(kMaxSourceBytes, [](size_t n) { return std::string(n, ' '); });
  ExpectLimit(kMaxQueryBytes,
              [](size_t n) { return Piped(std::string(n - Piped("").size() - 1, ' ')); });
  ExpectLimit(kMaxQueries, [](size_t n) { return Repeat("query q{0} {{ packets }}", n); });
  ExpectLimit(kMaxNameBytes, [](size_t n) { return "const " + std::string(n, 'a') + " = 1;"; });
  ExpectLimit(kMaxTextBytes, [](size_t n) { return "const a = \"" + std::string(n, 'a') + "\";"; });
  ExpectLimit(kMaxLabels,
              [](size_t n) { return "query q [" + Repeat("a{0} = \"\",", n) + "] { packets }"; });
  ExpectLimit(kMaxSteps, [](size_t n) { return Piped(Repeat("| filter 1 ", n)); });
  ExpectLimit(kMaxListItems,
              [](size_t n) { return Piped("| map a = 1" + Repeat(", a{0} = 1", n - 1)); });
  ExpectLimit(kMaxSetMembers, [](size_t n) { return "const a = {" + Repeat("{0},", n) + "};"; });
  ExpectLimit(kMaxExpressionDepth,
              [](size_t n) { return Piped("| filter ip.ttl" + Repeat(" + 1", n - 1)); });
  ExpectLimit(kMaxConstantDepth,
              [](size_t n) { return "const a0 = 1;" + Repeat("const a{0} = a{1};", n - 1); });
  ExpectLimit(kMaxLookbackWindows, [](size_t n) {
    return "query q { let a0 = packets;" + Repeat("let a{0} = previous(a{1});", n) + "a1 }";
  });
}

TEST(Limits, StopDeepRecursion) {
  for (const char* opening : {"(", "-", "not ", "{{", "len("}) {
    EXPECT_THAT(Error("const a = " + Repeat(opening, 100'000)), HasSubstr("levels deep"));
  }
  EXPECT_THAT(Error(Repeat("const a{1} = a{0};", 100'000)), HasSubstr("levels deep"));
}

TEST(Limits, StopExpansion) {
  const std::string set = "const s = {" + Repeat("{0},", kMaxSetMembers) + "};";
  EXPECT_THAT(Error(set + Piped(Repeat("| filter ip.len in s ", 5))),
              HasSubstr("a query may expand to at most"));
  EXPECT_THAT(Error(set + Repeat("const t{0} = s;", 2'000)),
              HasSubstr("the files may expand to at most"));
}

TEST(ReadSources, ReadsAFolderInNameOrderWithoutHiddenFiles) {
  namespace fs = std::filesystem;
  const TemporaryFolder temporary;
  const fs::path& folder = temporary.path();
  fs::create_directories(folder / "a");
  fs::create_directories(folder / ".git");
  EXPECT_THAT(ReadSources(folder).status().ToString(), HasSubstr("no .npq files"));
  std::ofstream(folder / "b.npq").close();
  EXPECT_THAT(ReadSources(folder).status().ToString(), HasSubstr("it is empty"));
  for (const char* name : {"b.npq", "a/z.npq", ".git/c.npq", ".#b.npq", "notes.txt"}) {
    std::ofstream(folder / name) << name;
  }
  const std::vector<SourceFile> files = ReadSources(folder).value();
  fs::remove_all(folder);
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[0].text, "a/z.npq");
  EXPECT_EQ(files[1].text, "b.npq");
  EXPECT_THAT(ReadSources(folder).status().ToString(), HasSubstr("No such file"));
}

TEST(ReadSources, FollowsALinkedFolderOnce) {
  namespace fs = std::filesystem;
  const TemporaryFolder queries;
  const TemporaryFolder shared;
  std::ofstream(shared.path() / "a.npq") << "linked";
  fs::create_directory_symlink(shared.path(), queries.path() / "shared");
  fs::create_directory_symlink(queries.path(), shared.path() / "back");
  const std::vector<SourceFile> files = ReadSources(queries.path()).value();
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].text, "linked");
}

TEST(ReadSources, ReadsAFileOnceThoughLinksLeadToItToo) {
  namespace fs = std::filesystem;
  const TemporaryFolder queries;
  fs::create_directory(queries.path() / "2024");
  std::ofstream(queries.path() / "2024" / "a.npq") << "once";
  fs::create_directory_symlink("2024", queries.path() / "current");
  fs::create_symlink("2024/a.npq", queries.path() / "b.npq");
  EXPECT_EQ(ReadSources(queries.path()).value().size(), 1);
}

TEST(ReadSources, PassesOverNoQueriesInSilence) {
  const TemporaryFolder queries;
  std::ofstream(queries.path() / "a.npq") << "lower";
  std::ofstream(queries.path() / "B.NPQ") << "upper";
  EXPECT_EQ(ReadSources(queries.path()).value().size(), 2);
  std::filesystem::create_directory_symlink("unmounted", queries.path() / "customers");
  EXPECT_THAT(ReadSources(queries.path()).status().ToString(), HasSubstr("customers"));
}

}  // namespace
}  // namespace needlepoint::query
