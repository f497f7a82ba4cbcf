// Messages and switches' programs as bytes. Their code is compiled once, here.
#pragma once

#include "plan/members.h"
#include "protocol/messages.h"

namespace needlepoint::protocol {

std::string EncodeMessage(const Message& message);
absl::StatusOr<Message> DecodeMessage(std::string_view bytes);  // Safe on any.

// What switches get of a plan.
using ProgramPart = std::pair<program::Program, plan::Members>;
std::string EncodeProgram(const ProgramPart& part);
absl::StatusOr<ProgramPart> DecodeProgram(std::string_view bytes);

}  // namespace needlepoint::protocol
