// What one packet can add to a measure, which decides how far a sampled sum can be from the truth.
#pragma once

#include <algorithm>
#include <array>

#include "program/program.h"

namespace needlepoint::program {

// No frame is taken to be longer than this, until a longer one has been sampled.
inline constexpr uint32_t kLongestUsualFrame = 9'216;

inline constexpr std::array kLengthFields = {Field::kFrameLen, Field::kNetLen, Field::kIpLen,
                                             Field::kIpv6Plen, Field::kTcpLen, Field::kUdpLength};

// For a count or a sum, if no packet has a length over `longest`.
constexpr int64_t MostInAPacket(const Measure& measure, uint32_t longest) {
  if (measure.fold == query::Fold::kCount) return 1;
  const Operand& operand = measure.operand;
  uint32_t most = operand.mask & (~0U >> (32 - Info(operand.field).width));
  if (std::ranges::count(kLengthFields, operand.field) > 0) most = std::min(most, longest);
  return std::max<int64_t>({most, measure.floor, 1});
}

}  // namespace needlepoint::program
