// A network's traffic from captures, one for each switch.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "capture/capture_files.h"
#include "config/config.h"
#include "packet/live_interface.h"
#include "packet/source.h"

namespace needlepoint {

enum class CaptureUse : uint8_t { kReplay, kTraining };

// Reads every file through, for the timeline and to find any damage. For a replay, the settings
// must fit the captures. Adds each switch's capture to `indexed`.
absl::StatusOr<Traffic> OpenCaptures(const std::filesystem::path& path, const Config& config,
                                     CaptureUse use = CaptureUse::kReplay,
                                     std::vector<IndexedCapture>* indexed = nullptr);

// One switch's packets, from a Capture's `path`. Windows lack what `known` has and the capture no
// longer does. `known` is then widened to what it has now. It leaves out frames that may be
// merged or copies, as a switch's counts of a lacking window are taken for lower bounds.
// The capture is first read through, unless `index_file` holds a `saved_index` that still fits it.
absl::StatusOr<Lanes> OpenCapture(const std::filesystem::path& path, const Config& config,
                                  const std::string& switch_name, CaptureExtent& known,
                                  const std::filesystem::path& index_file = {});

// Whether `index_file` was saved for other files, or for other rules, than the switch has now.
bool IsIndexOutdated(const std::filesystem::path& path, const Config& config,
                     const std::string& switch_name, const std::filesystem::path& index_file);

// What the capture of a switch that joins a replay holds. Bad input if it has packets in windows
// that the replay skips, as those are taken to be empty.
absl::StatusOr<CaptureExtent> SurveyAddedCapture(const std::filesystem::path& path,
                                                 const Config& config,
                                                 const std::string& switch_name,
                                                 const Timeline& timeline);

// Bad input if it has packets in common with one of the others that can still be read. They need no
// `pieces`.
absl::Status CheckAddsOtherPackets(Capture added, std::vector<Capture> others,
                                   const Config& config);

// For a switch that reads no capture, but interfaces or a scenario. A scenario's packets all come
// in at port 0.
absl::Status CheckNeedsNoCapture(const Config& config, const std::string& switch_name,
                                 const std::vector<LiveInterface>& interfaces = {});

}  // namespace needlepoint
