#include "allocate/sharing.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "allocate/close_hosts.h"
#include "allocate/long_tables.h"
#include "allocate/surge_room.h"
#include "base/wire.h"

namespace needlepoint::allocate {
namespace {

using program::TableKind;
using Taps = std::vector<const Tap*>;

constexpr double kEvenShare = 0.15;   // Of a tap's room, spread without regard to training.
constexpr double kMostSlack = 4;      // Times its room, for a tap whose traffic could be anywhere.
constexpr double kNeededSlack = 1.5;  // The same for its needs.
constexpr double kConvincingPackets = 64;  // In the sample, for it to be trusted halfway.

// A run is divided by regions, so none should hold more than this part of a surge's victims.
constexpr double kNetParts = 24;

// Whether a key, or a mirrored packet, tells which of several regions it belongs to.
bool SpansRegions(const split::Source& source) {
  return source.scope_field &&
         (source.shape.kind == TableKind::kMirror || split::ScopedKey(source));
}

// Cuts the address space by the taps' scopes, and wide scopes further by traffic.
class Cutter {
 public:
  Cutter(const Taps& taps, const Training& training, const Network& network)
      : taps_(taps),
        training_(training),
        network_(network),
        source_(taps.front()->source),
        trained_(!training.empty()),
        selection_(training.index().Select(source_.shape, source_.scope_field)),
        all_nets_(WeightOf(Prefix::All(false)).nets + WeightOf(Prefix::All(true)).nets) {
    for (const Tap* tap : taps) {
      Weight& total = totals_.emplace_back();
      for (const Prefix& prefix : tap->source.scope) total.Add(WeightOf(prefix), 1);
      for (const Prefix& host : CloseHostsOf(*tap)) {
        close_for_.emplace(host, totals_.size() - 1);
      }
    }
  }

  std::vector<Atom> Run() && {
    for (const Root& root : FindRoots()) Cut(root.prefix, root.nested, root.readers);
    std::vector<std::vector<size_t>> atoms_of(taps_.size());
    for (size_t i = 0; i < atoms_.size(); ++i) {
      atoms_[i].net_share = weights_[i].nets / std::max(all_nets_, 1.0);
      for (Atom::Reader& reader : atoms_[i].readers) {
        if (atoms_[i].close_for) {
          reader.share = reader.spare_share = 0;
        } else {
          atoms_of[reader.tap].push_back(i);
        }
      }
    }
    for (uint32_t tap = 0; tap < taps_.size(); ++tap) SetShares(tap, atoms_of[tap]);
    return std::move(atoms_);
  }

 private:
  struct Weight {
    double all = 0;  // Sampled packets; without training, the share of the address space.
    double matched = 0;
    double nets = 0;
    void Add(const Weight& other, double sign) {
      all = std::max(0.0, all + sign * other.all);
      matched = std::max(0.0, matched + sign * other.matched);
      nets = std::max(0.0, nets + sign * other.nets);
    }
  };

  // A prefix of some scope.
  struct Root {
    Prefix prefix;
    std::vector<uint32_t> readers;  // The taps whose scopes hold it.
    std::vector<Prefix> nested;     // The widest roots inside it.
  };

  Weight WeightOf(const Prefix& prefix) const {
    if (!trained_)
      return {.all = std::ldexp(1, -prefix.length), .nets = std::ldexp(1, -prefix.length)};
    return {static_cast<double>(selection_.CountAllIn(prefix)),
            static_cast<double>(selection_.In(prefix).size()),
            static_cast<double>(selection_.CountNetsIn(prefix))};
  }

  std::vector<Root> FindRoots() const {
    std::map<Prefix, std::vector<uint32_t>> owners;
    for (uint32_t tap = 0; tap < taps_.size(); ++tap) {
      for (const Prefix& prefix : taps_[tap]->source.scope) owners[prefix].push_back(tap);
    }
    for (const auto& [host, tap] : close_for_) owners.try_emplace(host);
    std::vector<Root> roots;
    std::vector<size_t> around;
    for (auto& [prefix, readers] : owners) {
      while (!around.empty() && !roots[around.back()].prefix.Contains(prefix)) around.pop_back();
      if (!around.empty()) {
        roots[around.back()].nested.push_back(prefix);
        std::ranges::copy(roots[around.back()].readers, std::back_inserter(readers));
        std::ranges::sort(readers);
      }
      around.push_back(roots.size());
      roots.push_back({prefix, std::move(readers)});
    }
    return roots;
  }

