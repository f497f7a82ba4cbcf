#include "allocate/chooser.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "allocate/baseline_problem.h"
#include "allocate/candidates.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/layout.h"
#include "allocate/search.h"
#include "base/wire.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

constexpr double kMirrorWorth = 0.7;
constexpr double kCoarseWorth = 0.3;
constexpr double kMostCoarseRegisters = 0.02;
// Each try is a layout of all the queries. Past this many, those that still wait are passed over.
constexpr int kMaxTriesPerPass = 150;
// Placement is a heuristic, and overlapping scopes take tables of their own, so one miss proves
// little.
constexpr int kMissesPerTable = 16;

class Chooser {
 public:
  Chooser(std::span<const Applicant> applicants, const Vacancy& vacancy, const Network& network)
      : applicants_(applicants), vacancy_(vacancy), tuples_(vacancy.tuples), network_(network) {}

  void Run(const Training& training) {
    const Claim claim = vacancy_.claim;
    if (network_.config.strategy != Strategy::kSonata) {
      const Wishes all = Affordable([&](size_t i) { return DraftOf(i).best; });
      if (all.size() == applicants_.size() && Add(all).ok()) return;
    }
    candidates_.resize(applicants_.size());
    ForEach(applicants_.size(), [&](size_t i) {
      candidates_[i] = AllCandidates(*applicants_[i].query, DraftOf(i).best, training, network_);
    });
    if (network_.IsBaseline()) return RunBaseline();
    if (!TakesOnlyWhole(claim)) KeepRoomForAll();
    AddWhole();
    AddOtherMethods(1);
    if (!TakesOnlyWhole(claim)) AddCoarse(claim == Claim::kFirstQueries ? 0 : kNewcomersToCome);
  }

 private:
  struct Wish {
    size_t applicant = 0;
    AllocatedQuery form;
    double cost = 0;
    bool adds_table = false;
  };
  using Wishes = std::vector<Wish>;
  using FormOf = std::function<std::optional<AllocatedQuery>(size_t applicant)>;

  Draft& DraftOf(size_t applicant) const { return *applicants_[applicant].draft; }

  void RunBaseline() {
    const auto accept = [&](const Picks& picks) {
      return Add(Affordable([&](size_t i) { return Candidate(i, picks[i].value_or(SIZE_MAX)); }))
          .ok();
    };
    if (network_.config.levers.solver && applicants_.size() > 1)
      SolveBaseline(candidates_, network_, accept);
    // The solver's prices are only estimates, so what it left out may still fit.
    AddOtherMethods(0);
  }

  // So that none is refused for another's finer form, if all fit at their coarsest.
  void KeepRoomForAll() {
    Ledger tuples = tuples_;
    for (const Candidates& forms : candidates_)
      tuples.Hold(forms.back().name, forms.back().reservation);
    if (tuples.left() >= 0) tuples_ = std::move(tuples);
    if (applicants_.size() == 1) return;
    for (const Candidates& forms : candidates_) coarsest_.push_back(forms.back());
    if (!CheckRoom(FormsWith({})).ok()) KeepRoomForLeanest();
  }

  // Another method, such as a mirror, may take fewer registers than the coarsest count does.
  void KeepRoomForLeanest() {
    Ledger tuples = tuples_;
    for (size_t i = 0; i < candidates_.size(); ++i) {
      coarsest_[i] = *std::ranges::min_element(candidates_[i], {}, [&](const AllocatedQuery& form) {
        return CandidateRegisterBits(form, network_.config);
      });
      if (!CheckTuples(coarsest_[i], tuples).ok()) return coarsest_.clear();
      tuples.Hold(coarsest_[i].name, coarsest_[i].reservation);
    }
    if (!CheckRoom(FormsWith({})).ok()) return coarsest_.clear();
    tuples_ = std::move(tuples);
  }

  // If the one applicant's leanest form has no room, those that take more need no try.
  bool IsAloneAndMisses(const AllocatedQuery& leanest) {
    return applicants_.size() == 1 && !DraftOf(0).form && !CheckRoom({leanest}).ok();
  }

  // Each check lays out all the running queries, and the passes come back to the same forms.
  absl::Status CheckRoom(std::vector<AllocatedQuery> forms) {
    const auto [check, is_new] = checks_.try_emplace(wire::Fingerprint(forms));
    if (is_new) check->second = vacancy_.room(std::move(forms));
    return check->second;
  }

