// Reads a view of mirrored packets.
#pragma once

#include <string>
#include <vector>

#include "bounds/hash_index.h"
#include "fetch/reader.h"

namespace needlepoint::fetch {

class MirrorReader : public Reader {
 public:
  // One that `follows` a leader is read only if the leader leaves a row in doubt.
  MirrorReader(const ReaderSetup& setup, bool follows);

  bounds::Relation Rows(const bounds::Leaf& leaf, Assume assume) override;
  Proposal Propose(const Doubt& doubt) override;
  void Pursue(const Proposal& proposal, RoundBuilder& round) override;
  bool IsMidScan() override;

  // What the packets that arrived suggest, if each stands for those that were thinned out.
  bounds::Relation Extrapolate() const;

 private:
  void Take(uint32_t switch_index, const program::Ask& ask,
            const program::Section& section) override;
  bool Count(std::string_view row, uint64_t hash);
  bounds::Relation Fetched(int64_t weight) const;
  bool HasMore(uint32_t s) const;
  int64_t Expected(uint32_t s) const;

  const bool follows_;
  std::vector<uint32_t> fetched_;  // By switch.
  int64_t allowed_;                // Further packets. Only a sample has a limit.

  // Like packets are kept once, with their number.
  struct Alike {
    std::string row;
    int64_t packets = 0;
  };
  bounds::HashIndex index_;
  std::vector<Alike> alike_;
  std::vector<bounds::Bound> cells_;  // The carried fields of each, end to end.
};

}  // namespace needlepoint::fetch
