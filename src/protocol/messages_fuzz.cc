#include "allocate/allocation.h"
#include "base/proto.h"
#include "protocol/codec.h"
#include "protocol/key_book.h"

namespace needlepoint {
namespace {

// Any bytes decode or give an error, and what decodes survives another round trip.
template <typename T>
void TryAs(std::string_view input) {
  const absl::StatusOr<T> value = proto::Decode<T>(input);
  if (!value.ok()) return;
  const std::string bytes = proto::Encode(*value);
  const absl::StatusOr<T> again = proto::Decode<T>(bytes);
  NP_CHECK(again.ok() && proto::Encode(*again) == bytes);
}

}  // namespace
}  // namespace needlepoint

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace np = needlepoint;
  np::protocol::KeyBookCopy keys;
  keys.UnpackFocus({data, size / 2});
  keys.UnpackAsks({data + size / 2, size - size / 2});
  np::TryAs<np::protocol::Message>({data, size});
  np::TryAs<np::plan::Plan>({data, size});
  np::TryAs<np::allocate::Allocation>({data, size});
  // Bulk records, without the lengths around them that a fuzzer would have to guess.
  const std::string field = np::proto::Encode(std::optional(std::string(data, size)));
  np::TryAs<std::vector<np::program::Section>>(field);
  np::TryAs<std::optional<np::fetch::Findings>>(field);
  return 0;
}