  // Goes by all traffic, and not by the table's own, so that tables are cut at the same points.
  bool Overfills(const Weight& weight, const std::vector<uint32_t>& readers) const {
    return std::ranges::any_of(readers, [&](uint32_t tap) {
      const uint32_t parts = taps_[tap]->parts;
      const bool by_nets =
          weight.nets * kNetParts > all_nets_ && SurgeCells(*taps_[tap], network_) > 0;
      return parts > 1 && (weight.all * parts > totals_[tap].all || by_nets);
    });
  }

  int LongestCut(bool v6) const {
    const program::Operand& key = source_.shape.keys[*split::ScopedKey(source_)];
    return v6 ? std::min<int>(key.v6_bits, kNetBitsV6) : std::min<int>(key.v4_bits, kNetBitsV4);
  }

  void Cut(const Prefix& prefix, const std::vector<Prefix>& nested,
           const std::vector<uint32_t>& readers) {
    Weight weight = WeightOf(prefix);
    for (const Prefix& inner : nested) weight.Add(WeightOf(inner), -1);
    if (!Overfills(weight, readers) || prefix.length >= LongestCut(prefix.v6)) {
      return AddRoute(prefix, weight, readers);
    }
    for (const Prefix& half : {prefix.Half(false), prefix.Half(true)}) {
      std::vector<Prefix> inside;
      std::ranges::copy_if(nested, std::back_inserter(inside),
                           [&](const Prefix& inner) { return half.Contains(inner); });
      if (inside != std::vector{half}) Cut(half, inside, readers);
    }
  }

  Atom& OpenAtom(const std::vector<uint32_t>& readers) {
    weights_.emplace_back();
    Atom& atom = atoms_.emplace_back();
    for (const uint32_t tap : readers) atom.readers.push_back({tap});
    return atom;
  }

  void AddRoute(const Prefix& prefix, const Weight& weight, const std::vector<uint32_t>& readers) {
    if (const auto close = close_for_.find(prefix); close != close_for_.end()) {
      Atom& atom = OpenAtom(readers);
      atom.routes = {prefix};
      atom.close_for = close->second;
      return;
    }
    auto [open, added] = open_atoms_.try_emplace(readers, atoms_.size());
    Weight joined = weight;
    if (!added) joined.Add(weights_[open->second], 1);
    if (added || Overfills(joined, readers)) {
      open->second = atoms_.size();
      OpenAtom(readers);
    }
    atoms_[open->second].routes.push_back(prefix);
    weights_[open->second].Add(weight, 1);
  }

  bool IsCrowded(const Atom& atom, const Tap& tap) const {
    return std::ranges::any_of(tap.crowded, [&](const Prefix& crowded) {
      return std::ranges::any_of(atom.routes,
                                 [&](const Prefix& route) { return crowded.Contains(route); });
    });
  }

  // An atom has not many more packets than a narrower reader of it was last seen to have.
  double MostShare(const Atom& atom, uint32_t tap) const {
    double most = 1;
    for (const Atom::Reader& other : atom.readers) {
      const Load& load = taps_[other.tap]->load;
      if (!load.IsLive() || totals_[other.tap].all >= totals_[tap].all) continue;
      most = std::min(most, kMostSlack * load.packets / std::max(taps_[tap]->load.packets, 1.0));
    }
    return most;
  }

  // Of its packets in training. Those of a flooded net do not show where the others go.
  double UsualShare(const Tap& tap) const {
    const bool may_be_flooded = tap.load.cell_share < 1 &&
                                tap.source.shape.kind == TableKind::kReduce && !tap.load.hot &&
                                split::IsNetworkWide(tap.source);
    return may_be_flooded ? training_.ProfileOf(tap.source, tap.measure)->elsewhere.packets : 1;
  }

