// Takes the input as a config file, a scenario and a cluster file.
#include <sys/mman.h>
#include <unistd.h>

#include "base/file.h"
#include "base/wire.h"
#include "deploy/cluster_file.h"
#include "traffic/settings.h"

namespace needlepoint {
namespace {

void AsConfig(std::string_view text) {
  const auto config = ParseConfig(text, "fuzz.toml");
  if (!config.ok()) return;
  const auto again = ParseConfig(FormatConfig(*config), "again.toml");
  NP_CHECK(again.ok() && wire::Encode(*again) == wire::Encode(*config));
}

void AsScenario(std::string_view text) {
  // These keys name other files to read.
  if (text.find("base") != text.npos || text.find("file") != text.npos) return;
  traffic::ParseSettings(text, "fuzz.toml").IgnoreError();
}

void AsClusterFile(std::string_view text) {
  const Descriptor file(memfd_create("cluster", 0));
  NP_CHECK(write(file.number(), text.data(), text.size()) == std::ssize(text));
  deploy::ReadClusterFile(fmt::format("/proc/self/fd/{}", file.number())).IgnoreError();
}

}  // namespace
}  // namespace needlepoint

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  needlepoint::AsConfig({data, size});
  needlepoint::AsScenario({data, size});
  needlepoint::AsClusterFile({data, size});
  return 0;
}
