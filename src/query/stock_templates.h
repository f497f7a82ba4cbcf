// The templates that any query may call.
//
// One that was revised keeps its earlier text as `former_NAME`. A query that was stored with only
// its name means that text, so later queries are stored with the revised one written out.
#pragma once

#include "query/scope.h"

namespace needlepoint::query {

// Adds those that the files do not define themselves.
void AddStockTemplates(bool for_stored_text, Definitions& definitions);

// What a query's stored text must say of this template. It may be nothing.
std::string StoredDefinition(const syntax::Template& pattern);

// A query's text without the stock template that was written out in it.
std::string TextAsSent(std::string text);

// A stock template for one IP version gives way to its `_dual` form when `nets` has the other.
const syntax::Body& BodyFor(const syntax::Template& pattern, const Scope& scope);

}  // namespace needlepoint::query
