#include "property/whole_price.h"

namespace needlepoint::property {

int64_t FairPrice(const fetch::RunSetup& setup, const fetch::SnapshotAt& snapshot_at) {
  constexpr int64_t kHeaders = 3;
  int64_t records = 0;
  int64_t headers = 0;
  const std::vector<bounds::Leaf>& leaves = setup.layouts[0].query->leaves;
  for (size_t i = 0; i < leaves.size(); ++i) {
    const fetch::Layout& layout = setup.layouts[leaves[i].lag];
    if (layout.query == nullptr) continue;
    for (uint32_t s = 0; s < setup.topology->switches.size(); ++s) {
      emulator::Snapshot* snapshot = snapshot_at(s, setup.window - leaves[i].lag);
      if (snapshot == nullptr) continue;
      headers += kHeaders;
      const auto section =
          snapshot->Answer({.view = layout.query->leaves[i].view, .summary = true});
      if (section && section->summary)
        records += section->summary->entries_used + section->summary->spills_held;
    }
  }
  return records + records / 5 + headers;
}

}  // namespace needlepoint::property
