#include "stream/rationer.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

std::vector<Claim> ClaimsOf(const std::vector<Job*>& jobs, std::span<const Claim> looming,
                            Window closed) {
  std::vector<Claim> claims;
  claims.reserve(jobs.size() + looming.size());
  for (const Job* job : jobs) claims.push_back(job->ClaimAt(closed));
  claims.insert(claims.end(), looming.begin(), looming.end());
  return claims;
}

bool IsProtected(const Claim& claim) { return claim.reserved > 0 || claim.usual > 0; }

}  // namespace

Rationer::Rationer(const Context& context, std::vector<Job*> jobs, std::span<const Claim> looming,
                   Window closed)
    : context_(context),
      jobs_(std::move(jobs)),
      claims_(ClaimsOf(jobs_, looming, closed)),
      horizon_(Horizon()),
      allowances_(claims_, CapacityUntil(horizon_)) {}

// The last deadline of the jobs that are assured of something, or of all if none is.
Nanos Rationer::Horizon() const {
  const bool any = std::ranges::any_of(std::span(claims_).first(jobs_.size()), IsProtected);
  Nanos horizon = context_.clock.Trace();
  for (size_t i = 0; i < jobs_.size(); ++i) {
    if (!any || IsProtected(claims_[i])) horizon = std::max(horizon, jobs_[i]->deadline());
  }
  return horizon;
}

int64_t Rationer::CapacityUntil(Nanos deadline) const {
  return context_.budget.Capacity(deadline - context_.clock.Trace() - context_.timing.round_trip);
}

// A job with a later deadline must not count on time that the assured ones do not have.
int64_t Rationer::CapacityFor(size_t index) const {
  return CapacityUntil(std::min(jobs_[index]->deadline(), horizon_));
}

int64_t Rationer::AllowanceOf(size_t index) const {
  const Job& job = *jobs_[index];
  const int64_t fair = allowances_.Of(index, CapacityFor(index));
  if (job.Hope() == 0) return fair;
  const int64_t ahead = allowances_.AheadOfTheHopeless(index, CapacityUntil(job.LastChance()));
  return std::max(fair, std::min(ahead, job.Hope()));
}

void Rationer::Price() const {
  for (size_t i = 0; i < jobs_.size(); ++i) {
    if (claims_[i].wants_more_soon) continue;
    jobs_[i]->Price(AllowanceOf(i), CapacityUntil(jobs_[i]->LastChance()));
  }
}

void Rationer::Grant(int64_t unsent, int64_t upcoming) const {
  const int64_t switches = context_.switches();
  const int64_t share = context_.budget.share();
  std::vector<Claim> claims = claims_;
  std::optional<size_t> first;
  for (size_t i = 0; i < jobs_.size(); ++i) {
    Claim& claim = claims[i];
    unsent += jobs_[i]->being_built();
    if (claim.wanted == 0) continue;
    // The allowance may have shrunk while the round waited.
    claim.wanted = std::clamp(AllowanceOf(i), claim.least, claim.wanted);
    if (!first || claim.spent < claims[*first].spent) first = i;
  }
  if (!first) return;
  std::vector<int64_t> grants =
      ShareOut(claims, allowances_,
               {context_.budget.Available() - unsent - switches, upcoming, LightRun(share)});
  // A round that would never fit at once goes out switch by switch, in its turn.
  const bool stuck = unsent == 0 && std::ranges::count(grants, 0) == std::ssize(grants);
  if (stuck && claims[*first].least + switches > share / 2 && !jobs_[*first]->Occupied()) {
    grants[*first] = claims[*first].least;
  }
  for (size_t i = 0; i < jobs_.size(); ++i) {
    if (claims[i].wanted > 0) jobs_[i]->BeginRound(grants[i]);
  }
}

int64_t Rationer::Assured() const { return allowances_.all_assured(); }

}  // namespace needlepoint::stream
