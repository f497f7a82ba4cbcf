// Stands at either end of an sFlow link. `send` plays a busy router, for bench/sflow_rate.py.
// `decode` prints what a switch reads in datagrams, for tools/compare_sflow.py.
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/file.h"
#include "base/time_format.h"
#include "net/trace_clock.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {
namespace {

constexpr uint32_t kSamplesInDatagram = 7;  // Of 128 bytes each, under an MTU of 1,500.
constexpr size_t kDifferentDatagrams = 20'000;
constexpr size_t kSequenceAt = 16;
constexpr size_t kFirstSampleAt = 28;

// To a million hosts, a few of which get most.
std::vector<std::string> MakeDatagrams() {
  std::mt19937 random(60);  // NOLINT(bugprone-random-generator-seed)
  std::vector<std::string> datagrams;
  while (datagrams.size() < kDifferentDatagrams) {
    std::vector<std::string> samples;
    while (samples.size() < kSamplesInDatagram) {
      const auto rank =
          static_cast<uint32_t>(std::exp2(std::uniform_real_distribution(0.0, 20.0)(random)));
      const Flow flow{Prefix::V4(random()), Prefix::V4(0x0a000000 + rank),
                      static_cast<uint16_t>(random()), 443};
      std::string frame = WriteFrame(MakeTcp(flow, random() % 50 == 0 ? 0x02 : 0x10, 946), "");
      frame.resize(1'000);
      samples.push_back(
          FlowEntry({.source_index = 1, .one_in = 1'000, .input = 1, .output = 2}, frame));
    }
    datagrams.push_back(Datagram(0, 0, 0, samples));
  }
  return datagrams;
}

int Send(uint16_t port, double samples_per_second, double seconds) {
  std::vector<std::string> datagrams = MakeDatagrams();
  const Descriptor link(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(link.number(), reinterpret_cast<const sockaddr*>(&to), sizeof(to)) != 0) return 1;
  const Nanos began = net::SteadyNow();
  uint32_t samples = 0;
  for (uint32_t sent = 0; samples < samples_per_second * seconds;) {
    const Nanos ran = net::SteadyNow() - began;
    if (samples > ToSeconds(ran) * samples_per_second) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      continue;
    }
    std::string& bytes = datagrams[sent % datagrams.size()];
    bytes.replace(kSequenceAt, 8, Words({++sent, static_cast<uint64_t>(ran / kMillisecond)}));
    const size_t each = (bytes.size() - kFirstSampleAt) / kSamplesInDatagram;
    for (size_t at = kFirstSampleAt; at < bytes.size(); at += each)
      bytes.replace(at + 8, 4, Words({++samples}));
    if (send(link.number(), bytes.data(), bytes.size(), 0) < 0) return 1;
  }
  fmt::print("{}\n", samples);
  return 0;
}

int Decode() {
  SflowDatagram datagram;
  for (std::string line; std::getline(std::cin, line);) {
    const std::string bytes = absl::HexStringToBytes(line);
    if (const absl::Status parsed = ParseSflow(bytes, datagram); !parsed.ok()) {
      fmt::print("{}\n", nlohmann::json{{"refused", std::string(parsed.message())}}.dump());
      continue;
    }
    nlohmann::json json = {{"head",
                            {FormatAddress(datagram.agent), datagram.sub_agent, datagram.sequence,
                             datagram.uptime_milliseconds}}};
    json["samples"] = json["counters"] = nlohmann::json::array();
    for (const FlowSample& one : datagram.samples) {
      const std::string header(FrameOf(one, bytes).bytes);
      json["samples"].push_back({one.sequence, one.source_class, one.source_index, one.one_in,
                                 one.drops, one.input, std::min(one.output, kNoSinglePort),
                                 one.wire_length, absl::BytesToHexString(header)});
    }
    for (const PortCounters& one : datagram.counters) {
      const auto& packets = one.packets_in;
      json["counters"].push_back({one.port, packets[0], packets[1], packets[2]});
    }
    fmt::print("{}\n", json.dump());
  }
  return 0;
}

}  // namespace
}  // namespace needlepoint::sampled

int main(int count, char** words) {
  CLI::App program("Either end of an sFlow link");
  program.require_subcommand(1);
  uint16_t port = 0;
  double rate = 0;
  double seconds = 0;
  CLI::App& send = *program.add_subcommand("send", "Send to loopback, and print how many samples");
  send.add_option("port", port)->required();
  send.add_option("samples_per_second", rate)->required();
  send.add_option("seconds", seconds)->required();
  program.add_subcommand("decode", "Print a line of JSON for each line of a datagram in hex");
  CLI11_PARSE(program, count, words);
  return send.parsed() ? needlepoint::sampled::Send(port, rate, seconds)
                       : needlepoint::sampled::Decode();
}
