// Linked in place of src/protocol/codec.cc, this makes a later release for the fault test to
// upgrade to. It has the next level, and one more field in pulls, reports and programs. It fills
// that field once a plan has its level, and the program of today cannot read those bytes.
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/core/demangle.hpp>

#include "base/proto.h"
#include "protocol/codec.h"
#include "protocol/level.h"

namespace needlepoint::protocol {
namespace {

std::atomic<bool> level_has_risen = false;

template <typename T>
struct Grown {
  Grown() = default;
  Grown(T value, bool uses_field) : known(std::move(value)) {
    if (uses_field) added = BuildLevel();
  }

  void serialize(auto& archive) {  // NOLINT(readability-identifier-naming): cereal's name.
    std::apply([&](auto&... fields) { archive(fields..., added); },
               boost::pfr::structure_tie(known));
  }

  T known;
  std::optional<uint32_t> added;
};

template <typename T>
using Next = std::conditional_t<std::is_same_v<T, Pull> || std::is_same_v<T, Report>, Grown<T>, T>;
using NextMessage = boost::mp11::mp_transform<Next, Message>;
using NextProgramPart = std::pair<Grown<program::Program>, plan::Members>;

template <typename T>
T Receive(T value) {
  return value;
}

template <typename T>
T Receive(Grown<T> value) {
  static std::atomic<bool> logged = false;
  if (value.added && !logged.exchange(true)) {
    spdlog::info("read the new field of {}", boost::core::demangle(typeid(T).name()));
  }
  return std::move(value.known);
}

}  // namespace

uint32_t BuildLevel() { return 5; }

std::string EncodeMessage(const Message& message) {
  const auto grow = []<typename T>(const T& one) -> NextMessage {
    if constexpr (std::is_same_v<Next<T>, T>) {
      return one;
    } else {
      return Grown<T>(one, level_has_risen);
    }
  };
  return proto::Encode(std::visit(grow, message));
}

absl::StatusOr<Message> DecodeMessage(std::string_view bytes) {
  NP_ASSIGN_OR_RETURN(NextMessage message, proto::Decode<NextMessage>(bytes));
  return std::visit([](auto& one) -> Message { return Receive(std::move(one)); }, message);
}

std::string EncodeProgram(const ProgramPart& part) {
  const auto& [program, members] = part;
  return proto::Encode(NextProgramPart({program, members.level >= BuildLevel()}, members));
}

absl::StatusOr<ProgramPart> DecodeProgram(std::string_view bytes) {
  NP_ASSIGN_OR_RETURN(NextProgramPart part, proto::Decode<NextProgramPart>(bytes));
  if (part.second.level >= BuildLevel()) level_has_risen = true;
  return ProgramPart(Receive(std::move(part.first)), std::move(part.second));
}

}  // namespace needlepoint::protocol
