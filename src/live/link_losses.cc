#include "live/link_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace needlepoint {
namespace {

std::string Problem(const std::string& what, const absl::Status& status) {
  return what + ": " + std::string(status.message());
}

std::string Unknown(const std::string& what) { return what + " are unknown; set `lower_links`"; }

bool LiesOnEveryLink(const LinkState& link, const LowerLinks& lower_links) {
  return link.feed == Feed::kTunnel && link.parent == 0 && !lower_links;
}

}  // namespace

absl::StatusOr<Way> FindWay(const LinkTable& table, const LinkState& interface,
                            const LowerLinks& lower_links) {
  Way way{.links = {interface}};
  const auto add = [&](const absl::StatusOr<LinkState>& link, const std::string& what) {
    if (!link.ok()) {
      way.doubts.push_back(Problem(what, link.status()));
    } else if (std::ranges::count(way.links, link->index, &LinkState::index) == 0) {
      way.links.push_back(*link);
    }
  };
  if (lower_links) {
    for (const std::string& name : *lower_links) add(table.Named(name), "lower link " + name);
  }
  for (size_t asked = 0; asked < way.links.size();) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `way` grows meanwhile.
    const LinkState link = way.links[asked++];
    if (LiesOnEveryLink(link, lower_links)) {
      NP_ASSIGN_OR_RETURN(way.links, table.All());
      break;
    }
    if (link.parent != 0) add(table.At(link.parent), "the link below " + link.name);
    if (!link.may_have_ports) continue;
    NP_ASSIGN_OR_RETURN(const std::vector<LinkState> ports, table.PortsOf(link.index));
    for (const LinkState& port : ports) add(port, port.name);
  }
  return way;
}

absl::StatusOr<LinkLosses> LinkLosses::Open(const LinkState& interface, LowerLinks lower_links) {
  NP_ASSIGN_OR_RETURN(ProtocolClaims claims, ProtocolClaims::Open());
  NP_ASSIGN_OR_RETURN(LinkNews news, LinkNews::Open());
  LinkLosses losses(std::move(lower_links), std::move(claims), std::move(news));
  NP_RETURN_IF_ERROR(losses.Look(interface).status());
  return losses;
}

absl::StatusOr<std::vector<std::string>> LinkLosses::Look(const LinkState& interface) {
  NP_ASSIGN_OR_RETURN(Way found, FindWay(table_, interface, lower_links_));
  std::ranges::move(found.doubts, std::back_inserter(doubts_));
  std::vector<LinkState>& way = found.links;
  lately_below_.clear();
  for (LinkState& link : way) {
    lately_below_.insert(link.index);
    AddLossesAtOtherEnd(link);
  }
  CheckNews();
  NP_RETURN_IF_ERROR(CheckLinks(way));
  NP_RETURN_IF_ERROR(CheckDeliveries(way, interface.index));
  NP_RETURN_IF_ERROR(CheckIpStack(way));
  for (const LinkState& link : way) {
    if (link.feed == Feed::kUnknown && !lower_links_) {
      doubts_.push_back(Unknown("the links below " + link.name));
    } else if (LiesOnEveryLink(link, lower_links_) && !doubts_.empty()) {
      doubts_.push_back(link.name + " may get frames by any link; set its `dev`, or `lower_links`");
    }
  }
  return std::exchange(doubts_, {});
}

// With an XDP program or receive offload, one end of a pair has a short queue. What overflows that
// is counted only by the end that sends.
void LinkLosses::AddLossesAtOtherEnd(LinkState& link) {
  if (!link.peer) return;
  if (const absl::StatusOr<LinkState> sender = table_.At(*link.peer); sender.ok()) {
    link.losses += sender->unsent;
  } else if (link.has_xdp_program || !table_.MergingFeatures(link.name).empty()) {
    doubts_.push_back(Problem("the other end of " + link.name, sender.status()));
  }
}

void LinkLosses::CheckXdpProgram(const LinkState& link) {
  if (link.has_xdp_program && link.xdp_program_id != own_xdp_program_) {
    doubts_.push_back(link.name + " has an XDP program, which can drop frames unseen");
  }
}

// A program or a port may have come and gone since the last look.
void LinkLosses::CheckNews() {
  const absl::StatusOr<std::vector<LinkState>> changed = news_.Hear();
  if (!changed.ok()) {
    doubts_.emplace_back(changed.status().message());
    return;
  }
  for (const LinkState& link : *changed) {
    if (links_.contains(link.index)) {
      CheckXdpProgram(link);
    } else if (links_.contains(link.master)) {
      lately_below_.insert(link.index);
      doubts_.push_back(link.name + " is new below it");
    }
  }
}

std::vector<std::string> LinkLosses::DownLinks() const {
  std::vector<std::string> names;
  for (const auto& [index, link] : links_) {
    if (!link.state.has_carrier) names.push_back(link.state.name);
  }
  return names;
}

