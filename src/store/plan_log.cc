#include "store/plan_log.h"

#include "base/compress.h"
#include "base/proto.h"
#include "protocol/codec.h"
#include "store/keys.h"
#include "store/notice_log.h"
#include "store/record.h"
#include "store/result_log.h"
#include "store/shared_plans.h"

namespace needlepoint::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TablePlace, prefix, chunks, bytes)

void to_json(nlohmann::json& json, const PlanHead& head) {
  json = {{"from", head.from},
          {"sequence", head.sequence},
          {"body", head.body},
          {"layout", head.layout},
          {"state_layout", head.state_layout},
          {"program_bytes", head.program_bytes},
          {"runs_bytes", head.runs_bytes},
          {"queries_bytes", head.queries_bytes},
          {"catalog_bytes", head.catalog_bytes}};
  if (!head.tables.empty()) json["tables"] = head.tables;
  if (!head.former_tables.empty()) json["former_tables"] = head.former_tables;
}

void from_json(const nlohmann::json& json, PlanHead& head) {
  head = {.from = json.at("from"),
          .sequence = json.at("sequence"),
          .body = json.at("body"),
          .layout = json.at("layout"),
          .state_layout = json.value("state_layout", json.at("layout")),
          .program_bytes = json.at("program_bytes"),
          .runs_bytes = json.value("runs_bytes", size_t{0}),
          .queries_bytes = json.at("queries_bytes"),
          .catalog_bytes = json.at("catalog_bytes"),
          .tables = json.value("tables", TablePlaces{}),
          .former_tables = json.value("former_tables", FormerTables{})};
}

namespace {

constexpr const char* kHeadPrefix = "plans/head/";
constexpr const char* kBodyPrefix = "plans/body/";
constexpr const char* kProgramPart = "program/";
constexpr const char* kRunsPart = "runs/";
constexpr const char* kQueriesPart = "queries/";
constexpr const char* kCatalogPart = "catalog/";

// Appends the part's chunks to the last transaction, or to new ones when that is full.
void AddPart(const std::string& prefix, const std::string& packed, std::vector<Txn>& body) {
  for (size_t offset = 0; offset < packed.size(); offset += kPlanChunkBytes) {
    if (body.empty() || body.back().then.size() == 2) body.emplace_back();
    body.back().then.push_back(Put(prefix + Padded(static_cast<int64_t>(offset / kPlanChunkBytes)),
                                   packed.substr(offset, kPlanChunkBytes)));
  }
}

std::string PatchPrefix(const PlanHead& head, std::string_view base) {
  return fmt::format("{}patch/{:016x}/", head.body, HashBytes(base));
}

// With a `base`, the chunks are a patch.
absl::StatusOr<std::string> JoinPart(const std::vector<Entry>& chunks, size_t size,
                                     const std::string* base = nullptr) {
  if (chunks.empty()) return absl::NotFoundError("the plan was replaced while it was being read");
  std::string packed;
  for (const Entry& chunk : chunks) packed += chunk.value;
  return base != nullptr ? ApplyPatch(*base, packed, size) : Decompress(packed, size);
}

absl::StatusOr<Catalog> DecodeCatalog(const PlanHead& head, const std::vector<Entry>& chunks) {
  NP_ASSIGN_OR_RETURN(const std::string text, JoinPart(chunks, head.catalog_bytes));
  return ParseCatalog(text);
}

absl::StatusOr<StoredPlan> DecodePlan(const PlanHead& head, PlanParts parts,
                                      const std::vector<std::vector<Entry>>& chunks,
                                      const PlanBytes* base, Tables tables) {
  if (head.layout != PlanLayout()) return OfAnotherRelease(head);
  PlanBytes bytes{.tables = std::move(tables)};
  if (parts >= PlanParts::kWhole) {
    NP_ASSIGN_OR_RETURN(bytes.runs,
                        JoinPart(chunks[1], head.runs_bytes, base ? &base->runs : nullptr));
  }
  NP_ASSIGN_OR_RETURN(bytes.program,
                      JoinPart(chunks[0], head.program_bytes, base ? &base->program : nullptr));
  return DecodeShared(head.from, std::move(bytes));
}

// Reads patches if there is a `base`.
void ReadPlan(std::shared_ptr<const PlanBytes> base, const Tables& tables, Store& store,
              runtime::Environment& environment, const PlanHead& head, PlanParts parts,
              std::function<void(absl::StatusOr<StoredPlan>)> done) {
  Txn read{.then = {Get(
               PrefixRange(base ? PatchPrefix(head, base->program) : head.body + kProgramPart))}};
  if (parts >= PlanParts::kWhole) {
    read.then.push_back(
        Get(PrefixRange(base ? PatchPrefix(head, base->runs) : head.body + kRunsPart)));
  }
  store.Run(std::move(read), [&environment, base = std::move(base), tables, head, parts,
                              done = std::move(done)](absl::StatusOr<TxnResult> result) {
    if (!result.ok()) return done(result.status());
    auto stored = std::make_shared<absl::StatusOr<StoredPlan>>();
    environment.Offload(
        [stored, base, tables, head, parts, chunks = std::move(result->entries)] {
          *stored = DecodePlan(head, parts, chunks, base.get(), tables);
        },
        [stored, done] { done(std::move(*stored)); });
  });
}

PlanBytes EncodePlan(plan::Plan plan) {
  if (plan.members.level >= plan::kHeardDrainLevel && !plan.drains.empty())
    plan.members.drains = plan.drains;
  std::string program =
      protocol::EncodeProgram({std::exchange(plan.program, {}), std::exchange(plan.members, {})});
  return {std::move(program), proto::Encode(plan), TablesOf(plan)};
}

Publication PrepareWrites(const plan::Plan& plan, const PlannerParts& own, int64_t sequence,
                          uint64_t id, const PlanHead& before, const plan::Plan* base = nullptr) {
  const auto [program, runs, tables] = EncodePlan(plan);
  const std::string catalog_text = FormatCatalog(own.catalog);

  Publication publication;
  PlanHead& head = publication.head;
  head = {.from = plan.from,
          .sequence = sequence,
          .state_layout = own.state_layout,
          .program_bytes = program.size(),
          .runs_bytes = runs.size(),
          .queries_bytes = own.state.size(),
          .catalog_bytes = catalog_text.size()};
  head.body = fmt::format("{}{}-{:016x}/", kBodyPrefix, Padded(head.sequence), id);
  AddPart(head.body + kProgramPart, Compress(program), publication.body);
  AddPart(head.body + kRunsPart, Compress(runs), publication.body);
  AddPart(head.body + kQueriesPart, Compress(own.state), publication.body);
  AddPart(head.body + kCatalogPart, Compress(catalog_text), publication.body);
  if (base != nullptr) {
    const PlanBytes old = EncodePlan(*base);
    AddPart(PatchPrefix(head, old.program), MakePatch(old.program, program), publication.body);
    AddPart(PatchPrefix(head, old.runs), MakePatch(old.runs, runs), publication.body);
  }
  head.tables = PlaceTables(tables, own.catalog, before.tables, sequence, publication.body);
  head.former_tables = RetireTables(before.tables, before.former_tables, head.tables);
  publication.commit.then = {Put(PlanHeadKey(plan.from), FormatRecord(head))};
  return publication;
}

}  // namespace

