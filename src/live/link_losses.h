// Decides whether a capture can have missed frames that came to its host.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "live/delivery_check.h"
#include "live/link_state.h"
#include "live/protocol_claims.h"
#include "packet/live_interface.h"

namespace needlepoint {

// An interface, and all that it gets its frames from, at any depth.
struct Way {
  std::vector<LinkState> links;
  std::vector<std::string> doubts;  // One for each link that could not be found.
};

// It opens no packet socket. Each of those takes the kernel tens of milliseconds to close.
absl::StatusOr<Way> FindWay(const LinkTable& table, const LinkState& interface,
                            const LowerLinks& lower_links);

// The rule: an interface has had all its frames if every link on their way is known, has stayed
// up, has no XDP program, has counted no loss, and has got what came for it on the links below. No
// loss is explained away.
class LinkLosses {
 public:
  static absl::StatusOr<LinkLosses> Open(const LinkState& interface, LowerLinks lower_links);

  // Each reason why frames may have been lost since the last look, as a sentence for the log.
  // `interface` is its state now.
  absl::StatusOr<std::vector<std::string>> Look(const LinkState& interface);

  std::vector<std::string> DownLinks() const;  // On the way, at the last look.

  // That program is the capture's own, and drops nothing unseen.
  void TrustXdpProgram(uint32_t id) { own_xdp_program_ = id; }

  // At the last look, or since the one before.
  bool HasBeenBelow(int index) const { return lately_below_.contains(index); }

 private:
  struct Watched {
    LinkState state;  // At the last look.
    LinkListener listener;
  };

  LinkLosses(LowerLinks lower_links, ProtocolClaims claims, LinkNews news)
      : lower_links_(std::move(lower_links)), claims_(std::move(claims)), news_(std::move(news)) {}

  void AddLossesAtOtherEnd(LinkState& link);
  void CheckXdpProgram(const LinkState& link);
  void CheckNews();
  absl::Status CheckLinks(const std::vector<LinkState>& way);
  absl::Status CheckLink(const LinkState& now, Watched& link);
  std::set<int> SourcesOf(const LinkState& upper, const std::vector<LinkState>& way) const;
  absl::Status CheckDeliveries(const std::vector<LinkState>& way, int interface);
  absl::Status CheckIpStack(const std::vector<LinkState>& way);

  LowerLinks lower_links_;
  std::optional<uint32_t> own_xdp_program_;
  LinkTable table_;
  ProtocolClaims claims_;
  LinkNews news_;
  std::set<int> lately_below_;
  std::map<int, Watched> links_;             // By index.
  std::map<int, DeliveryCheck> deliveries_;  // By the index of the link that gets the frames.
  uint64_t ip_stack_losses_ = 0;
  std::vector<std::string> doubts_;  // Of the look in progress.
};

}  // namespace needlepoint
