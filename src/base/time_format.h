// Times as files, messages and people see them.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace needlepoint {

constexpr double ToSeconds(Nanos duration) { return static_cast<double>(duration) / kSecond; }

// Such as "3s", "1h30m" or "90d".
std::string FormatDuration(Nanos duration);
std::optional<Nanos> ParseDuration(const std::string& text);

// RFC 3339. It is written in UTC, with only the decimals that it needs.
std::string FormatInstant(Nanos instant);
std::optional<Nanos> ParseInstant(const std::string& text);

}  // namespace needlepoint
