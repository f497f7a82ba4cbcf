// Takes the input as a router's datagrams. Each begins with the version, and may be told from the
// next by that and the kind of its address. The byte before that says how much later it comes.
#include <absl/strings/str_split.h>

#include "sampled/exporter.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace needlepoint;  // NOLINT(google-build-using-namespace)
  constexpr Nanos kLength = 3 * kSecond;
  spdlog::set_level(spdlog::level::off);
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  static const auto kBatch = std::make_unique<PacketBatch>();
  sampled::Exporter exporter("r", kLength, {7});
  Window window = 1'000;
  Nanos now = window * kLength;
  exporter.Receive(now, bytes);
  const std::string head("\0\0\0\5\0\0\0\1", 8);
  for (const absl::string_view rest : absl::StrSplit(std::string(bytes), head)) {
    exporter.Receive(now, head + std::string(rest));
    now += rest.empty() ? 0 : static_cast<uint8_t>(rest.back()) * 10 * kMillisecond;
    for (; (window + 1) * kLength + sampled::kLongestSampleDelay < now; ++window) {
      exporter.SkipTo(window * kLength);
      for (exporter.Read((window + 1) * kLength, *kBatch); kBatch->size > 0;)
        exporter.Read((window + 1) * kLength, *kBatch);
      const sampled::WindowSamples samples = exporter.Describe(window);
      NP_CHECK(samples.unit > 0 && samples.one_in >= samples.unit);
    }
  }
  exporter.reports().Recent(now);
  return 0;
}
