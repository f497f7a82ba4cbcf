// A parsed file, before names and types are checked. A name is the Span that holds it.
#pragma once

#include <optional>
#include <vector>

#include "query/diagnostic.h"

namespace needlepoint::query::syntax {

struct Term {
  enum class Kind : uint8_t { kLiteral, kName, kSet, kOperation };
  Kind kind = Kind::kLiteral;
  Span span;
  Op op = Op::kLiteral;
  Value value;
  Type type = Type::kNumber;
  std::vector<Term> args;
  int depth = 1;
};

struct Item {
  Span name;
  Term term;
};

struct Aggregate {
  Span name;
  Fold fold = Fold::kCount;
  std::optional<Term> argument;
};

struct Source {
  Span name;
  bool previous = false;
  std::optional<Reach> earlier;
  std::vector<Item> listed;  // Of `rows(...)`.
};

struct Step {
  StepKind kind = StepKind::kFilter;
  Span keyword;
  Term term;  // A filter's condition, or how many rows `top` keeps.
  std::vector<Item> items;
  std::vector<Aggregate> aggregates;
  Source right;  // Or the table of a `lookup`.
  std::vector<Span> on;
  bool keeps_unmatched = false;  // `left lookup`
};

struct Pipeline {
  Source source;
  std::vector<Step> steps;
};

struct Let {
  Span name;
  Pipeline pipeline;
};

struct Body {
  std::vector<Let> lets;
  Pipeline output;
};

// Or a table, whose term is its path.
struct Constant {
  Span whole;
  Span name;
  Term term;
  std::vector<Span> table_keys;
};

struct Parameter {
  Span name;
  std::optional<Term> fallback;
};

struct Template {
  Span whole;
  Span name;
  std::vector<Parameter> parameters;
  Body body;
};

struct Argument {
  std::optional<Span> name;
  Term term;
};

struct Query {
  Span whole;
  Span name;
  std::vector<Item> labels;
  Nanos every = 0;
  std::optional<Span> template_name;  // With `arguments`, in place of `body`.
  std::vector<Argument> arguments;
  Body body;
};

struct File {
  std::vector<Constant> constants;
  std::vector<Template> templates;
  std::vector<Query> queries;
};

}  // namespace needlepoint::query::syntax
