#include "stream/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

using State = protocol::PartReport::State;

constexpr int64_t kMostFindings = 100'000;  // They must fit in a message.
// Of the share: so much may be granted to one result's parts before they have asked for it.
constexpr int64_t kAdvanceFraction = 16;
constexpr int64_t kMarginFraction = 4;
// For each switch: what a flood's victim is guessed to add to the price of a count or sum, and what
// one that can be named adds to a distinct count's.
constexpr int64_t kTuplesPerRow = 2;
constexpr int64_t kTuplesPerDistinctRow = 64;
// Of the rows that were expected of a throttled result, so many are still expected of the next.
constexpr double kRowsKept = 0.75;
// A price that falls stays within this factor of the last cost.
constexpr int64_t kMostPriceLag = 2;
// Findings are worth so many times a run of their size, as all that they took is lost without them.
constexpr int64_t kFindingsWorth = 8;
constexpr int kMostRestarts = 2;
// Of a result to write. A narrow row costs as much as one of kLeastColumns.
constexpr size_t kLeastColumns = 3;
constexpr size_t kCellsWorthAThread = 1'500;
constexpr size_t kCostlyCells = 30'000;

// A run that has run out of time names the switches that took it. The bounds allow already for
// what those have not said, so they stay as they are.
void NameStalled(const std::vector<uint32_t>& stalled, const std::vector<bool>& outsiders,
                 fetch::Findings& findings) {
  if (findings.stopped != query::Reason::kDeadline) return;
  for (const uint32_t index : stalled) {
    if (index >= outsiders.size() || outsiders[index]) continue;
    if (!findings.HasBounded()) findings.bounded = findings.seen;
    const auto place = std::ranges::lower_bound(findings.missing, index);
    if (place == findings.missing.end() || *place != index) findings.missing.insert(place, index);
  }
}

}  // namespace

Coordinator::Coordinator(const Context& context, Tools tools, Pending pending,
                         fetch::RunSetup setup, protocol::Priority priority, bool stays)
    : context_(context),
      tools_(tools),
      pending_(std::move(pending)),
      setup_(std::move(setup)),
      priority_(priority),
      stays_(stays),
      record_(tools.partitions.RecordOf(*pending_.query)),
      expected_(tools.partitions.Price(*pending_.query)) {
  setup_.last_place = tools.partitions.LastPlace(*pending_.query);
  // They have yielded the result to this node, so they would not run its parts either.
  for (uint32_t rank = 0; rank < pending_.rank; ++rank) {
    tools_.placer.NoteFailure(pending_.succession.NodeAt(rank));
  }
  if (stays_ || !HasTimeForPeers()) {
    parts_.push_back({{.tuples = tools.partitions.Price(*pending_.query)}, kMostRestarts});
    return;
  }
  for (const Piece& piece : tools.partitions.Divide(pending_, [this] { return shape(); })) {
    parts_.push_back({piece});
  }
}

Coordinator::~Coordinator() {
  for (Part& part : parts_) Dismiss(part, true);
}

bool Coordinator::HasTimeForPeers() const {
  return context_.SinceClose(pending_.window) < context_.timing.window - context_.timing.least_run;
}

const Shape& Coordinator::shape() {
  if (!shape_) {
    const std::unique_ptr<fetch::QueryRun> run = tools_.make_run(setup_);
    shape_ = {run->SliceCount()};
    const std::optional<LeadingView> led = LeadingView::Of(setup_);
    const auto same = [&](const program::View& view) { return HaveSameCells(*led->view, view); };
    if (led && std::ranges::count_if(led->program->views, same) > 1)
      shape_->shared_table = led->view->table;
  }
  return *shape_;
}

bool Coordinator::Receive(uint32_t node, protocol::PartReport& report) {
  for (Part& part : parts_) {
    if (!part.holder || part.holder->id != report.id || part.holder->node != node) continue;
    part.reports.push_back(std::move(report));
    return true;
  }
  return false;
}

void Coordinator::Advance() {
  for (Part& part : parts_) {
    for (protocol::PartReport& report : std::exchange(part.reports, {})) {
      if (part.holder) Take(part, std::move(report));
    }
    if (part.holder && !part.holder->stopped) StopIfInVain(part);
    if (IsRemote(part)) {
      Watch(part);
    } else if (part.holder && !part.looked_in &&
               context_.SinceClose(pending_.window) >=
                   context_.timing.window - context_.timing.place_lead - 2 * context_.timing.tick) {
      // The next window's parts are about to be cut by what this one has shown.
      part.looked_in = true;
      Ask(*part.holder);
    }
    if (IsUnplaced(part)) Place(part);
  }
}

