#include "reference/judge.h"

#include <gmock/gmock.h>

namespace needlepoint::reference {
namespace {

using query::Affected;
using query::Range;
using query::Row;
using testing::HasSubstr;

const std::vector<query::Column> kColumns = {{"ip.dst", Type::kAddress},
                                             {"port", Type::kNumber},
                                             {"n", Type::kNumber, true},
                                             {"m", Type::kNumber, true}};

Row At(const char* address, const Value& n, const Value& m = 0) {
  return {*ParsePrefix(address), 80, n, m};
}

Affected Under(const char* prefix, Range n = {}) {
  return {.keys = {{"ip.dst", Value(*ParsePrefix(prefix))}}, .bounds = {{"n", n}}};
}

const Row kFirstRow = At("10.0.0.1", 100);
const Row kSecondRow = At("10.0.1.1", 200);

std::string Verdict(const std::vector<Row>& rows, const std::vector<Affected>& affected = {},
                    const std::vector<Row>& truth = {kFirstRow, kSecondRow}) {
  return FindFault({.columns = kColumns, .rows = rows, .affected = affected},
                   {.columns = kColumns, .rows = truth})
      .value_or("sound");
}

TEST(FindFault, AnExactResultIsTheTrueBagInAnyOrder) {
  EXPECT_EQ(Verdict({kSecondRow, kFirstRow}), "sound");
  EXPECT_THAT(Verdict({kFirstRow}), HasSubstr("n: 200, m: 0} is left out"));
  EXPECT_THAT(Verdict({kFirstRow, kSecondRow, kSecondRow}), HasSubstr("is not in the true answer"));
  EXPECT_THAT(Verdict({kFirstRow, At("10.0.1.1", 199)}), HasSubstr("should be"));
}

TEST(FindFault, RowsOutsideTheAffectedKeysMustBeExact) {
  EXPECT_EQ(Verdict({kFirstRow}, {Under("10.0.1.0/24")}), "sound");
  EXPECT_THAT(Verdict({}, {Under("10.0.1.0/24")}), HasSubstr("left out"));
  EXPECT_THAT(Verdict({At("10.0.0.1", 99)}, {Under("10.0.1.0/24")}), HasSubstr("should be"));
  EXPECT_EQ(Verdict({}, {{.keys = {{"port", Range{80, 90}}}}}), "sound");
  EXPECT_THAT(Verdict({}, {{.keys = {{"port", Range{81, 90}}}}}), HasSubstr("left out"));
}

TEST(FindFault, AnAffectedRowIsCertainAndNeverTooLarge) {
  EXPECT_EQ(Verdict({At("10.0.0.1", 100, Absent()), At("10.0.1.1", 150)}, {{}}), "sound");
  EXPECT_THAT(Verdict({At("10.0.0.1", 101)}, {{}}), HasSubstr("given as certain"));
  EXPECT_THAT(Verdict({At("10.0.0.2", 0)}, {{}}), HasSubstr("no such row"));
  EXPECT_THAT(Verdict({kFirstRow, kFirstRow}, {{}}), HasSubstr("given as certain"));
}

TEST(FindFault, RowsWithOneKeyArePairedInWhateverWayFits) {
  const std::vector<Row> truth = {At("10.0.0.1", 1, 9), At("10.0.0.1", 9, 1)};
  EXPECT_EQ(Verdict({At("10.0.0.1", 1, 1), At("10.0.0.1", 1, 9)}, {{}}, truth), "sound");
  EXPECT_NE(Verdict({At("10.0.0.1", 1, 2), At("10.0.0.1", 1, 9)}, {{}}, truth), "sound");
}

TEST(FindFault, TheNarrowestEntryHoldsTheTruth) {
  EXPECT_EQ(Verdict({}, {Under("10.0.0.0/8", {100, 200})}), "sound");
  EXPECT_THAT(Verdict({}, {Under("10.0.0.0/8", {101, {}})}), HasSubstr("outside the bounds"));
  EXPECT_EQ(Verdict({}, {Under("10.0.0.0/8", {0, 100}), Under("10.0.1.1", {200, 200})}), "sound");
  EXPECT_THAT(Verdict({}, {{}, Under("10.0.1.0/24", {{}, 199})}), HasSubstr("outside the bounds"));
}

TEST(FindFault, EntriesAreWellFormed) {
  EXPECT_THAT(Verdict({}, {{.keys = {{"n", Range{}}}}}), HasSubstr("not a key column"));
  EXPECT_THAT(Verdict({}, {{.reason = query::Reason::kSwitchMissing}}), HasSubstr("none is named"));
}

}  // namespace
}  // namespace needlepoint::reference