absl::Status LinkLosses::CheckLinks(const std::vector<LinkState>& way) {
  std::map<int, Watched> before = std::exchange(links_, {});
  for (const LinkState& now : way) {
    if (auto known = before.extract(now.index)) {
      NP_RETURN_IF_ERROR(CheckLink(now, known.mapped()));
      links_.insert(std::move(known));
      continue;
    }
    absl::StatusOr<LinkListener> listener = LinkListener::Open(now.index, claims_);
    if (listener.ok()) {
      links_.emplace(now.index, Watched{now, *std::move(listener)});
      doubts_.push_back(now.name + " is new below it");
    } else {
      doubts_.push_back(Problem(now.name, listener.status()));
    }
  }
  for (const auto& [index, gone] : before) {
    doubts_.push_back(gone.state.name + " is no longer below it");
  }
  return absl::OkStatus();
}

absl::Status LinkLosses::CheckLink(const LinkState& now, Watched& link) {
  NP_ASSIGN_OR_RETURN(const bool stayed_up, link.listener.ClaimHeard(claims_));
  const LinkState before = std::exchange(link.state, now);
  if (!stayed_up || !before.has_carrier || !now.has_carrier ||
      now.carrier_changes != before.carrier_changes) {
    doubts_.push_back(now.name + " has been down, or without a carrier");
  }
  CheckXdpProgram(before);
  CheckXdpProgram(now);
  if (now.losses != before.losses) {
    doubts_.push_back(
        fmt::format("{0} has dropped frames, or got damaged ones{1}; see `ip -s -s link show {0}`",
                    now.name, claims_.full() ? ", or frames of too many protocols" : ""));
  }
  return absl::OkStatus();
}

// The links on which to count what comes for `upper`, such that each frame is on one. A lower link
// that takes only some of the frames below it is passed over, if `upper`'s can be told there too.
std::set<int> LinkLosses::SourcesOf(const LinkState& upper,
                                    const std::vector<LinkState>& way) const {
  const bool is_tunnel = upper.feed == Feed::kTunnel;
  std::set<int> sources;
  std::set<int> seen = {upper.index};
  for (std::vector<const LinkState*> passed = {&upper}; !passed.empty();) {
    const LinkState& above = *passed.back();
    passed.pop_back();
    for (const LinkState& link : way) {
      const bool is_declared = lower_links_ && std::ranges::count(*lower_links_, link.name) > 0;
      const bool is_below = link.index == above.parent || link.master == above.index ||
                            (is_tunnel && (is_declared || LiesOnEveryLink(upper, lower_links_)));
      if (!is_below || !seen.insert(link.index).second) continue;
      if (!upper.JoinsPorts() && (is_tunnel ? link.feed == Feed::kLinks : link.JoinsPorts())) {
        passed.push_back(&link);
      } else {
        sources.insert(link.index);
      }
    }
  }
  return sources;
}

absl::Status LinkLosses::CheckDeliveries(const std::vector<LinkState>& way, int interface) {
  if (lower_links_ && lower_links_->empty()) return absl::OkStatus();
  std::map<int, DeliveryCheck> before = std::exchange(deliveries_, {});
  for (std::vector<int> pending = {interface}; !pending.empty();) {
    const auto link = std::ranges::find(way, pending.back(), &LinkState::index);
    pending.pop_back();
    if (link == way.end() || link->feed == Feed::kOutside || link->feed == Feed::kUnknown ||
        deliveries_.contains(link->index)) {
      continue;
    }
    std::optional<FramePattern> sent = FramesMeantFor(*link);
    if (!sent) {
      if (!lower_links_) doubts_.push_back(Unknown("the frames that come for " + link->name));
      continue;
    }
    Delivery delivery = {link->index, SourcesOf(*link, way), *std::move(sent),
                         FramesDeliveredTo(*link)};
    pending.insert(pending.end(), delivery.sources.begin(), delivery.sources.end());
    if (auto known = before.extract(link->index); known && known.mapped().delivery() == delivery) {
      deliveries_.insert(std::move(known));
    } else {
      NP_ASSIGN_OR_RETURN(DeliveryCheck check, DeliveryCheck::Open(std::move(delivery)));
      deliveries_.emplace(link->index, std::move(check));
    }
    NP_ASSIGN_OR_RETURN(const bool is_whole, deliveries_.at(link->index).IsWhole());
    if (is_whole) continue;
    doubts_.push_back(link->name +
                      " has not got just the frames that came for it on the links below; see the "
                      "host's firewall and tc filters");
  }
  return absl::OkStatus();
}

absl::Status LinkLosses::CheckIpStack(const std::vector<LinkState>& way) {
  const auto may_be_a_tunnel = [](const LinkState& link) {
    return link.feed == Feed::kTunnel || link.feed == Feed::kUnknown;
  };
  if (std::ranges::none_of(way, may_be_a_tunnel)) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(const uint64_t losses, IpStackLosses());
  if (std::exchange(ip_stack_losses_, losses) != losses) {
    doubts_.emplace_back("the host has dropped IP fragments, or UDP with a wrong checksum");
  }
  return absl::OkStatus();
}

}  // namespace needlepoint
