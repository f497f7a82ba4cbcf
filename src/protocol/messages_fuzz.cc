#include "base/wire.h"
#include "protocol/key_book.h"
#include "protocol/messages.h"

// Any bytes decode or give an error, and what decodes survives another round trip.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace wire = needlepoint::wire;
  using needlepoint::protocol::Message;
  needlepoint::protocol::KeyBookCopy keys;
  keys.UnpackFocus({data, size / 2});
  keys.UnpackAsks({data + size / 2, size - size / 2});
  const auto message = wire::Decode<Message>({data, size});
  if (!message.ok()) return 0;
  const std::string bytes = wire::Encode(*message);
  const auto again = wire::Decode<Message>(bytes);
  NP_CHECK(again.ok() && wire::Encode(*again) == bytes);
  return 0;
}