void Coordinator::Take(Part& part, protocol::PartReport report) {
  Holder& holder = *part.holder;
  holder.unanswered_since.reset();
  if (report.state != State::kRunning) {
    spdlog::trace(
        "{} in window {}: node {} reports state {} of part {:x}, with {} tuples spent and {} unmet",
        pending_.query->name, pending_.window, holder.node, static_cast<int>(report.state),
        part.piece.slices, report.spent, report.unmet);
  }
  if (report.load) {
    tools_.placer.NoteLoad(holder.node, pending_.window, *report.load);
  } else if (holder.node != context_.index) {
    tools_.placer.NoteFailure(holder.node);
  }
  if (report.state == State::kDone) return TakeFindings(part, std::move(report));
  if (report.state == State::kReturned) return TakeBack(part, report);
  part.piece.node = holder.node;
  part.unmet = report.unmet;
  if (!priority_.all_or_nothing && report.spent > 0 &&
      report.spent + report.unmet > part.piece.tuples) {
    part.piece.tuples = report.spent + report.unmet;
    part.piece.divisible = report.divisible;
  }
  // A key has a tuple at each switch at most, and may have a row in each of two answers.
  part.piece.findings = std::max(part.piece.findings, 2 * report.spent / context_.switches());
  // One that was throttled may have turned light, and may not end before the next is placed.
  if (report.spent > 0 && record_ != Record::kSteady)
    part.piece.tuples = std::min(part.piece.tuples, kMostPriceLag * (report.spent + report.unmet));
  if (report.state != State::kReady) return;
  part.piece.findings = report.size;
  const bool is_news = !holder.ready_since;
  if (is_news) holder.ready_since = context_.clock.Awake();
  // The grant was enough, but had lapsed.
  if (is_news && !AwaitsGrant(part)) Ask(holder);
}

void Coordinator::TakeFindings(Part& part, protocol::PartReport report) {
  const bool remote = IsRemote(part);
  const uint32_t node = part.holder->node;
  Dismiss(part, false);
  fetch::RunSetup setup = setup_;
  setup.slices = part.piece.slices;
  const bool fits = report.findings && fetch::Fits(*report.findings, setup);
  if (!fits && !remote) {
    failed_ = part.done = true;
    return;
  }
  if (remote) other_tuples_ += report.Tuples();
  if (!fits) return tools_.placer.NoteFailure(node);
  if (part.findings) other_tuples_ += part.findings->usage.tuples;
  part.findings = std::move(report.findings);
  NameStalled(report.unheard, setup_.layouts[0].outsiders, *part.findings);
  part.done = true;

  // A price falls by steps, and one that was never tried fades, so that it will be.
  Piece& piece = part.piece;
  const int64_t took = report.spent + report.unmet;
  const bool tried = part.findings->usage.rounds > 0;
  if (priority_.all_or_nothing && tried) {
    // What a run that was cut short still lacked is a generous guess.
    const bool complete = !part.findings->usage.throttled;
    piece.tuples = complete ? took : std::max(piece.tuples, report.spent + report.unmet * 3 / 4);
  } else {
    piece.tuples =
        !tried
            ? std::max(took - took / (2 * kMarginFraction), std::min(took, context_.budget.share()))
            : std::max(took, std::min((piece.tuples + took) / 2, kMostPriceLag * took));
  }
  piece.findings = report.size;
  if (tried) piece.divisible = report.divisible;
  piece.node = node;
}

void Coordinator::TakeBack(Part& part, const protocol::PartReport& report) {
  // A node that has sent the findings no longer knows the part, and that answer may overtake them.
  Dismiss(part, !report.load);
  other_tuples_ += report.spent;
  if (!report.load || report.unmet == 0) return;
  // It had begun, and has proved too large, or too much for that node.
  ++part.restarts;
  if (report.spent > 0) part.piece.tuples = report.spent + report.unmet;
  part.piece.divisible = report.divisible;
  if (part.piece.tuples <= PartSize(context_) || part.findings) return;
  const std::vector<Piece> pieces = tools_.partitions.Subdivide(pending_, part.piece, shape());
  if (pieces.size() == 1) return;
  spdlog::debug("{} in window {}: a part of {} tuples is divided in {}", pending_.query->name,
                pending_.window, part.piece.tuples, pieces.size());
  part = {pieces[0], part.restarts};
  for (const Piece& piece : std::span(pieces).subspan(1)) parts_.push_back({piece, part.restarts});
}