  // Where traffic is unknown, each atom gets more than an even share, as it may all be in a few.
  void SetShares(uint32_t tap, const std::vector<size_t>& atoms) {
    if (atoms.size() <= 1) return;
    const auto count = static_cast<double>(atoms.size());
    const double unknown = std::min(1 / std::sqrt(count), kMostSlack / count);
    const auto crowded = static_cast<double>(std::ranges::count_if(
        atoms, [&](size_t atom) { return IsCrowded(atoms_[atom], *taps_[tap]); }));
    const Weight& total = totals_[tap];
    const double trust = trained_ ? total.all / (total.all + kConvincingPackets) : 0;
    const double own_trust =
        UsualShare(*taps_[tap]) * total.matched / (total.matched + kConvincingPackets * count);
    for (const size_t atom : atoms) {
      const double seen =
          std::lerp(weights_[atom].all / std::max(total.all, 1.0),
                    weights_[atom].matched / std::max(total.matched, 1.0), own_trust);
      Atom::Reader& reader = *std::ranges::find(atoms_[atom].readers, tap, &Atom::Reader::tap);
      reader.share = std::lerp(std::min(unknown, kNeededSlack / count),
                               std::lerp(seen, 1 / count, kEvenShare), trust);
      double guess = taps_[tap]->load.struggled ? unknown : (1 - trust) * unknown;
      if (IsCrowded(atoms_[atom], *taps_[tap])) guess = std::max(guess, 1 / crowded);
      reader.spare_share = std::max(reader.share, std::min(guess, MostShare(atoms_[atom], tap)));
    }
  }

  const Taps& taps_;
  const Training& training_;
  const Network& network_;
  const split::Source& source_;
  const bool trained_;
  const SampleIndex::Selection selection_;
  const double all_nets_;
  std::vector<Weight> totals_;            // By tap.
  std::map<Prefix, uint32_t> close_for_;  // The tap, by close host.
  std::vector<Atom> atoms_;
  std::vector<Weight> weights_;                         // By atom.
  std::map<std::vector<uint32_t>, size_t> open_atoms_;  // The latest, by its readers.
};

bool Overlap(const std::vector<Prefix>& a, const std::vector<Prefix>& b) {
  for (auto x = a.begin(), y = b.begin(); x != a.end() && y != b.end(); ++(*x < *y ? x : y)) {
    if (x->Overlaps(*y)) return true;
  }
  return false;
}

// Counts of one key in two regions cannot be told apart, so each scope is one region, and scopes
// that overlap go to different tables.
void AddLayers(const Taps& taps, std::vector<SharedTable>& tables) {
  std::map<std::vector<Prefix>, Taps> by_scope;
  for (const Tap* tap : taps) by_scope[tap->source.scope].push_back(tap);
  const auto first = std::ssize(tables);
  for (const auto& [scope, readers] : by_scope) {
    const auto clashes = [&, &routes = scope](const Atom& atom) {
      return Overlap(atom.routes, routes);
    };
    auto layer = std::find_if(tables.begin() + first, tables.end(), [&](const SharedTable& table) {
      return std::ranges::none_of(table.atoms, clashes);
    });
    if (layer == tables.end()) layer = tables.emplace(tables.end());
    Atom& atom = layer->atoms.emplace_back(Atom{.routes = scope});
    for (const Tap* tap : readers) {
      atom.readers.push_back({static_cast<uint32_t>(layer->taps.size())});
      layer->taps.push_back(tap);
    }
  }
}

}  // namespace

std::string SharingKey(const Tap& tap, const Network& network) {
  const split::Source& source = tap.source;
  // A baseline's tuples are the same whether or not its mirrors are shared. Its zoomed taps may
  // outlast it, and cannot be.
  const bool shares = network.config.levers.share && source.shape.zoom_levels.empty() &&
                      (!network.IsBaseline() || source.shape.kind == TableKind::kMirror);
  return wire::Encode(source.shape, source.scope_field, SpansRegions(source), SharingClass(tap),
                      shares ? tap.long_form : tap.id);
}

std::vector<SharedTable> Share(const std::vector<AllocatedQuery>& queries, const Training& training,
                               const Network& network) {
  std::map<std::string, Taps> groups;
  for (const AllocatedQuery& query : queries) {
    for (const Tap& tap : query.taps) groups[SharingKey(tap, network)].push_back(&tap);
  }
  std::vector<SharedTable> tables;
  for (const auto& [key, taps] : groups) {
    if (CountsByRoute(*taps.front())) {
      Atom atom;
      for (uint32_t tap = 0; tap < taps.size(); ++tap) atom.readers.push_back({tap, 0, 0});
      tables.push_back({taps, {taps.front()->source.shape.region_keys.size(), atom}});
    } else if (SpansRegions(taps.front()->source)) {
      tables.push_back({taps, Cutter(taps, training, network).Run()});
    } else {
      AddLayers(taps, tables);
    }
  }
  std::ranges::stable_partition(tables, &SharedTable::IsOfInspection);
  FindLongTables(queries, tables);
  return tables;
}

}  // namespace needlepoint::allocate
