#include "packet/dns.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <optional>
#include <string>

#include "packet/bytes.h"

namespace needlepoint {
namespace {

namespace utf = boost::locale::utf;

constexpr size_t kDnsHeaderBytes = 12;
constexpr size_t kMaxNameBytes = 253;
constexpr int kMaxPointers = 126;
constexpr uint32_t kPointerMark = 0xc0;
constexpr size_t kQuestionTailBytes = 4;  // Type and class.
constexpr size_t kRecordTailBytes = 10;   // Those, the time to live and the data's length.
constexpr uint32_t kTypeA = 1;
constexpr uint32_t kUpdateOpcode = 5;

struct DnsName {
  std::string text;
  size_t end = 0;  // The offset of what follows it.
};

std::optional<DnsName> ReadName(std::string_view message, size_t at) {
  DnsName name;
  int pointers = 0;
  while (at < message.size()) {
    if (pointers > 0 && name.text.size() > kMaxNameBytes) return name;
    const uint32_t length = Load8(message, at++);
    if (length == 0) {
      if (pointers == 0) name.end = at;
      return name;
    }
    if (length >= kPointerMark) {
      if (at == message.size() || ++pointers > kMaxPointers) break;
      if (pointers == 1) name.end = at + 1;
      at = (length - kPointerMark) << 8 | Load8(message, at);
    } else if ((length & kPointerMark) == 0) {
      if (!name.text.empty()) name.text += '.';
      name.text += message.substr(at, length);
      at += length;
    } else {
      break;
    }
  }
  return std::nullopt;
}

std::optional<DnsName> ReadQuestion(std::string_view message, size_t at) {
  std::optional<DnsName> name = ReadName(message, at);
  if (name && name->end + kQuestionTailBytes > message.size()) return std::nullopt;
  return name;
}

// An update's first section names zones, which Wireshark reads as questions too.
std::optional<DnsName> FirstQuestion(std::string_view message) {
  if (message.size() < kDnsHeaderBytes || Load16(message, 4) == 0) return std::nullopt;
  return ReadQuestion(message, kDnsHeaderBytes);
}

std::string Printable(std::string owned) {
  const std::string_view name = owned;
  static constexpr std::string_view kNamedEscapes = "abtnvfr";  // For the bytes from '\a' on.
  if (name.empty()) return "<Root>";
  if (name.size() > kMaxNameBytes) return "<Name too long>";
  if (std::ranges::all_of(name, [](char byte) { return byte >= ' ' && byte <= '~'; })) return owned;
  std::string text;
  for (const char* at = name.begin(); at != name.end();) {
    const char* const start = at;
    const utf::code_point code = utf::utf_traits<char>::decode(at, name.end());
    if (!utf::is_valid_codepoint(code)) {
      text += "\ufffd";
      at = start + 1;
    } else if (code >= ' ' && code != 0x7f) {
      text.append(start, at);
    } else if (code >= '\a' && code <= '\r') {
      text += {'\\', kNamedEscapes[code - '\a']};
    } else {
      text += fmt::format("\\{:03o}", code);
    }
  }
  return text;
}

}  // namespace

void ParseDnsHeader(std::string_view payload, Packet& packet) {
  if (!IsOnDnsPort(packet) || payload.size() < kDnsFlagsEnd) return;
  packet.words[kPresentWord] |= kHasDnsFlags;
  packet.SetBits(Field::kDnsResponse, Load8(payload, 2) >> 7);
  // In an update, the same bytes count prerequisites.
  if (payload.size() < kDnsAnswersEnd || (Load8(payload, 2) >> 3 & 0xf) == kUpdateOpcode) return;
  packet.words[kPresentWord] |= kHasDnsAnswers;
  packet.SetBits(Field::kDnsAnswers, Load16(payload, 6));
}

Value DnsQueryName(std::string_view message) {
  std::optional<DnsName> question = FirstQuestion(message);
  return question ? Value(Printable(std::move(question->text))) : Value();
}

Value DnsQueryType(std::string_view message) {
  const std::optional<DnsName> question = FirstQuestion(message);
  return question ? Value(int64_t{Load16(message, question->end)}) : Value();
}

Value DnsFirstAddress(std::string_view message) {
  if (message.size() < kDnsHeaderBytes) return {};
  size_t at = kDnsHeaderBytes;
  for (uint32_t left = Load16(message, 4); left > 0; --left) {
    const std::optional<DnsName> question = ReadQuestion(message, at);
    if (!question) return {};
    at = question->end + kQuestionTailBytes;
  }
  for (uint32_t left = Load16(message, 6) + Load16(message, 8) + Load16(message, 10); left > 0;
       --left) {
    const std::optional<DnsName> owner = ReadName(message, at);
    if (!owner || owner->end + kRecordTailBytes > message.size()) return {};
    const size_t data = owner->end + kRecordTailBytes;
    const uint32_t length = Load16(message, data - 2);
    if (Load16(message, owner->end) == kTypeA && length > 0) {
      return data + 4 <= message.size() ? Value(Prefix::V4(Load32(message, data))) : Value();
    }
    at = data + length;
  }
  return {};
}

}  // namespace needlepoint
