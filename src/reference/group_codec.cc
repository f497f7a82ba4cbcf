#include "reference/group_codec.h"

#include <algorithm>

#include "base/hash.h"
#include "base/status.h"

namespace needlepoint::reference {
namespace {

using Form = GroupCodec::Form;
using query::StepKind;

// The field that `expr`, over the rows of step `index`, is a plain copy of.
std::optional<Field> CopiedField(const query::Query& query, uint32_t index,
                                 const query::Expr& expr) {
  if (expr.op != query::Op::kColumn) return std::nullopt;
  const query::Step& step = query.steps[index];
  if (step.kind == StepKind::kPackets) return FindField(expr.column);
  if (step.kind == StepKind::kRows) return std::nullopt;
  if (step.kind == StepKind::kFilter || step.kind == StepKind::kPrevious) {
    return CopiedField(query, step.inputs[0], expr);
  }
  const auto item = std::ranges::find(step.items, expr.column, &query::Item::name);
  return item == step.items.end() ? std::nullopt : CopiedField(query, step.inputs[0], item->expr);
}

// For a key of the rows of step `index`.
Form FormOf(const query::Query& query, uint32_t index, const query::Expr& key) {
  if (key.op == query::Op::kPrefix && FormOf(query, index, key.args[0]) == Form::kIpv4) {
    return Form::kIpv4Prefix;
  }
  const Type type = key.type;
  const std::optional<Field> field = CopiedField(query, index, key);
  if (type == Type::kText) return Form::kText;
  if (type == Type::kNumber) {
    return field && Info(*field).storage == Storage::kBits ? Form::kHeaderNumber : Form::kNumber;
  }
  if (field && Info(*field).present == kHasIpv4) return Form::kIpv4;
  if (field && Info(*field).present == kHasIpv6) return Form::kIpv6;
  return Form::kPrefix;
}

size_t WordsOf(Form form) {
  if (form == Form::kNumber || form == Form::kIpv4Prefix) return 2;
  return form == Form::kPrefix ? 5 : form == Form::kIpv6 ? 4 : 1;
}

// Folding it in changes nothing.
int64_t NeutralValue(query::Fold fold) {
  if (fold == query::Fold::kMin) return INT64_MAX;
  return fold == query::Fold::kMax ? INT64_MIN : 0;
}

void StoreBits(const Prefix& prefix, uint32_t* words) {
  StoreWords(prefix.high, words);
  StoreWords(prefix.low, words + 2);
}

Prefix LoadBits(const uint32_t* words, bool v6, uint8_t length) {
  return {v6, LoadWords<uint64_t>(words), LoadWords<uint64_t>(words + 2), length};
}

}  // namespace

GroupCodec::GroupCodec(const query::Query& query, uint32_t index,
                       const std::vector<std::string>& leading, uint64_t seed)
    : step_(query.steps[index]), places_(step_.items.size()) {
  size_t words = 0;
  for (const bool leads : {true, false}) {
    for (size_t i = 0; i < step_.items.size(); ++i) {
      const query::Item& item = step_.items[i];
      if (leads != (leading.empty() || std::ranges::count(leading, item.name) > 0)) continue;
      places_[i] = {FormOf(query, step_.inputs[0], item.expr), words};
      words += WordsOf(places_[i].form);
    }
    if (leads) leading_words_ = words;
  }
  shape_ = {.key_words = std::max<size_t>(words, 1), .seed = Mix(seed, 0)};
  for (const query::Aggregate& aggregate : step_.aggregates) {
    places_.push_back({Form::kNumber, shape_.words()});
    shape_.folds.push_back(aggregate.fold);
  }
  // A lone aggregate has a value in every group, as rows without one are dropped.
  for (size_t i = 0; i < step_.aggregates.size() && step_.aggregates.size() > 1; ++i) {
    if (step_.aggregates[i].fold <= query::Fold::kSum) continue;
    presences_.push_back({i, shape_.words()});
    shape_.folds.push_back(query::Fold::kMax);
  }
}

GroupCodec::Packer::Packer(GroupCodec& codec, const Scope& input)
    : codec_(codec), groups_(kChunkRows * codec.shape_.words()) {
  for (const query::Item& item : codec.step_.items) keys_.Add(Bind(item.expr, input));
  for (const query::Aggregate& each : codec.step_.aggregates) {
    arguments_.Add(Bind(each.argument, input));
  }
}

std::span<uint32_t> GroupCodec::Packer::Pack(const Selection& rows) {
  Selection usable = rows;
  const auto& keys = keys_.ReadComplete(usable);
  const auto& arguments = arguments_.Read(usable);
  const auto is_complete = [&](const Cells* cells) {
    return std::ranges::all_of(usable, [&](size_t row) { return cells->present[row]; });
  };
  if (!arguments.empty() && std::ranges::none_of(arguments, is_complete)) {
    usable.SelectIf(usable, [&](size_t row) {
      return std::ranges::any_of(arguments,
                                 [&](const Cells* cells) { return cells->present[row]; });
    });
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    codec_.PackColumn(*keys[i], usable, codec_.places_[i], groups_.data());
  }
  codec_.PackArguments(arguments, usable, groups_.data());
  return {groups_.data(), usable.size() * codec_.shape_.words()};
}

void GroupCodec::PackArguments(const std::vector<const Cells*>& arguments, const Selection& rows,
                               uint32_t* groups) const {
  const auto store = [&rows, words = shape_.words()](uint32_t* out, auto value_of) {
    size_t offset = 0;
    for (const size_t row : rows) {
      StoreWords<int64_t>(value_of(row), out + std::exchange(offset, offset + words));
    }
  };
  for (size_t i = 0; i < arguments.size(); ++i) {
    store(groups + places_[step_.items.size() + i].offset,
          [present = arguments[i]->present.data(), numbers = arguments[i]->numbers.data(),
           neutral = NeutralValue(shape_.folds[i])](size_t row) {
            return present[row] ? numbers[row] : neutral;
          });
  }
  for (const auto& [aggregate, offset] : presences_) {
    store(groups + offset,
          [cells = arguments[aggregate]](size_t row) { return cells->present[row] ? 1 : 0; });
  }
}

void GroupCodec::PackColumn(const Cells& cells, const Selection& rows, Place place,
                            uint32_t* groups) {
  const int64_t* numbers = cells.numbers.data();
  const Prefix* prefixes = cells.prefixes.data();
  const auto each = [&rows, first = groups + place.offset, words = shape_.words()](auto store) {
    size_t offset = 0;
    for (const size_t row : rows) store(row, first + std::exchange(offset, offset + words));
  };
  switch (place.form) {
    case Form::kHeaderNumber:
      return each([=](size_t row, uint32_t* out) { *out = numbers[row]; });
    case Form::kNumber:
      return each([=](size_t row, uint32_t* out) { StoreWords(numbers[row], out); });
    case Form::kIpv4:
      return each([=](size_t row, uint32_t* out) { *out = prefixes[row].high >> 32; });
    case Form::kIpv4Prefix:
      return each([=](size_t row, uint32_t* out) {
        StoreWords(prefixes[row].high | prefixes[row].length, out);
      });
    case Form::kIpv6:
      return each([=](size_t row, uint32_t* out) { StoreBits(prefixes[row], out); });
    case Form::kPrefix:
      return each([=](size_t row, uint32_t* out) {
        StoreBits(prefixes[row], out);
        out[4] = prefixes[row].length * 2 + (prefixes[row].v6 ? 1 : 0);
      });
    case Form::kText:
      const std::lock_guard lock(texts_mutex_);
      return each([&](size_t row, uint32_t* out) { *out = NumberOf(cells.texts[row]); });
  }
}

uint32_t GroupCodec::NumberOf(const std::string& text) {
  if (const auto found = text_numbers_.find(text); found != text_numbers_.end()) {
    return found->second;
  }
  const size_t number = texts_.size();
  NP_CHECK(number <= UINT32_MAX);
  return text_numbers_[texts_.emplace_back(text)] = number;
}

size_t GroupCodec::Unpack(GroupTable::Groups groups, const std::vector<Cells*>& columns) const {
  for (size_t i = 0; i < columns.size(); ++i) UnpackColumn(groups, places_[i], *columns[i]);
  const size_t rows = groups.size() / shape_.words();
  for (const auto& [aggregate, offset] : presences_) {
    Cells& cells = *columns[step_.items.size() + aggregate];
    for (size_t row = 0; row < rows; ++row) {
      cells.present[row] = LoadWords<int64_t>(&groups[row * shape_.words() + offset]) != 0;
    }
  }
  return rows;
}

void GroupCodec::UnpackColumn(GroupTable::Groups groups, Place place, Cells& cells) const {
  cells.present.fill(true);
  const auto each = [&, words = shape_.words()](auto& values, auto load) {
    for (size_t row = 0; row * words < groups.size(); ++row) {
      values[row] = load(&groups[row * words + place.offset]);
    }
  };
  switch (place.form) {
    case Form::kHeaderNumber:
      return each(cells.numbers, [](const uint32_t* in) { return *in; });
    case Form::kNumber:
      return each(cells.numbers, [](const uint32_t* in) { return LoadWords<int64_t>(in); });
    case Form::kIpv4:
      return each(cells.prefixes, [](const uint32_t* in) { return Prefix::V4(*in); });
    case Form::kIpv4Prefix:
      return each(cells.prefixes, [](const uint32_t* in) {
        const auto bits = LoadWords<uint64_t>(in);
        return Prefix::V4(bits >> 32).Truncated(static_cast<uint8_t>(bits));
      });
    case Form::kIpv6:
      return each(cells.prefixes, [](const uint32_t* in) { return LoadBits(in, true, 128); });
    case Form::kPrefix:
      return each(cells.prefixes,
                  [](const uint32_t* in) { return LoadBits(in, in[4] % 2 == 1, in[4] / 2); });
    case Form::kText:
      const std::lock_guard lock(texts_mutex_);
      return each(cells.texts, [&](const uint32_t* in) { return texts_[*in]; });
  }
}

}  // namespace needlepoint::reference
