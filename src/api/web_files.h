// The files of src/api/web, and the OpenAPI file, as built into the program.
#pragma once

#include <map>
#include <string_view>

namespace needlepoint::api {

// Contents by file name.
const std::map<std::string_view, std::string_view>& WebFiles();

}  // namespace needlepoint::api
