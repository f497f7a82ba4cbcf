// Records that can be large enough to need compressing.
#pragma once

#include <string>
#include <string_view>

#include "base/compress.h"
#include "base/wire.h"
#include "store/record.h"
#include "store/result_log.h"

namespace needlepoint::control {

inline std::string PackText(const std::string& record) {
  return wire::Encode(store::PackedLine{record.size(), Compress(record)});
}

template <typename T>
std::string PackRecord(const T& value) {
  return PackText(store::FormatRecord(value));
}

template <typename T>
absl::StatusOr<T> UnpackRecord(std::string_view bytes) {
  const auto packed = wire::Decode<store::PackedLine>(bytes);
  if (!packed.ok()) return absl::DataLossError(packed.status().message());
  NP_ASSIGN_OR_RETURN(const std::string text, Decompress(packed->bytes, packed->inflated_bytes));
  return store::ParseRecord<T>(text);
}

}  // namespace needlepoint::control
