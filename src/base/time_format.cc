#include "base/time_format.h"

#include <absl/time/time.h>

namespace needlepoint {

std::string FormatDuration(Nanos duration) {
  constexpr Nanos kDay = 86'400 * kSecond;
  if (duration > kDay && duration % kDay == 0) return std::to_string(duration / kDay) + 'd';
  return absl::FormatDuration(absl::Nanoseconds(duration));
}

std::optional<Nanos> ParseDuration(const std::string& text) {
  // Abseil knows no days. So they are read as hours, and then 23 more are added for each.
  std::string in_hours = text;
  absl::Duration days;
  if (const size_t unit = text.find_first_not_of("+-.0123456789");
      unit != std::string::npos && text[unit] == 'd') {
    in_hours[unit] = 'h';
    if (!absl::ParseDuration(in_hours.substr(0, unit + 1), &days)) return std::nullopt;
  }
  absl::Duration parsed;
  if (!absl::ParseDuration(in_hours, &parsed)) return std::nullopt;
  return absl::ToInt64Nanoseconds(parsed + 23 * days);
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
