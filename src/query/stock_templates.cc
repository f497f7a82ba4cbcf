#include "query/stock_templates.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "query/compile.h"
#include "query/parser.h"
#include "query/table.h"

namespace needlepoint::query {
namespace {

constexpr const char* kStockMark = "# The stock template.\n";

const std::map<std::string_view, syntax::Template>& StockTemplates() {
  static const auto templates = [] {
    std::map<std::string_view, syntax::Template> by_name;
    for (const SourceFile& file : StockSources()) {
      absl::StatusOr<syntax::File> parsed = Parse(file);
      NP_CHECK(parsed.ok());
      for (syntax::Template& stock : parsed->templates) by_name.emplace(stock.name.Text(), stock);
    }
    return by_name;
  }();
  return templates;
}

// Null unless it was revised.
const syntax::Template* FormerTemplate(std::string_view name) {
  const auto former = StockTemplates().find(fmt::format("former_{}", name));
  return former == StockTemplates().end() ? nullptr : &former->second;
}

std::string_view TextAfterName(const syntax::Template& pattern) {
  return pattern.whole.Text().substr(pattern.whole.Text().find('('));
}

}  // namespace

void AddStockTemplates(bool for_stored_text, Definitions& definitions) {
  for (const auto& [name, stock] : StockTemplates()) {
    const auto [known, is_new] = definitions.templates.emplace(name, &stock);
    const syntax::Template* former = for_stored_text ? FormerTemplate(name) : nullptr;
    if (former != nullptr && (is_new || TextAfterName(*known->second) == TextAfterName(*former))) {
      known->second = former;
    }
  }
}

std::string StoredDefinition(const syntax::Template& pattern) {
  const auto stock = StockTemplates().find(pattern.name.Text());
  std::string text(pattern.whole.Text());
  if (stock == StockTemplates().end() || stock->second.whole.Text() != text) return text;
  if (FormerTemplate(pattern.name.Text()) != nullptr) return kStockMark + text;
  return &stock->second == &pattern ? "" : text;
}

std::string TextAsSent(std::string text) {
  if (text.find(kStockMark) == std::string::npos) return text;
  for (const auto& [name, stock] : StockTemplates()) {
    absl::StrReplaceAll({{fmt::format("{}{}\n\n", kStockMark, stock.whole.Text()), ""}}, &text);
  }
  return text;
}

const syntax::Body& BodyFor(const syntax::Template& pattern, const Scope& scope) {
  std::string_view name = pattern.name.Text();
  const auto stock = StockTemplates().find(name);
  if (stock == StockTemplates().end() || stock->second.whole.Text() != pattern.whole.Text()) {
    return pattern.body;
  }
  constexpr std::string_view kV6 = "_v6";
  const bool v6 = name.ends_with(kV6);
  if (v6) name.remove_suffix(kV6.size());
  const auto dual = StockTemplates().find(fmt::format("{}_dual", name));
  const auto is_other_version = [&](const Value& net) {
    return std::holds_alternative<Prefix>(net) && std::get<Prefix>(net).v6 != v6;
  };
  if (dual == StockTemplates().end()) return pattern.body;
  const Operand& nets = scope.parameters.at("nets");
  const bool mixed = std::ranges::any_of(
      nets.IsTable() ? nets.expr.table->columns()[0].values : nets.expr.literals, is_other_version);
  return mixed ? dual->second.body : pattern.body;
}

}  // namespace needlepoint::query
