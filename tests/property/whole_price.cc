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
      emulator::Snapshot* snapshot = snapshot_at(s, setup.WindowAt(leaves[i].lag));
      if (snapshot == nullptr) continue;
      headers += kHeaders;
      const program::Ask all{.view = layout.query->leaves[i].view,
                             .limit = ~0U,
                             .cutoff = 0,
                             .fetches = {{.limit = ~0U}}};
      if (const auto section = snapshot->Answer(all))
        records +=
            std::ssize(section->entries) + std::ssize(section->spills) + section->mirrored.count;
    }
  }
  return records + records / 5 + headers;
}

}  // namespace needlepoint::property
