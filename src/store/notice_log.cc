#include "store/notice_log.h"

#include "base/compress.h"
#include "base/wire.h"
#include "store/keys.h"

namespace needlepoint::store {
namespace {

constexpr char kNoticeFormatVersion = 1;

}  // namespace

absl::StatusOr<Operation> PutNotice(const Notice& notice, uint64_t id) {
  NP_ASSIGN_OR_RETURN(const PackedLine packed, PackLine(notice.line));
  return Put(fmt::format("{}/{:016x}", kNotices.Key(notice.window, notice.query), id),
             kNoticeFormatVersion + wire::Encode(packed));
}

absl::StatusOr<Notice> DecodeNotice(const Entry& entry) {
  const std::optional<ResultId> id = kNotices.Parse(entry.key);
  if (!id || !entry.value.starts_with(kNoticeFormatVersion))
    return absl::DataLossError(fmt::format("{} is no notice that this version reads", entry.key));
  NP_ASSIGN_OR_RETURN(const auto packed,
                      wire::Decode<PackedLine>(std::string_view(entry.value).substr(1)));
  NP_ASSIGN_OR_RETURN(std::string line, Decompress(packed.bytes, std::min(packed.inflated_bytes,
                                                                          kMaxResultLineBytes)));
  return Notice{id->window, id->query.substr(0, id->query.find('/')), std::move(line)};
}

}  // namespace needlepoint::store
