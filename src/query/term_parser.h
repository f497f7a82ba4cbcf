// Parses expressions.
#pragma once

#include "query/syntax.h"
#include "query/token_stream.h"

namespace needlepoint::query {

absl::StatusOr<syntax::Term> ParseTerm(TokenStream& tokens);

}  // namespace needlepoint::query
