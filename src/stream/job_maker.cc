#include "stream/job_maker.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr Window kMemoryWindows = 10;
constexpr Window kFormWindows = 2;
constexpr size_t kMaxFormsInPong = 16;
constexpr int64_t kCostlyFraction = 16;  // Of the share.
constexpr int64_t kFadePercent = 75;     // What is left of a peak after a window.
constexpr int64_t kMarginPercent = 150;
constexpr int64_t kUsualRounds = 3;  // Each takes a tuple a switch, even if it finds nothing.
// Runs share those tuples, so with many switches each counts on no more than this of the share.
constexpr int64_t kReportsFraction = 48;
constexpr int64_t kColdFactor = 3;  // Without hints, a run costs more than the plan expects.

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
                   .expected = debt.query->expected_tuples,
                   .sparing = setup.sparing};
  if (part != nullptr) {
    setup.slices = part->slices;
    terms.part_deadline = part->deadline;
  } else if (const Memory* memory = Recall(*debt.query)) {
    setup.hints = memory->hints;
    terms.was_hungry = memory->form.hungry;
    // A form that was only heard of is not corrected once the query is light again.
    terms.was_throttled =
        memory->form.throttled && memory->form.window + kFormWindows >= debt.window;
    terms.expected = memory->form.tuples.value_or(terms.expected);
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
  const auto known = memories_.find(debt.query->name);
  if (known != memories_.end() && debt.window < known->second.form.window) return;
  Memory& memory = MemoryOf(debt.query->name, debt.query->version);
  messages::Form& form = memory.form;
  memory.ran = form.window = debt.window;
  memory.hints = finished.hints;
  form.throttled = finished.usage.throttled;
  form.hungry = form.throttled || job.was_split();
  if (!form.hungry) {
    form.tuples = std::max(job.spent(), form.tuples.value_or(0) * kFadePercent / 100);
  }
}

std::vector<messages::Form> JobMaker::CostliestForms() const {
  const auto cost = [](const messages::Form& form) {
    return std::pair(form.hungry, form.tuples.value_or(0));
  };
  const std::pair least(false, context_.budget.share() / kCostlyFraction);
  std::vector<messages::Form> forms;
  for (const auto& [name, memory] : memories_) {
    if (memory.ran == memory.form.window && cost(memory.form) >= least) {
      forms.push_back(memory.form);
    }
  }
  std::ranges::stable_sort(forms, std::greater(), cost);
  forms.resize(std::min(forms.size(), kMaxFormsInPong));
  return forms;
}

void JobMaker::Hear(std::span<const messages::Form> forms) {
  for (const messages::Form& form : forms.first(std::min(forms.size(), kMaxFormsInPong))) {
    const auto known = memories_.find(form.query);
    const bool news = known == memories_.end() || known->second.form.window < form.window;
    if (news && book_.accounts().contains(form.query))
      MemoryOf(form.query, form.version).form = form;
  }
}

JobMaker::Memory& JobMaker::MemoryOf(const std::string& query, int64_t version) {
  std::erase_if(memories_, [&](const auto& entry) {
    return entry.second.form.window + kMemoryWindows < book_.settled();
  });
  Memory& memory = memories_[query];
  if (memory.form.query.empty() || memory.form.version != version) {
    memory = {.form = {query, version}};
  }
  return memory;
}

const JobMaker::Memory* JobMaker::Recall(const planning::PlannedQuery& query) const {
  const auto found = memories_.find(query.name);
  const bool known = found != memories_.end() && found->second.form.version == query.version;
  return known ? &found->second : nullptr;
}

int64_t JobMaker::Usual(const planning::PlannedQuery& query) const {
  const Memory* memory = Recall(query);
  const int64_t reports =
      std::min(kUsualRounds * context_.switches(), context_.budget.share() / kReportsFraction);
  if (memory == nullptr) return kColdFactor * query.expected_tuples + reports;
  return memory->form.tuples.value_or(0) * kMarginPercent / 100 + reports;
}

bool JobMaker::RanSince(const planning::PlannedQuery& query, Window window) const {
  const Memory* memory = Recall(query);
  return memory != nullptr && memory->ran >= window;
}

}  // namespace needlepoint::stream
