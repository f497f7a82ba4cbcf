// Filters that test only header fields against constants, for a whole batch at a time.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "reference/operators.h"
#include "reference/word_columns.h"

namespace needlepoint::reference {

struct HeaderCondition {
  enum class Kind : uint8_t { kRange, kAll, kAny, kNone };

  Kind kind = Kind::kRange;
  std::vector<HeaderCondition> parts;  // For the other kinds.
  // For kRange: the packet has the field, and `word & bits` is from `low` to `high`.
  uint32_t present = 0;
  uint8_t word = 0;
  uint32_t bits = 0;
  uint32_t low = 0;
  uint32_t high = 0;
};

// None if the condition on packets needs anything else.
std::optional<HeaderCondition> AsHeaderCondition(const query::Expr& condition);

// An operator whose rows are packets of the current batch, which it can also give as a mask.
class MaskedPackets : public Operator {
 public:
  // A filter of this operator's rows, which this one owns.
  MaskedPackets& AddFilter(HeaderCondition condition);

  void Flush() override;

 protected:
  void PushMask(const Mask& rows, WordColumns& words);

 private:
  std::vector<std::pair<HeaderCondition, std::unique_ptr<MaskedPackets>>> filters_;
};

}  // namespace needlepoint::reference
