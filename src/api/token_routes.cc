#include "api/token_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "api/access_control.h"
#include "api/limits.h"
#include "base/suggest.h"
#include "control/change_log.h"
#include "control/token_nets.h"
#include "packet/prefix.h"
#include "query/limits.h"

namespace needlepoint::api {
namespace {

constexpr uint32_t kTokenNetsLevel = 2;  // Earlier planners let a token ask about any traffic.
constexpr size_t kMaxTokenNets = query::kMaxSetMembers;
constexpr size_t kMaxTokenRequestBytes = 64 * kMaxTokenNets;  // A prefix has up to 49 letters.
constexpr size_t kSha256Digits = 64;

Json TokenJson(const control::Token& token) {
  const control::Caller& caller = token.caller;
  return {{"name", caller.name},
          {"write", caller.writes},
          {"label", caller.IsLimited() ? Json(caller.label + '=' + caller.label_value) : Json()},
          {"created", token.created},
          {"revoked", token.revoked.empty() ? Json() : Json(token.revoked)},
          {"id", token.Id()},
          {"nets", caller.nets}};
}

// An empty one is refused, so that a script's unset variable cannot lift the limit.
absl::Status ReadTokenLabel(const std::string& text, control::Caller& to) {
  const size_t equals = text.find('=');
  to.label = text.substr(0, equals);
  const auto in_name = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '.'; };
  if (equals == std::string::npos || equals == 0 || !std::ranges::all_of(to.label, in_name)) {
    return BadInput("a token's label is NAME=VALUE, as in customer=acme");
  }
  to.label_value = text.substr(equals + 1);
  return absl::OkStatus();
}

absl::Status ReadTokenNets(const Json& nets, control::Caller& to) {
  const auto is_net = [](const Json& net) {
    return net.is_string() &&
           (net.get<std::string>() == control::kAllNets || ParsePrefix(net.get<std::string>()));
  };
  if (!nets.is_array() || !std::all_of(nets.begin(), nets.end(), is_net))
    return BadInput("a token's nets are a list of prefixes, such as 198.51.100.0/24, or of `all`");
  if (nets.size() > kMaxTokenNets)
    return BadInput("a token has at most {} nets, and this one has {}", kMaxTokenNets, nets.size());
  nets.get_to(to.nets);
  return absl::OkStatus();
}

// What is nested too deeply is dropped, as copying it would exhaust the stack.
Json ParseTokenBody(const std::string& body) {
  const auto is_shallow = [](int depth, auto /*event*/, auto& /*value*/) {
    return depth <= kMaxBodyDepth;
  };
  return Json::parse(body, is_shallow, /*allow_exceptions=*/false);
}

}  // namespace

absl::StatusOr<control::Caller> ParseTokenRequest(const std::string& body) {
  if (body.size() > kMaxTokenRequestBytes) {
    return BadInput("a token's request has at most {} bytes, which hold its {} nets",
                    kMaxTokenRequestBytes, kMaxTokenNets);
  }
  const Json json = ParseTokenBody(body);
  if (!json.is_object()) return BadInput("the body must be a JSON object");
  control::Caller caller{.writes = false};
  for (const auto& [name, value] : json.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : "";
    if (name == "write") {
      if (!value.is_boolean()) return BadInput("`write` is true or false");
      caller.writes = value;
    } else if (name == "label") {
      NP_RETURN_IF_ERROR(ReadTokenLabel(text, caller));
    } else if (name == "nets") {
      NP_RETURN_IF_ERROR(ReadTokenNets(value, caller));
    } else if (name == "sha256") {
      caller.sha256 = absl::AsciiStrToLower(text);
      if (text.size() != kSha256Digits || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
        return BadInput("`sha256` has {} hexadecimal digits", kSha256Digits);
      }
    } else {
      return BadInput("{}", DescribeUnknown("field", name, {"write", "label", "nets", "sha256"}));
    }
  }
  if ((caller.writes && caller.IsLimited()) == caller.nets.empty()) {
    return BadInput("{}",
                    caller.nets.empty()
                        ? "a token that writes and has a label needs the nets that it may ask "
                          "about: give `--net PREFIX`, or `--net all` for anybody's traffic"
                        : "only a token that writes and has a label takes nets");
  }
  return caller;
}

void AnswerTokens(control::TokenBook& tokens, const Respond& respond) {
  tokens.List(OrFail<std::vector<control::Token>>(respond, [respond](const auto& all) {
    Json list = Json::array();
    for (const control::Token& token : all) list.push_back(TokenJson(token));
    respond(Reply::Of({{"tokens", std::move(list)}}));
  }));
}

void AnswerAddToken(control::TokenBook& tokens, control::LatestPlan& latest, const Call& call,
                    const Respond& respond) {
  absl::StatusOr<control::Caller> added = ParseTokenRequest(call.body);
  if (!added.ok()) return respond(Reply::Error(added.status()));
  added->name = call.Parameter("name");
  const std::string secret = added->sha256.empty() ? NewSecret() : "";
  if (!secret.empty()) added->sha256 = Sha256Of(secret);
  const auto add = [&tokens, caller = *added, by = call.caller, secret, respond] {
    tokens.Add(caller, by, OrFail<control::Token>(respond, [=](const control::Token& token) {
                 Json json = TokenJson(token);
                 if (!secret.empty()) json["secret"] = secret;
                 respond(Reply::Of(json));
               }));
  };
  if (added->nets.empty() || std::ranges::count(added->nets, control::kAllNets) > 0) return add();
  latest.Read(OrFail<control::SharedSnapshot>(respond, [add, respond](const auto& snapshot) {
    if (snapshot->plan->members.level >= kTokenNetsLevel) return add();
    respond(Reply::Error(
        BadInput("a planner of the last release would ignore this token's nets; finish the "
                 "upgrade, and wait until `needlepoint status` shows level {}",
                 kTokenNetsLevel)));
  }));
}

void AnswerRevokeToken(control::TokenBook& tokens, const Call& call, const Respond& respond) {
  const Json body = call.body.size() > kMaxTokenRequestBytes ? Json() : ParseTokenBody(call.body);
  const bool has_id = body.contains("id") && body["id"].is_string();
  tokens.Revoke(call.Parameter("name"), call.caller,
                OrFail<control::Token>(respond,
                                       [respond](const control::Token& token) {
                                         respond(Reply::Of(TokenJson(token)));
                                       }),
                has_id ? body["id"].get<std::string>() : "");
}

void AnswerChangeLog(const control::Context& context, const Call& call, const Respond& respond) {
  int64_t before = INT64_MAX;
  if (call.parameters.contains("after") &&
      (!absl::SimpleAtoi(call.Parameter("after"), &before) || before < 0)) {
    return respond(Reply::Error(BadInput("`after` must be the `next` of an earlier page")));
  }
  const auto format = [names = call.Parameters("name"),
                       callers = call.Parameters("by")](const control::ChangeLogPage& page) {
    Json items = Json::array();
    for (const control::LoggedChange& one : page.changes) {
      if ((names.empty() || names.contains(one.name)) &&
          (callers.empty() || callers.contains(one.by))) {
        items.emplace_back(nlohmann::json(one));
      }
    }
    return Reply::Of({{"next", page.next ? Json(std::to_string(*page.next)) : Json()},
                      {"items", std::move(items)}});
  };
  control::ReadChangeLog(context, before,
                         OrFail<control::ChangeLogPage>(respond, [=, &context](auto page) {
                           context.Compute(std::bind_front(format, std::move(page)), respond);
                         }));
}

}  // namespace needlepoint::api
