#include "base/compress.h"

#include <zlib.h>

namespace needlepoint {
namespace {

constexpr size_t kMaxRatio = 1'032;  // Of the deflate format.

}  // namespace

std::string Compress(std::string_view bytes) {
  uLongf size = compressBound(bytes.size());
  std::string packed(size, '\0');
  NP_CHECK(compress2(reinterpret_cast<Bytef*>(packed.data()), &size,
                     reinterpret_cast<const Bytef*>(bytes.data()), bytes.size(),
                     Z_BEST_SPEED) == Z_OK);
  packed.resize(size);
  return packed;
}

absl::StatusOr<std::string> Decompress(std::string_view packed, size_t size) {
  if (size > packed.size() * kMaxRatio) return absl::DataLossError("impossible record size");
  std::string bytes(size, '\0');
  uLongf written = size;
  if (uncompress(reinterpret_cast<Bytef*>(bytes.data()), &written,
                 reinterpret_cast<const Bytef*>(packed.data()), packed.size()) != Z_OK ||
      written != size) {
    return absl::DataLossError("damaged compressed record");
  }
  return bytes;
}

}  // namespace needlepoint
