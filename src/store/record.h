// JSON records in the store. Each carries the version of its format.
#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint::store {

inline constexpr int kFormatVersion = 1;

// Whether an error says only that the store was away, or that it changed meanwhile.
inline bool MayPass(const absl::Status& status) {
  return !absl::IsDataLoss(status) && !absl::IsFailedPrecondition(status) &&
         !absl::IsInvalidArgument(status) && !absl::IsResourceExhausted(status);
}

// T converts to a JSON object.
template <typename T>
std::string FormatRecord(const T& value) {
  nlohmann::json json = value;
  json["format"] = kFormatVersion;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// kFailedPrecondition if a newer release wrote it, kDataLoss if it is damaged.
template <typename T>
absl::StatusOr<T> ParseRecord(std::string_view text) {
  try {
    const nlohmann::json json = nlohmann::json::parse(text);
    if (json.at("format").is_number_float()) throw std::domain_error("its format is a float");
    if (const int format = json.at("format"); format > kFormatVersion) {
      return absl::FailedPreconditionError(
          fmt::format("the store holds data of format {}, but this release reads up to format {}: "
                      "upgrade this node",
                      format, kFormatVersion));
    }
    return json.get<T>();
  } catch (const nlohmann::json::exception& error) {
    return absl::DataLossError(fmt::format("damaged record in the store: {}", error.what()));
  } catch (const std::domain_error& error) {
    return absl::DataLossError(fmt::format("damaged record in the store: {}", error.what()));
  }
}

}  // namespace needlepoint::store
