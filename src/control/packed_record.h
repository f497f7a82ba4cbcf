// Records that can be large enough to need compressing.
#pragma once

#include <string>
#include <string_view>

#include "base/compress.h"
#include "base/wire.h"
#include "store/record.h"
#include "store/result_log.h"

namespace needlepoint::control {

template <typename T>
std::string PackRecord(const T& value) {
  const std::string text = store::FormatRecord(value);
  return wire::Encode(store::PackedLine{text.size(), Compress(text)});
}

template <typename T>
absl::StatusOr<T> UnpackRecord(std::string_view bytes) {
  const auto packed = wire::Decode<store::PackedLine>(bytes);
  if (!packed.ok()) return absl::DataLossError(packed.status().message());
  NP_ASSIGN_OR_RETURN(const std::string text, Decompress(packed->bytes, packed->inflated_bytes));
  return store::ParseRecord<T>(text);
}

}  // namespace needlepoint::control