  // Where registers are short, the needs are cut evenly. If no cut is enough, as many as fit are
  // added with the deepest, and those then get the least cut that they fit with.
  void AddWhole() {
    const auto cut_by = [&](int64_t divisor) {
      return [&, divisor](size_t i) { return WithLessRoom(DraftOf(i).best, divisor, network_); };
    };
    const auto add_from = [&](int64_t divisor) {
      for (; divisor <= kMostNeedDivisor; divisor *= 4) AddWhatFits(cut_by(divisor));
    };
    const auto stage = static_cast<double>(network_.config.limits.register_bits_per_stage);
    Wishes uncut;
    size_t served_uncut = 0;
    const bool may_fit = !IsAloneAndMisses(cut_by(kMostNeedDivisor)(0));
    for (int64_t divisor = 1; may_fit && divisor <= kMostNeedDivisor; divisor *= 2) {
      // One that is too large by itself must not cut the others.
      const auto unless_huge = [&](size_t i) -> std::optional<AllocatedQuery> {
        if (CandidateRegisterBits(cut_by(kMostNeedDivisor)(i), network_.config) > stage) return {};
        return cut_by(divisor)(i);
      };
      const Wishes wishes = Affordable(unless_huge);
      if (divisor == 1) {
        uncut = CheapestFirst(wishes);
        served_uncut = CountServed(wishes);
      }
      // Cuts cost tuples, so more may fit with none.
      const size_t served = CountServed(wishes);
      if (served < served_uncut && Add(std::span(uncut).first(served + 1)).ok()) return add_from(1);
      if (Add(wishes).ok()) return add_from(divisor);
    }
    short_of_units_ = true;
    const Ledger before = tuples_;
    AddWhatFits(cut_by(kMostNeedDivisor));
    for (int64_t divisor = 1; divisor < kMostNeedDivisor; divisor *= 2) {
      Wishes roomier;
      for (size_t i = 0; i < applicants_.size(); ++i) {
        if (DraftOf(i).form) roomier.push_back({i, cut_by(divisor)(i)});
      }
      Ledger lean = std::exchange(tuples_, before);
      if (Add(roomier).ok()) return;
      tuples_ = std::move(lean);
    }
  }

  void AddOtherMethods(size_t first) {
    size_t methods = 0;
    for (const Candidates& forms : candidates_)
      methods =
          std::max<size_t>(methods, std::ranges::count(forms, false, &AllocatedQuery::coarse));
    for (size_t method = first; method < methods; ++method)
      AddWhatFits([&](size_t i) { return Candidate(i, method); });
  }

  // Tries each query's finest form within a fair share, and then goes halfway to its coarsest.
  void AddCoarse(int64_t to_come) {
    if (Candidates& forms = candidates_[0]; IsAloneAndMisses(forms.back()))
      forms.erase(forms.begin(), forms.end() - 1);
    for (int halvings = 0; kCoarsest >> halvings > 0; ++halvings) {
      const int64_t waiting =
          std::ranges::count_if(applicants_, [](const Applicant& one) { return !one.draft->form; });
      std::vector<std::optional<AllocatedQuery>> next(applicants_.size());
      for (size_t i = 0; i < next.size(); ++i) {
        if (!DraftOf(i).form) next[i] = TakeCoarseForm(i, waiting + to_come, halvings > 0);
      }
      AddWhatFits([&](size_t i) { return next[i]; });
    }
    // A pass skips forms when others miss, but room was kept for these.
    if (!coarsest_.empty()) AddWhatFits([&](size_t i) { return AsOffered(i, coarsest_[i]); });
  }

  std::optional<AllocatedQuery> TakeCoarseForm(size_t applicant, int64_t among, bool halfway) {
    Candidates& forms = candidates_[applicant];
    auto next = std::ranges::find_if(forms, [&](const AllocatedQuery& form) {
      return form.coarse && IsModest(form, tuples_.left(), among, network_.config);
    });
    if (next == forms.end()) return std::nullopt;
    if (halfway) next += (forms.end() - next) / 2;
    AllocatedQuery form = std::move(*next);
    forms.erase(forms.begin(), next + 1);
    return AsOffered(applicant, std::move(form));
  }

  // If a coarse query lacks only registers, it is still run with its own threshold too.
  AllocatedQuery AsOffered(size_t applicant, AllocatedQuery form) const {
    if (form.coarse && CheckTuples(DraftOf(applicant).best, tuples_).ok())
      form.fallback = plan::ThresholdsOf(form.split);
    return form;
  }

  std::optional<AllocatedQuery> Candidate(size_t applicant, size_t index) const {
    const Candidates& forms = candidates_[applicant];
    return index < forms.size() ? std::optional(forms[index]) : std::nullopt;
  }

  absl::Status CheckTuples(const AllocatedQuery& form, const Ledger& tuples) const {
    NP_RETURN_IF_ERROR(CheckDivisible(form, network_.config));
    return tuples.Check(form.name, form.reservation, form.coarse);
  }

