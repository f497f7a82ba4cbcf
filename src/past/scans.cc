#include "past/scans.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/wire.h"
#include "packet/cut_fields.h"
#include "program/sampled_measures.h"
#include "query/limits.h"
#include "query/nets.h"
#include "query/rates.h"

namespace needlepoint::past {
namespace {

using bounds::Bound;
using bounds::Truth;
using query::StepKind;

constexpr size_t kMostScans = 64;
constexpr size_t kMostUnrolledSteps = 1'024;

constexpr int64_t kSmallPartsInLargest = 96;  // So a length's small part is up to 96 bytes.

bool IsDeep(const std::string& column) {
  const std::optional<Field> field = FindField(column);
  return field && Info(field.value()).storage == Storage::kDeep;
}

void ForEachColumn(const query::Expr& expr, const auto& visit) {
  if (expr.op == query::Op::kColumn) visit(expr.column);
  for (const query::Expr& arg : expr.args) ForEachColumn(arg, visit);
}

absl::Status CheckIsRecorded(const query::Query& query) {
  std::string deep;
  const auto note = [&](const std::string& column) { deep = IsDeep(column) ? column : deep; };
  for (const query::Step& step : query.steps) {
    ForEachColumn(step.condition, note);
    for (const query::Item& item : query::ColumnsComputed(step)) {
      ForEachColumn(item.expr, note);
      note(item.name);
    }
    std::ranges::for_each(step.on, note);
  }
  if (!deep.empty())
    return BadInput("`{}` names a part of the payload, which is not recorded", deep);
  if (query::UsesEarlier(query.steps))
    return BadInput("a question about the past cannot use `earlier`; `previous` works");
  return absl::OkStatus();
}

// Gives each step a copy for each window that it is read in.
class Divider {
 public:
  explicit Divider(const std::vector<query::Step>& steps) : steps_(steps) {}

  uint32_t Resolve(uint32_t index, int64_t lag) {
    if (const auto known = made_.find({index, lag}); known != made_.end()) return known->second;
    query::Step step = steps_[index];
    if (step.kind == StepKind::kPrevious) return Resolve(step.inputs[0], lag + 1);
    const bool groups = step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct;
    if (std::optional<Scan> scan = ScanOf(groups ? step.inputs[0] : index, lag)) {
      scan->grouping = groups ? step : Listing(step);
      scan->lists = !groups;
      step = {.kind = StepKind::kLeaf, .columns = step.columns, .limit = std::ssize(divided.scans)};
      divided.scans.push_back(*std::move(scan));
    }
    for (uint32_t& input : step.inputs) input = Resolve(input, lag);
    divided.steps.push_back(std::move(step));
    return made_[{index, lag}] = divided.steps.size() - 1;
  }

  ScannedQuery divided;

 private:
  static query::Step Listing(const query::Step& step) {
    query::Step listing{.kind = StepKind::kDistinct, .columns = step.columns};
    for (const query::Column& column : step.columns)
      listing.items.push_back({column.name, {query::Op::kColumn, column.type, column.name}});
    return listing;
  }

  // If the step's rows are packets, one for one.
  std::optional<Scan> ScanOf(uint32_t index, int64_t lag) const {
    const query::Step& step = steps_[index];
    if (step.kind == StepKind::kPackets) return Scan{.lag = lag};
    if (step.kind == StepKind::kPrevious) return ScanOf(step.inputs[0], lag + 1);
    if (step.kind != StepKind::kFilter && step.kind != StepKind::kMap &&
        step.kind != StepKind::kLookup)
      return std::nullopt;
    std::optional<Scan> scan = ScanOf(step.inputs[0], lag);
    if (scan) scan->steps.push_back(step);
    return scan;
  }

