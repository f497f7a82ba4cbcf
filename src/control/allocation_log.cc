#include "control/allocation_log.h"

#include "base/proto.h"

namespace needlepoint::control {
namespace {

absl::StatusOr<Snapshot> DecodeSnapshot(const store::PlanHead& head,
                                        const store::ReadPlannerParts& read) {
  plan::Plan shared;
  store::PlannerParts own;
  NP_RETURN_IF_ERROR(read(shared, own));
  NP_ASSIGN_OR_RETURN(allocate::Allocation allocation,
                      proto::Decode<allocate::Allocation>(own.state));
  allocation.from = head.from;
  allocation.program = std::move(shared.program);
  allocation.members = std::move(shared.members);
  return Snapshot{head, std::make_shared<const allocate::Allocation>(std::move(allocation)),
                  std::move(own.catalog)};
}

}  // namespace

std::vector<uint32_t> Snapshot::StreamNodes(Window now) const {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < plan->members.streams.size(); ++id) {
    if (plan->members.streams[id].ServesFrom(Present(now))) ids.push_back(id);
  }
  return ids;
}

uint32_t AllocationLayout() { return store::PlanLayout(); }

bool IsOfThisRelease(const store::PlanHead& head) {
  return head.layout == store::PlanLayout() && head.state_layout == AllocationLayout();
}

store::Catalog MakeCatalog(const allocate::Allocation& allocation,
                           std::map<std::string, int64_t> last_versions) {
  store::Catalog catalog{.last_versions = std::move(last_versions),
                         .drains = allocation.drains,
                         .members = allocation.members};
  for (const allocate::AllocatedQuery& query : allocation.queries) {
    catalog.queries.push_back({query.name, query.version, query.text, query.first_window,
                               query.last_window, query.split.period});
    int64_t& last = catalog.last_versions[query.name];
    last = std::max(last, query.version);
  }
  return catalog;
}

store::PlannerParts PlannerPartsOf(allocate::Allocation allocation, store::Catalog catalog) {
  // These two are in the plan's own parts.
  allocation.program = {};
  allocation.members = {};
  return {std::move(catalog), proto::Encode(allocation), AllocationLayout()};
}

store::Publication PrepareAllocation(const allocate::Allocation& allocation,
                                     const store::Catalog& catalog, const Snapshot* base,
                                     uint64_t id) {
  const plan::Plan plan = allocate::PlanOf(allocation);
  const store::PlannerParts own = PlannerPartsOf(allocation, catalog);
  if (base == nullptr) return store::PreparePlan(plan, own, nullptr, id);
  const plan::Plan base_plan = allocate::PlanOf(*base->plan);
  return store::PreparePlan(plan, own, &base->head, id, &base_plan);
}

void LoadSnapshot(store::Store& store, runtime::Environment& environment,
                  const store::PlanHead& head, std::function<void(absl::StatusOr<Snapshot>)> done,
                  const store::Tables& held) {
  const auto on_parts = [&store, &environment, head, held,
                         done = std::move(done)](absl::StatusOr<store::ReadPlannerParts> read) {
    if (!read.ok()) return done(read.status());
    if (!IsOfThisRelease(head)) return done(store::OfAnotherRelease(head));
    const auto decode = [&environment, head, done,
                         read = *std::move(read)](absl::StatusOr<store::Tables> tables) {
      if (!tables.ok()) return done(tables.status());
      auto snapshot = std::make_shared<absl::StatusOr<Snapshot>>();
      environment.Offload(
          [snapshot, head, read, tables] { *snapshot = DecodeSnapshot(head, read); },
          [snapshot, done] { done(std::move(*snapshot)); });
    };
    store::LoadTables(store, environment, head.tables, held, decode);
  };
  store::LoadPlannerParts(store, head, on_parts);
}

}  // namespace needlepoint::control