void Coordinator::Place(Part& part) {
  const Nanos since_close = context_.SinceClose(pending_.window);
  const bool no_time_for_peers = !HasTimeForPeers();
  // It lies idle until the part ends, which takes a whole window if that is throttled.
  const int64_t advance =
      record_ == Record::kThrottled || HasGrown() || pending_.query->late
          ? 0
          : std::min(context_.budget.share() / kAdvanceFraction, context_.budget.Available() / 2) /
                std::ssize(parts_);
  const int64_t grant =
      std::max(kLeastFindings,
               std::min(part.piece.findings + part.piece.findings / kMarginFraction, advance));
  const bool room = context_.budget.Available() >= grant + kPartMessagesPerSecond;
  // A whole query needs no peer, and so does not wait for room for a peer's answers.
  if (!room && !no_time_for_peers && (parts_.size() > 1 || !part.tried.empty())) return;
  const Placer::Offer offer =
      room && !no_time_for_peers && !stays_
          ? tools_.placer.Choose(pending_, part.piece, IsLight(context_, priority_, Price()),
                                 part.tried)
          : Placer::Offer{context_.index, std::numeric_limits<int64_t>::max()};
  part.tried.push_back(offer.node);
  spdlog::trace(
      "{} in window {} on node {}, after {} ms: part {:x}, of {} tuples, is offered to node {}",
      pending_.query->name, pending_.window, context_.index, since_close / kMillisecond,
      part.piece.slices, part.piece.tuples, offer.node);
  const Nanos awake = context_.clock.Awake();
  part.holder = {offer.node, context_.environment.Random(), grant, since_close, awake, awake};
  tools_.directory[part.holder->id] = this;
  if (IsRemote(part)) context_.budget.Grant(grant + kPartMessagesPerSecond);
  context_.tell(offer.node, Terms(part, offer.max_load));
}

int64_t Coordinator::Price() const {
  int64_t price = 0;
  for (const Part& part : parts_) price += part.piece.tuples;
  return price;
}

protocol::Assign Coordinator::Terms(const Part& part, int64_t max_load) const {
  const double share = static_cast<double>(part.piece.tuples + 1) /
                       static_cast<double>(Price() + std::ssize(parts_));
  protocol::Priority priority = priority_;
  priority.reserved = static_cast<int64_t>(share * static_cast<double>(priority.reserved));
  if (HasGrown()) priority.worth = plan::kWorthWithRows;
  return {.id = part.holder->id,
          .query = pending_.query->name,
          .window = pending_.window,
          .plans = pending_.guard,
          .slices = part.piece.slices,
          .last_place = part.piece.slices != program::kAllSlices ? setup_.last_place : 0,
          .priority = priority,
          .expected = part.piece.tuples,
          .price = Price(),
          .max_load = max_load,
          .steady = part.restarts == 0 && record_ == Record::kSteady,
          .rows = ExpectedRows(),
          .may_divide = !part.piece.fixed && part.restarts < kMostRestarts &&
                        parts_.size() < program::kSlices && pending_.succession.size() > 1,
          .may_move =
              !part.piece.fixed && part.restarts == 0 && !pending_.query->late && !stays_ &&
              tools_.placer.ClusterHasRoom(pending_.window, IsLight(context_, priority_, Price())),
          .max_tuples = part.holder->grant,
          .expires = context_.environment.Now() + context_.timing.pull_life};
}

void Coordinator::Watch(Part& part) {
  const Timing& timing = context_.timing;
  Holder& holder = *part.holder;
  const Nanos awake = context_.clock.Awake();
  const Nanos since_close = context_.SinceClose(pending_.window);
  if (holder.unanswered_since && awake - *holder.unanswered_since >= timing.pong_wait) {
    tools_.placer.NoteFailure(holder.node);
    return Dismiss(part, true);
  }
  // Findings are taken as far as they fit, once waiting for more room would make them late.
  const bool has_waited =
      holder.ready_since && since_close >= timing.window &&
      (awake - *holder.ready_since >= timing.round_trip || since_close >= timing.deadline);
  if (!holder.abridged && (has_waited || since_close >= timing.deadline + timing.round_trip)) {
    const int64_t more = std::min(part.piece.findings - holder.grant,
                                  context_.budget.Available() / std::ssize(parts_));
    holder.grant += std::max<int64_t>(more, 0);
    context_.budget.Grant(std::max<int64_t>(more, 0));
    holder.abridged = true;
    return Ask(holder);
  }
  if (since_close >= timing.round_trip && awake - holder.asked >= timing.ping_interval) Ask(holder);
}

