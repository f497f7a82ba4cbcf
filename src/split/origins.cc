#include "split/origins.h"

#include <map>
#include <set>

#include "base/wire.h"

namespace needlepoint::split {

void LeaveOriginsToReaders(Split& split) {
  std::vector<program::Table> shapes;
  std::vector<std::vector<Field>> origins;
  std::map<std::string, std::set<std::vector<Field>>> readings;  // By shape.
  for (size_t i = 0; i < split.sources.size(); ++i) {
    std::vector<program::Operand>& keys = shapes.emplace_back(split.sources[i].shape).keys;
    origins.emplace_back();
    while (!split.query.leaves[i].bag && !keys.empty() &&
           Info(keys.front().field).storage == Storage::kOrigin) {
      origins[i].push_back(keys.front().field);
      keys.erase(keys.begin());
    }
    readings[wire::Encode(shapes[i])].insert(origins[i]);
  }
  for (size_t i = 0; i < split.sources.size(); ++i) {
    // A run asks a switch about a view for one reader only.
    if (readings[wire::Encode(shapes[i])].size() > 1) continue;
    split.sources[i].shape = std::move(shapes[i]);
    split.query.leaves[i].origins = std::move(origins[i]);
  }
}

}  // namespace needlepoint::split
