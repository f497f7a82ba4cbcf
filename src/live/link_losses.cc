#include "live/link_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace needlepoint {
namespace {

std::string Problem(const std::string& what, const absl::Status& status) {
  return what + ": " + std::string(status.message());
}

}  // namespace

absl::StatusOr<LinkLosses> LinkLosses::Open(const LinkState& interface, LowerLinks lower_links) {
  NP_ASSIGN_OR_RETURN(ProtocolClaims claims, ProtocolClaims::Open());
  LinkLosses losses(std::move(lower_links), std::move(claims));
  NP_RETURN_IF_ERROR(losses.Look(interface).status());
  return losses;
}

absl::StatusOr<std::vector<std::string>> LinkLosses::Look(const LinkState& interface) {
  NP_ASSIGN_OR_RETURN(const std::vector<LinkState> way, FindWay(interface));
  NP_RETURN_IF_ERROR(CheckLinks(way));
  NP_RETURN_IF_ERROR(CheckIpStack(way));
  for (const LinkState& link : way) {
    if (link.feed == Feed::kUnknown && !lower_links_) {
      doubts_.push_back("the links below " + link.name + " are unknown; set `lower_links`");
    } else if (LiesOnEveryLink(link) && !doubts_.empty()) {
      doubts_.push_back(link.name + " may get frames by any link; set its `dev`, or `lower_links`");
    }
  }
  return std::exchange(doubts_, {});
}

bool LinkLosses::LiesOnEveryLink(const LinkState& link) const {
  return link.feed == Feed::kTunnel && link.parent == 0 && !lower_links_;
}

// The interface, and all that it gets its frames from, at any depth.
absl::StatusOr<std::vector<LinkState>> LinkLosses::FindWay(const LinkState& interface) {
  std::vector<LinkState> way = {interface};
  const auto add = [&](const absl::StatusOr<LinkState>& link, const std::string& what) {
    if (!link.ok()) {
      doubts_.push_back(Problem(what, link.status()));
    } else if (std::ranges::count(way, link->index, &LinkState::index) == 0) {
      way.push_back(*link);
    }
  };
  if (lower_links_) {
    for (const std::string& name : *lower_links_) add(table_.Named(name), "lower link " + name);
  }
  for (size_t asked = 0; asked < way.size();) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `way` grows meanwhile.
    const LinkState link = way[asked++];
    if (LiesOnEveryLink(link)) return table_.All();
    if (link.parent != 0) add(table_.At(link.parent), "the link below " + link.name);
    if (!link.may_have_ports) continue;
    NP_ASSIGN_OR_RETURN(const std::vector<LinkState> ports, table_.PortsOf(link.index));
    for (const LinkState& port : ports) add(port, port.name);
  }
  return way;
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
  if (before.has_xdp_program || now.has_xdp_program) {
    doubts_.push_back(now.name + " has an XDP program, which can drop frames unseen");
  }
  if (now.losses != before.losses) {
    doubts_.push_back(
        fmt::format("{0} has dropped frames, or got damaged ones{1}; see `ip -s -s link show {0}`",
                    now.name, claims_.full() ? ", or frames of too many protocols" : ""));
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
