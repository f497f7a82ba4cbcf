#include "query/compile.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/byte_order_mark.h"
#include "query/alert_grouping.h"
#include "query/allow_list.h"
#include "query/limits.h"
#include "query/parser.h"
#include "query/result.h"
#include "query/step_checker.h"
#include "query/stock_templates.h"
#include "query/table_checker.h"
#include "query/term_checker.h"
#include "query/typed_numbers.h"

namespace needlepoint::query {
namespace {

absl::Status Redefined(const Span& name, const Span& first) {
  return ErrorAt(name, fmt::format("`{}` is already defined at {}", name.Text(), Position(first)),
                 "rename or remove one of them");
}

// A definition may be repeated word for word, so that queries' texts can be put together.
absl::StatusOr<Definitions> Gather(const std::vector<syntax::File>& files, bool typed) {
  Definitions definitions;
  TableReader tables;
  for (const syntax::File& file : files) {
    for (const syntax::Constant& written : file.constants) {
      Definitions::Constant constant{&written, std::string(written.whole.Text())};
      if (!written.table_keys.empty()) {
        NP_ASSIGN_OR_RETURN(constant, tables.Declare(written));
      }
      const auto& first =
          definitions.constants.emplace(written.name.Text(), constant).first->second;
      if (first.text != constant.text) return Redefined(written.name, first.syntax->name);
    }
    for (const syntax::Template& pattern : file.templates) {
      const auto* first =
          definitions.templates.emplace(pattern.name.Text(), &pattern).first->second;
      if (first->whole.Text() != pattern.whole.Text()) return Redefined(pattern.name, first->name);
    }
  }
  AddStockTemplates(/*for_stored_text=*/!typed, definitions);
  for (const auto& [name, constant] : definitions.constants) {
    Scope scope{definitions};
    NP_RETURN_IF_ERROR(UseConstant(constant.syntax->name, scope).status());
  }
  return definitions;
}

// Such as `window = "60s"`.
bool LooksLikeWindowSetting(std::string_view name, std::string_view value) {
  const std::string word = absl::AsciiStrToLower(std::string(name));
  return !value.empty() && absl::ascii_isdigit(value[0]) &&
         (word.starts_with("window") || word == "interval" || word == "period" || word == "every");
}

absl::StatusOr<std::map<std::string, std::string>> CheckLabels(const syntax::Query& query,
                                                               Scope& scope) {
  std::map<std::string, std::string> labels;
  for (const syntax::Item& label : query.labels) {
    NP_ASSIGN_OR_RETURN(const Operand value, CheckConstant(label.term, scope));
    if (!value.is_set &&
        LooksLikeWindowSetting(label.name.Text(),
                               FormatValue(value.expr.literals[0], value.expr.type))) {
      return ErrorAt(label.name, "a label only describes a query, and cannot set its window",
                     "write `query NAME every 1m`, or give the label another name");
    }
    if (value.is_set || value.expr.type != Type::kText) {
      return ErrorAt(label.term.span, "a label's value is text", "put it in \"quotes\"");
    }
    if (!labels.emplace(label.name.Text(), std::get<std::string>(value.expr.literals[0])).second) {
      return ErrorAt(label.name, "this label is given twice", "remove one");
    }
    if (labels.size() > kMaxLabels) {
      return ErrorAt(label.name, fmt::format("a query may have at most {} labels", kMaxLabels),
                     "leave some out");
    }
  }
  return labels;
}

absl::Status CheckGroupingLabel(const syntax::Query& written, const Query& query) {
  for (const syntax::Item& label : written.labels) {
    if (label.name.Text() != kGroupingLabel) continue;
    const absl::Status checked = CheckGrouping(query.labels.at(kGroupingLabel), query.steps);
    if (checked.ok()) continue;
    return ErrorAt(label.term.span, std::string(checked.message()),
                   R"(list key columns, as in "customer", "ip.dst/24" or "site, net.dst/24/48")");
  }
  return absl::OkStatus();
}

absl::Status CheckLabelBytes(const syntax::Query& written, const Query& query) {
  const nlohmann::json labels = query.labels;
  if (labels.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).size() <=
      kMaxLabelBytes) {
    return absl::OkStatus();
  }
  return ErrorAt(written.name,
                 fmt::format("a query's labels may have at most {} bytes as JSON", kMaxLabelBytes),
                 "shorten them, as every result and event repeats them");
}

// A failed export often leaves only a header, and must not pass for calm traffic.
absl::Status CheckTablesHaveRows(const syntax::Query& written, const Query& query) {
  const std::string table = TableThatSilences(query.steps);
  if (table.empty()) return absl::OkStatus();
  return ErrorAt(written.name,
                 fmt::format("the table `{}` has no rows, so this query can never give one", table),
                 "export the table again, or remove the query");
}

// The values that a query gives to a template's parameters, by name.
absl::StatusOr<std::map<std::string_view, Operand>> CheckArguments(const syntax::Query& query,
                                                                   const syntax::Template& pattern,
                                                                   Scope& scope) {
  std::vector<std::string> names;
  for (const syntax::Parameter& parameter : pattern.parameters) {
    if (std::ranges::count(names, parameter.name.Text()) > 0) {
      return ErrorAt(parameter.name, "this parameter is declared twice", "rename or remove one");
    }
    names.emplace_back(parameter.name.Text());
  }
  const std::string usage =
      fmt::format("the template is {}({})", pattern.name.Text(), fmt::join(names, ", "));
  std::map<std::string_view, Operand> values;
  for (const syntax::Argument& argument : query.arguments) {
    if (IsAllowList(argument, pattern)) continue;
    if (argument.name && std::ranges::count(names, argument.name->Text()) == 0) {
      return ErrorAt(*argument.name, fmt::format("unknown parameter `{}`", argument.name->Text()),
                     Suggest(*argument.name, names, usage));
    }
    if (values.size() == names.size()) {
      return ErrorAt(argument.term.span, "too many values for this template", usage);
    }
    const Span name = argument.name.value_or(pattern.parameters[values.size()].name);
    NP_ASSIGN_OR_RETURN(Operand value, CheckArgument(argument.term, scope));
    if (!values.emplace(name.Text(), std::move(value)).second) {
      return ErrorAt(argument.term.span, fmt::format("`{}` is given twice", name.Text()), usage);
    }
  }
  return values;
}

absl::StatusOr<std::vector<Step>> Instantiate(const syntax::Query& query,
                                              const syntax::Template& pattern, Scope& scope) {
  NP_ASSIGN_OR_RETURN(scope.parameters, CheckArguments(query, pattern, scope));
  for (const syntax::Parameter& parameter : pattern.parameters) {
    const std::string_view name = parameter.name.Text();
    if (scope.parameters.contains(name)) continue;
    if (!parameter.fallback) {
      return ErrorAt(query.name,
                     fmt::format("`{}` needs a value for `{}`", pattern.name.Text(), name),
                     fmt::format("add `{} = ...` in the parentheses", name));
    }
    NP_ASSIGN_OR_RETURN(Operand value, CheckArgument(*parameter.fallback, scope));
    scope.parameters.emplace(name, std::move(value));
  }
  absl::StatusOr<std::vector<Step>> steps = CheckBody(BodyFor(pattern, scope), scope);
  if (!steps.ok()) {
    return BadInput("{}\n  in query `{}` at {}", std::string(steps.status().message()),
                    query.name.Text(), Position(query.name));
  }
  for (const syntax::Argument& argument : query.arguments) {
    if (IsAllowList(argument, pattern))
      NP_RETURN_IF_ERROR(DropAllowed(argument.term, scope, *steps));
  }
  return steps;
}

// An error about a column of a table may stem from one of its cells.
absl::Status WithNotesOnTables(const absl::Status& error, const Scope& scope) {
  const std::string problem(error.message());
  std::string notes;
  for (const std::string_view name : scope.used_constants) {
    for (const auto& [column, note] : scope.definitions.constants[name].notes) {
      if (problem.find(column) != std::string::npos) notes += "\n  note: " + note;
    }
  }
  return BadInput("{}{}", problem, notes);
}

absl::StatusOr<std::string> StandaloneText(const syntax::Query& query,
                                           const syntax::Template* pattern, Scope& scope) {
  std::vector<std::string_view> parts;
  parts.reserve(scope.used_constants.size() + 2);
  for (const std::string_view name : scope.used_constants) {
    parts.push_back(scope.definitions.constants[name].text);
  }
  const std::string definition = pattern == nullptr ? "" : StoredDefinition(*pattern);
  if (!definition.empty()) parts.push_back(definition);
  parts.push_back(query.whole.Text());
  std::string text = fmt::format("{}\n", fmt::join(parts, "\n\n"));
  if (text.size() > kMaxQueryBytes) {
    return ErrorAt(
        query.name,
        fmt::format("a query, with its template and constants, may have at most {} bytes",
                    kMaxQueryBytes),
        "split it");
  }
  NP_RETURN_IF_ERROR(scope.Charge(query.name, text.size() / kBytesPerTerm));
  return text;
}

absl::StatusOr<Query> CheckQuery(const syntax::Query& written, Definitions& definitions) {
  Scope scope{definitions};
  Query query{.name = std::string(written.name.Text()), .every = written.every};
  NP_ASSIGN_OR_RETURN(query.labels, CheckLabels(written, scope));
  const syntax::Template* pattern = nullptr;
  if (const std::optional<Span>& name = written.template_name) {
    const auto found = definitions.templates.find(name->Text());
    if (found == definitions.templates.end()) {
      return ErrorAt(*name, fmt::format("unknown template `{}`", name->Text()),
                     Suggest(*name, NamesIn(definitions.templates),
                             "define it, or give the whole folder that holds its file"));
    }
    pattern = found->second;
  }
  absl::StatusOr<std::vector<Step>> steps =
      pattern == nullptr ? CheckBody(written.body, scope) : Instantiate(written, *pattern, scope);
  if (!steps.ok()) return WithNotesOnTables(steps.status(), scope);
  query.steps = *std::move(steps);
  for (const std::string_view name : scope.used_constants) {
    const Definitions::Constant& constant = definitions.constants[name];
    if (!constant.syntax->table_keys.empty()) query.tables.push_back(constant.value->expr.table);
  }
  NP_ASSIGN_OR_RETURN(query.text, StandaloneText(written, pattern, scope));
  return query;
}

absl::Status CheckQueryNames(const std::vector<syntax::File>& files) {
  std::map<std::string_view, Span> names;
  for (const syntax::File& file : files) {
    for (const syntax::Query& query : file.queries) {
      const auto [first, is_new] = names.emplace(query.name.Text(), query.name);
      if (!is_new) return Redefined(query.name, first->second);
      if (names.size() > kMaxQueries) {
        return ErrorAt(query.name,
                       fmt::format("the files may hold at most {} queries", kMaxQueries),
                       "add them in smaller batches");
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Query>> CompileFiles(const std::vector<SourceFile>& files, bool typed) {
  std::vector<SourceFile> clean;
  clean.reserve(files.size());  // Spans point at the elements.
  std::vector<syntax::File> parsed;
  size_t bytes = 0;
  for (const SourceFile& file : files) {
    bytes += file.text.size();
    NP_RETURN_IF_ERROR(CheckSourceSize(file.path, bytes));
    clean.push_back(Cleaned(file));
    if (typed) NP_RETURN_IF_ERROR(CheckTypedNumbers(clean.back()));
    NP_ASSIGN_OR_RETURN(parsed.emplace_back(), Parse(clean.back()));
  }
  NP_RETURN_IF_ERROR(CheckQueryNames(parsed));
  NP_ASSIGN_OR_RETURN(Definitions definitions, Gather(parsed, typed));
  std::vector<Query> queries;
  for (const syntax::File& file : parsed) {
    for (const syntax::Query& query : file.queries) {
      NP_ASSIGN_OR_RETURN(queries.emplace_back(), CheckQuery(query, definitions));
      if (!typed) continue;
      NP_RETURN_IF_ERROR(CheckLabelBytes(query, queries.back()));
      NP_RETURN_IF_ERROR(CheckGroupingLabel(query, queries.back()));
      NP_RETURN_IF_ERROR(CheckTablesHaveRows(query, queries.back()));
    }
  }
  return queries;
}

}  // namespace

SourceFile Cleaned(const SourceFile& file) {
  SourceFile clean{file.path, std::string(WithoutByteOrderMark(file.text)), file.tables};
  boost::replace_all(clean.text, "\r\n", "\n");
  std::ranges::replace(clean.text, '\r', '\n');
  return clean;
}

absl::StatusOr<std::vector<Query>> Compile(const std::vector<SourceFile>& files) {
  return CompileFiles(files, /*typed=*/true);
}

absl::StatusOr<std::vector<Query>> CompileAllStored(const std::vector<SourceFile>& files) {
  return CompileFiles(files, /*typed=*/false);
}

absl::StatusOr<std::vector<Query>> CompileStored(const SourceFile& file) {
  return CompileAllStored({file});
}

std::set<Nanos> WindowLengthsIn(const std::vector<SourceFile>& files) {
  std::set<Nanos> lengths;
  for (const SourceFile& file : files) {
    const SourceFile clean = Cleaned(file);
    const syntax::File parsed = Parse(clean).value_or(syntax::File{});
    for (const syntax::Query& query : parsed.queries) lengths.insert(query.every);
  }
  lengths.erase(0);
  return lengths;
}

int Lookback(const Query& query) {
  std::vector<int> windows;
  for (const Step& step : query.steps) {
    int deepest = 0;
    for (const uint32_t input : step.inputs) deepest = std::max(deepest, windows[input]);
    windows.push_back(deepest + (step.kind == StepKind::kPrevious ? 1 : 0));
  }
  return windows.empty() ? 0 : windows.back();
}

}  // namespace needlepoint::query
