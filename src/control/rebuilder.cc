#include "control/rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/wire.h"
#include "control/allocation_log.h"
#include "control/former_plan.h"
#include "control/rebuilt_plan.h"
#include "control/request.h"
#include "store/keys.h"
#include "store/result_log.h"

namespace needlepoint::control {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;
using store::Catalog;

constexpr Nanos kPauseAfterDamage = 60 * kSecond;

// What takes a stored plan's place.
struct Successor {
  Allocation plan;
  Catalog catalog;
};
using Successors = std::vector<Successor>;

Successors PlanAllAfresh(allocate::Planner& planner, const std::vector<store::PlanHead>& heads,
                         const std::vector<Catalog>& catalogs, Window settled, uint64_t secret) {
  // The latest plan goes first, so that no query that has ended takes a running one's room.
  Rebuilt rebuilt = PlanStanding(planner, catalogs.back(), secret);
  Successors successors(heads.size());
  for (size_t i = heads.size(); i-- > 0;) {
    const Window last = i + 1 < heads.size() ? heads[i + 1].from - 1 : kNever;
    PlanOwed(planner, catalogs[i], heads[i].from, {settled, last}, rebuilt);
    Catalog catalog = SetAside(catalogs[i], rebuilt.failures, std::max(settled, heads[i].from));
    successors[i] = {planner.Admit(Select(rebuilt.all, catalog), {}, heads[i].from).plan,
                     std::move(catalog)};
  }
  return successors;
}

// All or none, as a version of a query must have one form in every plan.
absl::StatusOr<Successors> ResumeAll(allocate::Planner& planner,
                                     const std::vector<store::PlanHead>& heads,
                                     const std::vector<Catalog>& catalogs,
                                     const std::vector<std::string>& parts, uint64_t secret) {
  const plan::Members listed = planner.Start({}, 0, secret).plan.members;
  Successors successors;
  for (size_t i = 0; i < heads.size(); ++i) {
    NP_ASSIGN_OR_RETURN(Allocation plan, DecodeFormerPlan(heads[i].state_layout, parts[i]));
    Rebuilt checked;
    CompileMissing(catalogs[i].queries, checked);
    std::erase_if(plan.queries, [&](const AllocatedQuery& query) {
      return checked.failures.contains(query.text);
    });
    plan.from = heads[i].from;
    plan.program.secret = secret;
    plan.members = catalogs[i].members.value_or(listed);
    plan.drains = catalogs[i].drains;
    NP_ASSIGN_OR_RETURN(plan, planner.Resume(std::move(plan)));
    successors.push_back({std::move(plan), SetAside(catalogs[i], checked.failures, heads[i].from)});
  }
  return successors;
}

}  // namespace

void Rebuilder::Run() {
  if (std::exchange(busy_, true)) return;
  const auto on_heads = [this](absl::StatusOr<store::TxnResult> read) {
    if (!read.ok()) return Stop(read.status(), kBeat);
    revision_ = read->revision;
    settled_ = store::WindowMark::Decode(read->entries[1]).value_or(0);
    for (const store::Entry& entry : read->entries[0]) {
      const absl::StatusOr<store::PlanHead> head = store::ParsePlanHead(entry);
      if (!head.ok()) return Stop(head.status(), kPauseAfterDamage);
      heads_.push_back(*head);
    }
    if (heads_.empty() || IsOfThisRelease(heads_.back())) return Stop({}, kBeat);
    spdlog::info("another release wrote the plans: compiling its queries again");
    ReadCatalogs();
  };
  context_.store.Run({.then = {store::Get(store::PlanHeads()), store::kSettled.Read()}}, on_heads);
}

void Rebuilder::ReadCatalogs() {
  if (catalogs_.size() == heads_.size()) return ReadQueries();
  store::LoadCatalog(context_.store, heads_[catalogs_.size()],
                     [this](absl::StatusOr<Catalog> catalog) {
                       if (!catalog.ok()) return Stop(catalog.status(), kBeat);
                       if (!catalog->members) catalog->members = context_.cluster.listed;
                       catalogs_.push_back(*std::move(catalog));
                       ReadCatalogs();
                     });
}

void Rebuilder::ReadQueries() {
  if (parts_.size() == heads_.size()) return ReadTables();
  store::LoadQueriesPart(
      context_.store, heads_[parts_.size()], [this](absl::StatusOr<std::string> part) {
        // A part that is lost or damaged only leaves the queries to be planned afresh.
        const bool lost = absl::IsNotFound(part.status()) || absl::IsDataLoss(part.status());
        if (!part.ok() && !lost) return Stop(part.status(), kBeat);
        parts_.push_back(std::move(part).value_or(""));
        ReadQueries();
      });
}

void Rebuilder::ReadTables() {
  store::TablePlaces places;
  for (const store::PlanHead& head : heads_) places.insert(head.tables.begin(), head.tables.end());
  store::LoadTables(context_.store, context_.environment, places, {},
                    [this](absl::StatusOr<store::Tables> tables) {
                      if (!tables.ok()) return Stop(tables.status(), kBeat);
                      tables_ = *std::move(tables);
                      Compile();
                    });
}

void Rebuilder::Compile() {
  const auto work = [planner = context_.planner, heads = heads_, catalogs = catalogs_,
                     parts = parts_, settled = settled_, secret = context_.environment.Random(),
                     id = context_.environment.Random()] {
    absl::StatusOr<Successors> successors = ResumeAll(*planner, heads, catalogs, parts, secret);
    if (!successors.ok()) {
      spdlog::warn("the queries are planned afresh, as they cannot keep their room: {}",
                   std::string(successors.status().message()));
      successors = PlanAllAfresh(*planner, heads, catalogs, settled, secret);
    }
    for (const auto& [name, failed] : successors->back().catalog.failed) {
      spdlog::error("the query {} has failed: {}", name, failed.why);
    }
    std::vector<store::Publication> publications;
    for (const auto& [plan, catalog] : *successors) {
      publications.push_back(store::PrepareRewrite(
          allocate::PlanOf(plan), PlannerPartsOf(plan, catalog), heads[publications.size()], id));
    }
    return publications;
  };
  context_.Compute(work, [this](std::vector<store::Publication> publications) {
    publications_ = std::move(publications);
    Publish(0);
  });
}

// In window order and with no rival in between, which the guards of results rely on.
void Rebuilder::Publish(size_t index) {
  if (index == publications_.size()) return Stop({}, kBeat);
  store::Publication& publication = publications_[index];
  publication.commit.conditions.push_back(store::UnchangedSince(store::PlanHeads(), revision_));
  store::Publish(context_.store, std::move(publication),
                 [this, index](absl::StatusOr<store::TxnResult> result) {
                   if (!result.ok() || !result->succeeded) return Stop(result.status(), kBeat);
                   revision_ = result->revision;
                   Publish(index + 1);
                 });
}

void Rebuilder::Stop(const absl::Status& why, Nanos pause) {
  if (!why.ok()) spdlog::error("cannot rebuild the plans: {}", std::string(why.message()));
  heads_.clear();
  catalogs_.clear();
  parts_.clear();
  tables_.clear();
  publications_.clear();
  context_.environment.After(pause, [this] { busy_ = false; });
}

}  // namespace needlepoint::control
