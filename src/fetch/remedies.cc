#include "fetch/remedies.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>

namespace needlepoint::fetch {
namespace {

// When the budget is short, scans go first. Naming a key comes before clearing a cell, and both
// before exact values. Reads go last among keys: they cost the most, and a fetch finishes what an
// earlier read began.
auto Precedence(const Proposal& proposal) {
  return std::tuple(proposal.remedy != Remedy::kScan, proposal.only_values, proposal.doubt.about,
                    proposal.remedy == Remedy::kRead, !proposal.has_turn, -proposal.urgency);
}

// Where tuples are short, a row's other doubts wait for those that keep it from being named. In
// triage they wait even if nothing can be done about those. Otherwise lower cutoffs need not wait:
// they take next to nothing, and mostly rule the row out.
void KeepDecisive(bool triage, std::vector<const Proposal*>& options) {
  const auto blocks = [&](const Proposal* option) {
    return option->decisive && (triage || option->remedy != Remedy::kNone);
  };
  const auto waits = [&](const Proposal* option) {
    return !blocks(option) && (triage || option->remedy != Remedy::kTighten);
  };
  if (std::ranges::any_of(options, blocks)) std::erase_if(options, waits);
}

// Each row's cheapest. Nothing if a reader began to follow a key.
std::optional<std::vector<Proposal>> Gather(const bounds::Relation& answer, ReaderSet& readers,
                                            bool triage) {
  absl::node_hash_map<uint64_t, Proposal> offers;
  std::map<uint64_t, Proposal> chosen;
  bool changed = false;
  bool stuck = false;  // The result will not be exact.
  for (const bounds::Row& row : answer.rows) {
    if (row.IsExact() || (triage && row.fewest > 0)) continue;
    std::vector<const Proposal*> options;
    for (const uint64_t packed : row.doubts) {
      const auto [offer, is_new] = offers.try_emplace(packed);
      if (is_new) offer->second = readers.Propose(Doubt::Unpack(packed));
      if (offer->second.remedy == Remedy::kWiden && readers.HasCrowd(row)) continue;
      options.push_back(&offer->second);
    }
    const bool has_turn = std::ranges::any_of(options, &Proposal::has_turn);
    if (triage || readers.IsDivided()) KeepDecisive(triage, options);
    Remedy first = Remedy::kNone;
    for (const Proposal* option : options) first = std::min(first, option->remedy);
    if (first > Remedy::kScan && readers.ShareKeys(row)) changed = true;
    stuck |=
        (first == Remedy::kNone && !answer.omits_doubts) ||
        (row.fewest > 0 && readers.IsDivided() && std::ranges::any_of(options, &Proposal::lossy));
    for (const Proposal* option : options) {
      // A row that is worth a reading is likely to be true, and will then need the fetch too.
      const bool rides = !triage && first == Remedy::kRead && option->remedy == Remedy::kFetch;
      if ((option->remedy != first && !rides) || first == Remedy::kNone) continue;
      const auto [entry, is_new] = chosen.try_emplace(option->doubt.Pack(), *option);
      entry->second.has_turn |= has_turn;
      entry->second.only_values = row.fewest > 0 && (is_new || entry->second.only_values);
    }
  }
  if (changed) return std::nullopt;
  std::vector<Proposal> proposals;
  proposals.reserve(chosen.size());
  for (const auto& [packed, proposal] : chosen) {
    // Spills can be many, so those that only give values are left to results that can be exact.
    // So are all the values of a result that is heavy enough to be divided.
    const bool dear = proposal.dear || readers.IsDivided();
    if (!(stuck && proposal.only_values && dear)) proposals.push_back(proposal);
  }
  return proposals;
}

}  // namespace

std::optional<std::vector<Proposal>> ChooseRemedies(const bounds::Relation& answer,
                                                    ReaderSet& readers, bool triage) {
  std::optional<std::vector<Proposal>> proposals = Gather(answer, readers, triage);
  if (!proposals || proposals->empty()) return proposals;
  std::ranges::stable_sort(*proposals, {}, Precedence);
  const Remedy cheapest = std::ranges::min(*proposals, {}, &Proposal::remedy).remedy;
  if (cheapest == Remedy::kWiden) {
    readers.Widen(proposals->front().doubt);
    return std::nullopt;
  }
  std::erase_if(*proposals, [&](const Proposal& proposal) {
    // Until a scan is through, any other remedy would rest on cutoffs that are about to fall.
    // A follower's does not, and names keys even if the scan never ends.
    const bool follows = readers.leader() != nullptr &&
                         readers.all()[proposal.doubt.reader].get() != readers.leader();
    if (cheapest == Remedy::kScan)
      return proposal.remedy != cheapest && !(follows && proposal.remedy == Remedy::kTighten);
    // A follower's silence names far more keys for its price than its readings do, so those wait.
    const bool waits =
        triage && cheapest == Remedy::kTighten && proposal.remedy == Remedy::kRead && follows;
    return waits || proposal.remedy == Remedy::kWiden;
  });
  return proposals;
}

}  // namespace needlepoint::fetch
