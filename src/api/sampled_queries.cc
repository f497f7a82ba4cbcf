#include "api/sampled_queries.h"

#include "api/limits.h"
#include "split/sampling_advice.h"

namespace needlepoint::api {

TakeAnswer WithSamplingAdvice(planner::PlannerNode& node, const ResultBoard& results,
                              const control::Request& request, TakeAnswer then) {
  const Config& config = node.context().cluster.config;
  split::Sampling sampling{0, config.sampling_chance, config.window_length};
  for (const auto& [name, one_in] : config.sampled_one_in)
    sampling.one_in = std::max(sampling.one_in, one_in);
  for (const auto& [name, query] : results.queries) {
    if (query.recent.back().window + kDeadlineWindows >= results.window)
      sampling.one_in = std::max(sampling.one_in, query.latest.one_in);
  }
  const control::SharedSnapshot latest = node.latest().Cached();
  if (sampling.one_in == 0 || !latest) return then;
  return [&node, sampling, latest, changes = request.changes, then](control::Answer answer) {
    node.context().Compute(
        [=] {
          using Kind = allocate::Verdict::Kind;
          control::Answer advised = answer;
          for (size_t i = 0; i < std::min(changes.size(), answer.verdicts.size()); ++i) {
            const Kind kind = answer.verdicts[i].kind;
            const std::optional<query::Query>& query = changes[i].query;
            if (!query || (kind != Kind::kAdmitted && kind != Kind::kCoarse)) continue;
            std::string advice = AdviceOnSampling(*query, latest->plan->members.topology, sampling);
            if (!advice.empty()) advised.sampling_advice[changes[i].name] = std::move(advice);
          }
          return advised;
        },
        then);
  };
}

}  // namespace needlepoint::api
