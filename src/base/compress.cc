#include "base/compress.h"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace needlepoint {
namespace {

constexpr size_t kMaxRatio = 1'032;  // Of the deflate format.

// A patch can reach back over its base if that and its own bytes are within 2 to this power.
constexpr int kLeastPatchWindowBits = 10;
constexpr int kMostPatchWindowBits = 27;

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

std::string MakePatch(std::string_view base, std::string_view bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  const auto bits = static_cast<int>(std::bit_width(base.size() + bytes.size()));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog,
                         std::clamp(bits, kLeastPatchWindowBits, kMostPatchWindowBits));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string patch(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), patch.data(), patch.size(), bytes.data(), bytes.size());
  NP_CHECK(!ZSTD_isError(size));
  patch.resize(size);
  return patch;
}

absl::StatusOr<std::string> ApplyPatch(std::string_view base, std::string_view patch, size_t size) {
  if (ZSTD_getFrameContentSize(patch.data(), patch.size()) != size) {
    return absl::DataLossError("impossible record size");
  }
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string bytes(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), size, patch.data(), patch.size()) != size) {
    return absl::DataLossError("damaged patch");
  }
  return bytes;
}

}  // namespace needlepoint