absl::Status OfAnotherRelease(const PlanHead& head) {
  return absl::FailedPreconditionError(
      fmt::format("another release wrote the plan for window {}; it can be read once a planner of "
                  "this release leads and has rebuilt it",
                  head.from));
}

absl::Status DecodeProgramPart(std::string_view bytes, plan::Plan& plan) {
  NP_ASSIGN_OR_RETURN(protocol::ProgramPart part, protocol::DecodeProgram(bytes));
  std::tie(plan.program, plan.members) = std::move(part);
  if (auto drains = std::exchange(plan.members.drains, {})) plan.drains = std::move(*drains);
  return absl::OkStatus();
}

KeyRange PlanHeads() { return PrefixRange(kHeadPrefix); }
KeyRange PlanBodies() { return PrefixRange(kBodyPrefix); }
std::string PlanHeadKey(Window from) { return kHeadPrefix + Padded(from); }
KeyRange PlanBodiesBefore(int64_t sequence) {
  return {kBodyPrefix, kBodyPrefix + Padded(sequence)};
}

absl::StatusOr<PlanHead> ParsePlanHead(const Entry& entry) {
  NP_ASSIGN_OR_RETURN(PlanHead head, ParseRecord<PlanHead>(entry.value));
  head.published = entry.modified;
  return head;
}

void LoadPlan(Store& store, runtime::Environment& environment, const PlanHead& head,
              PlanParts parts, std::function<void(absl::StatusOr<StoredPlan>)> done) {
  LoadPlanAfter(nullptr, store, environment, head, parts, std::move(done));
}

void LoadPlanAfter(const std::shared_ptr<const PlanBytes>& earlier, Store& store,
                   runtime::Environment& environment, const PlanHead& head, PlanParts parts,
                   std::function<void(absl::StatusOr<StoredPlan>)> done) {
  const auto read = [=, &store, &environment,
                     done = std::move(done)](absl::StatusOr<Tables> tables) {
    if (!tables.ok()) return done(tables.status());
    ReadPlan(earlier, *tables, store, environment, head, parts,
             [=, &store, &environment](absl::StatusOr<StoredPlan> stored) {
               const bool lacks =
                   absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status());
               if (!earlier || !lacks) return done(std::move(stored));
               ReadPlan(nullptr, *tables, store, environment, head, parts, done);
             });
  };
  if (parts < PlanParts::kWhole || head.layout != PlanLayout()) return read(Tables{});
  LoadTables(store, environment, head.tables, earlier ? earlier->tables : Tables{}, read);
}

