// The file in which etcd keeps its keys.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace needlepoint::etcd {

// Makes a copy fit to start a new log. A database records how far it has applied its log, and
// etcd would skip that many entries of the new one. etcd's own tool for this is packaged apart.
absl::Status ForgetLogPosition(const std::filesystem::path& database);

// Whether a stopped member's file has this record, as Page::Record::stored gives it, in any place.
bool HoldsRecord(const std::filesystem::path& database, std::string_view stored);

}  // namespace needlepoint::etcd
