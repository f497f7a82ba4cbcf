// tests/next_release.cc takes the place of this file, so it must define the same functions.
#include "protocol/codec.h"

#include "base/proto.h"
#include "protocol/level.h"

namespace needlepoint::protocol {

uint32_t BuildLevel() { return 4; }

std::string EncodeMessage(const Message& message) { return proto::Encode(message); }

absl::StatusOr<Message> DecodeMessage(std::string_view bytes) {
  return proto::Decode<Message>(bytes);
}

std::string EncodeProgram(const ProgramPart& part) { return proto::Encode(part); }

absl::StatusOr<ProgramPart> DecodeProgram(std::string_view bytes) {
  return proto::Decode<ProgramPart>(bytes);
}

}  // namespace needlepoint::protocol