void LoadPlannerParts(Store& store, const PlanHead& head,
                      std::function<void(absl::StatusOr<ReadPlannerParts>)> done) {
  Txn read;
  for (const char* part : {kProgramPart, kQueriesPart, kCatalogPart}) {
    read.then.push_back(Get(PrefixRange(head.body + part)));
  }
  store.Run(std::move(read), [head, done = std::move(done)](absl::StatusOr<TxnResult> result) {
    if (!result.ok()) return done(result.status());
    done([head, chunks = std::move(result->entries)](plan::Plan& plan,
                                                     PlannerParts& own) -> absl::Status {
      NP_ASSIGN_OR_RETURN(own.state, JoinPart(chunks[1], head.queries_bytes));
      NP_ASSIGN_OR_RETURN(own.catalog, DecodeCatalog(head, chunks[2]));
      NP_ASSIGN_OR_RETURN(const std::string program, JoinPart(chunks[0], head.program_bytes));
      return DecodeProgramPart(program, plan);
    });
  });
}

void LoadCatalog(Store& store, const PlanHead& head,
                 std::function<void(absl::StatusOr<Catalog>)> done) {
  store.Run({.then = {Get(PrefixRange(head.body + kCatalogPart))}},
            [head, done = std::move(done)](absl::StatusOr<TxnResult> result) {
              done(result.ok() ? DecodeCatalog(head, result->entries[0]) : result.status());
            });
}

void LoadQueriesPart(Store& store, const PlanHead& head,
                     std::function<void(absl::StatusOr<std::string>)> done) {
  store.Run(
      {.then = {Get(PrefixRange(head.body + kQueriesPart))}},
      [head, done = std::move(done)](absl::StatusOr<TxnResult> result) {
        done(result.ok() ? JoinPart(result->entries[0], head.queries_bytes) : result.status());
      });
}

void LoadLatestCatalog(Store& store, std::function<void(absl::StatusOr<Catalog>)> done) {
  store.Run({.then = {GetLast(PlanHeads())}}, [&store, done](absl::StatusOr<TxnResult> result) {
    if (!result.ok()) return done(result.status());
    if (result->entries[0].empty()) return done(Catalog{});
    const absl::StatusOr<PlanHead> head = ParsePlanHead(result->entries[0][0]);
    head.ok() ? LoadCatalog(store, *head, done) : done(head.status());
  });
}

Condition StillLatest(const PlanHead* base) {
  return base ? UnchangedSince(PlanHeads(), base->published) : NoKeyIn(PlanHeads());
}

Publication PreparePlan(const plan::Plan& plan, const PlannerParts& own, const PlanHead* base,
                        uint64_t id, const plan::Plan* base_plan) {
  NP_CHECK(base == nullptr || plan.from >= base->from);
  Publication publication = PrepareWrites(plan, own, base ? base->sequence + 1 : 1, id,
                                          base ? *base : PlanHead{}, base_plan);
  publication.commit.conditions = {StillLatest(base), NoKeyIn(kResults.From(plan.from)),
                                   NoKeyIn(kNotices.From(plan.from))};
  if (base && base->from == plan.from) {
    publication.commit.then.push_back(Delete(PrefixRange(base->body)));
  }
  return publication;
}

Publication PrepareRewrite(const plan::Plan& plan, const PlannerParts& own, const PlanHead& old,
                           uint64_t id) {
  NP_CHECK(plan.from == old.from);
  Publication publication = PrepareWrites(plan, own, old.sequence, id, old);
  publication.commit.then.push_back(Delete(PrefixRange(old.body)));
  return publication;
}

void Publish(Store& store, Publication publication,
             std::function<void(absl::StatusOr<TxnResult>)> done, std::function<bool()> in_time) {
  if (publication.body.empty()) return store.Run(std::move(publication.commit), std::move(done));
  struct Progress {
    size_t left;
    absl::Status status;
    Txn commit;
    std::function<void(absl::StatusOr<TxnResult>)> done;
  };
  auto progress = std::make_shared<Progress>(
      Progress{publication.body.size(), {}, std::move(publication.commit), std::move(done)});
  for (Txn& txn : publication.body) {
    store.Run(std::move(txn), [&store, progress, in_time](const absl::StatusOr<TxnResult>& result) {
      progress->status.Update(result.status());
      if (--progress->left > 0) return;
      if (!progress->status.ok()) return progress->done(progress->status);
      if (in_time && !in_time()) return progress->done(TxnResult{});
      store.Run(std::move(progress->commit), std::move(progress->done));
    });
  }
}

}  // namespace needlepoint::store
