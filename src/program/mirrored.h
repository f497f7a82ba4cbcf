// Mirrored packets as they travel. Each is a row of bytes that is the same for like packets, so a
// reader can count them first and unpack only those that differ.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "packet/field.h"

namespace needlepoint::program {

using CarriedValues = absl::InlinedVector<Value, 4>;  // One for each of the table's carried fields.

struct Mirrored {
  uint32_t count = 0;
  std::string rows;  // Each after its length.

  // So that a report fits in a message.
  bool IsFull() const { return rows.size() >= 32 << 20; }
  void Add(const CarriedValues& packet);
  Mirrored TakeFirst(size_t packets);
  // Fewer than `count` if it is damaged.
  std::vector<std::string_view> Rows() const;
};

// Empty unless the row holds values that those fields can have.
std::optional<CarriedValues> UnpackMirrored(std::string_view row,
                                            const std::vector<Field>& carried);

}  // namespace needlepoint::program
