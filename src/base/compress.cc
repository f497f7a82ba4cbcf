#include "base/compress.h"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "base/parallel.h"

namespace needlepoint {
namespace {

constexpr size_t kMaxRatio = 1'032;  // Of the deflate format.

// A patch can reach back over its base if that and its own bytes are within 2 to this power.
constexpr int kLeastPatchWindowBits = 10;
constexpr int kMostPatchWindowBits = 27;

constexpr size_t kPieceBytes = 2 << 20;  // Several of these are compressed side by side.
constexpr size_t kMostPieceThreads = 4;

// Raw deflate blocks, which end at a whole byte.
std::string DeflatePiece(std::string_view bytes, bool is_last) {
  constexpr int kMemoryLevel = 8;
  constexpr size_t kFlushBytes = 16;
  z_stream stream{};
  NP_CHECK(deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, -MAX_WBITS, kMemoryLevel,
                        Z_DEFAULT_STRATEGY) == Z_OK);
  std::string packed(deflateBound(&stream, bytes.size()) + kFlushBytes, '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(bytes.data()));
  stream.avail_in = bytes.size();
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = packed.size();
  const int outcome = deflate(&stream, is_last ? Z_FINISH : Z_SYNC_FLUSH);
  NP_CHECK(outcome == (is_last ? Z_STREAM_END : Z_OK) && stream.avail_out > 0);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

// One zlib stream, which is the same on any number of threads.
std::string CompressInPieces(std::string_view bytes) {
  std::vector<std::string> pieces((bytes.size() + kPieceBytes - 1) / kPieceBytes);
  const auto deflate_one = [&](size_t i, size_t /*thread*/) {
    pieces[i] = DeflatePiece(bytes.substr(i * kPieceBytes, kPieceBytes), i + 1 == pieces.size());
    return absl::OkStatus();
  };
  ParallelFor(pieces.size(), kMostPieceThreads, deflate_one).IgnoreError();
  std::string packed = "\x78\x01";  // The header of the fastest level.
  for (const std::string& piece : pieces) packed += piece;
  const uLong sum = adler32_z(1, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
  for (const int shift : {24, 16, 8, 0}) packed += static_cast<char>(sum >> shift);
  return packed;
}

}  // namespace

std::string Compress(std::string_view bytes) {
  if (bytes.size() > kMostPieceThreads * kPieceBytes) return CompressInPieces(bytes);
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
