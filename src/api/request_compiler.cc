#include "api/request_compiler.h"

#include <set>

#include "api/lanes.h"
#include "api/protocol.h"
#include "query/limits.h"
#include "query/table.h"

namespace needlepoint::api {
namespace {

struct Compilation {
  ChangeRequest change;
  size_t lane = 0;              // For the files of tables.
  std::set<std::string> named;  // The ids in its sources, if it failed to compile.
  store::TablePlaces unread;
  // The compiler finds a table by its id for as long as something holds it.
  store::Tables tables;
  size_t bytes_in_memory = 0;
};
using SharedCompilation = std::shared_ptr<Compilation>;

std::set<std::string> TableIdsIn(const std::vector<query::SourceFile>& sources) {
  constexpr size_t kIdBytes = query::kTableIdPrefix.size() + 64;
  std::set<std::string> ids;
  for (const query::SourceFile& source : sources) {
    for (size_t at = 0; (at = source.text.find(query::kTableIdPrefix, at)) != std::string::npos;
         ++at)
      ids.insert(source.text.substr(at, kIdBytes));
  }
  return ids;
}

void CompileJob(const control::Context& context, const SharedCompilation& job,
                const control::Callback<control::Request>& done) {
  const auto compile = [job] {
    absl::StatusOr<control::Request> request = CompileChangeRequest(job->change);
    if (!request.ok()) job->named = TableIdsIn(job->change.sources);
    return request;
  };
  const bool has_files = std::ranges::any_of(job->change.sources, [](const auto& source) {
    return source.tables && !source.tables->empty();
  });
  has_files ? context.ComputeApart(job->lane, compile, done) : context.Compute(compile, done);
}

// One at a time, as a few bytes in the store can be many in memory.
void ReadTablesAndCompile(const control::Context& context, const SharedCompilation& job,
                          const control::Callback<control::Request>& done) {
  if (job->bytes_in_memory > query::kMaxTableBytesInMemory) {
    return done(BadInput("a cluster's tables may take at most {} bytes in memory",
                         query::kMaxTableBytesInMemory));
  }
  if (job->unread.empty()) return CompileJob(context, job, done);
  store::TablePlaces next;
  next.insert(job->unread.extract(job->unread.begin()));
  const auto take = [&context, job, done](const absl::StatusOr<store::Tables>& read) {
    // The compiler says which table is gone.
    if (!read.ok() && !absl::IsNotFound(read.status())) return done(read.status());
    for (const auto& [id, table] : read.value_or(store::Tables{})) {
      job->tables[id] = table;
      job->bytes_in_memory += table->BytesInMemory();
    }
    ReadTablesAndCompile(context, job, done);
  };
  store::LoadTables(context.store, context.environment, next, job->tables, take);
}

}  // namespace

void CompileBody(const control::Context& context, control::LatestPlan& latest, const Call& call,
                 const control::Callback<control::Request>& done) {
  const auto job = std::make_shared<Compilation>();
  job->lane = TableReadingLane(call.caller);
  auto parse = [job, body = call.body]() -> absl::Status {
    NP_ASSIGN_OR_RETURN(job->change, ParseChangeRequest(body));
    return absl::OkStatus();
  };
  const auto find_tables = [&context, job,
                            done](const absl::StatusOr<control::SharedSnapshot>& read) {
    if (!read.ok()) return done(read.status());
    const store::PlanHead& head = (*read)->head;
    job->tables = store::TablesOf(*(*read)->plan);
    job->unread = head.tables;
    job->unread.insert(head.former_tables.begin(), head.former_tables.end());
    std::erase_if(job->unread,
                  [&](const auto& place) { return !job->named.contains(place.first); });
    ReadTablesAndCompile(context, job, done);
  };
  const auto compiled = [&latest, job, find_tables,
                         done](absl::StatusOr<control::Request> request) {
    job->named.empty() ? done(std::move(request)) : latest.Read(find_tables);
  };
  context.Compute(std::move(parse), [&context, job, compiled](const absl::Status& parsed) {
    parsed.ok() ? CompileJob(context, job, compiled) : compiled(parsed);
  });
}

}  // namespace needlepoint::api