  const std::vector<query::Step>& steps_;
  std::map<std::pair<uint32_t, int64_t>, uint32_t> made_;
};

Bound AnyValueOf(Field field, uint32_t longest) {
  const FieldInfo& info = Info(field);
  if (info.storage == Storage::kBits) {
    uint32_t most = ~0U >> (32 - info.width);
    if (std::ranges::count(program::kLengthFields, field) > 0) most = std::min(most, longest);
    return Bound::Between(0, most).OrAbsent(info.present != kHasFrame);
  }
  return Bound::Any(info.type).OrAbsent(info.present != kHasFrame);
}

void AddSmallParts(Scan& scan) {
  std::vector<query::Aggregate> hidden;
  std::vector<query::Aggregate>& aggregates = scan.grouping.aggregates;
  PacketSteps steps(scan);
  const bool passes = steps.RunAny(program::kLongestUsualFrame);
  for (size_t i = 0; i < aggregates.size(); ++i) {
    const Bound& usual = steps.output().last(aggregates.size())[i];
    const bool has_part = passes && aggregates[i].fold == query::Fold::kSum && usual.IsNumber() &&
                          usual.low() >= 0 && usual.high() >= kSmallPartsInLargest &&
                          aggregates.size() + hidden.size() < query::kMaxListItems;
    if (has_part) {
      const query::Expr cap{.literals = {usual.high() / kSmallPartsInLargest}};
      hidden.push_back({"",
                        query::Fold::kSum,
                        {.op = query::Op::kLeast, .args = {aggregates[i].argument, cap}}});
    }
    scan.small_parts.push_back(has_part ? aggregates.size() + hidden.size() : 0);
  }
  aggregates.insert(aggregates.end(), hidden.begin(), hidden.end());
}

}  // namespace

bool Scan::KeepsTo(const std::vector<Prefix>& nets) const {
  for (const query::Step& step : steps) {
    if (step.kind != StepKind::kFilter) break;
    if (query::KeepsToNets(step.condition, nets)) return true;
  }
  return false;
}

uint64_t ScannedQuery::Fingerprint() const { return wire::Fingerprint(scans); }

absl::StatusOr<ScannedQuery> DivideIntoScans(query::Query query, Nanos length) {
  NP_RETURN_IF_ERROR(CheckIsRecorded(query));
  query.every = length;
  query = query::ForWindow(std::move(query), length);
  for (query::Step& step : query.steps)
    std::erase_if(step.columns, [](const query::Column& column) { return IsDeep(column.name); });
  Divider divider(query.steps);
  divider.Resolve(query.steps.size() - 1, 0);
  if (divider.divided.scans.size() > kMostScans ||
      divider.divided.steps.size() > kMostUnrolledSteps)
    return BadInput("the query reads the packets in over {} ways", kMostScans);
  std::ranges::for_each(divider.divided.scans, AddSmallParts);
  return std::move(divider.divided);
}

PacketSteps::PacketSteps(const Scan& scan) : scan_(scan), is_read_(kFields.size()) {
  for (const FieldInfo& field : kFields)
    scope_.columns.push_back({std::string(field.name), field.type});
  for (const query::Step& step : scan.steps) {
    if (step.kind == StepKind::kFilter) Add(step.condition, /*sets=*/false, /*required=*/false);
    const size_t first = scope_.columns.size();
    const bool maps = step.kind == StepKind::kMap;
    for (const query::Item& item : step.items) Add(item.expr, /*sets=*/true, /*required=*/maps);
    for (query::Column& column : std::span(scope_.columns).first(first)) {
      if (maps || std::ranges::count(step.items, column.name, &query::Item::name) > 0)
        column.name.clear();
    }
    for (size_t i = 0; i < step.items.size(); ++i)
      scope_.columns[first + i].name = step.items[i].name;
  }
  for (const query::Item& item : scan.grouping.items) Add(item.expr, /*sets=*/true, !scan.lists);
  for (const query::Aggregate& aggregate : scan.grouping.aggregates)
    Add(aggregate.argument, /*sets=*/true, /*required=*/false);
  outputs_ = scan.grouping.items.size() + scan.grouping.aggregates.size();
  row_.cells.resize(scope_.columns.size());
}

void PacketSteps::Add(const query::Expr& expr, bool sets, bool required) {
  std::vector<Field> first_read;
  ForEachColumn(expr, [&](const std::string& name) {
    const uint32_t column = scope_.IndexOf(name);
    if (column >= kFields.size() || kFields[column].storage == Storage::kOrigin || is_read_[column])
      return;
    is_read_[column] = true;
    first_read.push_back(static_cast<Field>(column));
  });
  operations_.push_back({std::move(first_read), bounds::Expression(expr, scope_, work_),
                         sets ? std::optional(scope_.columns.size()) : std::nullopt, required});
  if (sets) scope_.columns.push_back({"", expr.type});
}

void PacketSteps::SetOrigin(const std::string& switch_name, const std::string& site) {
  row_.cells[static_cast<size_t>(Field::kSwitch)] = Bound::Of(switch_name);
  row_.cells[static_cast<size_t>(Field::kSite)] = Bound::Of(site);
}

Truth PacketSteps::Apply(const Operation& operation) {
  if (!operation.column) return operation.expression.Test(row_);
  const Bound& value = row_.cells[*operation.column] = operation.expression.Evaluate(row_);
  if (!operation.required || !value.MayBeAbsent()) return Truth::kTrue;
  return value.MayBePresent() ? Truth::kMaybe : Truth::kFalse;
}

Truth PacketSteps::Run(const Packet& packet) {
  work_ = {};
  const bool is_cut = (packet.words[kPresentWord] & kCutAnything) != 0;
  Truth passes = Truth::kTrue;
  for (const Operation& operation : operations_) {
    for (const Field field : operation.first_read) {
      Bound& cell = row_.cells[static_cast<size_t>(field)];
      if (is_cut && IsCut(field, packet, {})) {
        cell = AnyValueOf(field, ~0U).OrAbsent();
      } else if (Info(field).storage == Storage::kBits && packet.Has(field)) {
        cell = Bound::Between(packet.Bits(field), packet.Bits(field));
      } else {
        cell = Bound::Of(ReadField(field, packet, {}));
      }
    }
    passes = std::min(passes, Apply(operation));
    if (passes == Truth::kFalse && !work_.ran_out()) return passes;
  }
  if (work_.ran_out()) return Truth::kMaybe;
  const auto arguments = output().last(scan_.grouping.aggregates.size());
  if (!arguments.empty() && std::ranges::none_of(arguments, &Bound::MayBePresent))
    return Truth::kFalse;
  return !is_cut || std::ranges::all_of(output(), &Bound::IsExact) ? passes : Truth::kMaybe;
}

bool PacketSteps::RunAny(uint32_t longest) {
  for (size_t field = 0; field < kFields.size(); ++field)
    row_.cells[field] = AnyValueOf(static_cast<Field>(field), longest);
  for (const Operation& operation : operations_) {
    work_ = {};
    if (Apply(operation) == Truth::kFalse && !work_.ran_out()) return false;
    if (!operation.column) operation.expression.Narrow(row_, {});
    if (operation.column && operation.required) row_.cells[*operation.column].AssumePresent();
  }
  return true;
}

}  // namespace needlepoint::past
