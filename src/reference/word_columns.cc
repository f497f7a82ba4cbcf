#include "reference/word_columns.h"

#include <utility>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "reference/word_columns.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace needlepoint::reference::HWY_NAMESPACE {

Mask InRange(const WordColumn& words, uint32_t bits, uint32_t low, uint32_t high) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<uint32_t, 16> tag;
  Mask passed;
  for (size_t part = 0; part < passed.parts.size(); ++part) {
    uint64_t marks = 0;
#pragma GCC unroll 16
    for (size_t i = 0; i < Mask::kPartRows; i += hn::Lanes(tag)) {
      const auto values =
          hn::And(hn::LoadU(tag, &words[part * Mask::kPartRows + i]), hn::Set(tag, bits));
      const auto outside = hn::Gt(hn::Sub(values, hn::Set(tag, low)), hn::Set(tag, high - low));
      uint8_t bytes[8] = {};
      hn::StoreMaskBits(tag, hn::Not(outside), bytes);
      marks |= (bytes[0] | uint64_t{bytes[1]} << 8) << i;
    }
    passed.parts[part] = marks;
  }
  return passed;
}

}  // namespace needlepoint::reference::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::reference {

HWY_EXPORT(InRange);

Mask InRange(const WordColumn& words, uint32_t bits, uint32_t low, uint32_t high) {
  return HWY_DYNAMIC_DISPATCH(InRange)(words, bits, low, high);
}

Mask WordColumns::Having(uint32_t present) {
  for (const auto& [bits, mask] : having_) {
    if (bits == present) return mask;
  }
  return having_.emplace_back(present, InRange((*this)[kPresentWord], present, 1, UINT32_MAX))
      .second;
}

const WordColumn& WordColumns::operator[](uint8_t word) {
  WordColumn& column = columns_[word];
  if (!std::exchange(loaded_[word], true)) {
    const Packet* packets = batch_->packets.data();
#pragma GCC unroll 8
    for (size_t row = 0, rows = batch_->size; row < rows; ++row)
      column[row] = packets[row].words[word];
  }
  return column;
}

}  // namespace needlepoint::reference
#endif