// Parts that could be exact do not run past the soft deadline if another has ended short.
void Coordinator::StopIfInVain(Part& part) {
  const Timing& timing = context_.timing;
  const Nanos since_close = context_.SinceClose(pending_.window);
  const auto fell_short = [](const Part& other) {
    return other.done && other.findings && other.findings->usage.throttled;
  };
  if (since_close < timing.naming_end ||
      part.holder->placed > timing.naming_end - timing.least_run ||
      std::ranges::none_of(parts_, fell_short)) {
    return;
  }
  part.holder->stopped = true;
  Ask(*part.holder);
}

void Coordinator::Ask(Holder& holder) {
  holder.asked = context_.clock.Awake();
  if (!holder.unanswered_since) holder.unanswered_since = holder.asked;
  context_.tell(holder.node,
                protocol::Collect{holder.id, holder.grant,
                                  context_.environment.Now() + context_.timing.pull_life,
                                  holder.stopped, holder.abridged});
}

void Coordinator::Dismiss(Part& part, bool may_still_answer) {
  if (IsRemote(part)) {
    const int64_t grant = part.holder->grant + kPartMessagesPerSecond;
    may_still_answer ? context_.budget.LetLapse(grant) : context_.budget.Release(grant);
  }
  if (part.holder) tools_.directory.erase(part.holder->id);
  part.holder.reset();
}

bool Coordinator::AwaitsGrant(const Part& part) const {
  return IsRemote(part) && part.holder->ready_since && !part.holder->abridged &&
         part.holder->grant < part.piece.findings;
}

int64_t Coordinator::GrantLacking(const Part& part) const {
  const int64_t most = std::min(context_.budget.share() / 2, kMostFindings);
  return std::max<int64_t>(std::min(part.piece.findings, most) - part.holder->grant, 1);
}

std::vector<Claim> Coordinator::MakeClaims() const {
  if (!InvolvesPeers()) return {};
  const Timing& timing = context_.timing;
  TupleBudget& budget = context_.budget;
  const Nanos left = timing.window - context_.SinceClose(pending_.window);
  const int64_t capacity = std::max(budget.Capacity(left), budget.share());
  std::vector<Claim> claims;
  const int64_t worth = kFindingsWorth * priority_.worth;
  Claim coming{.capacity = capacity, .worth = worth};
  for (const Part& part : parts_) {
    if (AwaitsGrant(part)) {
      const int64_t more = GrantLacking(part);
      claims.push_back(
          {.need = more, .capacity = capacity, .worth = worth, .round = more, .least = more});
    } else if (IsUnplaced(part)) {
      coming.need += kLeastPartGrant;
    }
  }
  coming.price = coming.need;
  claims.push_back(coming);
  for (Claim& claim : claims) claim.late = pending_.query->late;
  return claims;
}

void Coordinator::Serve(std::span<const Ration> rations) {
  auto ration = rations.begin();
  for (Part& part : parts_) {
    if (!AwaitsGrant(part)) continue;
    const int64_t more = (ration++)->grant;
    if (more == 0) continue;
    context_.budget.Grant(more);
    part.holder->grant += more;
    part.holder->abridged = true;
    Ask(*part.holder);
  }
}

bool Coordinator::InvolvesPeers() const {
  return std::ranges::any_of(
      parts_, [this](const Part& part) { return !part.done && (!part.holder || IsRemote(part)); });
}

// Runs the parts of a `top` again if their floor was too high.
bool Coordinator::LookLowerForTop() {
  if (parts_.size() == 1) return false;
  std::vector<fetch::Findings> all;
  for (const Part& part : parts_) {
    if (!part.findings || !part.findings->top_floor) return false;
    all.push_back(*part.findings);
  }
  const std::optional<fetch::LastPlace> last = fetch::FindLastPlace(setup_, all);
  if (!last) return false;
  // After two misses, there may well be fewer keys than rows.
  last_place_ = last->missed && last_place_ ? 0 : last->rank;
  if (!last->missed || setup_.last_place == 0 || !HasTimeForPeers()) return false;
  setup_.last_place = *last_place_;
  for (Part& part : parts_) {
    part.done = false;
    part.tried.clear();
  }
  return true;
}

bool Coordinator::HasGrown() const { return stream::HasGrown(context_, expected_, Price()); }

