#include "cli/sampled_packet.h"

#include <map>

#include "packet/bytes.h"
#include "packet/frame_writer.h"

namespace needlepoint::cli {
namespace {

enum PcapngBlock : uint32_t { kSectionBlock = 0x0a0d0d0a, kInterfaceBlock = 1, kPacketBlock = 6 };
enum PcapngOption : uint8_t { kEndOfOptions, kCommentOption, kInterfaceNameOption };
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr uint32_t kPcapngVersion = 0x0001'0000;
constexpr uint32_t kEthernetLink = 0x0001'0000;  // With the reserved bytes that follow it.
constexpr Nanos kPcapngTick = 1'000;

std::string Padded(std::string bytes) {
  bytes.resize((bytes.size() + 3) / 4 * 4);
  return bytes;
}

std::string OnlyOption(PcapngOption code, std::string_view text) {
  std::string bytes;
  AppendBig(bytes, code, 2);
  AppendBig(bytes, text.size(), 2);
  bytes = Padded(bytes.append(text));
  AppendBig(bytes, kEndOfOptions, 4);
  return bytes;
}

void AppendBlock(std::string& file, PcapngBlock type, std::initializer_list<uint64_t> words,
                 const std::string& rest) {
  const size_t length = 4 * (3 + words.size()) + rest.size();
  AppendBig(file, type, 4);
  AppendBig(file, length, 4);
  for (const uint64_t word : words) AppendBig(file, word, 4);
  file += rest;
  AppendBig(file, length, 4);
}

void SetSampledField(Field field, const Value& value, SampledPacket& packet) {
  if (const auto* text = std::get_if<std::string>(&value)) {
    if (field == Field::kSwitch) packet.switch_name = *text;
    if (field == Field::kPayload) packet.payload = *text;
    return;
  }
  if (IsAbsent(value) || Info(field).storage == Storage::kDeep) return;
  if (const auto* address = std::get_if<Prefix>(&value)) {
    packet.headers.SetAddress(field, *address);
  } else {
    packet.headers.SetBits(field, static_cast<uint32_t>(std::get<int64_t>(value)));
  }
  // A field of either IP version does not say which header there is.
  if (Info(field).present != kHasIp) packet.headers.words[kPresentWord] |= Info(field).present;
}

}  // namespace

std::vector<SampledPacket> PacketsIn(const query::Result& result) {
  std::vector<SampledPacket> packets(result.rows.size());
  for (size_t column = 0; column < result.columns.size(); ++column) {
    const std::optional<Field> field = FindField(result.columns[column].name);
    NP_CHECK(field.has_value());
    for (size_t row = 0; row < packets.size(); ++row)
      SetSampledField(*field, result.rows[row][column], packets[row]);
  }
  return packets;
}

std::string FormatPcapng(std::span<const SampledPacket> packets, Nanos time,
                         std::string_view comment) {
  std::string file;
  AppendBlock(file, kSectionBlock, {kByteOrderMagic, kPcapngVersion, ~0U, ~0U},
              OnlyOption(kCommentOption, comment));
  const auto ticks = static_cast<uint64_t>(time / kPcapngTick);
  std::map<std::string, size_t> interfaces;
  for (const SampledPacket& packet : packets) {
    const std::string name =
        fmt::format("{}:{}", packet.switch_name, packet.headers.Bits(Field::kInPort));
    const auto [interface, is_new] = interfaces.try_emplace(name, interfaces.size());
    if (is_new) {
      AppendBlock(file, kInterfaceBlock, {kEthernetLink, 0},
                  OnlyOption(kInterfaceNameOption, name));
    }
    const std::string frame = WriteFrame(packet.headers, packet.payload);
    const uint32_t length = packet.headers.Bits(Field::kFrameLen);
    AppendBlock(file, kPacketBlock, {interface->second, ticks >> 32, ticks, frame.size(), length},
                Padded(frame));
  }
  return file;
}

}  // namespace needlepoint::cli