  // Those of the waiting queries' forms that there are tuples for, cheapest for their worth first.
  Wishes Affordable(const FormOf& form_of) {
    Wishes wishes;
    if (vacancy_.abandoned.stop_requested()) return wishes;
    for (size_t i = 0; i < applicants_.size(); ++i) {
      if (DraftOf(i).form) continue;
      if (std::optional<AllocatedQuery> form = form_of(i)) {
        const double cost = static_cast<double>(form->reservation) / WorthOf(*form);
        wishes.push_back({i, *std::move(form), cost});
      }
    }
    std::ranges::stable_sort(wishes, {}, &Wish::cost);
    Ledger tuples = tuples_;
    Wishes affordable;
    for (Wish& wish : wishes) {
      if (const absl::Status fits = CheckTuples(wish.form, tuples); !fits.ok()) {
        NoteObstacle(wish, fits);
        continue;
      }
      tuples.Hold(wish.form.name, wish.form.reservation);
      affordable.push_back(std::move(wish));
    }
    return affordable;
  }

  // How many of the first the stream nodes can serve in full.
  size_t CountServed(const Wishes& wishes) const {
    int64_t left = ServedTuples(network_);
    return std::ranges::count_if(
        wishes, [&](const Wish& wish) { return (left -= wish.form.reservation) >= 0; });
  }

  // Where units are short, a table's count too, divided among those that would read it.
  Wishes CheapestFirst(Wishes wishes) const {
    absl::flat_hash_map<std::string, double> readers;
    for (const Wish& wish : wishes) {
      for (const Tap& tap : wish.form.taps) ++readers[SharingKey(tap, network_)];
    }
    const SwitchLimits& limits = network_.config.limits;
    const auto units = static_cast<double>(limits.stages * limits.stateful_per_stage);
    for (Wish& wish : wishes) {
      wish.cost = CostOf(wish.form, network_);
      for (const Tap& tap : wish.form.taps) {
        const std::string table = SharingKey(tap, network_);
        wish.adds_table |= !vacancy_.tables.contains(table);
        if (!short_of_units_) continue;
        const auto arrays =
            static_cast<double>(program::ArraysOf(AloneInTable(tap), limits).size());
        wish.cost += arrays / units / readers[table];
      }
    }
    std::ranges::stable_sort(
        wishes, {}, [&](const Wish& wish) { return std::pair(wish.adds_table, wish.cost); });
    return wishes;
  }

  // Those that find no room leave their tuples to the next.
  void AddWhatFits(const FormOf& form_of) {
    std::vector<bool> tried(applicants_.size());
    const auto untried = [&](size_t i) { return tried[i] ? std::nullopt : form_of(i); };
    for (Wishes wishes; !(wishes = Affordable(untried)).empty();) {
      for (const Wish& wish : wishes) tried[wish.applicant] = true;
      AddInOrder(CheapestFirst(std::move(wishes)));
    }
  }

  // Adds ever more at once while they fit, and bisects for the first that does not. Such misses
  // stop the dearer ones that need the same tables.
  void AddInOrder(Wishes wishes) {
    absl::Status obstacle;
    size_t step = wishes.size();
    bool bisecting = false;
    absl::flat_hash_map<std::string, int> misses;
    for (int tries = 0; tries < kMaxTriesPerPass && !wishes.empty(); ++tries) {
      if (vacancy_.abandoned.stop_requested()) return;
      step = std::min(step, wishes.size());
      const absl::Status fits = Add(std::span(wishes).first(step));
      if (fits.ok()) {
        wishes.erase(wishes.begin(), wishes.begin() + static_cast<ptrdiff_t>(step));
        bisecting &= step > 1;
        step = bisecting ? (step + 1) / 2 : 2 * step;
        continue;
      }
      obstacle = fits;
      bisecting = step > 1;
      step = (step + 1) / 2;
      if (bisecting) continue;
      if (!short_of_units_ && ++misses[TablesOf(wishes.front().form)] < kMissesPerTable) {
        NoteObstacle(wishes.front(), obstacle);
        wishes.erase(wishes.begin());
        continue;
      }
      std::erase_if(wishes, [&, tables = TablesOf(wishes.front().form)](const Wish& wish) {
        const bool alike = TablesOf(wish.form) == tables;
        if (alike) NoteObstacle(wish, obstacle);
        return alike;
      });
    }
    for (const Wish& wish : wishes) NoteObstacle(wish, obstacle);
  }

  std::string TablesOf(const AllocatedQuery& form) const {
    std::string keys;
    for (const Tap& tap : form.taps) keys += SharingKey(tap, network_);
    return keys;
  }