int64_t Coordinator::ExpectedRows() const {
  const int64_t last =
      tools_.partitions.RowsOf(*pending_.query).value_or(priority_.worth > 1 ? 1 : 0);
  if (!HasGrown()) return last;
  const std::optional<LeadingView> led = LeadingView::Of(setup_);
  const int64_t each = led && !led->IsDistinct() ? kTuplesPerRow : kTuplesPerDistinctRow;
  return std::max(last, 1 + Price() / each / context_.switches());
}

// By the parts that have ended.
std::pair<Record, int64_t> Coordinator::Judge() const {
  bool throttled = false;
  int64_t rows = 0;
  int64_t tuples = 0;
  for (const Part& part : parts_) {
    throttled |= !part.done && part.unmet > PartSize(context_);
    if (!part.findings) continue;
    throttled |= part.findings->usage.throttled;
    tuples += part.findings->usage.tuples;
    rows += std::ranges::count_if(part.findings->seen,
                                  [](const bounds::Row& row) { return row.fewest > 0; });
  }
  const bool done = std::ranges::all_of(parts_, &Part::done);
  if (done && !throttled) return {Record::kSteady, rows};
  // The last window's parts may have ended since this result began.
  const Record record =
      throttled || HasGrown() ? Record::kThrottled : tools_.partitions.RecordOf(*pending_.query);
  if (!done) return {record, std::max(rows, ExpectedRows())};
  if (last_place_) return {record, 0};
  // One that was given next to nothing has not been tried.
  const auto size = static_cast<double>(PartSize(context_));
  const double kept = rows > 0 ? kRowsKept : 1 - static_cast<double>(tuples) / (2 * size);
  return {record,
          std::max<int64_t>(rows, std::llround(kept * static_cast<double>(ExpectedRows())))};
}

void Coordinator::Remember() {
  // The last window's result has ended well since this one began, and knows better than its
  // guesses.
  if (!finishing_ && record_ != Record::kSteady && !HasGrown() &&
      tools_.partitions.RecordOf(*pending_.query) == Record::kSteady) {
    return;
  }
  const auto [record, rows] = Judge();
  // A flood's first window has no pins and no skips, so what it lacked says little of the next.
  // That begins at the old price, unless its parts share their reads.
  const bool onset = record_ == Record::kSteady && record == Record::kThrottled && HasGrown();
  std::vector<Piece> pieces;
  for (const Part& part : parts_) {
    Piece& piece = pieces.emplace_back(part.piece);
    if (onset && !piece.fixed)
      piece.tuples = std::min(piece.tuples, expected_ / std::ssize(parts_));
  }
  const size_t slices = pieces.size() > 1 ? shape().slices : 1;
  tools_.partitions.Remember(pending_, std::move(pieces), slices, record, last_place_, rows);
}

void Coordinator::FinishIfComplete(std::function<void(Finished)> done) {
  if (last_step_ && tools_.queue.IsOverdue(*last_step_)) {
    last_step_.reset();
    const std::array nothing = {fetch::NothingFound(setup_)};
    return done(FinishResult(setup_, nothing, pending_, context_.timing.window));
  }
  if (finishing_ || !std::ranges::all_of(parts_, &Part::done)) return;
  if (LookLowerForTop()) return context_.wake();
  finishing_ = true;
  Remember();
  setup_.link_down_since = tools_.links.PortsDownSince(pending_.window);
  auto all = std::make_shared<std::vector<fetch::Findings>>();
  size_t cells = 0;
  for (Part& part : parts_) {
    if (!part.findings) continue;
    for (const auto& row : part.findings->seen) cells += std::max(row.cells.size(), kLeastColumns);
    all->push_back(*std::move(part.findings));
  }
  if (failed_) *all = {FailedFindings(setup_)};
  auto finished = std::make_shared<std::optional<Finished>>();
  const auto work = [=, setup = setup_, pending = pending_, length = context_.timing.window,
                     tuples = other_tuples_] {
    finished->emplace(ContainedResult(setup, *all, pending, length)).usage.tuples += tuples;
  };
  const auto hand_over = [this, finished, done = std::move(done)] {
    last_step_.reset();
    done(std::move(**finished));
  };
  if (cells >= kCellsWorthAThread) {
    const Effort effort = cells >= kCostlyCells ? Effort::kCostly : Effort::kOrdinary;
    last_step_ = tools_.queue.Add(pending_, effort, work, hand_over);
    return;
  }
  work();
  hand_over();
}

}  // namespace needlepoint::stream
