#include "stream/job_maker.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr Window kMemoryWindows = 10;
constexpr int64_t kFadePercent = 75;  // What is left of a peak after a window.
constexpr int64_t kMarginPercent = 150;
constexpr int64_t kUsualRounds = 3;  // Each takes a tuple a switch, even if it finds nothing.
// Runs share those tuples, so with many switches each counts on no more than this of the share.
constexpr int64_t kReportsFraction = 48;
constexpr int64_t kColdFactor = 3;  // Without hints, a run costs more than the plan expects.

constexpr int kFormerWindows = 2;  // Older runs tell little about the next.

// In Pong::throttled.
uint64_t BitsOf(const std::string& query) {
  const uint64_t hash = HashBytes(query);
  const auto bit = [hash](int shift) { return uint64_t{1} << (hash >> shift) % 64; };
  return bit(0) | bit(6) | bit(12);
}

}  // namespace

std::unique_ptr<Job> JobMaker::Make(const Debt& debt, const messages::Delegate* part) {
  const Config& config = context_.cluster.config;
  const int64_t own_queries = std::ssize(debt.plan->queries) / context_.nodes();
  dataflow::RunSetup setup{
      .topology = &context_.cluster.topology,
      .strategy = config.strategy,
      .levers = config.levers,
      .window = debt.window,
      .coarse = debt.query->coarse,
      .reservation = debt.query->reservation,
      .sparing = own_queries * context_.switches() > context_.budget.share() / 2};
  for (int lag = 0; lag <= Lookback(*debt.query); ++lag) {
    std::optional<dataflow::Layout> layout = LayoutIn(debt.window - lag, debt);
    if (!layout) return nullptr;
    setup.layouts.push_back(*std::move(layout));
  }
  if (!debt.plan->drained.empty()) setup.drained.resize(context_.switches());
  for (const uint32_t index : debt.plan->drained) {
    if (index < context_.switches()) setup.drained[index] = true;
  }
  Job::Terms terms{.usual = Usual(*debt.query),
                   .was_throttled = WasThrottled(debt),
                   .expected = debt.query->expected_tuples,
                   .sparing = setup.sparing};
  if (part != nullptr) {
    setup.slices = part->slices;
    terms.part_deadline = part->deadline;
  } else if (const Memory* memory = Recall(*debt.query)) {
    setup.hints = memory->hints;
    terms.was_hungry = memory->hungry;
    terms.expected = memory->tuples.value_or(terms.expected);
  }
  return std::make_unique<Job>(context_, contacts_, debt, terms, make_run_(std::move(setup)));
}

// None while the window's plan is being loaded.
std::optional<dataflow::Layout> JobMaker::LayoutIn(Window window, const Debt& debt) {
  dataflow::Layout own = {{debt.plan, &debt.plan->program}, {debt.plan, &debt.query->split}};
  if (!context_.cluster.timeline.Contains(window)) return dataflow::Layout{nullptr, own.query};
  // Without the layout of that window, switches say which views they do not know.
  if (window >= debt.plan->from || window < book_.plans().FirstFrom()) return own;
  const auto plan = book_.plans().At(window);
  if (!plan) return std::nullopt;
  for (const planning::PlannedQuery& query : plan->queries) {
    if (query.name == debt.query->name && query.version == debt.query->version) {
      return dataflow::Layout{{plan, &plan->program}, {plan, &query.split}};
    }
  }
  return own;
}

void JobMaker::Remember(const Job& job, const Finished& finished) {
  const Debt& debt = job.debt();
  std::erase_if(memories_, [&](const auto& entry) {
    return entry.second.window + kMemoryWindows < book_.settled();
  });
  Memory& memory = memories_[debt.query->name];
  if (debt.window < memory.window) return;
  std::optional<int64_t> tuples;
  if (memory.version == debt.query->version) tuples = memory.tuples;
  const bool hungry = finished.usage.throttled || job.was_split();
  if (!hungry) tuples = std::max(job.spent(), tuples.value_or(0) * kFadePercent / 100);
  // One that only went last must not go last again for that, or it might never recover.
  const bool throttled = finished.usage.throttled && job.ProvedGreedy();
  memory = {debt.query->version, debt.window, finished.hints, hungry, throttled, tuples};
}

uint64_t JobMaker::ThrottledSince(Window window) const {
  uint64_t filter = 0;
  for (const auto& [query, memory] : memories_) {
    if (memory.throttled && memory.window >= window) filter |= BitsOf(query);
  }
  return filter;
}

// A successor pings the owner of a slow query in every window, so it has heard before a failure.
bool JobMaker::WasThrottled(const Debt& debt) const {
  const Memory* memory = Recall(*debt.query);
  if (memory != nullptr && memory->window + kFormerWindows >= debt.window) return memory->throttled;
  const Nanos since = context_.environment.Now() - kFormerWindows * context_.timing.window;
  const messages::Pong* pong = contacts_.peers.PongSince(debt.succession.NodeAt(0), since);
  const uint64_t bits = BitsOf(debt.query->name);
  return pong != nullptr && (pong->throttled & bits) == bits;
}

const JobMaker::Memory* JobMaker::Recall(const planning::PlannedQuery& query) const {
  const auto found = memories_.find(query.name);
  return found != memories_.end() && found->second.version == query.version ? &found->second
                                                                            : nullptr;
}

int64_t JobMaker::Usual(const planning::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  const int64_t reports =
      std::min(kUsualRounds * context_.switches(), context_.budget.share() / kReportsFraction);
  if (memory == nullptr) return kColdFactor * query.expected_tuples + reports;
  return memory->tuples.value_or(0) * kMarginPercent / 100 + reports;
}

bool JobMaker::RanSince(const planning::PlannedQuery& query, Window window) const {
  const Memory* memory = Recall(query);
  return memory != nullptr && memory->window >= window;
}

}  // namespace needlepoint::stream