  // Adds all of them, or none.
  absl::Status Add(std::span<const Wish> wishes) {
    if (wishes.empty()) return absl::OkStatus();
    NP_RETURN_IF_ERROR(CheckRoom(FormsWith(wishes)));
    for (const Wish& wish : wishes) {
      DraftOf(wish.applicant).form = wish.form;
      tuples_.Hold(wish.form.name, wish.form.reservation);
    }
    return absl::OkStatus();
  }

  std::vector<AllocatedQuery> FormsWith(std::span<const Wish> wishes) const {
    std::vector<const AllocatedQuery*> wished(applicants_.size());
    for (const Wish& wish : wishes) wished[wish.applicant] = &wish.form;
    std::vector<AllocatedQuery> forms;
    for (size_t i = 0; i < applicants_.size(); ++i) {
      if (wished[i] != nullptr) {
        forms.push_back(*wished[i]);
      } else if (const std::optional<AllocatedQuery>& form = DraftOf(i).form) {
        forms.push_back(*form);
      } else if (!coarsest_.empty()) {
        forms.push_back(coarsest_[i]);
      }
    }
    return forms;
  }

  void NoteObstacle(const Wish& wish, const absl::Status& obstacle) const {
    std::string& why = DraftOf(wish.applicant).why;
    if (why.empty()) why = std::string(obstacle.message());
    if (wish.form.coarseness == kCoarsest && !why.ends_with(std::string(obstacle.message())))
      why += "; even at its coarsest, " + std::string(obstacle.message());
  }

  const std::span<const Applicant> applicants_;
  const Vacancy& vacancy_;
  Ledger tuples_;
  const Network& network_;
  std::vector<Candidates> candidates_;  // For each applicant, those that are still to be tried.
  bool short_of_units_ = false;         // Or of something else that no cut saves.
  Candidates coarsest_;  // If all fit like that. Those that still wait then keep that room.
  absl::flat_hash_map<uint64_t, absl::Status> checks_;  // By the forms' fingerprint.
};

}  // namespace

void ChooseForms(std::span<const Applicant> applicants, const Vacancy& vacancy,
                 const Training& training, const Network& network) {
  Chooser(applicants, vacancy, network).Run(training);
}

program::Table AloneInTable(const Tap& tap) {
  program::Table table = tap.source.shape;
  table.regions = {{.cells = static_cast<uint32_t>(tap.need.cells),
                    .pins = static_cast<uint32_t>(table.zoom_levels.empty() ? tap.need.pins : 0),
                    .cache_slots = static_cast<uint32_t>(tap.need.cache_slots)}};
  return table;
}

double CandidateRegisterBits(const AllocatedQuery& candidate, const Config& config) {
  double bits = 0;
  for (const Tap& tap : candidate.taps) {
    for (const program::Array& array : program::ArraysOf(AloneInTable(tap), config.limits)) {
      bits += static_cast<double>(array.Bits());
    }
  }
  return bits;
}

// A coarse alert still catches large attacks, but a query that usually has rows would lose those.
// A mirror can be cheap in training, but an attack overflows it.
double WorthOf(const AllocatedQuery& candidate) {
  if (candidate.coarse) return kCoarseWorth / candidate.coarseness;
  const auto is_mirror = [](const Tap& tap) {
    return tap.source.shape.kind == program::TableKind::kMirror;
  };
  const Tap* leader = LeaderOf(candidate);
  if (leader == nullptr && std::ranges::any_of(candidate.taps, is_mirror)) return kMirrorWorth;
  if (leader != nullptr && leader->load.rows == 0) return 1;
  // Another leaf may well rule the leader's keys out, and training counts a pair's repeats.
  const bool unsure =
      leader != nullptr && (candidate.split.leaves.size() > 1 ||
                            leader->source.shape.kind == program::TableKind::kDistinct);
  return unsure ? std::sqrt(plan::kWorthWithRows) : plan::kWorthWithRows;
}

bool IsModest(const AllocatedQuery& candidate, int64_t left, int64_t among, const Config& config) {
  if (!candidate.coarse || candidate.coarseness == kCoarsest) return true;
  return candidate.reservation <= left / among &&
         CandidateRegisterBits(candidate, config) <=
             kMostCoarseRegisters * static_cast<double>(UsableRegisterBits(config.limits));
}

double CostOf(const AllocatedQuery& candidate, const Network& network) {
  const Config& config = network.config;
  const double tuples = static_cast<double>(candidate.reservation) /
                        static_cast<double>(std::max<int64_t>(CapacityOf(config).admitted, 1));
  if (network.IsBaseline()) return tuples;
  const double registers = CandidateRegisterBits(candidate, config) /
                           static_cast<double>(UsableRegisterBits(config.limits));
  return (tuples + registers) / WorthOf(candidate);
}

}  // namespace needlepoint::allocate
