#include "base/time_format.h"

#include <absl/time/time.h>

namespace needlepoint {

std::string FormatDuration(Nanos duration) {
  return absl::FormatDuration(absl::Nanoseconds(duration));
}

std::optional<Nanos> ParseDuration(const std::string& text) {
  absl::Duration parsed;
  if (!absl::ParseDuration(text, &parsed)) return std::nullopt;
  return absl::ToInt64Nanoseconds(parsed);
}

std::string FormatInstant(Nanos instant) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixNanos(instant),
                          absl::UTCTimeZone());
}

std::optional<Nanos> ParseInstant(const std::string& text) {
  absl::Time parsed;
  if (!absl::ParseTime(absl::RFC3339_full, text, &parsed, nullptr)) return std::nullopt;
  return absl::ToUnixNanos(parsed);
}

}  // namespace needlepoint
