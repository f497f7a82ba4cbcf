#include "query/table_room.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/process.h"
#include "query/limits.h"
#include "query/parse_table.h"
#include "query/test_queries.h"

namespace needlepoint::query {
namespace {

// Each line stands for 158 prefixes.
std::string RangesWithCells(int lines, int columns, size_t cell_bytes) {
  std::string text = "prefix";
  for (int column = 0; column < columns; ++column) text += fmt::format(",c{}", column);
  for (int line = 1; line <= lines; ++line) {
    text += fmt::format("\n2001:db8:{0:x}::1-2001:db8:{0:x}:ffff:ffff:ffff:ffff:fffe", line);
    for (int column = 0; column < columns; ++column)
      text += fmt::format(",{:x<{}}", fmt::format("l{}c{}", line, column), cell_bytes);
  }
  return text + '\n';
}

TEST(TableRoom, ARangesOtherCellsAreHeldOnce) {
  const std::string text = RangesWithCells(200, 60, 1'000);
  const int64_t before = ResourceUseOf(getpid()).peak_memory_bytes;
  const TableRef table = Must(ParseTable("t.csv", text, {"prefix"})).table;
  EXPECT_LT(ResourceUseOf(getpid()).peak_memory_bytes - before, 1'000 << 20);  // Copies take 1,900.
  ASSERT_EQ(table->size(), 200 * 158);
  for (uint32_t row = 0; row < table->size(); ++row) {
    const auto line = std::get<Prefix>(table->At(0, row)).high >> 16 & 0xffff;
    ASSERT_THAT(std::get<std::string>(table->At(60, row)),
                testing::StartsWith(fmt::format("l{}c59x", line)));
  }
}

TEST(TableRoom, ATablePastTheLimitIsRefusedBeforeItIsReadToTheEnd) {
  const std::string text = RangesWithCells(200, 60, 1) + "a row,that is never reached\"\n,";
  const auto parsed = ParseTable("t.csv", text, {"prefix"}, kMaxTableBytesInMemory - (1 << 20));
  EXPECT_THAT(std::string(parsed.status().message()), testing::HasSubstr("bytes of memory in all"));
}

TEST(TableRoom, RequestsThatAreReadAtOnceShareIt) {
  const std::string text = RangesWithCells(100, 60, 1);
  std::optional<TableRoom> of_others(std::in_place);
  ASSERT_TRUE(of_others->Take(kMaxTableBytesInProcess - (6 << 20)));
  const TableRef first = Must(ParseTable("t.csv", text, {"prefix"})).table;
  EXPECT_TRUE(absl::IsUnavailable(ParseTable("t.csv", text, {"prefix"}).status()));
  of_others.reset();
  EXPECT_EQ(Must(ParseTable("t.csv", text, {"prefix"})).table, first);
}

}  // namespace
}  // namespace needlepoint::query
