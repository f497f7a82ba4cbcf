// The [captures] tables as TOML.
#pragma once

#include "config/capture_settings.h"
#include "config/toml_values.h"

namespace needlepoint {

// Applies the settings in [captures], and in each [captures.NAME], over those of `tables`.
absl::Status ReadCaptureTables(const toml::table& captures, CaptureTables& tables);

toml::table FormatCaptureTables(const CaptureTables& tables);

}  // namespace needlepoint
