// Results, alert events and answers to "why", as a person reads them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace needlepoint::cli {

// Each takes the JSON of the API, and gives whole lines.
std::string ResultText(const nlohmann::ordered_json& result);
std::string EventText(const nlohmann::ordered_json& event);
std::string WhyText(const nlohmann::ordered_json& why);

// A string without its quotes, and "-" for null.
std::string Plain(const nlohmann::ordered_json& value);

// "name=value name=value"
std::string Pairs(const nlohmann::ordered_json& object);

}  // namespace needlepoint::cli
