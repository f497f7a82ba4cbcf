// The routes for named tokens, and for the log of changes.
#pragma once

#include "api/http.h"
#include "control/latest_plan.h"
#include "control/token_book.h"

namespace needlepoint::api {

// The body that asks for a token. Its hash is empty if the planner is to make up the secret.
absl::StatusOr<control::Caller> ParseTokenRequest(const std::string& body);

void AnswerTokens(control::TokenBook& tokens, const Respond& respond);
void AnswerAddToken(control::TokenBook& tokens, control::LatestPlan& latest, const Call& call,
                    const Respond& respond);
void AnswerRevokeToken(control::TokenBook& tokens, const Call& call, const Respond& respond);
void AnswerChangeLog(const control::Context& context, const Call& call, const Respond& respond);

}  // namespace needlepoint::api
